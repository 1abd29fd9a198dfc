package feed

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// mark is a feeder's statement that the events before beamNs are those with IDs below id.
type mark struct {
	beamNs  int64
	id      uint64
	end     bool
	arrived time.Duration
}

// lane is what one feeder has sent of a run, and the merger has not yet passed on.
// It outlives the feeder's connections.
type lane struct {
	board.Hello
	packets []*eventindex.Batch // each of one part, pinned
	dropped ids.Set             // the events that it sent, and that found no room
	// oversize holds the events that the lane sent, but that were too large to keep.
	oversize ids.Set
	marks    []mark
	last     *mark
	nextID   uint64 // after the newest packet
	// from is the ID at which the feeder began sending on its newest connection. Events that it skipped before that are
	// lost. Events that it skips later found no room in its ring.
	from uint64
	// served means that the events which the lane skipped before from may have been sent to builders by an earlier
	// readout process, and so may have a result.
	served bool
	late   bool // the merger has stopped waiting for this lane
	// renewedTo is the end of the packets that makeWay has moved.
	renewedTo uint64
	// Before overrunUntil, events that overflow the lane's ring do so because the site is too slow to take them, and so
	// are dead time.
	overrunUntil time.Time
}

func (l *lane) overlaps(h board.Hello) bool {
	return l.FirstBoard < h.FirstBoard+h.Boards && h.FirstBoard < l.FirstBoard+l.Boards
}

func (l *lane) add(packet *eventindex.Batch) {
	l.dropStrays(packet.Range)
	if packet.End <= l.nextID {
		packet.Unpin()
		return
	}
	if packet.First < l.nextID {
		packet = packet.Cut(ids.Range{First: l.nextID, End: packet.End})
	}
	l.packets, l.nextID, l.from = append(l.packets, packet), packet.End, min(l.from, packet.First)
	l.dropped.Remove(packet.Range)
}

// dropStrays drops the packets that had jumped past r, if no mark covers them and r continues from before the jump.
// Their IDs were wrong, and would make every event up to them look like a repeat.
func (l *lane) dropStrays(r ids.Range) {
	if r.End > l.nextID || l.last == nil || r.First < l.last.id {
		return
	}
	at := slices.IndexFunc(l.packets, func(p *eventindex.Batch) bool { return p.End > r.First })
	if at < 0 || l.packets[at].First < r.End || l.dropped.Overlaps(r) {
		return
	}
	for _, stray := range l.packets[at:] {
		stray.Unpin()
	}
	l.packets, l.nextID = slices.Delete(l.packets, at, len(l.packets)), r.First
}

// drop notes a packet that found no room.
func (l *lane) drop(r ids.Range) {
	l.dropped.Add(ids.Range{First: max(r.First, l.nextID), End: r.End})
}

// ahead reports whether the lane has filled half of its ring while waiting for other lanes. Those lanes need the other
// half to catch up.
func (l *lane) ahead() bool {
	return len(l.marks) > 0 && len(l.packets) > 0 && (l.packets[0].Fill() > 0.5 || l.packets[0].First < l.renewedTo)
}

// makeWay moves the packets that are waiting for other lanes from the inbox's tail to its head, and reports whether it
// moved any. Otherwise they would pin the tail, and the other lanes' backlog would find no room however much was
// spilled.
func (l *lane) makeWay() (moved bool) {
	for i := 0; i < len(l.packets) && len(l.marks) > 0; i++ {
		part := &l.packets[i].Parts[0]
		if data, lease := part.Lease.Renew(part.Data); lease != nil {
			part.Data, part.Lease, l.renewedTo = data, lease, max(l.renewedTo, l.packets[i].End)
			moved = true
		}
	}
	return moved
}

// dropBelow unpins the packets that end at or before id.
func (l *lane) dropBelow(id uint64) {
	l.dropped.Remove(ids.Range{End: id})
	l.oversize.Remove(ids.Range{End: id})
	for len(l.packets) > 0 && l.packets[0].End <= id {
		l.packets[0].Unpin()
		l.packets[0], l.packets = nil, l.packets[1:]
	}
}
