package timeline

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// FrontIsFresh is how far a dispatcher's report may lag the clock and still count as the beam's position.
	FrontIsFresh = time.Second
	// FrontPatience is how long a mask command waits for a fresh report. No report comes if the readouts are down.
	FrontPatience = 2 * time.Second
	// rateSpan is the least beam time over which a rate is measured.
	rateSpan = 400 * time.Millisecond
	// peakMemory is how long the highest rate is remembered. It is short, because a mask that is placed by a high rate
	// begins late if the rate has fallen.
	peakMemory = 5 * time.Second
	// MostTimesRate is the multiple of the known rate above which a rate is taken for a jump of the counter.
	// Too low a guess is harmless: a mask begins no earlier than its command.
	MostTimesRate = 16
)

// front is the dispatcher's last report of the beam's position in a fill. It is not stored.
type front struct {
	model.Front
	heard time.Time
	// PerBeamSecond is the highest rate of the last peakMemory, measured at beam time peakNs. The peak is used because
	// the beam may recover from a dip at any moment. It is measured in beam time, between the report in since and a
	// later one, so a stall or takeover of the dispatcher does not lower it.
	PerBeamSecond float64
	peakNs        int64
	Measured      bool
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
		f.leapt = f.Measured && !f.leapt && rate > MostTimesRate*f.PerBeamSecond
		if !f.leapt && (rate >= f.PerBeamSecond || time.Duration(to.BeamNs-f.peakNs) > peakMemory) {
			f.PerBeamSecond, f.peakNs = rate, to.BeamNs
		}
		f.Measured, f.since = true, to
	}
}
