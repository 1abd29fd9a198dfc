package dispatch

import (
	"cmp"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestARetryThatStallsTooIsReplacedSooner(t *testing.T) {
	b := newBench(6)
	b.run(500 * ms)
	b.given = nil
	var tries []time.Duration
	var first Order
	for end := b.now + time.Second; b.now < end; b.given = nil {
		b.run(ms)
		for _, o := range b.given {
			if len(tries) == 0 {
				first = o
			}
			if o.Range.Has(first.Range.First) && len(tries) < 3 {
				tries, b.stalled[o.To] = append(tries, b.now), true
			}
		}
	}
	if len(tries) != 3 || tries[2]-tries[1] > (tries[1]-tries[0])*2/3 || b.lag() > 2*b.timing.Patience {
		t.Errorf("given out at %v, and the lag is %v", tries, b.lag())
	}
}

func TestARetryLeavesNoSliver(t *testing.T) {
	b := newBench(0)
	lost := b.Join("lost", 28<<20)
	size := b.planner.WholeSlice(lost.sliceBytes)
	b.Mark(0, 0, []uint64{0}, false)
	b.Mark(0, size, nil, false)
	b.Report(0, lost, wire.Report{Credit: timing.Depth})
	b.Assign(0, nil)
	b.Leave(lost)
	b.Report(0, b.Join("other", timing.SliceBytes(8)*100/102), wire.Report{Credit: timing.Depth}) // its slices are 2% smaller
	if again := b.Assign(0, nil); len(again) != 2 || !ids.Of(again[0].Range, again[1].Range).Covers(ids.Range{End: size}) {
		t.Errorf("%d events were given out again as %+v", size, again)
	}
}

// lastSlicesStall stops the beam just after so many builders have begun to finish nothing.
func lastSlicesStall(stalled int) *bench {
	b := newBench(6)
	b.run(500 * ms)
	for b.given = nil; len(b.given) < stalled; {
		for _, builder := range b.all {
			b.stalled[builder] = true
		}
		b.run(ms)
	}
	clear(b.stalled)
	for _, o := range b.given {
		b.stalled[o.To] = true
	}
	b.beam = false
	return b
}

func TestTheBeamsLastSlicesGetHedgesWithNoLaterOneToOvertakeThem(t *testing.T) {
	for stalled := 1; stalled <= 3; stalled++ {
		b := lastSlicesStall(stalled)
		b.run(2 * b.timing.Patience)
		if missing := b.released.Missing(ids.Range{End: b.Dispatcher.beam.head()}); len(missing) > 0 {
			t.Errorf("with %d slices stalled, %v still wait", stalled, missing)
		}
	}
}

func TestOneHedgeTellsThatAllWaitAfterTheBeam(t *testing.T) {
	b := lastSlicesStall(6)
	b.given = nil
	if b.run(probeEvery - 200*ms); len(b.given) != 1 {
		t.Errorf("%d slices were given out again", len(b.given))
	}
}

// judgeFor has the next slice stay in stage one, with no room to park it, and returns when it was given out again.
func judgeFor(length time.Duration, moving bool) (again []time.Duration) {
	b := newBench(4)
	b.fill = 0.9
	b.run(500 * ms)
	var id uint64
	start := b.now
	for b.given = nil; b.now < start+length; b.given = nil {
		b.run(ms)
		for _, o := range b.given {
			if id = cmp.Or(id, o.Range.First); o.Range.Has(id) {
				again, b.judging[o.Attempt] = append(again, b.now-start), moving
			}
		}
	}
	return again[1:]
}

func TestASlowStageOneGetsOneHedgeHoweverFullTheBufferIs(t *testing.T) {
	if again := judgeFor(3*time.Second, true); len(again) != 1 || again[0] > 250*ms {
		t.Errorf("given out again after %v", again)
	}
}

func TestAHungStageOneIsReplacedEachTime(t *testing.T) {
	if again := judgeFor(600*ms, false); len(again) < 3 {
		t.Errorf("given out again after %v", again)
	}
}

func TestANewBuilderProvesItselfOnCopiesBeforeTheBeamDependsOnIt(t *testing.T) {
	b := unevenBench()
	b.run(time.Second)
	newcomer := b.Join("new", 28<<20)
	b.all, b.takes[newcomer], b.given = append(b.all, newcomer), time.Second, nil
	if worst := b.worstLag(3 * time.Second); worst > 60*ms || b.share(newcomer) == 0 || b.Retried > 0 {
		t.Errorf("with its links slow it got %.1f%% of the slices, and events waited %v", 100*b.share(newcomer), worst)
	}
	b.takes[newcomer] = 20 * ms
	b.run(mostRest + time.Second)
	b.given = nil
	if b.run(time.Second); b.share(newcomer) < 0.08 {
		t.Errorf("once proven it got %.1f%% of the slices", 100*b.share(newcomer))
	}
}

// The rack's builders are the quickest, and most of them are idle when it goes.
func TestASliceIsLostOnlyOnceToARackThatIsCutOff(t *testing.T) {
	b := newBench(90)
	for i, builder := range b.all {
		b.takes[builder] = time.Duration(20+5*min(i%3, 1)) * ms
	}
	b.run(3 * time.Second)
	for i, builder := range b.all {
		b.hung[builder] = i%3 == 0
	}
	if lag := b.worstLag(3 * time.Second); lag > 2*b.timing.Patience {
		t.Errorf("an event waited %v", lag)
	}
}

func TestALossCountsOnceHoweverManyAttemptsRecordIt(t *testing.T) {
	d := New(Config{Timing: timing.For(1, rigBuffer), Readouts: 1, EventBytes: 1000})
	d.Mark(0, 100, []uint64{0}, true)
	var orders []Order
	for i := range 2 { // the first falls silent, and its slice is given out again
		now := time.Duration(i) * s
		d.ticked = now
		d.Tick(now, nil)
		d.Report(now, d.Join("farm", 1<<20), wire.Report{Credit: 1})
		orders = d.Assign(now, orders)
	}
	for _, o := range orders {
		d.Report(s, o.To, wire.Report{Results: []wire.Result{{
			Attempt: o.Attempt, Ending: wire.Durable, Incomplete: ids.Set{{First: 10, End: 30}}, DeadTime: ids.Set{{First: 50, End: 55}},
		}}})
	}
	d.Tick(s, nil)
	want := Counts{Retried: 100, Losses: []nodeapi.BlockLoss{{Incomplete: 20}, {Dead: ids.Set{{First: 50, End: 55}}}}}
	if len(orders) != 2 || !reflect.DeepEqual(d.Counts, want) {
		t.Errorf("%d attempts counted %+v, want %+v", len(orders), d.Counts, want)
	}
}
