package trial

import (
	"context"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
)

// calibrated is a ledger whose run 9 began an hour ago, and has payloads for some of its blocks of a minute each.
type calibrated struct{ archive.Ledger }

func (calibrated) Runs(context.Context) ([]model.RunInfo, error) {
	runs := make([]model.RunInfo, 2)
	runs[0].Number, runs[1].Number, runs[1].Start, runs[1].Block = 4, 9, time.Now().Add(-time.Hour), time.Minute
	return runs, nil
}

func (calibrated) PayloadRanges(context.Context, ids.Run) ([]model.PayloadRange, error) {
	return []model.PayloadRange{
		{Name: "gain", Blocks: ids.Range{End: 2}, State: model.Waiting},
		{Name: "gain", Blocks: ids.Range{First: 2, End: 4}, State: model.Given, Hash: "early"},
		{Name: "gain", Blocks: ids.Range{First: 4, End: 6}, State: model.Given, Hash: "late"},
		{Name: "gain", Blocks: ids.Range{First: 6, End: 60}, State: model.Waiting},
	}, nil
}

func (calibrated) LastPayloads(_ context.Context, run ids.Run) (conditions.Set, error) {
	return conditions.Set{{Name: "gain", Hash: map[ids.Run]string{4: "old", 9: "late"}[run]}}, nil
}

func TestAMoveIsTriedWithThePayloadThatEachBlockWouldGet(t *testing.T) {
	payloads, err := readPayloads(t.Context(), &archive.Reader{Ledger: calibrated{}}, 9)
	if err != nil {
		t.Fatal(err)
	}
	blocks := []uint64{0, 2, 5, 6, 59}
	for name, c := range map[string]struct {
		rule conditions.Rule
		want []string
	}{
		"previous":             {conditions.Rule{Wait: true, FallbackAfter: time.Second}, []string{"old", "early", "late", "late", "late"}},
		"default, by now":      {conditions.Rule{Wait: true, FallbackAfter: 30 * time.Minute, FallbackToDefault: true}, []string{"", "early", "late", "", "late"}},
		"default, if need be":  {conditions.Rule{Wait: true, FallbackToDefault: true}, []string{"old", "early", "late", "late", "late"}},
		"default with no wait": {conditions.Rule{FallbackToDefault: true}, []string{"", "early", "late", "", ""}},
	} {
		c.rule.Name, c.rule.ReadIn[1] = "gain", true
		var got []string
		for _, block := range blocks {
			got = append(got, payloads.complete(conditions.Sets{}, []conditions.Rule{c.rule}, block).HashIn(2, "gain"))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the blocks %v get %q", name, blocks, got)
		}
	}
}

func TestAChangeOfFallbackIsTriedOnBlocksThatStillWait(t *testing.T) {
	payloads, err := readPayloads(t.Context(), &archive.Reader{Ledger: calibrated{}}, 9)
	if err != nil {
		t.Fatal(err)
	}
	previous := conditions.Rule{Name: "gain", ReadIn: [2]bool{false, true}, Wait: true, FallbackAfter: time.Hour}
	toDefault := previous
	toDefault.FallbackToDefault = true
	for _, c := range []struct {
		own, other conditions.Rule
		want       string
	}{{toDefault, previous, ""}, {previous, toDefault, "late"}, {toDefault, toDefault, "late"}} {
		rules := overdue([]conditions.Rule{c.own}, []conditions.Rule{c.other})
		if got := payloads.complete(conditions.Sets{}, rules, 59).HashIn(2, "gain"); got != c.want {
			t.Errorf("%+v gives the payload %q", c, got)
		}
	}
}

func TestASampleSaysWhichBlockEachEventIsOf(t *testing.T) {
	run := archivetest.Example(t)
	s := &sample{left: moveEvents, take: func(c judge.Case, _ parcel.Verdict, _ streams) error {
		if !run.Blocks[c.Block].Sheet.IDs().Has(c.ID) {
			t.Errorf("event %d is not of block %d", c.ID, c.Block)
		}
		return nil
	}}
	if err := s.readRun(t.Context(), run.Serve(t).Reader, archivetest.Number, ""); err != nil || s.left == moveEvents {
		t.Errorf("the sample has %d events, and %v", moveEvents-s.left, err)
	}
}
