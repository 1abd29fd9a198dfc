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

// The end of a block leaves a sliver, which waits for the readouts as long as a full slice does.
func TestSliversDoNotShrinkSlices(t *testing.T) {
	b := newSizingBench()
	before := b.settle(20*ms, 100*time.Microsecond, true)
	b.sizer.eventJudgingNs = float64(20 * time.Microsecond)
	for range 3 {
		b.now += 200 * ms
		b.Measure(b.now, whole(10, b.now-200*ms),
			wire.Result{Ending: wire.Durable, Bytes: 10 * rigEventBytes, Fetching: 180 * ms, Judging: 20 * ms, Busy: 200 * ms})
	}
	if after := b.sliceEvents(b.sliceBytes, wholeEvent); after < before {
		t.Errorf("a slice had %d events, and has %d after three slivers", before, after)
	}
}

func TestASuccessorsFirstSliverDoesNotShrinkSlices(t *testing.T) {
	b := newSizingBench()
	b.Inherit(0, wire.Kept{Assign: wire.Assign{Range: ids.Range{End: 1000}}, Took: 120 * ms}, true)
	b.Measure(200*ms, whole(10, 0), wire.Result{Ending: wire.Durable, Bytes: 10 * rigEventBytes, Fetching: 180 * ms, Judging: 20 * ms, Busy: 200 * ms})
	if events := b.sliceEvents(b.sliceBytes, wholeEvent); events < 1000 {
		t.Errorf("a slice has %d events", events)
	}
}

func TestTheEventsOfAMarkAreCutEvenly(t *testing.T) {
	const full = 2000
	for name, c := range map[string]struct {
		host         string
		events, want uint64
		mayWait      bool
	}{
		"one slice":                                 {"10.0.0.1", 1500, 1500, false},
		"a slice and a sliver":                      {"10.0.0.1", 2100, 1050, false},
		"a sliver that can wait for more":           {"10.0.0.1", 2100, full, true},
		"two that are about full":                   {"10.0.0.1", 3800, 1900, true},
		"a sliver on one busy machine":              {"127.0.0.1", 2100, 2100, true},
		"two and a sliver on one busy machine":      {"127.0.0.1", 4100, 2050, false},
		"too many for one slice, even if it's busy": {"127.0.0.1", 2400, 1200, false},
	} {
		if got := onHosts(c.host).evenly(c.events, full, c.mayWait); got != c.want {
			t.Errorf("%s: the first slice has %d of %d events", name, got, c.events)
		}
	}
}
