package planner

// A slice costs one message to and from every readout, whatever its size. With hundreds of readouts those messages cost
// as much as the bytes do, so slices should be as large as possible. What limits them is residence: a slice's events
// stay in the readouts until all of them are built (journal/larger-slices.md).

import (
	"cmp"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// Slices follow builders that have become slower for good within paceRecovery, and quicker ones within paceLearning.
const paceRecovery, paceLearning = 10 * time.Second, time.Second

// leastInherited is the events that a slice may always have after a takeover, so that a backlog moves even with no beam.
const leastInherited = 64

// leastMessageBytes is what each readout sends for a slice at least, if a shortage makes slices smaller.
const leastMessageBytes = 64 << 10

// sharedSlices is how many slices a site on one machine gets through in Timing.Park at least. With so few, all the events
// between two marks still fit in one.
const sharedSlices = 4

// sliceSize remembers how quickly the builders worked before the site became busy.
//
// A site that is short of processor time makes every slice slow. Smaller slices would bring more messages, which make
// it shorter still. So slices keep the size that they had while the site was well.
type sliceSize struct {
	easyPace float64 // as flow.pace
}

// follow takes the builders' present pace. It believes a slower one only while the site is at ease. At other times a quicker
// one is doubtful too: a builder goes on receiving while it waits for a slow readout, and that time is not counted as its own.
func (s *sliceSize) follow(pace float64, elapsed time.Duration, atEase bool) {
	if pace == 0 {
		return
	}
	s.easyPace = cmp.Or(s.easyPace, pace)
	over := paceRecovery
	if pace < s.easyPace && atEase {
		over = paceLearning
	}
	if atEase || pace < s.easyPace {
		s.easyPace += (pace - s.easyPace) * min(float64(elapsed)/float64(over), 1)
	}
}

// inheritSize takes a slice that an earlier dispatcher gave out. A successor starts with a backlog, so its own first
// results show a site that is busy. A slice in two steps may have been enlarged, and then says nothing of whole events.
func (pl *Planner) inheritSize(k wire.Kept) {
	events := float64(k.Range.Len())
	if k.Dead || k.Setting.AllowsPartly() && events*pl.sizer.eventBytes <= mostEnlarged*timing.ModestSliceBytes {
		return
	}
	pace := float64(pl.timing.SliceTime()) / events
	pl.sliceSize.easyPace = min(cmp.Or(pl.sliceSize.easyPace, pace), pace)
}

// sliceEvents is the size of a full slice for a builder that takes up to sliceBytes, if each event asks so much of it.
func (pl *Planner) sliceEvents(sliceBytes int, each work) uint64 {
	s, prices := &pl.sizer, &pl.capacity.prices
	bytes := int(float64(min(s.sliceBytes, sliceBytes)) * enlarged(each.fetched))
	shared, judgingNs := pl.sharedSliceEvents(each), s.eventJudgingNs
	if cpu := prices.judging.each(); shared > 0 && cpu > 0 { // the rest is a wait for a core, which a small slice has too
		judgingNs = min(judgingNs, cpu)
	}
	events := float64(SliceEvents(bytes, s.eventBytes, judgingNs*prices.judging.of(each.judged, each.examined)))
	atWorst := each
	if prices.lastShare == 0 { // the algorithms may ask for the slow readouts' boards in every event
		atWorst.last = 0
	}
	for _, l := range pl.capacity.limits { // the slices that may always be in flight must not outlast their deadline in a readout's queue
		if longest := pl.longestAt(l.resource); longest > 0 {
			events = min(events, max(longest.Seconds()/pl.capacity.seconds(l, atWorst), pl.rate*pl.timing.Gather.Seconds(), 1))
		}
	}
	if l := &pl.ladder; !pl.capacity.measured && (l.inherited.Early || !l.last.Empty()) { // the last dispatcher knew of a limit, and this one does not yet
		events = min(events, max(max(pl.run.Rate(pl.ticked, pl.timing.Park), pl.catchUpRate())*max(pl.timing.Park/leastInFlight, pl.timing.Gather).Seconds(), leastInherited))
	}
	events = min(events, pl.mostWhileShort(each))
	if pl.catchUp.on() {
		return uint64(max(min(events, max(pl.catchUp.sliceEvents(), shared)), 1))
	}
	// The builder gets more than a modest slice only once it is known to have the time.
	eventsIn := func(bytes int) float64 { return float64(bytes) * enlarged(each.fetched) / max(s.eventBytes, 1) }
	within := func(t time.Duration, pace float64) float64 { return float64(t) / max(pace*prices.farm(each), 1) }
	modest, grown := min(events, eventsIn(timing.ModestSliceBytes)), 0.0
	if easy := cmp.Or(pl.sliceSize.easyPace, pl.flow.pace); easy > 0 {
		// A slice in two steps takes less processor time, but it waits for the network twice, and has more events to write. So
		// it has as many events as a whole one.
		inTime := float64(pl.timing.SliceTime()) / (easy * max(prices.farm(each), 1))
		grown = min(inTime, within(pl.timing.Park, pl.flow.pace), eventsIn(pl.config.Readouts*timing.MessageBytes))
	}
	if pl.sharedBusy < 1 { // otherwise smaller slices would cost the bottleneck more messages
		modest = max(min(modest, within(pl.timing.Park/2, pl.flow.pace)), modest/4)
	}
	return uint64(max(min(events, max(modest, grown, shared)), 1))
}

// mostWhileShort bounds a slice if a small site's farm is short, so that its queue is cut into slices that end soon. Each is one
// builder's part of what the site carries in a quarter of Timing.Park. There is no bound if anything else is short, since
// more slices would cost it more messages (journal/bugs/narrow-farm-ports-got-large-slices.md).
func (pl *Planner) mostWhileShort(each work) float64 {
	c := &pl.capacity
	// Narrow ports at the farm look like a wait for some readout, so a readout's limit counts only on its own evidence.
	elsewhere := func(l limit) bool {
		m := &c.machines.all[l.machine]
		return l.resource == theStores || l.kind == model.ReadoutResource && (c.machines.singledOut(l.machine) || m.saturated() || m.heldUp)
	}
	if !pl.ladder.short || !c.measured || pl.sizer.sliceBytes > timing.ModestSliceBytes || pl.SharesBusyProcessors() || slices.ContainsFunc(c.limits, elsewhere) {
		return math.Inf(1)
	}
	least := float64(pl.config.Readouts*leastMessageBytes) * enlarged(each.fetched) / max(pl.sizer.eventBytes, 1)
	return max((pl.timing.Park/4).Seconds()/(c.time(each)*c.builders), least)
}

// sharedSliceEvents is the size of a slice if hundreds of readouts and the farm keep one machine busy, and otherwise 0. A
// slice's time then shows only how many are in flight. So slices are as large as the throughput allows, and the window keeps them few.
func (pl *Planner) sharedSliceEvents(each work) float64 {
	if !pl.fillsOneMachine() {
		return 0
	}
	worthwhile := pl.config.Readouts * timing.MessageBytes
	perS := max(pl.capacity.eventsPerS(), pl.catchUpRate()/2)
	inTime := float64(pl.timing.Buffer/2) / max(pl.flow.pace*pl.capacity.prices.farm(each), 1)
	return min(perS*pl.timing.Park.Seconds()/sharedSlices, float64(worthwhile)/max(pl.sizer.eventBytes, 1), inTime)
}

// longestAt is the most time that one slice should take of a resource that is at its limit, or 0 if there is no such bound.
func (pl *Planner) longestAt(r resource) time.Duration {
	switch m := &pl.capacity.machines.all[r.machine]; {
	case r.kind != model.ReadoutResource:
	case m.queues(): // its processor is busy, and smaller slices would cost it more messages
		return pl.timing.Buffer / 2 / leastInFlight
	case m.heldUp: // its process runs only now and then, and must find enough to do each time
	case (m.sending > 0 || m.last > 0) && pl.waits.provenDelay() < timing.LagAfter:
		return pl.timing.Park / 2 / leastInFlight
	}
	return 0
}
