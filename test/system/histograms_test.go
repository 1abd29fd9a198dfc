package system

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/test/system/rig"
)

type listedHistogram struct {
	Name            string
	Events, Entries uint64
	Exact           bool
	Edges           []float64
}

// The histograms are those in the manual, and one of every saved jet event.
func TestHistogramsAreEditedUnderBeamAndOutlastControl(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, false)
	page, err := os.ReadFile("../../docs/histograms.md")
	if err != nil {
		t.Fatal(err)
	}
	declared := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindStringSubmatch(string(page))[1] + "  jets: {of: jets, x: et, bins: [10, 0, 500], line: jet}\n"
	of := func(run string) map[string]listedHistogram {
		byName := map[string]listedHistogram{}
		for _, h := range rig.RowsOf[listedHistogram](m, "histograms --run "+run) {
			byName[h.Name] = h
		}
		return byName
	}
	m.Write("mine.yaml", m.Do("menu show")+declared)
	if said, version := m.Do("menu switch mine.yaml"), m.Runs()[0].Menu; !strings.Contains(said, "menu "+version+" (reference) is in force") {
		t.Errorf("under menu %s, the switch says %s", version, said)
	}
	if shown := m.Do("menu show"); !strings.Contains(shown, "track_pt: {of: tracks") {
		t.Errorf("the menu is shown without its histograms:\n%s", shown)
	}
	m.Do("menu switch mine.yaml")
	if history := m.Do("history"); strings.Count(history, "histograms edit") != 1 {
		t.Errorf("one switch has changed the histograms and one has not, and the history is:\n%s", history)
	}
	m.AwaitBlocks(1, 6)
	m.Eventually("each histogram has entries", func() bool {
		h := of("1")
		return h["calorimeter"].Entries > 0 && h["track_pt"].Entries > 0 && h["jpsi"].Entries > 0 && h["dimuon_mass_mev"].Entries > 0
	})

	m.Do("run next")
	m.AwaitBlocks(2, 2)
	m.Kill("control-0")
	m.StartNode("control-0", "")
	m.AwaitBlocks(2, 4)
	m.Do("run stop --drain")
	var jetEvents uint64
	for _, e := range rig.RowsOf[archive.Event](m, "events --run 2 --stream jets") {
		if strings.Contains(strings.Join(e.Lines, " "), "jet") {
			jetEvents++
		}
	}
	events := m.Runs()[1].IDs.Len()
	m.Eventually("run 2 has all its counts", func() bool { h := of("2"); return h["calorimeter"].Events >= events && h["jets"].Events >= jetEvents })
	second := of("2")
	if h := second["jpsi"]; h.Exact || len(h.Edges) != 81 || second["calorimeter"].Events > 2*events {
		t.Errorf("run 2 has %d events, and the histograms %+v", events, second)
	}
	if said := m.Do("histograms --run 1 --out first.root"); !strings.Contains(said, "estimates") || !strings.HasPrefix(m.Read("first.root"), "root") {
		t.Errorf("the export says %s", said)
	}
}

func TestAnEditOfHistogramsOutlastsControlsDisks(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, false)
	m.Write("mine.yaml", m.Do("menu show")+"\nhistograms: {edited: {of: jets, x: et, bins: [10, 0, 500]}}\n")
	m.Do("menu switch mine.yaml")
	m.Do("run stop --drain")
	m.Kill("control-0")
	if err := os.RemoveAll(m.Path("data/control-0")); err != nil {
		t.Fatal(err)
	}
	m.StartNode("control-0", "")
	m.Do("recover")
	if shown := m.Do("menu show"); !strings.Contains(shown, "edited: {of: jets") {
		t.Errorf("after the recovery, the menu is:\n%s", shown)
	}
}
