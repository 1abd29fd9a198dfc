package planner

import (
	"cmp"

	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// messageShare is the part of fetching a full slice that goes to its messages, which two steps do not save.
	messageShare = 0.2
	// busyShare is the part of stage one that parking the busy events is expected to save.
	busyShare = 0.25
	// Until it is measured, the protected streams are taken to cause protectedGuess of a cost. A guess that is too low
	// makes the ladder climb in smaller steps, and one that is too high would make it swing. It counts as guessEvents events.
	protectedGuess, guessEvents = 0.15, 256
)

// parking says which of a slice's events are parked without being judged.
type parking uint8

const (
	parkNone parking = iota
	parkBusy         // those that would take stage one longest
	parkAll
)

// step is one way of building a slice.
type step struct {
	level   int
	early   bool
	parking parking
	// last means that the boards of slow readouts are fetched last.
	last bool
}

// rounds is how many times an attempt waits for its slowest readout.
func (s step) rounds() int {
	if s.early || s.last {
		return 2
	}
	return 1
}

// work describes some events by what they ask of the site. Each field is a number of events, so works can be added.
type work struct {
	events float64
	// fetched and granted are the whole events that would take as many bytes, and as many messages.
	fetched, granted float64
	// Stage one sees the judged events, and the others are parked unjudged.
	judged, unjudged float64
	// The low-priority lines run on the examined events, and their prescales would keep the kept ones.
	examined, kept float64
	// last is the events for which the slow readouts are fetched last.
	last float64
}

// plus returns w with so many times more added.
func (w work) plus(times float64, more work) work {
	return work{
		w.events + times*more.events, w.fetched + times*more.fetched, w.granted + times*more.granted, w.judged + times*more.judged,
		w.unjudged + times*more.unjudged, w.examined + times*more.examined, w.kept + times*more.kept, w.last + times*more.last,
	}
}

func (w work) times(factor float64) work { return work{}.plus(factor, w) }

// work is what one event asks of the site, under a menu whose levels have the given costs.
func (s step) work(levels []wire.LevelCost) work {
	cost := wire.LevelCost{Examined: 1, Fetched: 1}
	if len(levels) > 0 {
		cost = levels[min(s.level, len(levels)-1)]
	}
	w := work{events: 1, fetched: 1, granted: 1, judged: 1, examined: 1, kept: cost.Examined}
	if s.early {
		w.fetched, w.examined = cost.Fetched, cost.Examined
	}
	if s.last {
		w.last = 1
	}
	w.granted /= enlarged(w.fetched)
	switch s.parking {
	case parkBusy:
		w.judged, w.examined = w.judged*(1-busyShare), w.examined*(1-busyShare)
	case parkAll:
		w = unjudgedEvent
	}
	return w
}

var (
	wholeEvent    = step{}.work(nil)
	unjudgedEvent = work{events: 1, fetched: 1, granted: 1, unjudged: 1}
)

// prices turns work into what it costs each resource. The dispatcher learns them from the builders' results.
type prices struct {
	// fetchShare is the part of a builder's time for a whole slice that goes to fetching it.
	fetchShare float64
	// judging is of stage one's processor time, and parked is of the bytes that stage one passes.
	judging, parked split
	eventBytes      float64
	// lastShare is the share of the last boards' fragments that attempts fetch. It is 0 until one has ended.
	lastShare float64
	// lastEvents is the events over which that has been measured.
	lastEvents float64
}

// fetching is the cost to a builder's port or to a readout, in whole events. firstStep is the share of the boards that every event needs.
func (w work) fetching(firstStep float64) float64 {
	return messageShare*w.granted + (1-messageShare)*(w.fetched+firstStep*(w.events-w.fetched))
}

// farm is the cost to the builders, in whole events. An event that is parked unjudged is also sent to two stores.
func (p *prices) farm(w work) float64 {
	return p.fetchShare*(w.fetching(0)+2*w.unjudged) + (1-p.fetchShare)*(p.judging.of(w.judged, w.examined)+judgedAgain*w.last)
}

// stores is the cost to the stores, in bytes of one copy. Every event has at least a verdict.
func (p *prices) stores(w work) float64 {
	return w.events + p.parked.each()*p.parked.of(w.judged, w.kept) + p.eventBytes*w.unjudged
}

// learn takes the result of a slice that was to be judged in full. One that was cut short counts too:
// a price that is too low makes slices so large that every one of them is.
func (p *prices) learn(w work, r wire.Result) {
	if w.last > 0 {
		// The guess can be eight times too low, so the first results count for more.
		p.learnLast(r.LastShare, w.last*max(2*guessEvents/(p.lastEvents+guessEvents/8), 1))
		p.lastEvents += w.last
	} else if w.judged > w.unjudged {
		p.judging.learn(float64(r.JudgingCPU), w.judged, w.examined)
	}
	if r.Unjudged == 0 {
		p.parked.learn(float64(r.ParkedBytes), w.judged, w.kept)
	}
}

// split measures which part of a cost the protected streams cause, and which part prescales can remove.
// Its fields are sums over the recent slices.
type split struct {
	// These are from slices with no prescale.
	cost, events float64
	// These are from prescaled slices: the events that were kept from the low-priority streams, and their cost in whole events.
	spared, sparedCost float64
}

// learn takes the cost of some events, of which the low-priority streams had low.
func (s *split) learn(cost, events, low float64) {
	const kept = 63.0 / 64
	switch {
	case low >= events:
		s.cost, s.events = kept*s.cost+cost, kept*s.events+events
	case s.cost == 0: // a dispatcher that takes over under prescales has only a guess to begin with
		s.cost, s.events = cost, s.of(events, low)
	default:
		s.spared, s.sparedCost = kept*s.spared+events-low, kept*s.sparedCost+cost/s.each()-low
	}
}

// each is the cost of one event with no prescale.
func (s *split) each() float64 { return s.cost / cmp.Or(s.events, 1) }

// of is the cost of some events, of which the low-priority streams have low, in events with no prescale.
// A prescale is always taken to save something, so that noise in the measurement cannot keep the ladder from being climbed.
func (s *split) of(events, low float64) float64 {
	protected := (s.sparedCost + protectedGuess*guessEvents) / (s.spared + guessEvents)
	return low + min(max(protected, 0), 0.9)*(events-low)
}
