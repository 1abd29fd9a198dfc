package feed

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// mark is a feeder's word that the events before beamNs are those below id.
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
	marks   []mark
	last    *mark
	nextID  uint64 // after the newest packet
	// from is where the feeder took up sending on its newest connection. What it skipped
	// before is lost, and what it skips after had no room.
	from uint64
	// served says that what the lane skipped before from may have been served by
	// an earlier process, and so have a result.
	served bool
	late   bool // it is not waited for
	// renewedTo is the end of the packets that have had to make way in the inbox.
	renewedTo uint64
}

func (l *lane) overlaps(h board.Hello) bool {
	return l.FirstBoard < h.FirstBoard+h.Boards && h.FirstBoard < l.FirstBoard+l.Boards
}

func (l *lane) add(packet *eventindex.Batch) {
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

// drop notes a packet that found no room.
func (l *lane) drop(r ids.Range) {
	l.dropped.Add(ids.Range{First: max(r.First, l.nextID), End: r.End})
}

// ahead reports whether the lane has waited for the others while half of its ring filled. They need the rest to catch up.
func (l *lane) ahead() bool {
	return len(l.marks) > 0 && len(l.packets) > 0 && (l.packets[0].Fill() > 0.5 || l.packets[0].First < l.renewedTo)
}

// makeWay moves packets that wait for other lanes from the inbox's tail to its head, and reports whether it did.
// Else the backlog of those lanes would find no room, however much of it had been spilled.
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
	for len(l.packets) > 0 && l.packets[0].End <= id {
		l.packets[0].Unpin()
		l.packets[0], l.packets = nil, l.packets[1:]
	}
}

// step moves the head to a mark. IDs that are neither in a batch nor overflow are lost.
type step struct {
	mark
	batches  []*eventindex.Batch
	overflow ids.Set
	// dropped is the IDs of which something came, and found no room. They may be any of the three.
	dropped ids.Set
}

// merger joins the lanes of a readout into one record for each event, and one row
// of marks. It does no I/O and reads no clock.
type merger struct {
	boards int
	// patience is how long one lane's mark waits for the others', however much that costs.
	// While it costs nothing the mark waits on, up to silentPatience, so that blocks end at a trickle too.
	patience time.Duration
	// restarted means that the run began before this process.
	restarted bool

	head  eventindex.Head
	lanes []*lane // by board
	// short means that boards or lanes which have no feeder are not waited for.
	short bool
}

// join returns the lane for a new connection, and the lanes that it displaces by
// sharing boards with them in another way.
func (m *merger) join(h board.Hello) (joined *lane, displaced []*lane) {
	m.lanes = slices.DeleteFunc(m.lanes, func(l *lane) bool {
		if l.Hello == h {
			joined = l
		}
		conflict := l.overlaps(h) && (l.FirstBoard != h.FirstBoard || l.Boards != h.Boards || l.Lanes != h.Lanes)
		if conflict {
			l.dropBelow(board.MaxID)
			displaced = append(displaced, l)
		}
		return conflict
	})
	if joined != nil {
		joined.from, joined.served = board.MaxID, false
		return joined, displaced
	}
	joined = &lane{Hello: h, from: board.MaxID, served: m.restarted && !m.short, late: m.short}
	m.lanes = append(m.lanes, joined)
	slices.SortStableFunc(m.lanes, func(a, b *lane) int { return cmp.Compare(a.FirstBoard, b.FirstBoard) })
	m.short = m.short && m.boardsOf(func(*lane) bool { return true }) < m.boards
	return joined, displaced
}

// boardsOf counts the boards all of whose lanes have joined and are as wanted.
func (m *merger) boardsOf(want func(*lane) bool) (boards int) {
	var found uint16
	for i, l := range m.lanes {
		if i > 0 && m.lanes[i-1].FirstBoard != l.FirstBoard {
			found = 0
		}
		if want(l) {
			if found++; found == l.Lanes {
				boards += int(l.Boards)
			}
		}
	}
	return boards
}

// silentBoards counts the boards that the run goes on without.
func (m *merger) silentBoards() int {
	if !m.short && !slices.ContainsFunc(m.lanes, func(l *lane) bool { return l.late }) {
		return 0
	}
	return m.boards - m.boardsOf(func(l *lane) bool { return !l.late })
}

// mark queues a lane's mark. A late lane is waited for again once it has nearly caught up.
func (m *merger) mark(l *lane, k mark) {
	if l.last != nil && (k.beamNs < l.last.beamNs || k.beamNs == l.last.beamNs && !k.end) {
		return
	}
	l.marks, l.last = append(l.marks, k), &k
	l.late = l.late && k.beamNs < m.head.BeamNs-int64(m.patience)/2
}

// advance gives take each step that can be made. Its batches stay pinned for the call.
// Pressed means that waiting on would lose events.
func (m *merger) advance(now time.Duration, pressed bool, take func(step)) {
	patience := m.patience
	if !pressed {
		patience = max(patience, silentPatience)
	}
	for {
		next, ok := m.next(now - patience)
		if !ok {
			break
		}
		s := step{mark: next}
		if m.head.Started {
			m.gather(&s)
		}
		m.head = eventindex.Head{NextID: s.id, BeamNs: s.beamNs, Started: true}
		take(s)
	}
	for _, l := range m.lanes {
		l.dropBelow(m.head.NextID)
	}
}

// next is the earliest mark that the head has not passed, if every lane has reached
// it or it had arrived by overdueAt.
func (m *merger) next(overdueAt time.Duration) (next mark, ok bool) {
	for _, l := range m.lanes {
		for len(l.marks) > 0 && m.head.Started && l.marks[0].beamNs <= m.head.BeamNs {
			l.marks = l.marks[1:]
		}
		if len(l.marks) > 0 && (!ok || l.marks[0].beamNs < next.beamNs) {
			next, ok = l.marks[0], true
		}
	}
	if !ok {
		return next, false
	}
	overdue := next.arrived <= overdueAt
	if !m.short && m.boardsOf(func(*lane) bool { return true }) < m.boards {
		if m.short = overdue; !overdue {
			return next, false
		}
	}
	for _, l := range m.lanes {
		switch {
		case len(l.marks) > 0 && !l.marks[0].end:
			next.id = min(next.id, l.marks[0].id) // a wrong mark invents no event
		case len(l.marks) > 0 || l.late || l.last != nil && l.last.end:
		case !overdue:
			return next, false
		default:
			l.late = true
		}
	}
	for _, l := range m.lanes { // at the end, every event that any lane has counts
		if next.end && len(l.marks) > 0 && l.marks[0].end && l.marks[0].beamNs == next.beamNs {
			next.id = max(next.id, l.marks[0].id)
		}
	}
	next.id = max(next.id, m.head.NextID)
	return next, true
}

// ended reports whether the head has passed the end of every lane that is waited for.
func (m *merger) ended() bool {
	some := false
	for _, l := range m.lanes {
		done := l.last != nil && l.last.end && m.head.Started && l.last.beamNs <= m.head.BeamNs
		if some = some || done; !done && !l.late {
			return false
		}
	}
	return some
}

// gather cuts the step's IDs wherever a lane's packet begins or ends.
func (m *merger) gather(s *step) {
	for _, l := range m.lanes {
		s.dropped.AddSet(l.dropped.Within(ids.Range{First: m.head.NextID, End: s.id}))
	}
	var few [8]int
	at := append(few[:0], make([]int, len(m.lanes))...) // each lane's first packet that is not passed
	for first := m.head.NextID; first < s.id; {
		r := ids.Range{First: first, End: s.id}
		var having []*eventindex.Batch
		var boards int
		var lost, served bool
		for i, l := range m.lanes {
			for at[i] < len(l.packets) && l.packets[at[i]].End <= first {
				at[i]++
			}
			if at[i] < len(l.packets) {
				p := l.packets[at[i]]
				if p.First <= first {
					having, boards, r.End = append(having, p), boards+int(l.Boards), min(r.End, p.End)
					continue
				}
				r.End = min(r.End, p.First)
			}
			if first < l.from {
				r.End = min(r.End, l.from)
			}
			lost = lost || first < l.from || l.late
			served = served || first < l.from && l.served && !l.late
		}
		first = r.End
		switch {
		case len(having) == 0 && !lost && !m.short:
			s.overflow.Add(r)
		case len(having) > 0 && (boards >= m.boards || !served):
			b := having[0].Cut(r)
			for _, p := range having[1:] {
				b.Parts = append(b.Parts, p.Cut(r).Parts...)
			}
			s.batches = append(s.batches, b)
		}
	}
}
