package capacity

import (
	"os"
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

// The generator could not make this detector, and one readout has nine tenths of its bytes.
func TestASiteIsPlannedAsItsFileHasIt(t *testing.T) {
	s, err := sitefile.Parse("site.yaml", []byte(`{rate: 1000, board_program: none, event_bytes: 400, buffer_bytes: 1GiB,
  readout: [{hosts: a, boards: 1, fragment_bytes: 360}, {hosts: b, boards: 1, fragment_bytes: 40}],
  farm: [{hosts: c, nodes: 5}], store: [{hosts: d, rack: 0}, {hosts: e, rack: 1}], control: [f]}`))
	if err != nil {
		t.Fatal(err)
	}
	p := plan(t, func(n *Needs) { n.ForSite(s); n.Given = true })
	if p.Rate != 1000 || p.Readout.Nodes != 2 || p.Farm.Nodes != 5 || p.Store.Nodes != 2 || p.BufferBytes != 1<<30 {
		t.Errorf("the plan is\n%v", p)
	}
	near(t, "the busiest readout's memory", p.ReadoutMemoryBytes, 360*1000*2.3, 1e-9)
}

func TestARunGivesItsRateSizesAndShare(t *testing.T) {
	run := archivetest.Example(t)
	var totals model.Totals
	for _, b := range run.Blocks {
		totals.Add(b.Sheet.Counts(), nil)
	}
	n := DefaultNeeds()
	n.BoardBytes, n.Stage1, n.Stage2 = make([]float64, run.Scenario.Detector.Boards), 0, 0
	cluster := run.Serve(t)
	cluster.Edit(func(info *model.RunInfo, blocks []model.Block) []model.Block {
		info.Drained, info.Totals = true, totals
		return blocks
	})
	if err := n.Measure(t.Context(), cluster.Reader, 0); err != nil || n.Stage1 <= 0 || n.Stage2 <= n.Stage1 {
		t.Fatalf("the stages take %v and %v: %v", n.Stage1, n.Stage2, err)
	}
	near(t, "the rate", n.Scenario.Rate, run.Scenario.Rate, 0.01)
	near(t, "the share that passes", n.Scenario.Menu.Stage1Pass, float64(totals.Stage1Passed)/float64(900-totals.Incomplete-totals.Debug), 1e-9)
	near(t, "an event's size", float64(n.Scenario.Detector.EventBytes), float64(run.Scenario.Detector.EventBytes), 0.1)
}

func TestARunGivesTheBytesThatItKeeps(t *testing.T) {
	m, err := menu.Parse("scouting", reco.WithScouting(reco.ReferenceMenu(0, true)))
	if err != nil {
		t.Fatal(err)
	}
	sc := archivetest.Scenario()
	sc.Menu.Saved, sc.Bad = 0.02, scenario.Bad{} // so the summaries are a good part of the bytes
	run, err := archivetest.TakeUnder(sc, []*menu.Menu{m}, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	var totals model.Totals
	var kept int
	for _, b := range run.Blocks {
		totals.Add(b.Sheet.Counts(), nil)
		for _, e := range b.Events {
			kept += e.Bytes()
		}
	}
	cluster := run.Serve(t)
	cluster.Edit(func(info *model.RunInfo, blocks []model.Block) []model.Block {
		info.Drained, info.Totals = true, totals
		return blocks
	})
	p := plan(t, func(n *Needs) {
		n.BoardBytes = make([]float64, sc.Detector.Boards)
		if err := n.Measure(t.Context(), cluster.Reader, 0); err != nil {
			t.Fatal(err)
		}
	})
	near(t, "the bytes kept a second", p.KeptBytesPerS, float64(kept)/3, 1e-6)
	if plain, scouting := plan(t, func(*Needs) {}), plan(t, func(n *Needs) { n.Scenario.Menu.Summaries = true }); scouting.DiskBytes <= plain.DiskBytes {
		t.Errorf("a scenario's summaries need no disk: %v and %v", scouting.DiskBytes, plain.DiskBytes)
	}
}
