package ledger

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// frontIsFresh is how far a dispatcher's report may lag the clock and still count as the beam's position.
	frontIsFresh = time.Second
	// frontPatience is how long a mask command waits for a fresh report. No report comes if the readouts are down.
	frontPatience = 2 * time.Second
	// rateSpan is the least beam time over which a rate is measured.
	rateSpan = 400 * time.Millisecond
	// peakMemory is how long the highest rate is remembered. It is short, because a mask that is placed by a high rate
	// begins late if the rate has fallen.
	peakMemory = 5 * time.Second
	// mostTimesRate is the multiple of the known rate above which a rate is taken for a jump of the counter.
	// Too low a guess is harmless: a mask begins no earlier than its command.
	mostTimesRate = 16
)

// This file estimates where the beam will be when the dispatcher gets an order that is given now.

// front is the dispatcher's last report of the beam's position in a fill. It is not stored.
type front struct {
	model.Front
	heard time.Time
	// perBeamSecond is the highest rate of the last peakMemory, measured at beam time peakNs. The peak is used because
	// the beam may recover from a dip at any moment. It is measured in beam time, between the report in since and a
	// later one, so a stall or takeover of the dispatcher does not lower it.
	perBeamSecond float64
	peakNs        int64
	measured      bool
	leapt         bool // the last measurement was left out as a jump. A second one like it is believed.
	since         model.Front
}

func (f *front) advance(to model.Front, now time.Time) {
	f.Front, f.heard = to, now
	switch span := time.Duration(to.BeamNs - f.since.BeamNs); {
	case f.since.BeamNs == 0 || to.NextID < f.since.NextID:
		f.since = to
	case span >= rateSpan:
		// The count is rounded up. At a trickle it can lack most of an event, and a mask would then begin too early.
		rate := float64(to.NextID-f.since.NextID+1) / span.Seconds()
		f.leapt = f.measured && !f.leapt && rate > mostTimesRate*f.perBeamSecond
		if !f.leapt && (rate >= f.perBeamSecond || time.Duration(to.BeamNs-f.peakNs) > peakMemory) {
			f.perBeamSecond, f.peakNs = rate, to.BeamNs
		}
		f.measured, f.since = true, to
	}
}

// givenAt is the fill's beam time at a command that is given now.
func (sd *schedules) givenAt(f *fill) time.Duration {
	if f.evidence.clockIsSound {
		return f.evidence.atLeastKept(sd.now.Sub(f.start), sd.now)
	}
	return sd.fills.latest(f)
}

// dueTime is the fill's beam time at which an order given now can begin. It is not positive before the beam starts.
func (sd *schedules) dueTime(f *fill) time.Duration { return sd.fills.latest(f) + sd.members.notice() }

// dueID is the ID that the beam will have reached at dueTime, from the last position and rate that are known.
func (sd *schedules) dueID(f *fill) uint64 {
	due := sd.dueTime(f)
	if due <= 0 {
		return 0
	}
	at, nextID, rate := time.Duration(f.count())*f.Block, f.span().End, f.Rate
	switch {
	case f.front.measured && (at == 0 || sd.frontIsFresh(f)):
		rate = f.front.perBeamSecond
	case at > 0: // after a long silence the fill's mean rate is a better guess than the last one
		rate = max(float64(f.span().Len())/at.Seconds(), f.front.perBeamSecond)
	}
	if front := f.front; front.BeamNs > 0 && time.Duration(front.BeamNs) >= at {
		at, nextID, rate = time.Duration(front.BeamNs), front.NextID, max(rate, front.Rate)
	}
	if known := max(f.Rate, f.front.perBeamSecond); known > 0 && rate > mostTimesRate*known {
		rate = known
	}
	return max(nextID+uint64(rate*(due-at).Seconds()), f.claimed.Span().End)
}

func (sd *schedules) frontIsFresh(f *fill) bool {
	return sd.givenAt(f)-time.Duration(f.front.BeamNs) <= frontIsFresh
}

// AwaitFront returns ErrAgain, for up to frontPatience, while the dispatcher has not lately reported the beam's
// position and rate, as after an election. Call it before MaskBoards, since the rate may have changed since the last
// report. It does not wait for a fill that is stopping, whose last slices would meanwhile be built without the mask.
func (sd *schedules) AwaitFront(now time.Time) error {
	sd.now = now
	for _, f := range sd.fills.open() {
		if f.Stop || sd.dueTime(f) <= 0 || sd.frontIsFresh(f) && f.front.measured {
			continue
		}
		if now.Sub(sd.frontAwaited) > 2*frontPatience {
			sd.frontAwaited = now
		}
		if now.Sub(sd.frontAwaited) < frontPatience {
			return ErrAgain
		}
	}
	return sd.AwaitClock(now)
}
