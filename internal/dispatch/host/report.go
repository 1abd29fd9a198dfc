package host

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

const (
	// ReportEvery is how often BlockReport should be called.
	ReportEvery = 50 * time.Millisecond
	// frontEvery is how often control is told where the beam is, when no block closes.
	frontEvery = 250 * time.Millisecond
)

// reporter tracks how much of a fill has been reported to the ledger.
type reporter struct {
	next uint64 // the first block that it lacks
	last time.Time
}

// BlockReport is the next report to make to the ledger, if one is due.
func (n *Node) BlockReport(now time.Time) (report nodeapi.BlockReport, due bool) {
	if n.lead == nil {
		return report, false
	}
	if fill := n.forgotten(); fill != 0 && now.Sub(n.lead.reminded) >= frontEvery { // the stores will show how far it went
		n.lead.reminded = now
		return nodeapi.BlockReport{Fill: fill, Ended: true}, true
	}
	var oldest *tracker
	for _, t := range n.lead.fills {
		if t.late != nil && t != n.lead.session.fill {
			continue
		}
		r := n.lead.blockReport(now, t)
		if (len(r.Blocks) > 0 || r.Ended || now.Sub(t.report.last) >= frontEvery) && (oldest == nil || t.report.last.Before(oldest.report.last)) {
			report, oldest = r, t
		}
	}
	if oldest != nil {
		oldest.report.last = now
	}
	return report, oldest != nil
}

// Reported records the ledger's answer to a report, which is the first block that the ledger lacks.
func (n *Node) Reported(fill ids.Fill, lacking uint64) {
	if n.lead == nil {
		return
	}
	n.lead.reported = n.stepped
	for _, t := range n.lead.fills {
		if t.id.Number == fill {
			t.report.next = lacking
		}
	}
}

func (l *lead) blockReport(now time.Time, t *tracker) nodeapi.BlockReport {
	v := &t.vote
	report := nodeapi.BlockReport{
		Fill: t.id.Number, Total: v.Wanted(),
		Front: model.Front{NextID: v.NextID, BeamNs: v.BeamNs, Rate: t.rate.perS, ClockNs: int64(now.Sub(t.start)), ClockAgeNs: int64(now.Sub(t.dated))},
	}
	report.Front.Stale = !l.hearsMarks(now, t)
	if t == l.session.fill {
		report.Skipped = l.node.Health(now).Skipped
		for i := range l.peers {
			if l.peers[i].givenUp && t.late == nil && l.masked(t, i) { // some events were incomplete before its mask came
				report.Skipped = append(report.Skipped, i)
			}
		}
	}
	closed, settled := v.Wanted(), l.settled(t)
	if l.unsure || t.late != nil { // a late fill's blocks are made from what the stores offer
		return report
	}
	report.Wait = l.feederWait(now, t)
	full, spilled := min(closed, uint64(v.BeamNs/int64(v.Block))), !settled && l.onlySpilledLeft(t)
	if report.Late = l.followed(t).late; !settled && !spilled {
		closed = full // a short block may yet grow
	}
	for block := t.report.next; block < closed && len(report.Blocks) < nodeapi.MaxBlockCuts; block++ {
		outage, known := l.hadOutage(t, block)
		if !known {
			break
		}
		menu, _ := t.stamps.menus.at(block)
		report.Blocks = append(report.Blocks, model.BlockCut{
			Block: block, First: v.Boundaries[block], End: v.Boundaries[block+1], Menu: menu, Outage: outage || v.Misplaced.Has(block),
		})
	}
	complete := t.report.next+uint64(len(report.Blocks)) >= report.Total
	if report.Ended = settled && complete; report.Ended {
		report.Unfed = t.builtUnfed()
	} else if spilled && complete {
		at := min(full-min(t.report.next, full), uint64(len(report.Blocks)))
		report.Blocks, report.Spilled = report.Blocks[:at], &nodeapi.SpilledEnd{Released: t.firstUnreleased(), Last: report.Blocks[at:]}
		report.Spilled.AwaitRoom = t == l.session.fill && l.session.dispatcher.SpilledAwaitRoom(l.session.beamTime(now))
	}
	for i := range t.readouts {
		if f := &t.readouts[i]; (report.Ended || report.Spilled != nil) && f.Ended && f.Outvoted {
			report.Outvoted = append(report.Outvoted, i)
		}
	}
	return report
}

// hadOutage reports whether the feeders were away in a block, on all the readouts that have marked its end, and lost IDs
// do not show it. If so, that is not known for sure while another readout is waited for.
func (l *lead) hadOutage(t *tracker, block uint64) (had, known bool) {
	endNs, awaited := min(int64(block+1)*int64(t.vote.Block), t.vote.BeamNs), false
	for i := range t.readouts {
		switch f := &t.readouts[i]; {
		case !f.Counts():
		case f.outages.Away.Has(block):
			had = had || f.outages.Uncounted.Has(block)
		case f.BeamNs >= endNs:
			return false, true
		default:
			awaited = awaited || !f.Ended && !l.skipped(i)
		}
	}
	return had, !had || !awaited
}

// hearsMarks reports whether any readout that has taken up the fill has answered lately.
func (l *lead) hearsMarks(now time.Time, t *tracker) bool {
	for i := range t.readouts {
		if !t.readouts[i].start.IsZero() && now.Sub(l.peers[i].answered) <= l.stuckAfter() {
			return true
		}
	}
	return false
}

// settled reports whether the ledger may be told of a fill's end. The whole fill must be released, and every readout
// that has a say and is waited for must know that and have the fill's end on its disk. A readout whose disk fails is excused if
// another readout has the end on disk. At least one must remember it, or a restart would take the fill up again.
func (l *lead) settled(t *tracker) bool {
	return t.drained() && l.endIsSaved(t, func(f *follower) bool { return len(t.released.Minus(f.Released)) == 0 })
}

// onlySpilledLeft reports whether the ledger may end a fill that is not drained. Another fill would need the readouts' memory.
func (l *lead) onlySpilledLeft(t *tracker) bool {
	return t.vote.Ended && !t.drained() && l.endIsSaved(t, func(f *follower) bool { return f.Load.Age == 0 })
}

// endIsSaved reports whether every readout that has a say and is waited for has saved a fill's end, or is excused, and is ready.
func (l *lead) endIsSaved(t *tracker, ready func(*follower) bool) bool {
	remembered := slices.ContainsFunc(t.readouts, func(f follower) bool { return f.synced })
	for i := range t.readouts {
		f := &t.readouts[i]
		if ended := f.synced || f.unsaved && remembered; !f.Mute && !l.skipped(i) && (!ended || !ready(f)) {
			return false
		}
	}
	return true
}
