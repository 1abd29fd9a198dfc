package planner

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// These are fills of the buffer, in the order in which it meets them. They hold for a small buffer. In a large one
// all but the last are higher (buffermarks.go).
const (
	// Parking unjudged takes 30 times the room, and only stage two frees any. So
	// a short farm parks its excess only up to ParkAllBelow, which leaves a gap before prescales.
	ParkAllBelow = 0.5
	// Prescales rise only above ShedAbove, and are back at 0 below calmBelow.
	calmBelow, ShedAbove = 0.57, 0.60
	// They steer the fill towards heldFill. The rest is for the protected streams, since nobody knows how long stage two will stay behind.
	heldFill = 0.70
	// At the top level, where the next step is dead time, parking goes on up to lastParkBelow.
	lastParkBelow = 0.78
	// A straggler is parked up to parkStragglersBelow.
	parkStragglersBelow = 0.85
	// At bufferBlocked the writers wait, so the fill cannot be seen to rise.
	bufferBlocked = model.WritersWaitAt
)

const (
	// fillSmoothing is the time over which the builders' reports of the fill are averaged.
	fillSmoothing = 400 * time.Millisecond
	// trendWindow is the time over which the fill's trend is taken.
	// Stage two frees whole segments, so a shorter one would see mostly noise.
	trendWindow = 4 * time.Second
)

// buffer is what the dispatcher knows of the stores' room for parked events.
type buffer struct {
	bytes float64 // that it holds, counting one copy of each
	fill  float64
	heard time.Duration
	known bool
	// written is the bytes that builders have written to it so far.
	written float64
	samples []fillSample // the newest, and those back to the first that is older than trendWindow
	level   int

	protected protectedInflow
}

type fillSample struct {
	at            time.Duration
	fill, written float64
}

// observe takes a builder's estimates of the fill and, unless that is 0, of the size. Disks can make the buffer smaller
// than the site file says.
func (b *buffer) observe(now time.Duration, fill float64, bytes int64) {
	weight := min(max(float64(now-b.heard)/float64(fillSmoothing), 0), 1)
	if !b.known {
		weight = 1
	}
	if bytes > 0 {
		b.bytes += weight * (float64(bytes) - b.bytes)
	}
	b.fill, b.heard, b.known = b.fill+weight*(fill-b.fill), now, true
}

// load is the share of its usable room that is taken.
func (b *buffer) load() float64 { return b.fill / bufferBlocked }

// steerBuffer computes the lowest prescale level at which the buffer stops filling in time.
func (pl *Planner) steerBuffer(now time.Duration, open int) {
	b, levels := &pl.buffer, pl.ladder.levels
	b.protected.tick(now, pl.rate)
	// Builders learn the fill only by writing, so after a pause in the beam the last report says nothing.
	if !b.known || now-b.heard > pl.timing.Buffer && open == 0 {
		*b = buffer{bytes: b.bytes, protected: b.protected}
		return
	}
	b.samples = append(b.samples, fillSample{now, b.fill, b.written})
	for len(b.samples) > 2 && now-b.samples[1].at >= trendWindow {
		b.samples = b.samples[1:]
	}
	first, top, marks := b.samples[0], max(len(levels)-1, 0), b.marks()
	switch {
	case b.fill >= bufferBlocked:
		b.level = top
	case b.fill < marks.calmBelow:
		b.level = 0
	case now-first.at >= trendWindow/4:
		seconds := (now - first.at).Seconds()
		trend := (b.fill - first.fill) / seconds
		freed := (b.written-first.written)/b.bytes/seconds - trend
		inflow := func(level int) float64 {
			return pl.capacity.prices.stores(step{level: level}.work(levels)) * pl.rate / b.bytes
		}
		// The fill is steered in the time that the beam takes to fill the band of the prescales, so a large buffer's level moves slowly.
		steering := max((marks.heldFill-marks.shedAbove)/inflow(0), trendWindow.Seconds())
		allowed := freed + max((marks.heldFill-b.fill)/steering, -tolerance*inflow(0))
		level := 0
		for level < top && inflow(level) > max(allowed, inflow(top)*(1+sameCapacity)) {
			level++
		}
		if level < b.level || b.fill > marks.shedAbove && trend > 0 {
			b.level = level
		}
	}
}
