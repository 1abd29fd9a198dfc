package builder

import (
	"cmp"
	"context"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
)

const (
	// leastJudging is what stage one gets even for a slice that is late already.
	leastJudging = 150 * time.Millisecond
	// parkingCap is the buffer fill past which events are no longer parked
	// unjudged: that takes 30 times the room, and only stage two frees any.
	parkingCap = 0.5
)

// untilParking calls judge, which sets the outcomes that skip does not mark, and stops
// it when the rest is to be parked unjudged. If this process was itself stopped when the
// deadline passed, stage one has not had its time, and gets it again.
func (s *shift) untilParking(ctx context.Context, a *attempt, skip []bool, outcomes []parcel.Outcome, judge func(context.Context) error) error {
	for {
		inTime, cancel := s.inTime(ctx, a)
		err := cmp.Or(judge(inTime), ctx.Err())
		cancel()
		if deadline, set := inTime.Deadline(); err != nil || !set || time.Since(deadline) <= s.timing.Patience/2 {
			return err
		}
		for i, outcome := range outcomes {
			skip[i] = skip[i] || outcome.Reason != parcel.Unjudged
		}
		if !slices.Contains(skip, false) {
			return nil
		}
	}
}

// inTime ends when the rest of a slice is to be parked unjudged, if it may be.
func (s *shift) inTime(ctx context.Context, a *attempt) (context.Context, context.CancelFunc) {
	if a.Age >= s.timing.Live || s.writer.Fill() >= parkingCap {
		return ctx, func() {}
	}
	// Parking writes the whole slice twice, which is no quicker than fetching it twice.
	parking := min(2*a.trace.took[fetching], s.timing.Park)
	return context.WithTimeout(ctx, max(leastJudging, parking, time.Until(a.collided.Add(s.timing.Park))))
}
