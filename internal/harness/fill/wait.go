package fill

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// statusTimeout keeps the progress line alive while control is down.
const statusTimeout = 3 * time.Second

// headway tells whether the cluster is making progress. Each measure can improve only a finite number of times, so a
// cluster that goes round in circles makes no progress.
type headway struct {
	blocks, closed uint64
	backlog        int    // the last count; only newly decided IDs can raise it
	untransferred  uint64 // likewise
	crashes        int64  // confirmed, up to a few for each suspect event
	repairs, level int    // the lowest counts
}

func newHeadway() headway { return headway{repairs: math.MaxInt, level: math.MaxInt} }

// note reports whether the status shows progress.
func (h *headway) note(s model.Status) bool {
	was := *h
	if s.Run != nil {
		h.blocks, h.closed = max(h.blocks, s.Run.Blocks), max(h.closed, s.Run.Complete+s.Run.Damaged)
	}
	h.backlog = s.Backlog.Segments
	h.untransferred = untransferredCount(s.Transfer)
	h.crashes = max(h.crashes, min(sumOf(s, model.AlgorithmFatal), 4*sumOf(s, model.AlgorithmStops)))
	h.level = min(h.level, s.Level)
	h.repairs = min(h.repairs, s.Storage.UnderReplicated+s.Storage.Chores)
	if s.Storage.Scrubbed < s.Storage.ScrubAsked { // the scrub may yet find more
		h.repairs, was.repairs = math.MaxInt, math.MaxInt
	}
	return *h != was
}

func sumOf(s model.Status, family string) (sum int64) {
	for _, n := range telemetry.Family(s.Metrics.Counters, family) {
		sum += n
	}
	return sum
}

// await polls control until missing returns "". Once the beam and the scenario's
// steps are over, it gives up after patience without progress, and records what
// is still missing as a violation. It reports whether the wait succeeded.
func (l *lead) await(ctx context.Context, phase string, patience time.Duration, missing func(model.Status) string) bool {
	progress, lastProgress := newHeadway(), time.Now()
	for {
		asking, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := l.status(asking)
		cancel()
		beamOn, lacking := time.Now().Before(l.beamEnd()), "control does not answer"
		if err == nil {
			l.last, lacking = status, missing(status)
			if status.Buffer.Bytes > 0 { // a leader that has heard from no store yet does not know the fill
				l.fills = append(l.fills, fillSample{time.Since(l.run.Start), status.Buffer.Fill})
			}
			if beamOn {
				l.loads = append(l.loads, status.Loads...)
			}
			if lacking == "" {
				return true
			}
			if !beamOn {
				l.writeOffHalted(ctx, status)
			}
		}
		l.showProgress(phase, lacking, err == nil)
		if err == nil && progress.note(status) || beamOn || time.Since(l.run.Start) < l.plan.End() {
			lastProgress = time.Now()
		}
		if time.Since(lastProgress) > patience {
			if err != nil || !l.writeOffSilent(ctx, status) {
				l.violate("the %s made no progress for %v: %s", phase, patience, lacking)
				return false
			}
			lastProgress = time.Now()
		}
		pause := l.PollPeriod() / 2
		if beamOn {
			pause = min(time.Second, time.Until(l.beamEnd()))
		}
		if !pace.Sleep(ctx, pause) {
			return false
		}
	}
}

// undrained says what keeps the run from being drained.
func (l *lead) undrained(s model.Status) string {
	switch run := s.Run; {
	case run == nil || run.Number != l.run.Number:
		return fmt.Sprintf("run %d is not control's newest", l.run.Number)
	case run.Drained:
		return ""
	case !run.Ended:
		return fmt.Sprintf("the readout has reported %d blocks, and not yet the last", run.Blocks)
	case s.Backlog.Held:
		return fmt.Sprintf("stage two is held, with %d blocks open", s.Backlog.OpenBlocks)
	}
	return fmt.Sprintf("%d blocks are open, with %d segments offered, %d waiting for stage two and %d with suspect events",
		s.Backlog.OpenBlocks, s.Backlog.Offers, s.Backlog.Segments, s.Backlog.Suspects)
}

// unsettled says which steps are still to come, and which nodes that they hit
// have yet to return. A scrub passes over stores that are away.
func (l *lead) unsettled(s model.Status) string {
	const margin = 250 * time.Millisecond // for the last step to take effect
	if left := l.plan.End() + margin - time.Since(l.run.Start); left > 0 {
		return fmt.Sprintf("the scenario's steps end in %.0f s", math.Ceil(left.Seconds()))
	}
	expected := map[string]bool{}
	for _, f := range l.plan {
		for _, n := range f.Nodes {
			if back, hit := expected[n.Name()]; f.Halts() && l.HostOf(n) == l.Name() {
				expected[n.Name()] = !f.Permanent() && (back || !hit)
			}
		}
	}
	for _, n := range s.Nodes {
		if expected[n.Name] && (!n.Alive || n.Role == site.Store && n.Obstacle != nil) {
			return n.Name + " has not returned"
		}
	}
	for _, f := range l.plan.Of(scenario.Reboot) {
		record, own := l.recorded(f)
		drained := func(n model.NodeStatus) bool {
			return n.Drain.InForce() && slices.ContainsFunc(f.Nodes, func(hit site.Node) bool { return hit.Name() == n.Name })
		}
		if own && record.UndoneS == 0 && record.Error == "" || slices.ContainsFunc(s.Nodes, drained) {
			return "the rebooted nodes have not been resumed"
		}
	}
	if s.Level > 0 {
		return fmt.Sprintf("prescales are still at level %d, with the buffer %.0f%% full", s.Level, 100*s.Buffer.Fill)
	}
	if s.Run != nil && s.Run.Flags.Checking && slices.ContainsFunc(s.Nodes, func(n model.NodeStatus) bool { return n.Role == site.Farm && n.Alive }) {
		return "control is still checking the boards" // the farm's samples would be lost with its processes
	}
	return ""
}

// unsound says what keeps every segment from being verified on two racks.
func unsound(s model.Storage, scrub uint64) string {
	switch {
	case s.Sound(scrub):
		return ""
	case s.Scrubbed < scrub:
		return "the scrub is not finished"
	case s.Unchecked > 0:
		return fmt.Sprintf("control has yet to check %d segments", s.Unchecked)
	}
	return fmt.Sprintf("%d segments lack a second copy, and stores owe %d chores", s.UnderReplicated, s.Chores)
}
