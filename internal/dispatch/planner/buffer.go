package planner

// The buffer's measured fill sets a floor under the prescale level. Nothing else goes into that floor but the marks, so
// neither a wrong estimate, nor a gap in the beam, nor a new dispatcher can lower it (journal/the-buffers-floor.md).

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// These are fills of the buffer, in the order in which it meets them. They hold for a small buffer. In a large one
// all but the last are higher (buffermarks.go).
const (
	// Parking unjudged takes 30 times the room, and only stage two frees any. So a short farm parks its
	// excess only up to ParkAllBelow, which leaves a gap before prescales. Spilled events wait from there on too.
	ParkAllBelow = 0.5
	// Prescales rise only above ShedAbove, and are back at 0 below calmBelow.
	calmBelow, ShedAbove = 0.57, 0.60
	// They reach the top level at heldFill. The rest is for the protected streams, since nobody knows how long stage two will stay behind.
	heldFill = 0.70
	// At the top level, where the next step is dead time, parking goes on up to lastParkBelow.
	lastParkBelow = 0.78
	// A straggler is parked up to parkStragglersBelow.
	parkStragglersBelow = 0.85
	// At bufferBlocked the writers wait.
	bufferBlocked = model.WritersWaitAt
)

const (
	// These are the times over which the builders' reports of the fill, and of their busy time, are averaged.
	fillSmoothing, busySmoothing = 400 * time.Millisecond, 2 * time.Second
	// leastEarlyRoom is the share of the protected streams' room that is left when prescales act early at the latest.
	leastEarlyRoom = 0.1
)

// buffer is what the dispatcher knows of the stores' room for parked events.
type buffer struct {
	bytes float64 // that it holds, counting one copy of each
	// latest is the last report of the fill, which came at heard. fill is the average.
	fill, latest float64
	heard        time.Duration
	known        bool
	// unreported is the bytes that were parked so lately that the reports may lack them. A builder hears of the stores that others write to only now and then.
	unreported float64

	// crest follows the fill up at once, and down at a distance, so that a ripple does not move the level.
	crest float64
	// shed is the least share of the low-priority events that is to be dropped. It goes from 0 at shedAbove to 1 at heldFill.
	shed float64
	// early means that prescales are to act before stage one.
	early bool
	// farmBusy is the share of their time in which the builders work, averaged so that one stall does not count.
	farmBusy float64
	// inherited is the last dispatcher's level, which holds until this one has measured its marks.
	inherited int

	protected protectedInflow
	wait      spilledWait
}

// observe takes a builder's estimates of the fill and, unless that is 0, of the size. Disks can make the buffer smaller
// than the site file says.
func (b *buffer) observe(now time.Duration, fill float64, bytes int64) {
	weight := min(max(float64(now-b.heard)/float64(fillSmoothing), 0), 1)
	if !b.known || weight == 1 {
		weight, b.fill = 1, fill
	}
	if bytes > 0 {
		b.bytes += weight * (float64(bytes) - b.bytes)
	}
	b.latest, b.heard, b.known = fill, now, true
}

// stored takes the result of a slice of so many events.
func (b *buffer) stored(events uint64, r wire.Result) {
	b.protected.learn(events, r)
	b.unreported += float64(r.ParkedBytes)
}

// load is the share of its usable room that is taken.
func (b *buffer) load() float64 { return b.fill / bufferBlocked }

// follow moves the floor on by a tick, under a beam of so many events a second. The builders have lately worked for farmBusy of their time.
func (b *buffer) follow(elapsed time.Duration, rate, farmBusy float64) {
	b.protected.tick(elapsed, rate)
	weight := min(float64(elapsed)/float64(fillSmoothing), 1)
	b.fill, b.unreported = b.fill+weight*(b.latest-b.fill), (1-weight)*b.unreported
	b.farmBusy += (farmBusy - b.farmBusy) * min(float64(elapsed)/float64(busySmoothing), 1)
	marks := marksAt(b.sureOfPrescalesAt())
	b.crest = min(max(b.crest, b.fill), b.fill+marks.shedAbove-marks.calmBelow)
	b.shed = min(max((b.crest-marks.shedAbove)/(marks.heldFill-marks.shedAbove), 0), 1)
	// If the top level has not held the buffer, only stage two can, and it gets the time that the builders leave. So prescales
	// begin to act early: at once on a farm that is half busy, and on an idler one later, but always before the writers wait.
	// They go on so until the buffer is well clear of them, since a low level that acts early may be enough.
	earlyAbove := bufferBlocked - (bufferBlocked-marks.heldFill)*min(max(2*b.farmBusy, leastEarlyRoom), 1)
	b.early = b.fill > earlyAbove || b.early && b.fill > marks.parkAllBelow
}

// floor is the lowest of a menu's levels that the fill allows, and whether it must act early.
func (b *buffer) floor(levels []wire.LevelCost) (level int, early bool) {
	top := max(len(levels)-1, 0)
	for level < top && b.shed > 0 && levels[level].Examined > 1-b.shed {
		level++
	}
	if !b.protected.settled() && b.fill > calmBelow {
		level = max(level, min(b.inherited, top))
	}
	return level, b.early && level > 0
}

// inherit takes the rung of a builder's last slice. The ladder inherits prescales that act early.
func (b *buffer) inherit(recent Rung) {
	if !recent.Early {
		b.inherited = max(b.inherited, recent.Level)
	}
}
