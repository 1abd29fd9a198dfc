package steering

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/proto/rpc"
)

// This file estimates where the beam will be when the dispatcher gets an order that is given now.

// givenAt is the fill's beam time at a command that is given now.
func (sd *Schedules) givenAt(f *timeline.Fill) time.Duration {
	if f.Evidence.ClockIsSound {
		return f.Evidence.AtLeastKept(sd.Now.Sub(f.Started), sd.Now)
	}
	return sd.fills.Latest(f)
}

// dueTime is the fill's beam time at which an order given now can begin. It is not positive before the beam starts.
func (sd *Schedules) dueTime(f *timeline.Fill) time.Duration {
	return sd.fills.Latest(f) + sd.members.Notice()
}

// dueID is the ID that the beam will have reached at dueTime, from the last position and rate that are known.
func (sd *Schedules) dueID(f *timeline.Fill) uint64 {
	due := sd.dueTime(f)
	if due <= 0 {
		return 0
	}
	at, nextID, rate := time.Duration(f.Count())*f.Block, f.Span().End, f.Rate
	switch {
	case f.Front.Measured && (at == 0 || sd.frontIsFresh(f)):
		rate = f.Front.PerBeamSecond
	case at > 0: // after a long silence the fill's mean rate is a better guess than the last one
		rate = max(float64(f.Span().Len())/at.Seconds(), f.Front.PerBeamSecond)
	}
	if front := f.Front; front.BeamNs > 0 && time.Duration(front.BeamNs) >= at {
		at, nextID, rate = time.Duration(front.BeamNs), front.NextID, max(rate, front.Rate)
	}
	if known := max(f.Rate, f.Front.PerBeamSecond); known > 0 && rate > timeline.MostTimesRate*known {
		rate = known
	}
	return max(nextID+uint64(rate*(due-at).Seconds()), f.Claimed.Span().End)
}

func (sd *Schedules) frontIsFresh(f *timeline.Fill) bool {
	return sd.givenAt(f)-time.Duration(f.Front.BeamNs) <= timeline.FrontIsFresh
}

// AwaitFront returns ErrAgain, for up to FrontPatience, while the dispatcher has not lately reported the beam's
// position and rate, as after an election. Call it before MaskBoards, since the rate may have changed since the last
// report. It does not wait for a fill that is stopping, whose last slices would meanwhile be built without the mask.
func (sd *Schedules) AwaitFront(now time.Time) error {
	sd.Now = now
	for _, f := range sd.fills.Open() {
		if f.Stop || sd.dueTime(f) <= 0 || sd.frontIsFresh(f) && f.Front.Measured {
			continue
		}
		if now.Sub(sd.frontAwaited) > 2*timeline.FrontPatience {
			sd.frontAwaited = now
		}
		if now.Sub(sd.frontAwaited) < timeline.FrontPatience {
			return catalog.ErrAgain
		}
	}
	return sd.AwaitClock(now)
}

// AwaitClock must be called before a command that is placed by the beam time. It returns ErrAgain until this leader has
// evidence of that time, and refuses the command if no evidence is coming.
func (sd *Schedules) AwaitClock(now time.Time) error {
	for _, f := range sd.fills.Open() {
		e := &f.Evidence
		watching := e.Watching(now)
		switch {
		case e.ClockIsSound || !e.Pace.Start.IsZero() || watching && e.WatchedUntil.Sub(e.WatchedFrom) >= timeline.WatchMarksFor:
		case f.BoardsStopAt != 0: // the command is placed after the stop
		case watching || now.Sub(e.Clock.Dated) < timeline.ReportsBreakAfter:
			return catalog.ErrAgain
		default:
			return cmp.Or(sd.answers.StaleError(), error(rpc.ErrNotReady.With(
				"control's new leader has no news of the beam, so it cannot tell where in run %d the change should begin; "+
					"give the command again once a readout and stores in two racks are running", f.LastRun().Number)))
		}
	}
	return nil
}
