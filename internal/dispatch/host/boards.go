package host

// The dispatcher hears of every slice at once, and knows which readouts the builders reach. So it gathers the evidence for
// automatic masks, and reports it to control, which applies the site's policy. The evidence outlives control's leader.

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/dispatch/boardwatch"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// A silent readout's mask should arrive before the readout is given up, so that the waiting events are masked and not
	// incomplete. A mask takes about 0.2 s to reach two racks. So it is asked for after the share maskAt of the usual wait,
	// and that wait is stretched to maskAwaitedUntil while control has yet to answer and the readouts' memory lasts.
	maskAt, maskAwaitedUntil = 0.9, 1.2
	// memoryOverflows is the fill from which a memory may be losing fragments. A short farm holds the fill below it.
	memoryOverflows = 0.97
	// boardReportLife is how long a report is tried before a fresh one replaces it.
	boardReportLife = 500 * time.Millisecond
)

// watched returns the boards of a fill that the policy has masked.
func (l *lead) watched(t *tracker) parcel.Set {
	if t == nil || t.late != nil || l.node.orders.AutoMasked.Empty() {
		return ""
	}
	return l.node.orders.AutoMasked.Intersect(t.ordered.LastMask())
}

// hearFindings passes a builder's findings to the watch over the boards.
func (s *session) hearFindings(now time.Time, builder string, results []wire.Result) {
	if s.fill == nil || len(results) == 0 {
		return
	}
	s.boards.Follow(s.fill.ordered.LastMask(), s.lead.watched(s.fill))
	for i := range results {
		found := results[i].Findings
		s.boards.Hear(now, builder, found)
		for readout := range s.unheardServed {
			if found.EndID != 0 && !model.AllMasked(s.lead.node.Readouts[readout], found.Unchecked) {
				s.unheardServed[readout] = now
			}
		}
	}
}

// BoardReport returns the evidence that control should hear now, if there is any. BoardsReported must follow each report.
func (n *Node) BoardReport(now time.Time) (report nodeapi.BoardReport, due bool) {
	if n.lead == nil || n.lead.unsure || n.lead.session.fill == nil || n.lead.session.fill.late != nil {
		return report, false
	}
	l, s, t := n.lead, n.lead.session, n.lead.session.fill
	report = nodeapi.BoardReport{Fill: t.id.Number, MaskChanges: len(t.ordered.Masks)}
	s.boards.Follow(t.ordered.LastMask(), l.watched(t))
	var inMemory uint64 // the first ID that no readout has spilled or let go
	for i, readout := range n.Readouts {
		if _, listed := s.unheardServed[i]; now.Sub(l.peers[i].heard) <= l.stuckAfter()/2 {
			delete(s.unheardServed, i)
		} else if !listed {
			s.unheardServed[i] = time.Time{}
		}
		stuck := l.stuck(now, t, i) || l.endedAlone(t, i)
		// A readout that is stuck has not recovered, and one whose memory is full loses fragments through no fault of its boards.
		if stuck || t.readouts[i].Load.MemoryFill >= memoryOverflows {
			s.boards.Forget(readout.FirstBoard, readout.Boards)
		} else if f := &t.readouts[i]; f.Counts() {
			inMemory = max(inMemory, f.Load.Oldest)
		}
		if !stuck || l.masked(t, i) {
			continue
		}
		if dead, is := l.dead(now, t, i); is {
			report.Dead, l.peers[i].maskAsked = append(report.Dead, dead), true
		}
	}
	recent := uint64(t.rate.perS * n.Dispatch.Timing.Buffer.Seconds() / 2)
	report.Sick, report.Sound = s.boards.Streaks(boardwatch.Beam{
		EventsPerS: t.rate.perS, RecentID: t.vote.NextID - min(recent, t.vote.NextID), LiveID: inMemory - min(recent, inMemory),
		LoneBuilder: len(n.Farm) <= 1 && len(s.builders) == 1,
	})
	return report, len(report.Sick)+len(report.Sound)+len(report.Dead) > 0
}

// BoardsReported records that control has answered the last report, or never will.
func (n *Node) BoardsReported() {
	for i := 0; n.lead != nil && i < len(n.lead.peers); i++ {
		n.lead.peers[i].maskAsked = false
	}
}

// awaitsMask reports whether a silent readout should not be given up yet, because its mask may be on the way.
func (l *lead) awaitsMask(now time.Time, readout int) bool {
	p := &l.peers[readout]
	waited := maskAt + now.Sub(p.maskDue).Seconds()/l.grace().Seconds() // as a share of the usual wait, however late the pressure came
	return waited < 1 || p.maskAsked && waited < maskAwaitedUntil
}

// silence is how long a readout has not answered this dispatcher, or else no builder.
func (p *peer) silence(now time.Time) time.Duration { return max(now.Sub(p.heard), now.Sub(p.reached)) }

// callsForMask reports whether waiting much longer for a silent readout would lose events, or defy a forced stop.
func (l *lead) callsForMask(now time.Time, readout int, spillFill, memoryFill float64) bool {
	pressed := memoryFill >= maskAt*memoryPressed || spillFill >= maskAt*spillPressed
	return pressed && l.peers[readout].silence(now).Seconds() >= maskAt*l.grace().Seconds() || l.forcedPast(now, readout)
}

// endedAlone reports whether a readout's feeders have ended a fill that goes on without it.
func (l *lead) endedAlone(t *tracker, readout int) bool {
	return t.readouts[readout].Ended && t.stop == 0 && !t.ordered.Stop && l.behind(t, readout)
}

// dead reports whether a stuck readout can supply nothing, and waiting longer for it would lose events.
func (l *lead) dead(now time.Time, t *tracker, readout int) (_ nodeapi.DeadReadout, is bool) {
	s, p, f := l.session, &l.peers[readout], &t.readouts[readout]
	if !l.silent(now, readout) {
		// Feeders that stop together stop at slightly different marks, so only the beam that the others have had since counts.
		var missed time.Duration
		for i := range t.readouts {
			if other := &t.readouts[i]; other.Counts() {
				missed = max(missed, time.Duration(other.BeamNs-f.BeamNs))
			}
		}
		missed = min(missed, now.Sub(f.moved))
		if f.Outvoted && f.NextID < t.vote.NextID { // its marks' times may go on while its counter stands still
			missed = max(missed, time.Duration(min(float64(t.vote.NextID-f.NextID)/max(t.rate.perS, 1)*float64(time.Second), float64(t.vote.BeamNs))))
		}
		// The farm has taken all that the readout had, so it is not the farm that holds its feeder back.
		unfed := (p.givenUp || f.Ended) && missed > l.stuckAfter() && s.fill.firstUnreleased() >= f.NextID
		return nodeapi.DeadReadout{Index: readout, For: missed, Unfed: true}, unfed
	}
	spillFill, memoryFill := l.fullest(now, t, t.pressureAtEnd(now))
	pressed := l.skipped(readout) || l.callsForMask(now, readout, spillFill, memoryFill)
	return nodeapi.DeadReadout{Index: readout, For: p.silence(now)}, pressed && s.unreached(now, readout) && now.Sub(l.outnumberedAt) > l.stuckAfter()
}

// unreached reports whether no builder can get fragments from a readout. A connection to a frozen machine stays open for
// seconds, and for ever if it is idle. So it is enough that those who have asked get nothing, and that no slice is built with it.
func (s *session) unreached(now time.Time, readout int) bool {
	if s.said < min(max(len(s.lead.node.Farm), 1), 2) { // one builder's word is not enough
		return false
	}
	at := s.beamTime(now)
	return s.reaching[readout] == 0 ||
		s.dispatcher.WaitsInVainFor(at, readout) && !s.dispatcher.Sends(at, readout) && now.Sub(s.unheardServed[readout]) > s.lead.stuckAfter()/2
}

// reportBoards sends control the evidence on the boards, whenever this node dispatches and has some.
func (s *Server) reportBoards(ctx context.Context) {
	for s.awaitReport(ctx) {
		var report nodeapi.BoardReport
		var due bool
		if s.act(func(n *Node, now time.Time) { report, due = n.BoardReport(now) }); !due {
			continue
		}
		fresh, cancel := context.WithTimeout(ctx, boardReportLife)
		orders, _ := s.Control.ReportBoards(fresh, report) // reportBlocks logs it if control cannot be reached
		if cancel(); orders != nil {
			s.Obey(*orders)
		}
		s.act(func(n *Node, _ time.Time) { n.BoardsReported() })
	}
}
