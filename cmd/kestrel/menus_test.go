package main

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// rejectedUnder lists the newest run's stage-one rejections under a menu.
func (s scratch) rejectedUnder(menu string) (found []archive.Decision) {
	for line := range strings.Lines(s.run("decisions --json --dir data", 0)) {
		if d := (archive.Decision{}); json.Unmarshal([]byte(line), &d) == nil && d.Menu == menu && d.Reason == "stage1" {
			found = append(found, d)
		}
	}
	return found
}

func (s scratch) newestRun() (run model.RunInfo) {
	for line := range strings.Lines(s.run("run list --json --dir data", 0)) {
		if listed := (model.RunInfo{}); json.Unmarshal([]byte(line), &listed) == nil && listed.Number > run.Number {
			run = listed
		}
	}
	return run
}

// whileUp runs the cluster in the folder for as long as do takes.
func (s scratch) whileUp(do func()) {
	up := s.start("up --dir data")
	s.await(up, "ready: ")
	do()
	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)
}

// Promises 3 and 5. Control is made to miss a change by getting an older disk back, and every readout is wiped.
func TestDecisionsKeepTheirMenuWhenEveryCopyOfTheOrdersIsLost(t *testing.T) {
	s := newScratch(t)
	s.write("two.yaml", small+"beam: [{for: 4s}]\nsteps: [{at: 0s, do: switch_menu}]")
	s.run("fill two.yaml --dir data --report report.json", 0)
	menus := s.report("report.json").Menus
	s.whileUp(func() {
		s.run("stage2 hold --dir data", 0)
		s.run("run start --dir data --menu "+menus[0], 0)
		s.eventually("a block", func() bool { return s.newestRun().Blocks > 0 })
	})
	control, older := s.path("data/control-0"), s.path("older")
	if err := os.CopyFS(older, os.DirFS(control)); err != nil {
		t.Fatal(err)
	}
	var before []archive.Decision
	s.whileUp(func() {
		s.run("menu switch --dir data "+menus[1], 0)
		s.eventually("decisions under the second menu", func() bool { before = s.rejectedUnder(menus[1]); return len(before) > 0 })
	})
	err := errors.Join(os.RemoveAll(control), os.Rename(older, control), os.RemoveAll(s.path("data/readout-0")), os.RemoveAll(s.path("data/readout-1")))
	if err != nil {
		t.Fatal(err)
	}
	s.whileUp(func() {
		s.run("recover --dir data", 0)
		s.run("stage2 resume --dir data", 0)
		s.run("run stop --dir data", 0)
		s.eventually("the run drained", func() bool { return s.newestRun().Drained })
		after := s.rejectedUnder(menus[1])
		for _, d := range before {
			if !slices.ContainsFunc(after, func(a archive.Decision) bool { return a.First <= d.First && d.Last <= a.Last }) {
				t.Errorf("%+v no longer holds", d)
			}
		}
		s.run("export --dir data", 0)
		s.run("audit --readout-lost --dir data", 0)
		s.run("replay --dir data", 0)
	})
}
