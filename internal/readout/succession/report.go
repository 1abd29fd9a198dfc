package succession

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

const (
	// ReportEvery is how often BlockReport should be called.
	ReportEvery = 50 * time.Millisecond
	// frontEvery is how often control is told where the beam is, when no block closes.
	frontEvery = 250 * time.Millisecond
)

// reporter is what the ledger has of a run.
type reporter struct {
	next uint64 // the first block that it lacks
	last time.Time
}

// BlockReport is the next report to make to the ledger, if one is due.
func (n *Node) BlockReport(now time.Time) (report api.BlockReport, due bool) {
	if n.lead == nil {
		return report, false
	}
	if run := n.forgotten(); run != 0 && now.Sub(n.lead.reminded) >= frontEvery { // the stores will show how far it went
		n.lead.reminded = now
		return api.BlockReport{Run: run, Ended: true}, true
	}
	var oldest *tracker
	for _, t := range n.lead.runs {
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

// Reported takes the ledger's answer to a report: the first block that it lacks.
func (n *Node) Reported(run uint32, lacking uint64) {
	if r := n.state.run(run); r != nil && n.lead != nil {
		n.lead.reported = n.stepped
		if t := n.lead.tracker(r.id()); t != nil {
			t.report.next, t.recorded = lacking, lacking
		}
	}
}

func (l *lead) blockReport(now time.Time, t *tracker) api.BlockReport {
	v, ordered := &t.vote, l.node.ordered(t.id.Number)
	report := api.BlockReport{
		Run: t.id.Number, Total: v.wanted(), Unstopped: t.run().StopBlock == 0 && !v.ended,
		Front: api.Front{NextID: v.nextID, BeamNs: v.beamNs, Rate: t.rate.perS},
	}
	if t == l.session.run {
		report.Skipped = l.node.Health(now).Skipped
	}
	closed, settled := v.wanted(), l.settled(t)
	if l.outnumbered(now, t) {
		return report
	}
	if !settled {
		closed = min(closed, uint64(v.beamNs/int64(v.block))) // a short block may yet grow
	}
	for block := t.report.next; block < closed && len(report.Blocks) < api.MaxBlockCuts; block++ {
		report.Blocks = append(report.Blocks, api.BlockCut{
			Block: block, First: v.boundaries[block], End: v.boundaries[block+1], Menu: ordered.Menus[ordered.MenuAt(block)].Menu,
		})
	}
	report.Ended = settled && t.report.next+uint64(len(report.Blocks)) >= report.Total
	return report
}

// settled reports whether the ledger may be told of a run's end: all of it is released,
// and every readout that is waited for knows that, and has its own end on disk. One whose disk
// fails is excused if another has its end on disk: someone must remember it, or a restart takes the run up again.
func (l *lead) settled(t *tracker) bool {
	if !t.drained() {
		return false
	}
	remembered := slices.ContainsFunc(t.readouts, func(f follower) bool { return f.synced })
	for i := range t.readouts {
		f := &t.readouts[i]
		if ended := f.synced || f.unsaved && remembered; !l.skipped(i) && (!ended || len(t.released.Minus(f.Released)) > 0) {
			return false
		}
	}
	return true
}
