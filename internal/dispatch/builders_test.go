package dispatch

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

func (b *bench) share(builder *Builder) float64 {
	others := slices.DeleteFunc(slices.Clone(b.given), func(o Order) bool { return o.To == builder })
	return 1 - float64(len(others))/float64(len(b.given))
}

func unevenBench() *bench {
	b := newBench(10)
	for i, builder := range b.all {
		b.takes[builder] = 20*ms + time.Duration(i)*ms
	}
	return b
}

func TestASlowBuilderIsSparedUntilItRecovers(t *testing.T) {
	b := unevenBench()
	slow := b.all[0]
	b.takes[slow] = 100 * ms
	b.run(20 * time.Second)
	if share := b.share(slow); share == 0 || share > 0.01 {
		t.Errorf("the slow one of ten builders got %.1f%% of the slices", 100*share)
	}
	b.takes[slow] = 200 * ms
	if b.run(20 * time.Second); len(b.Slow()) != 1 {
		t.Errorf("%d builders are named as slow", len(b.Slow()))
	}
	b.takes[slow] = 20 * ms
	b.run(10 * time.Second)
	b.given = nil
	b.run(time.Second)
	if share := b.share(slow); share < 0.09 || share > 0.11 || len(b.Slow()) > 0 {
		t.Errorf("once it had recovered it got %.1f%%", 100*share)
	}
}

// Its trials end as "already released", so none gives its whole time.
func TestABuilderTooSlowToFinishAnythingIsNamed(t *testing.T) {
	b := unevenBench()
	slow := b.all[0]
	b.run(time.Second)
	b.takes[slow], b.refused = 130*ms, slow
	if b.run(4 * time.Second); len(b.Slow()) != 1 {
		t.Errorf("%d builders are named as slow", len(b.Slow()))
	}
	b.takes[slow], b.refused = 20*ms, nil
	if b.run(6 * time.Second); len(b.Slow()) > 0 {
		t.Error("it is still named after it has recovered")
	}
}

func TestARetryGoesToTheQuickestBuilderThatIsIdle(t *testing.T) {
	b := unevenBench()
	b.run(time.Second)
	b.beam = false
	b.run(100 * ms)
	b.Mark(b.now-b.timing.Gather, b.Dispatcher.beam.head()+5, nil, false)
	first := b.Assign(b.now, nil)[0]
	b.Report(b.now, b.Join("new", 28<<20), wire.Report{Credit: timing.Depth})
	b.Leave(first.To)
	quickest := b.all[slices.IndexFunc(b.all, func(other *Builder) bool { return other != first.To })]
	if again := b.Assign(b.now, nil); len(again) != 1 || again[0].To != quickest {
		t.Errorf("the retry went as %+v", again)
	}
}

func TestAGlimpseOfStageOneDoesNotRestartASlicesClock(t *testing.T) {
	b := newBench(3)
	b.run(500 * ms)
	stuck := b.all[1]
	b.stalled[stuck] = true
	b.run(200 * ms)
	report := wire.Report{Credit: timing.Depth}
	for _, o := range b.open {
		report.Progress = append(report.Progress, wire.Progress{Attempt: o.Attempt, Stage: wire.Judging})
	}
	b.Report(b.now, stuck, report)
	if worst := b.worstLag(time.Second); worst > 2*b.timing.Patience {
		t.Errorf("events waited %v", worst)
	}
}

func TestABuilderThatDropsEverythingIsNotGivenEveryRetry(t *testing.T) {
	b := unevenBench()
	b.run(2 * time.Second)
	b.drops[b.all[0]], b.takes[b.all[0]] = true, 5*ms
	if worst := b.worstLag(5 * time.Second); worst > 100*ms {
		t.Errorf("events waited %v", worst)
	}
}

// An attempt that is cancelled early shows only that its builder needs at least that long.
func TestACancelledAttemptDoesNotMakeABuilderQuicker(t *testing.T) {
	b := newBench(1)
	slow := b.all[0]
	b.takes[slow] = 200 * ms
	b.run(2000 * ms)
	for n := len(b.given); len(b.given) == n; {
		b.run(ms)
	}
	o, before := b.given[len(b.given)-1], slow.pace
	b.Release(b.now, ids.Set{o.Range}) // its hedge has finished
	b.Tick(b.now, nil)
	b.Report(b.now+2*ms, slow, wire.Report{Credit: timing.Depth, Results: []wire.Result{{Attempt: o.Attempt, Ending: wire.Dropped}}})
	if slow.pace < before {
		t.Errorf("its pace went from %v to %v with nothing finished", before, slow.pace)
	}
}

func TestABuilderThatDropsEverythingHoldsNoSliceWhileTheOthersAreBusy(t *testing.T) {
	b := newBench(4)
	for _, builder := range b.all {
		b.takes[builder] = 60 * ms
	}
	b.run(2 * time.Second)
	b.drops[b.all[0]], b.takes[b.all[0]] = true, 5*ms
	if worst := b.worstLag(5 * time.Second); worst > 100*ms {
		t.Errorf("events waited %v", worst)
	}
	b.drops, b.given = nil, nil
	if b.run(time.Second); b.share(b.all[0]) == 0 {
		t.Error("it got no work once it had recovered")
	}
}

func TestSeveralBuildersThatDropDoNotPassASliceAround(t *testing.T) {
	for droppers, after := range map[int]time.Duration{3: 75 * ms, 4: 50 * ms, 8: 25 * ms} {
		b := newBench(200)
		var quickest []*Builder
		for i, builder := range b.all {
			b.takes[builder] = 25 * ms
			if i%(len(b.all)/droppers) == 0 && len(quickest) < droppers {
				b.takes[builder], quickest = 20*ms, append(quickest, builder)
			}
		}
		b.run(5 * time.Second)
		for _, builder := range quickest {
			b.drops[builder], b.takes[builder] = true, after
		}
		if worst := b.worstLag(10 * time.Second); worst > 300*ms {
			t.Errorf("with %d builders that drop after %v, events waited %v", droppers, after, worst)
		}
	}
}

func TestALimpingBuilderIsNamedWhenTheUsualTimeIsOverstated(t *testing.T) {
	b := unevenBench()
	for range 50 {
		b.weigh(0, &attempt{builder: b.all[1]}, 10*ms, 100*ms, true)
	}
	for range slowAttempts {
		b.weigh(0, &attempt{builder: b.all[0]}, 150*ms, 100*ms, true)
	}
	if len(b.Slow()) != 1 {
		t.Errorf("%d builders are named, after one took 15 times as long as the others", len(b.Slow()))
	}
}

func TestAnAttemptThatIsNearlySlowDoesNotClearItsBuilder(t *testing.T) {
	b := unevenBench()
	for _, own := range []time.Duration{150 * ms, 110 * ms, 150 * ms, 110 * ms, 150 * ms} {
		b.weigh(0, &attempt{builder: b.all[0], from: fromTrial}, own, 30*ms, true)
	}
	if len(b.Slow()) != 1 {
		t.Errorf("%d builders are named", len(b.Slow()))
	}
}

func TestASparedBuilderGetsSlicesOnlyWhenNoOtherIsAsFree(t *testing.T) {
	b := newBench(6)
	host := b.all[0]
	b.Spare(host)
	given := func() (slices int) {
		for _, o := range b.given {
			if o.To == host {
				slices++
			}
		}
		return slices
	}
	if b.run(3 * time.Second); given() > 0 {
		t.Errorf("the host got %d slices beside idle builders", given())
	}
	for _, other := range b.all[1:] {
		b.hung[other] = true
	}
	if b.run(time.Second); given() == 0 {
		t.Error("the host got no slice when all other builders hung")
	}
}

// limpingBench has a builder that has just begun to take a hundred times as long as the others.
func limpingBench() (*bench, *Builder) {
	b := newBench(3)
	for _, builder := range b.all {
		b.takes[builder] = 2 * ms
	}
	b.run(time.Second)
	b.takes[b.all[0]] = 200 * ms
	return b, b.all[0]
}

func TestABuilderThatLimpsBadlyIsNamedWithinASecond(t *testing.T) {
	b, _ := limpingBench()
	if b.run(time.Second); len(b.Slow()) != 1 {
		t.Errorf("%d builders are named", len(b.Slow()))
	}
}

// The monitor raises its alarm once a builder has been named for 2 s.
func TestABuilderThatLimpsOnlyBrieflyIsClearedBeforeAnyAlarm(t *testing.T) {
	b, limping := limpingBench()
	for len(b.Slow()) == 0 && b.now < time.Minute {
		b.run(ms)
	}
	b.run(500 * ms)
	b.takes[limping] = 2 * ms
	if b.run(time.Second); len(b.Slow()) > 0 {
		t.Error("it is still named, a second after it recovered")
	}
}

// These are the times of a real node at a hundredth of its speed, on a crowded machine.
func TestALimpingBuilderDoesNotHideBehindTheUsualTimesThatItRaised(t *testing.T) {
	b := unevenBench()
	for range 50 {
		b.weigh(0, &attempt{builder: b.all[1]}, 40*ms, 40*ms, true)
	}
	for _, took := range [][2]time.Duration{{319 * ms, 166 * ms}, {472 * ms, 144 * ms}, {293 * ms, 242 * ms}} {
		b.weigh(0, &attempt{builder: b.all[0]}, took[0], took[1], true)
	}
	if len(b.Slow()) != 1 {
		t.Errorf("%d builders are named", len(b.Slow()))
	}
}

func TestABuilderThatGetsTheLargeSlicesIsNotNamed(t *testing.T) {
	b := unevenBench()
	for range 2 * slowAttempts {
		for range 50 {
			b.weigh(0, &attempt{builder: b.all[1], slice: ids.Range{End: 10}}, 10*ms, 10*ms, true)
		}
		b.weigh(0, &attempt{builder: b.all[0], slice: ids.Range{End: 1000}}, time.Second, time.Second, true)
	}
	if len(b.Slow()) > 0 {
		t.Errorf("%d builders are named", len(b.Slow()))
	}
}
