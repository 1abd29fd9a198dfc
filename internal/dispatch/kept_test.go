package dispatch

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

func keptSlice(number, first, end uint64) wire.Kept {
	return wire.Kept{Assign: wire.Assign{Attempt: wire.FirstKept + number, Range: ids.Range{First: first, End: end}}}
}

func (b *bench) givenIDs() (given ids.Set) {
	for _, o := range b.given {
		given.Add(o.Range)
	}
	return given
}

func TestAnAdoptedSliceIsGivenOutAgainOnlyIfItFails(t *testing.T) {
	for _, marked := range []uint64{0, 30, 60} {
		for _, ending := range []wire.Ending{wire.Durable, wire.Dropped} {
			b, k := newBench(2), keptSlice(0, 20, 50)
			b.Mark(0, marked, []uint64{0}, false)
			b.now = 60 * ms
			b.Adopt(b.now, b.all[0], k)
			if b.run(50 * ms); b.givenIDs().Overlaps(k.Range) || !b.givenIDs().Has(50) {
				t.Fatalf("with %d marked, it gave out %v", marked, b.givenIDs())
			}
			b.Report(b.now, b.all[0], wire.Report{Results: []wire.Result{{Attempt: k.Attempt, Ending: ending}}})
			if b.run(50 * ms); b.givenIDs().Overlaps(k.Range) != (ending == wire.Dropped) || b.lag() > 20*ms {
				t.Errorf("with %d marked and the ending %d, it gave out %v and released %v", marked, ending, b.givenIDs(), b.released)
			}
		}
	}
}

func TestTheLossOfOneOfTwoKeptCopiesCostsNoThird(t *testing.T) {
	b := newBench(3)
	b.Adopt(0, b.all[0], keptSlice(0, 0, 50))
	b.Adopt(0, b.all[1], keptSlice(0, 0, 50))
	b.Leave(b.all[1])
	if b.run(100 * ms); b.givenIDs().Span().First != 50 {
		t.Errorf("it gave out %v", b.givenIDs())
	}
}

func TestAKeptAttemptAtIDsThatNeverComeIsCancelled(t *testing.T) {
	b, k := newBench(1), keptSlice(3, 5000, 5010)
	b.Adopt(0, b.all[0], k)
	var orders []Order
	for b.now < 200*ms {
		b.now += TickEvery
		b.Report(b.now, b.all[0], wire.Report{})
		orders = b.Tick(b.now, orders)
	}
	if len(orders) != 1 || !orders[0].Cancel || orders[0].Attempt != k.Attempt || len(b.again) > 0 {
		t.Errorf("the orders are %+v, and %v are queued", orders, b.again)
	}
}

// The predecessor's slices had 100 events, and took 50 ms. So the beam needed five in flight, and 40 wait.
func TestASuccessorCutsItsBacklogAsItsPredecessorWouldAndFillsAWindowGradually(t *testing.T) {
	b := newBench(40)
	b.now, b.beam = time.Second, false
	b.Mark(600*ms, 6000, []uint64{0}, false)
	b.Mark(time.Second, 10_000, nil, false)
	for first := uint64(5000); first < 6000; first += 100 {
		k := keptSlice(0, first, first+100)
		k.Age, k.Took = b.now-time.Duration(first)*ms/10, 50*ms
		b.AdoptDurable(b.now, b.all[0], k)
	}
	b.Release(b.now, ids.Of(ids.Range{End: 5000}))
	for _, builder := range b.all {
		b.takes[builder] = 150 * ms
	}
	if b.run(30 * ms); len(b.given) != 2*timing.Depth {
		t.Errorf("it began with %d slices", len(b.given))
	}
	b.run(100 * ms)
	larger := slices.ContainsFunc(b.given, func(o Order) bool { return o.Range.Len() != 100 })
	if given := b.givenIDs(); larger || len(given) != 1 || given[0].First != 6000 || given.Len() < 1000 || given.Len() > 1100 {
		t.Errorf("it gave out %v in %d slices", given, len(b.given))
	}
	if b.run(time.Second); !b.released.Covers(ids.Range{End: 10_000}) || b.planner.Inherited() > 0 {
		t.Errorf("it has released %v, and is catching up: %v", b.released, b.planner.Inherited() > 0)
	}
}

// The predecessor's slices had 10 events and took 10 ms, so the beam needed ten in flight. The backlog's slices have 64.
func TestASuccessorThatEnlargesTinySlicesKeepsAsManyInFlight(t *testing.T) {
	b := newBench(40)
	b.now, b.beam = time.Second, false
	b.Mark(600*ms, 6000, []uint64{0}, false)
	b.Mark(time.Second, 10_000, nil, false)
	for first := uint64(5000); first < 6000; first += 10 {
		k := keptSlice(0, first, first+10)
		k.Age, k.Took = b.now-time.Duration(first)*ms/10, 10*ms
		b.AdoptDurable(b.now, b.all[0], k)
	}
	b.Release(b.now, ids.Of(ids.Range{End: 5000}))
	for _, builder := range b.all {
		b.takes[builder] = 150 * ms
	}
	if b.run(140 * ms); len(b.given) < 10 {
		t.Errorf("it has %d slices in flight", len(b.given))
	}
}

func TestAKeptAttemptMayRecordDeadTimeBeforeAnyMarkHasCome(t *testing.T) {
	b, k := newBench(1), keptSlice(0, 20, 50)
	b.Adopt(0, b.all[0], k)
	b.Report(0, b.all[0], wire.Report{Results: []wire.Result{{Attempt: k.Attempt, DeadTime: ids.Of(ids.One(30))}}})
	if len(b.Tick(0, nil)) > 0 || !b.released.Covers(k.Range) {
		t.Errorf("it has released %v", b.released)
	}
}

// A straggler from 900 ms ago is the oldest event in memory, and the predecessor gave out its last slice 200 ms ago.
func TestASuccessorDatesItsBacklogByTheSlicesThatItIsToldOf(t *testing.T) {
	b := newBench(4)
	b.now, b.beam = time.Second, false
	b.Mark(100*ms, 1000, []uint64{0}, false)
	b.Mark(time.Second, 10_000, nil, false)
	straggler, last := keptSlice(0, 1000, 1100), keptSlice(0, 7900, 8000)
	straggler.Age, last.Age = 900*ms, 210*ms
	b.Adopt(b.now, b.all[0], straggler)
	b.Adopt(b.now, b.all[1], last)
	b.Release(b.now, ids.Set{{End: 1000}, {First: 1100, End: 7900}})
	if b.run(10 * ms); b.given[0].Range.First != 8000 || b.given[0].Age > 220*ms {
		t.Errorf("its first slice is %v, with an age of %v", b.given[0].Range, b.given[0].Age)
	}
}

func TestAStalledKeptSliceGetsAHedgeOnceALaterKeptOneHasEnded(t *testing.T) {
	b := newBench(3)
	b.now, b.beam = time.Second, false
	b.Mark(500*ms, 0, []uint64{0}, false)
	b.Mark(time.Second, 200, nil, false)
	b.copies.probeAt = time.Hour // so that no hedge is given just to find out
	stalled, later := keptSlice(0, 0, 100), keptSlice(0, 100, 200)
	stalled.Age, stalled.Took, later.Age, later.Took = 500*ms, 500*ms, 100*ms, 100*ms
	b.Adopt(b.now, b.all[0], stalled)
	b.Adopt(b.now, b.all[1], later)
	b.Report(b.now, b.all[1], wire.Report{Credit: timing.Depth, Results: []wire.Result{{Attempt: later.Attempt, Ending: wire.Durable}}})
	b.ticked = b.now
	if b.run(20 * ms); !b.givenIDs().Overlaps(stalled.Range) {
		t.Errorf("it gave out %v", b.givenIDs())
	}
}
