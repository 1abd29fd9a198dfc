package dispatch

// A builder that hangs or limps shows it long before its slice is late: its reports stop coming, or they show that it fetches
// far more slowly than the others, or too slowly for events of that age. Its slices then get hedges at once, if there are copies
// to spare (journal/a-faltering-builder.md).

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// The usual gap is the time between a builder's reports that one in gapOdds exceeds. It moves in steps of up to gapStep.
	gapOdds, gapStep = 100, 5 * time.Millisecond
	// leastStretch is the least time over which an attempt's speed is measured.
	leastStretch = 75 * time.Millisecond
	// A slice with less than leastLeft to fetch is more likely to wait for one readout than for its builder.
	leastLeft = 0.25
	// Sound builders differ in speed by less than clearlySlower from the usual.
	clearlySlower = 1.3
)

// habits is how builders that have work usually behave.
type habits struct {
	// gap is measured, because a crowded machine, a slow network and a builder of an older version all lengthen it.
	gap time.Duration
	// bytesPerS is the speed at which they fetch.
	bytesPerS float64
}

// noteGap takes the time between two reports of a builder.
func (h *habits) noteGap(gap time.Duration) {
	if gap > h.gap {
		h.gap += gapStep
	} else {
		h.gap -= gapStep / gapOdds
	}
}

// stretch is the start of the time over which an attempt's speed is being measured, and its bytes by then.
type stretch struct {
	since time.Duration
	bytes uint64
}

// observe takes the signs of a builder's health from its report, before the report is applied.
func (d *Dispatcher) observe(now time.Duration, b *Builder, progress []wire.Progress) {
	if d.builders.heard = now; b.open > 0 && !b.silent {
		d.habits.noteGap(now - b.heard)
	}
	fetching, toFetch := false, 0.0
	for _, p := range progress {
		a := d.attemptOf(b, p.Attempt)
		if a == nil || p.Stage != wire.Fetching {
			continue
		}
		switch {
		case fetching || a.seen.Stage != wire.Fetching || a.kept != nil && a.stretch.since == 0: // it waits behind an older one, or has only now begun
			a.stretch = stretch{now, p.Bytes}
		default:
			d.measureSpeed(now, a, p.Bytes)
			fetching = true
		}
		toFetch += max(d.planner.Bytes(&a.plan)-float64(p.Bytes), 0)
		a.forecast = d.forecast(now, a, toFetch)
	}
	if b.crawls = b.crawls && fetching; !fetching {
		b.bytesPerS = 0
	}
}

// forecast is when an attempt will end if its builder, which has so many bytes to fetch first, stays as slow as it is.
// It is 0 unless that builder is clearly slower than the others.
func (d *Dispatcher) forecast(now time.Duration, a *attempt, toFetch float64) time.Duration {
	perS, usualPerS := a.builder.bytesPerS, d.habits.bytesPerS
	if perS == 0 || perS*clearlySlower > usualPerS {
		return 0
	}
	// This is judging and writing, in the bytes that take as long. A wait for a readout, which lengthens the usual time, is no part of it.
	afterwards := max(min(d.usual(a), d.planner.Calm()).Seconds()*usualPerS-d.planner.Bytes(&a.plan), 0)
	return now + time.Duration(min((toFetch+afterwards)/perS, d.timing.Buffer.Seconds())*float64(time.Second))
}

// endsTooLate reports whether an attempt is forecast to leave its events no margin within half of the readouts' memory, and a
// hedge would end sooner. So the older the events are, the less slowness it takes.
func (d *Dispatcher) endsTooLate(now time.Duration, a *attempt) bool {
	return !a.plan.Spilled && a.forecast > max(a.collided+d.timing.Buffer*3/8, now+d.usual(a)*4/5)
}

// measureSpeed takes the bytes that an attempt has fetched. Its builder crawls if it has under half of the usual speed, and a
// hedge would finish well before it.
func (d *Dispatcher) measureSpeed(now time.Duration, a *attempt, bytes uint64) {
	took, all := now-cmp.Or(a.stretch.since, a.given), d.planner.Bytes(&a.plan)
	left := all - float64(bytes)
	if took < leastStretch || left < leastLeft*all {
		return
	}
	perS, usual := float64(bytes-a.stretch.bytes)/took.Seconds(), &d.habits.bytesPerS
	*usual += (perS - *usual) / 16
	a.builder.crawls = perS < *usual/2 && left > perS*max(a.given+3*d.usual(a)/2-now, d.usual(a)/2).Seconds()
	a.builder.bytesPerS, a.stretch = max(perS, 1), stretch{now, bytes}
}

// falters reports whether an attempt's builder seems to hang or limp.
func (d *Dispatcher) falters(now time.Duration, a *attempt) bool {
	b, gap := a.builder, max(d.habits.gap, timing.PulseEvery)
	if now-b.heard > 2*gap && d.builders.heard-b.heard > gap {
		return true
	}
	// A long stage one may be the events' doing or the builder's. If it is the events', the hedge parks them sooner.
	limps := b.crawls && a.seen.Stage == wire.Fetching || a.seen.Stage == wire.Judging && a.from == fromFresh && now-a.given > 5*d.usual(a)/2
	// On a site that is short, one builder may be slow because others have taken its share.
	return (limps || d.endsTooLate(now, a)) && !d.planner.Short() && d.planner.SharedBusy() < 1
}

// fewFalter reports whether faltering is a builder's own fault. If many falter at once, or they share busy processors, they
// are waiting for something that a hedge would need too.
func (d *Dispatcher) fewFalter(now time.Duration) bool {
	all, faltering := 0, 0
	for _, a := range d.order {
		if a.from == fromFresh && !a.cancelled && !a.builder.silent {
			if all++; a.takenBack || d.falters(now, a) {
				faltering++
			}
		}
	}
	return len(d.builders.ranking) > 1 && faltering <= max(all/3, 2) && !d.planner.SharesBusyProcessors()
}
