package system

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/test/system/rig"
)

// rejectedUnder lists the newest run's stage-one rejections under a menu.
func rejectedUnder(s rig.Scratch, menu string) (found []archive.Decision) {
	for line := range strings.Lines(s.Run("decisions --json --dir data", 0)) {
		if d := (archive.Decision{}); json.Unmarshal([]byte(line), &d) == nil && d.Menu == menu && d.Reason == "stage1" {
			found = append(found, d)
		}
	}
	return found
}

// Promises 3 and 5. Control is made to miss a change by getting an older disk back, and every readout is wiped.
func TestDecisionsKeepTheirMenuWhenEveryCopyOfTheOrdersIsLost(t *testing.T) {
	s := rig.New(t)
	s.Write("two.yaml", rig.Small+"beam: [{for: 4s}]\nsteps: [{at: 0s, do: switch_menu}]")
	s.Run("fill two.yaml --dir data --report report.json", 0)
	menus := s.Report("report.json").Menus
	s.WhileUp(func() {
		s.Run("stage2 hold --dir data", 0)
		s.Run("run start --dir data --menu "+menus[0], 0)
		s.Eventually("a block", func() bool { return s.NewestRun().Blocks > 0 })
	})
	control, older := s.Path("data/control-0"), s.Path("older")
	if err := os.CopyFS(older, os.DirFS(control)); err != nil {
		t.Fatal(err)
	}
	var before []archive.Decision
	s.WhileUp(func() {
		s.Run("menu switch --dir data "+menus[1], 0)
		s.Eventually("decisions under the second menu", func() bool { before = rejectedUnder(s, menus[1]); return len(before) > 0 })
	})
	err := errors.Join(os.RemoveAll(control), os.Rename(older, control), os.RemoveAll(s.Path("data/readout-0")), os.RemoveAll(s.Path("data/readout-1")))
	if err != nil {
		t.Fatal(err)
	}
	s.WhileUp(func() {
		s.Run("recover --dir data", 0)
		s.Run("stage2 resume --dir data", 0)
		s.Run("run stop --dir data", 0)
		s.Eventually("the run drained", func() bool { return s.NewestRun().Drained })
		after := rejectedUnder(s, menus[1])
		for _, d := range before {
			if !slices.ContainsFunc(after, func(a archive.Decision) bool { return a.First <= d.First && d.Last <= a.Last }) {
				t.Errorf("%+v no longer holds", d)
			}
		}
		s.Run("export --dir data", 0)
		s.Run("audit --readout-lost --dir data", 0)
		s.Run("replay --dir data", 0)
	})
}
