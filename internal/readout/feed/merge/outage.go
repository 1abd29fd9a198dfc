package merge

// If the event counter stands still while the feeders are away, no ID is lost, and their outage looks like a gap in the
// beam. Only the readout knows that nobody was connected, so it notes the blocks in which that happened.

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// shortestOutage is the least beam time in a block that counts as an outage.
const shortestOutage = 50 * time.Millisecond

// unwatched is the beam time from a lane's last mark on one connection until its next connection. It ends sooner if
// that connection brings older events.
type unwatched struct{ fromNs, untilNs int64 }

// noteReturn is called when a connection takes over a lane.
func (f *Fill) noteReturn(l *lane) {
	if l.unwatched.untilNs <= f.merger.head.BeamNs && l.last != nil { // otherwise the last outage has yet to be noted
		l.unwatched.fromNs = l.last.beamNs
	}
	l.unwatched.untilNs = int64(f.Buffer.Lag(0))
}

// noteOutage tells the readout if no lane was watching during a part of a step that the buffer is about to take.
func (f *Fill) noteOutage(s step) {
	all := unwatched{untilNs: s.beamNs}
	for _, l := range f.merger.lanes {
		if !l.late {
			all = unwatched{max(all.fromNs, l.unwatched.fromNs), min(all.untilNs, l.unwatched.untilNs)}
		}
	}
	if !f.Order.External || all.untilNs-all.fromNs < int64(shortestOutage) { // the synthetic detector's counter never stands still
		return
	}
	head, _ := f.Buffer.Head()
	if all.untilNs-head.BeamNs < int64(shortestOutage) {
		return
	}
	span, arrived := ids.Range{First: head.NextID, End: s.id}, uint64(0)
	for _, b := range s.batches {
		arrived += b.Len()
	}
	// A feeder does not send a new readout the events that have results, although it was there for them.
	if span.Empty() || !f.Buffer.Released().Overlaps(span) {
		f.readout().NoteOutage(f.Order.Number, uint64(head.BeamNs/int64(f.Order.Block)), arrived < span.Len())
	}
}
