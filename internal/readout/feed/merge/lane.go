package merge

import (
	"slices"
	"sort"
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
	// lead is how long before its time it came, by the readout's clock, or 0.
	lead time.Duration
	// backlog means that it came well after its time, so its feeder can keep events.
	backlog bool
	// early means that it came well before its time.
	early bool
}

// lane is what one feeder has sent of a run, and the merger has not yet passed on.
// It outlives the feeder's connections.
type lane struct {
	board.Hello
	feeder  *Feeder             // nil while none is connected
	packets []*eventindex.Batch // each of one part, pinned
	held    int64               // the bytes of the inbox that they take
	dropped ids.Set             // the events that it sent, and that found no room
	// oversize holds the events that the lane sent, but that were too large to keep.
	oversize ids.Set
	marks    []mark
	last     *mark
	nextID   uint64 // after the newest packet
	// passedID is the ID of its newest mark whose time the head has passed. It is beyond the head only if the lanes disagree.
	passedID uint64
	// markedAt is when its newest mark arrived, on any connection.
	markedAt time.Duration
	// lead is that mark's lead, and punctual means that it agreed with the readout's clock.
	lead     time.Duration
	punctual bool
	// early means that its clock is far ahead of a punctual lane's. Its marks then do not count, though its packets do.
	early bool
	// dealtTo is the ID after the packets of the feeder's present deal. Any beyond it are from before its marks were taken back.
	dealtTo uint64
	// from is the ID at which the feeder began sending on its newest connection. Events that it skipped before that are
	// lost. Events that it skips later found no room in its ring.
	from uint64
	// joinedAfterEnd means that its newest connection was welcomed to a fill that had ended.
	joinedAfterEnd bool
	unwatched      unwatched
	// late means that the merger has stopped waiting for this lane. It last did so at lateSince, when it had waited for so long.
	late              bool
	lateSince, waited time.Duration
	// Until awaitedUntil, by the run's time, it may follow a sibling that has connected again. Its connection may be dead
	// meanwhile, and its marks those of another deal of the packets, so the head stays where it is.
	awaitedUntil time.Duration
	// stuck means that its event counter stood still while other lanes had events. Its marks count again once they reach
	// the head. told means that its feeder has been told so.
	stuck, told bool
	// masked means that no event from the head on needs its boards, while some needs the readout's others.
	masked bool
	// awaitsUnmask means that the events at the head do not need its boards, although later events do. Its ring is then
	// no reason to go on without a lane that the events at the head need.
	awaitsUnmask bool
	// noisy means that it is masked and has crowded its ring. Its packets then stay out of the buffer, and give up the
	// inbox when it runs short. Those of a quiet one are kept, since an unmask may reach the readout late.
	noisy bool
	// crampedTo is the end of the packets that were waiting when the inbox had no room, or that makeWay has moved.
	crampedTo uint64
	// Before overrunUntil, events that overflow the lane's ring do so because the site is too slow to take them, and so
	// are dead time.
	overrunUntil time.Time
	// emptyAt is when its ring was last nearly empty, while the site could take the readout's events.
	emptyAt time.Time
	// Before heldUpUntil, the lane's ring may be full because the lane has waited for its unmask, which is not the site's fault.
	heldUpUntil time.Time
	// maskedBoards counts the lane's boards that are masked.
	maskedBoards int
}

// splitsOtherwise reports whether two hellos share boards, but divide them differently.
func splitsOtherwise(a, b board.Hello) bool {
	overlap := a.FirstBoard < b.FirstBoard+b.Boards && b.FirstBoard < a.FirstBoard+a.Boards
	return overlap && (a.FirstBoard != b.FirstBoard || a.Boards != b.Boards || a.Lanes != b.Lanes)
}

// add takes those of a packet's events that the lane lacks, and takes over its pin.
func (l *lane) add(packet *eventindex.Batch) {
	l.dealtTo = max(l.dealtTo, packet.End)
	if l.dropStrays(packet.Range); packet.First >= l.nextID {
		l.insert(len(l.packets), packet)
		return
	}
	defer packet.Unpin()
	lacking := ids.Of(packet.Range)
	for at := l.after(packet.First); at < len(l.packets) && l.packets[at].First < packet.End; at++ {
		lacking.Remove(l.packets[at].Range)
	}
	for _, r := range lacking {
		part := packet.Cut(r)
		part.Pin()
		l.insert(l.after(r.First), part)
	}
}

func (l *lane) insert(at int, packet *eventindex.Batch) {
	l.packets, l.nextID, l.from = slices.Insert(l.packets, at, packet), max(l.nextID, packet.End), min(l.from, packet.First)
	l.held += inboxBytes(packet)
	l.dropped.Remove(packet.Range)
}

// after is the index of the first packet that ends beyond id.
func (l *lane) after(id uint64) int {
	return sort.Search(len(l.packets), func(i int) bool { return l.packets[i].End > id })
}

// unmarked lists the packets in the inbox that no mark of the lane covers.
func (l *lane) unmarked() []*eventindex.Batch {
	if l.last == nil || l.last.end || len(l.packets) == 0 || !l.packets[0].Parts[0].Lease.Reserved {
		return nil
	}
	return l.packets[l.after(l.last.id):]
}

// markable lists the unmarked packets before which the lane has had all of its share.
func (l *lane) markable() []*eventindex.Batch {
	unmarked := l.unmarked()
	return unmarked[:sort.Search(len(unmarked), func(i int) bool { return unmarked[i].End > l.dealtTo })]
}

// impliedMark returns a mark for packets that have filled half of the inbox with none. Only marked events can be spilled,
// so a backlog with a mark at each boundary would otherwise find no room. The mark stops short of the next boundary, and
// of the newest packet, which may be a stray.
func (l *lane) impliedMark(block time.Duration) (m mark, due bool) {
	unmarked := l.markable()
	if len(unmarked) < 2 || l.fill(unmarked[0]) <= 0.5 {
		return m, false
	}
	boundaryNs := (l.last.beamNs/int64(block) + 1) * int64(block)
	for _, p := range unmarked[:len(unmarked)-1] {
		beamNs := max(p.LastNs, l.last.beamNs) + 1
		if beamNs >= boundaryNs {
			break
		}
		m, due = mark{beamNs: beamNs, id: p.End}, true
	}
	return m, due
}

// markBefore returns a mark for the packets that have arrived, given one that is about to cover them and more.
func (l *lane) markBefore(next mark) (m mark, due bool) {
	for _, p := range slices.Backward(l.markable()) {
		if p.End < next.id {
			m = mark{beamNs: l.last.beamNs + 1, id: p.End}
			if p.LastNs < next.beamNs-1 {
				m.beamNs = max(m.beamNs, p.LastNs+1)
			}
			return m, m.beamNs < next.beamNs
		}
	}
	return m, false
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
	l.dropFrom(at, r.First)
}

// dropEarlierDeal frees the inbox of the packets that lie beyond the present deal, and reports whether there were any. They
// cannot be marked, and so not spilled, and their feeder is about to send them again.
func (l *lane) dropEarlierDeal() bool {
	at := sort.Search(len(l.packets), func(i int) bool { return l.packets[i].First >= l.dealtTo })
	if at == len(l.packets) || !l.packets[at].Parts[0].Lease.Reserved {
		return false
	}
	nextID := l.dealtTo
	if at > 0 {
		nextID = max(nextID, l.packets[at-1].End)
	}
	l.dropFrom(at, nextID)
	return true
}

// dropNoise frees the inbox of all the packets of a noisy lane, and reports whether there were any. The head may never
// reach their IDs.
func (l *lane) dropNoise() bool {
	if !l.noisy || len(l.packets) == 0 || !l.packets[0].Parts[0].Lease.Reserved {
		return false
	}
	l.dropFrom(0, l.packets[0].First)
	l.crampedTo = 0
	return true
}

// dropFrom unpins the packets from an index on. Those that are left end at or before nextID.
func (l *lane) dropFrom(at int, nextID uint64) {
	for _, p := range l.packets[at:] {
		l.held -= inboxBytes(p)
		p.Unpin()
	}
	l.packets, l.nextID = slices.Delete(l.packets, at, len(l.packets)), nextID
}

// drop notes a packet that found no room.
func (l *lane) drop(r ids.Range) {
	l.dropped.Add(ids.Range{First: max(r.First, l.nextID), End: r.End})
}

// ahead reports whether the lane has filled half of its ring while waiting for other lanes. Those lanes need the other
// half to catch up.
func (l *lane) ahead() bool {
	return len(l.marks) > 0 && len(l.packets) > 0 && l.fill(l.packets[0]) > 0.5
}

// inboxBytes is how much of the inbox a packet of a lane takes.
func inboxBytes(p *eventindex.Batch) int64 {
	if !p.Parts[0].Lease.Reserved {
		return 0
	}
	return int64(p.Bytes())
}

// fill is the share of its ring that a packet of the lane has held up.
func (l *lane) fill(p *eventindex.Batch) float64 {
	if p.First < l.crampedTo {
		return 1
	}
	return p.Fill()
}

// makeWay moves the packets that are waiting for marks from the inbox's tail to its head, and reports whether it
// moved any. Otherwise they would pin the tail, and the other lanes' backlog would find no room however much was
// spilled.
func (l *lane) makeWay() (moved bool) {
	for i := range l.packets {
		part := &l.packets[i].Parts[0]
		if data, lease := part.Lease.Renew(part.Data); lease != nil {
			part.Data, part.Lease, l.crampedTo = data, lease, max(l.crampedTo, l.packets[i].End)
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
		l.held -= inboxBytes(l.packets[0])
		l.packets[0].Unpin()
		l.packets[0], l.packets = nil, l.packets[1:]
	}
}
