package planner

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// sizingBench is a planner for 480 readouts, with one builder that reports whatever times a test chooses.
type sizingBench struct {
	*Planner
	sliceBytes int
	now        time.Duration
}

func newSizingBench() *sizingBench {
	pl := forReadouts(480)
	return &sizingBench{Planner: pl, sliceBytes: timing.BuilderSliceBytes(1)}
}

// settle builds slices for a minute, each at a fixed cost for its messages and a cost for each event. It returns the size that they end with.
func (b *sizingBench) settle(messages, perEvent time.Duration, atEase bool) (events uint64) {
	for end := b.now + time.Minute; b.now < end; {
		events = b.sliceEvents(b.sliceBytes, wholeEvent)
		took := messages + time.Duration(events)*perEvent
		b.now += took
		b.Measure(b.now, whole(events, b.now-took),
			wire.Result{Ending: wire.Durable, Bytes: int(events) * rigEventBytes, Fetching: took, Busy: took})
		b.sliceSize.follow(b.flow.pace, took, atEase)
	}
	return events
}

func TestSlicesGrowAsFarAsTheBuildersTimeAndMemoryAllow(t *testing.T) {
	for name, c := range map[string]struct {
		perEvent    time.Duration
		least, most uint64
	}{
		"a quick builder, bound by its memory": {100 * time.Microsecond, 1048, 1048},
		"a port of 400 MB/s":                   {300 * time.Microsecond, 450, 550},
		"a port of 1 Gbit/s":                   {time.Millisecond, 200, 250},
	} {
		if got := newSizingBench().settle(20*ms, c.perEvent, true); got < c.least || got > c.most {
			t.Errorf("%s: a slice has %d events", name, got)
		}
	}
}

func TestAnOverloadThatMessagesCauseDoesNotShrinkSlices(t *testing.T) {
	b := newSizingBench()
	before := b.settle(20*ms, 100*time.Microsecond, true)
	if after := b.settle(300*ms, 100*time.Microsecond, false); after != before {
		t.Errorf("a slice had %d events, and has %d now that its messages take 300 ms", before, after)
	}
}

func TestSlicesShrinkEvenUnderOverloadIfTheyWouldMissTheirDeadline(t *testing.T) {
	b := newSizingBench()
	b.settle(20*ms, 100*time.Microsecond, true)
	if events := b.settle(20*ms, time.Millisecond, false); time.Duration(events)*time.Millisecond > b.timing.Park {
		t.Errorf("a slice has %d events of 1 ms each", events)
	}
}

func TestASuccessorOnABusySiteKeepsItsPredecessorsSliceSize(t *testing.T) {
	before := newSizingBench().settle(20*ms, 100*time.Microsecond, true)
	b := newSizingBench()
	b.Inherit(0, wire.Kept{Assign: wire.Assign{Range: ids.Range{End: before}}, Took: 120 * ms}, true)
	b.catchUp.over = true
	if after := b.settle(300*ms, 100*time.Microsecond, false); after+1 < before {
		t.Errorf("a slice had %d events, and has %d under the successor", before, after)
	}
}

func TestSlicesInTwoStepsKeepTheirSizeThoughTheStepsSaveLessThanTheirPrice(t *testing.T) {
	b := newSizingBench()
	b.sliceBytes = timing.BuilderSliceBytes(2)
	before := b.settle(20*ms, 75*time.Microsecond, true)
	top := step{early: true}.work([]wire.LevelCost{{Examined: 0.01, Fetched: 0.12}})
	b.flow.pace = float64(400*ms) / (float64(before) * b.capacity.prices.farm(top))
	if after := b.sliceEvents(b.sliceBytes, top); after < before {
		t.Errorf("a slice had %d events, and has %d in two steps that take 400 ms", before, after)
	}
}
