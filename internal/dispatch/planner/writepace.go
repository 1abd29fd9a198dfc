package planner

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// A backlog comes in slices that are as large as a builder can take. If the stores are slow, the parcel of such a slice
// takes seconds, and the live beam's parcels wait behind it. So the stores' pace bounds the slices of spilled events.

// writePace is how long the stores have lately taken over an event. Its sums fade quickly, since a few large slices
// can fill the stores' ports.
type writePace struct {
	seconds, events float64
	// backlogUntil is the time until which live slices are not counted. They can be so small that they show only the cost of a sync.
	backlogUntil time.Duration
}

func (pl *Planner) learnWritePace(now time.Duration, a *Attempt, r wire.Result) {
	const kept = 0.75
	w := &pl.writePace
	if a.Spilled {
		w.backlogUntil = now + pl.timing.Buffer
	}
	if a.Spilled || now >= w.backlogUntil && pl.backlogs == 0 {
		w.seconds, w.events = kept*w.seconds+r.Writing.Seconds(), kept*w.events+float64(a.Events)
	}
}

// mostSpilled is the most events that a slice of the backlog may have. Disks whose syncs are slow take as long over a
// small parcel, so a slice may always have a fair share of what the site delivers.
func (pl *Planner) mostSpilled() uint64 {
	w, longest := &pl.writePace, pl.timing.Park.Seconds()/2
	if w.seconds == 0 {
		return math.MaxUint64
	}
	least := max(pl.capacity.eventsPerS()*longest/leastInFlight, leastInherited)
	return uint64(min(max(longest*w.events/w.seconds, least), wire.MaxSliceEvents))
}

// mostForTheStores is the most events that a live slice below the top level may have, if each asks so much of the site. However long the stores' queue
// is, leastInFlight slices may join it. A write cannot be taken back, so together they must leave a higher level the time to act.
func (pl *Planner) mostForTheStores(each work) uint64 {
	l := pl.capacity.limitOf(theStores)
	if l == nil {
		return math.MaxUint64
	}
	fit := ratio((pl.timing.Buffer / 2 / leastInFlight).Seconds(), pl.capacity.seconds(*l, each))
	return uint64(min(max(fit, pl.rate*pl.timing.Gather.Seconds(), 1), wire.MaxSliceEvents))
}
