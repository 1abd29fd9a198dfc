package buffer

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// The buffer has events in the spill and in memory, lost and overflowed ones, and an end before the last that is asked for.
func TestAReadOfScatteredEventsGivesWhatReadsOfEachRangeWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lacked ids.Set
		r := newRig(t, 16<<20, func(c *Config) { c.OnLack = func(r ids.Range) { lacked.Add(r) } })
		r.beam(2 * time.Second)
		r.next += 40
		must(t, r.Mark(int64(r.next)*1e6, r.next, nil, set(r.next-30, r.next-10)))
		must(t, r.write(100))
		r.End()
		if r.count("spilled_events") == 0 || r.usedBytes() == 0 {
			t.Fatal("the events are not both in the spill and in memory")
		}
		var scratch Scratch
		read := func(events ...ids.Set) (index []uint32, data []byte, lacks ids.Set) {
			lacked = nil
			for _, s := range events {
				must(t, r.ReadSet(t.Context(), s, &scratch, func(i []uint32, d [][]byte) error {
					index, data = append(index, i...), append(data, bytes.Join(d, nil)...)
					return nil
				}))
			}
			return index, data, lacked
		}
		draw := rand.New(rand.NewPCG(1, 2))
		for range 60 {
			var events ids.Set
			var each []ids.Set
			for first, end := draw.Uint64N(r.next), r.next+20; first < end && len(events) < 40; first = events.Span().End + 1 + draw.Uint64N(1+draw.Uint64N(60)) {
				events.Add(span(first, first+1+draw.Uint64N(1+draw.Uint64N(30))))
				each = append(each, ids.Of(events[len(events)-1]))
			}
			index, data, lacks := read(events)
			wantIndex, wantData, wantLacks := read(each...)
			if !slices.Equal(index, wantIndex) || !bytes.Equal(data, wantData) || !slices.Equal(lacks, wantLacks) {
				t.Fatalf("%v: the index is %v and not %v, with %d bytes and not %d, and it lacks %v and not %v", events, index, wantIndex, len(data), len(wantData), lacks, wantLacks)
			}
		}
	})
}

func TestOnlyTheEventsThatAreAskedForCanRefuseARead(t *testing.T) {
	r := newRig(t, 8<<20)
	must(t, r.write(100))
	r.Release(set(20, 30))
	r.GiveUp(set(50, 60))
	for _, c := range []struct {
		middle ids.Range
		want   error
	}{{span(30, 50), nil}, {span(29, 31), ErrReleased}, {span(49, 51), ErrGivenUp}} {
		events := ids.Set{span(0, 20), c.middle, span(60, 70)}
		if err := r.ReadSet(t.Context(), events, new(Scratch), func([]uint32, [][]byte) error { return nil }); !errors.Is(err, c.want) {
			t.Errorf("%v: %v", events, err)
		}
	}
}
