package audit_test

import (
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestAnEventMayLackJustTheReadoutsThatTheRunNames(t *testing.T) {
	run := archivetest.Example(t)
	b := &run.Blocks[0]
	v := b.First(t, parcel.Saved)
	stored := &b.Events[b.Place(v.First)]
	e, _ := event.Parse(stored.Data, archivetest.Number, v.First, 24)
	stored.Data = stored.Data[:e.Offsets[sitefile.Local(run.Scenario, t.TempDir()).Of(site.Readout)[1].FirstBoard]]
	e, _ = event.Parse(stored.Data, archivetest.Number, v.First, 24)
	v.Outcome, v.Boards = parcel.Outcome{Reason: parcel.Incomplete}, e.Missing()
	b.Replace(v)
	c := run.Serve(t)
	for _, test := range []struct {
		absent, lacking []int
		word            bool
		found           uint64
	}{{[]int{1}, nil, false, 0}, {nil, []int{1}, true, 0}, {[]int{0}, []int{0}, true, 1}, {nil, []int{1}, false, 1}} {
		c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
			run.Absent, run.Lacking = test.absent, test.lacking
			return blocks
		})
		cfg := config(run, c)
		cfg.ReadoutsWord = test.word
		if r := mustRun(t, cfg); r.Found != test.found {
			t.Errorf("%+v: %q", test, r.Violations)
		}
	}
}

func TestTheOpenBlocksOfADrainingRunAreLeftOut(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	c.Reopen(2)
	cfg := config(run, c)
	cfg.Live = true
	if r := mustRun(t, cfg); r.Found > 0 || r.Open != 1 || r.Blocks != 3 {
		t.Errorf("%+v", r)
	}
	c.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block { return blocks[:2] })
	wantViolation(t, mustRun(t, cfg), "the beam made 900 events")
}
