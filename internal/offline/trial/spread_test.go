package trial

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

func TestASampleStandsForTheBacklog(t *testing.T) {
	alike := func(n int, events, parked uint64) []openBlock { return slices.Repeat([]openBlock{{events, parked}}, n) }
	for name, c := range map[string]struct {
		blocks []openBlock
		gains  []byte
		lost   uint64 // the move loses the events before this one
	}{
		"the rate falls":                  {slices.Concat(alike(2, 9000, 9000), alike(10, 800, 800)), nil, 18_000},
		"later blocks are partly decided": {slices.Concat(alike(2, 9000, 9000), alike(10, 9000, 800)), nil, 18_000},
		"one block is long":               {alike(1, 25_000, 25_000), nil, 10_000},
		"one of many blocks is busy":      {slices.Concat(alike(1, 15_000, 15_000), alike(99, 100, 100)), nil, 15_000},
		"few of many blocks have any":     {slices.Concat(alike(3, 100, 100), alike(90, 10_000, 0), alike(7, 100, 100)), nil, 300},
		"one stretch is much the larger":  {slices.Concat(alike(1, 25_000, 25_000), alike(1, 5000, 5000)), []byte{1, 2}, 10_000},
	} {
		t.Run(name, func(t *testing.T) {
			var first, parked, lost uint64
			for _, b := range c.blocks {
				lost += min(b.parked, c.lost-min(c.lost, first))
				first, parked = first+b.events, parked+b.parked
			}
			reader := backlog(t, cutting(t, "gain > 0"), c.blocks, c.gains...)
			shifts, err := shiftsOf(t, cutting(t, fmt.Sprintf("id >= %d", c.lost)), reader, archivetest.Number)
			if err != nil {
				t.Fatal(err)
			}
			whole, want := shifts[0], float64(lost)/float64(parked)
			if got := float64(whole.Saved.Lost) / float64(whole.Events); math.Abs(got-want) > 0.02 || whole.Discards != (want > 0.5) {
				t.Errorf("the move loses %.3f of the backlog, and %.3f of the sample: %+v", want, got, whole)
			}
			if full := int(min(parked, moveEvents)); whole.Events < full || len(c.gains) == 0 && whole.Events > full {
				t.Errorf("the sample has %d of %d events", whole.Events, parked)
			}
		})
	}
}

func TestBlocksWhosePayloadsMayDifferAreNotMixed(t *testing.T) {
	reader := calibratedRun(t, 300)
	d, err := drawParked(t.Context(), reader, archivetest.Number, ids.Of(ids.Range{End: 3}), func(*menu.Menu) bool { return true }, moveEvents)
	if err != nil {
		t.Fatal(err)
	}
	var mu sync.Mutex
	var blocks []uint64
	s := &sample{left: moveEvents, inTurn: true, take: func(c judge.Case, _ parcel.Verdict, _ streams) error {
		time.Sleep(100 * time.Microsecond) // which lets any other reader in
		mu.Lock()
		defer mu.Unlock()
		blocks = append(blocks, c.Block)
		return nil
	}}
	if err := s.readDrawn(t.Context(), reader, d); err != nil || len(blocks) != 900 || !slices.IsSorted(blocks) {
		t.Errorf("the events come from blocks %v: %v", slices.Compact(blocks), err)
	}
}
