package dispatch

import (
	"math"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

const ms = time.Millisecond

// bench is a dispatcher with scripted builders, under a beam of one event a millisecond.
type bench struct {
	*Dispatcher
	refused *Builder // the readouts answer it "already released" where that is so
	now     time.Duration
	all     []*Builder
	open    []Order
	given   []Order
	beam    bool
	// A builder answers at once, unless it is hung (silent) or stalled (talks, but finishes nothing).
	hung, stalled map[*Builder]bool
	// It takes its time, if it has one.
	takes map[*Builder]time.Duration
	// It ends each attempt as Dropped, if it drops.
	drops map[*Builder]bool
	// These attempts stay in stage one, moving or not.
	judging map[uint64]bool
	fill    float64
}

func newBench(builders int) *bench {
	b := &bench{
		Dispatcher: New(Config{Timing: timing.For(8, 2*time.Second), Readouts: 8, EventBytes: 120000}),
		beam:       true, hung: map[*Builder]bool{}, stalled: map[*Builder]bool{}, takes: map[*Builder]time.Duration{},
		drops: map[*Builder]bool{}, judging: map[uint64]bool{},
	}
	for range builders {
		b.all = append(b.all, b.Join("farm", 28<<20))
	}
	return b
}

func (b *bench) run(d time.Duration) {
	for end := b.now + d; b.now < end; b.now += ms {
		if b.beam {
			var boundaries []uint64
			if b.now%time.Second == 0 {
				boundaries = []uint64{uint64(b.now / ms)}
			}
			b.Mark(b.now, uint64(b.now/ms), boundaries, false)
		}
		for _, builder := range b.all {
			b.speak(builder)
		}
		if b.now%TickEvery == 0 {
			b.Tick(b.now, nil)
		}
		orders := b.Assign(b.now, nil)
		b.open, b.given = append(b.open, orders...), append(b.given, orders...)
	}
}

func (b *bench) speak(builder *Builder) {
	if b.hung[builder] {
		return
	}
	report := wire.Report{Credit: timing.Depth, BufferFill: b.fill}
	b.open = slices.DeleteFunc(b.open, func(o Order) bool {
		if moving, judging := b.judging[o.Attempt]; judging && o.To == builder {
			progress := wire.Progress{Attempt: o.Attempt, Stage: wire.Judging}
			if moving {
				progress.Judged = uint64(b.now)
			}
			report.Progress = append(report.Progress, progress)
			return false
		}
		done := o.To == builder && !b.stalled[builder] && b.now-b.attempts[o.Attempt].given >= b.takes[builder]
		if done && b.drops[builder] {
			report.Results = append(report.Results, wire.Result{Attempt: o.Attempt, Ending: wire.Dropped})
		} else if done && builder == b.refused && b.released.Covers(o.Range) {
			report.Results = append(report.Results, wire.Result{Attempt: o.Attempt, Ending: wire.Dropped, Released: ids.Of(o.Range)})
		} else if done {
			report.Results = append(report.Results, wire.Result{Attempt: o.Attempt, Bytes: 120000 * int(o.Range.Len())})
		}
		return done
	})
	b.Report(b.now, builder, report)
}

// lag is the age of the oldest event that is not released.
func (b *bench) lag() time.Duration {
	return b.now - time.Duration(b.released.Missing(ids.Range{End: math.MaxUint64})[0].First)*ms
}

func (b *bench) worstLag(d time.Duration) (worst time.Duration) {
	for end := b.now + d; b.now < end; {
		b.run(ms)
		worst = max(worst, b.lag())
	}
	return worst
}

func TestSlicesNeverCrossABlock(t *testing.T) {
	b := newBench(3)
	b.run(3500 * ms)
	for _, o := range b.given {
		if o.Range.First/1000 != o.Block || (o.Range.End-1)/1000 != o.Block {
			t.Errorf("%v was given out as part of block %d", o.Range, o.Block)
		}
	}
	if b.lag() > 20*ms || b.Retried != 0 {
		t.Errorf("lag %v, %d retried", b.lag(), b.Retried)
	}
}

func TestAHungBuilderIsPassedOverAndTakenBackWhenItWakes(t *testing.T) {
	b := newBench(3)
	b.run(500 * ms)
	b.hung[b.all[0]] = true
	if worst := b.worstLag(2 * time.Second); worst > b.timing.Patience+40*ms {
		t.Errorf("events waited %v", worst)
	}
	b.hung[b.all[0]], b.given = false, nil
	b.run(200 * ms)
	if !slices.ContainsFunc(b.given, func(o Order) bool { return o.To == b.all[0] }) {
		t.Error("the woken builder got no work")
	}
}

func TestABuilderThatTalksButFinishesNothingIsOvertaken(t *testing.T) {
	b := newBench(3)
	b.run(500 * ms)
	b.stalled[b.all[1]] = true
	if worst := b.worstLag(2 * time.Second); worst > 2*b.timing.Patience {
		t.Errorf("events waited %v", worst)
	}
}

func TestASlowSourceStartsNoStorm(t *testing.T) {
	b := newBench(20)
	b.run(500 * ms)
	for _, builder := range b.all {
		b.stalled[builder] = true
	}
	b.run(1900 * ms)
	if b.Retried != 0 {
		t.Errorf("%d events were given out again while every builder waited", b.Retried)
	}
}

func TestTheLiveBeamGoesBeforeSpilledBacklog(t *testing.T) {
	b := newBench(1)
	b.hung[b.all[0]] = true
	b.run(5 * time.Second)
	b.hung[b.all[0]] = false
	b.run(ms)
	if first := b.given[0]; first.Age > b.timing.Live+ms {
		t.Errorf("the first slice after the outage is %v old", first.Age)
	}
	b.run(time.Second)
	if b.lag() > 20*ms {
		t.Errorf("the backlog was not worked off: lag %v", b.lag())
	}
}

func TestAlreadyReleasedEndsTheAttemptAndOnlyTheRestIsRetried(t *testing.T) {
	b := newBench(1)
	b.stalled[b.all[0]] = true
	b.run(15 * ms)
	o := b.given[0]
	part := ids.Range{End: 4}
	b.Report(b.now, o.To, wire.Report{Credit: timing.Depth, Results: []wire.Result{{Attempt: o.Attempt, Ending: wire.Dropped, Released: ids.Set{part}}}})
	if again := b.Assign(b.now, nil); !b.released.Covers(part) || len(again) == 0 || again[0].Range.First != part.End {
		t.Errorf("released %v, then gave out %+v", b.released, again)
	}
}

func TestTheLastReleaseIsSentWithNoGrantToRideOn(t *testing.T) {
	b := newBench(2)
	b.run(105 * ms)
	b.beam = false
	b.Mark(b.now, 105, []uint64{105}, true)
	b.run(50 * ms)
	if !b.Drained() || !b.ReleaseOverdue(b.now) || b.ReleaseOverdue(b.now) {
		t.Errorf("drained %v, released %v, and the release was not due exactly once", b.Drained(), b.released)
	}
}

func TestADispatcherThatWasHeldUpBlamesNobody(t *testing.T) {
	b := newBench(2)
	b.stalled[b.all[0]], b.stalled[b.all[1]] = true, true
	b.run(50 * ms)
	b.Tick(b.now+3*time.Second, nil)
	if slices.ContainsFunc(b.order, func(a *attempt) bool { return a.takenBack }) || len(b.order) == 0 {
		t.Error("slices were taken back after the dispatcher's own pause")
	}
}

func TestBacklogThatTheSpillHasNotReachedGoesFirst(t *testing.T) {
	const age = 1800 * ms
	b := newBench(1)
	b.hung[b.all[0]] = true
	b.run(5 * time.Second)
	b.Load(b.now, 0, Load{Oldest: uint64((b.now - age) / ms), Age: age, SpillFill: 1})
	b.hung[b.all[0]] = false
	b.run(ms)
	if first := b.given[0]; first.Age < age-2*ms || first.Age > age+ms {
		t.Errorf("the first slice after the outage is %v old, and the oldest event in memory %v", first.Age, age)
	}
}

// Drained reports whether the run has ended and all of it is released.
func (d *Dispatcher) Drained() bool { return d.beam.ended && d.released.Covers(d.beam.all()) }
