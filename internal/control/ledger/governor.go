package ledger

import (
	"math"
	"time"
)

const (
	// ShedAbove is the buffer's fill at and below which prescales never rise.
	ShedAbove = 0.60
	// shedBand is the stretch of fill over which the levels are spread. A
	// narrower one swings between levels. A wider one takes room from the protected
	// streams, and nobody knows how long stage two will stay behind.
	shedBand = 0.20
	// shedSlack keeps a buffer that hovers at a level's threshold from flipping it.
	shedSlack = 0.03
	// trendWindow is the time over which the buffer's trend is taken. Stage two
	// frees whole segments, so a shorter one would see mostly noise.
	trendWindow = 3 * time.Second
)

// Governor chooses the prescale level from the buffer's fill.
//
// The level is proportional to the fill within the band. It therefore stops
// rising at the first level that lets stage two keep up, without any model of
// what a level saves. The zero value is ready for use.
type Governor struct {
	samples []fillSample // the newest, and those back to the first older than trendWindow
}

type fillSample struct {
	at   time.Time
	fill float64
}

// Observe records the buffer's fill, from 0 to 1.
func (g *Governor) Observe(now time.Time, fill float64) {
	g.samples = append(g.samples, fillSample{now, fill})
	for len(g.samples) > 2 && now.Sub(g.samples[1].at) >= trendWindow {
		g.samples = g.samples[1:]
	}
}

// Fill is the last fill observed.
func (g *Governor) Fill() float64 {
	if len(g.samples) == 0 {
		return 0
	}
	return g.samples[len(g.samples)-1].fill
}

// watched is how long the samples go back.
func (g *Governor) watched() time.Duration {
	if len(g.samples) == 0 {
		return 0
	}
	return g.samples[len(g.samples)-1].at.Sub(g.samples[0].at)
}

// FillPerS is the fill's trend, or 0 until there is one.
func (g *Governor) FillPerS() float64 {
	if g.watched() < trendWindow/3 {
		return 0
	}
	return (g.Fill() - g.samples[0].fill) / g.watched().Seconds()
}

// Level returns the level that should follow the present one, from 0 to top.
// delay is how long a new level takes to show in the buffer.
func (g *Governor) Level(level, top int, delay time.Duration) int {
	if g.watched() < trendWindow/3 {
		return level
	}
	levelAt := func(fill float64) int {
		return min(max(int(math.Ceil((fill-ShedAbove)/shedBand*float64(top))), 0), top)
	}
	fill, trend := g.Fill(), g.FillPerS()
	coming := fill + float64(max(trend, 0)*delay.Seconds())
	if fill > ShedAbove && trend > 0 {
		return max(level, levelAt(coming))
	}
	return min(level, levelAt(coming+shedSlack))
}

// govern moves the prescale level, once every live store has told its room.
func (l *Ledger) govern() {
	buffer, complete := l.buffer()
	if !complete {
		l.governor = Governor{}
		return
	}
	l.governor.Observe(l.now, buffer.Fill)
	delay := time.Second // writes in flight, and the stores' reports
	if r := l.newest(); r != nil {
		delay += 2 * r.Block // the level changes only at a boundary that all readouts have agreed
	}
	l.setLevel("governor", l.governor.Level(l.head.Level, l.topLevel(), delay))
}
