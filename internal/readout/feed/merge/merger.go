package merge

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// step moves the head to a mark. IDs that are neither in a batch nor overflow are lost.
type step struct {
	mark
	batches  []*eventindex.Batch
	overflow ids.Set
	// dropped is the IDs of which some part arrived and found no room. Each may also be in a batch, in overflow, or
	// lost.
	dropped ids.Set
	// skips is the IDs that a lane has gone past, and that no other lane of the same boards has either.
	skips []skip
}

type skip struct {
	ids.Range
	lane *lane
}

// merger joins the lanes of a readout into one record for each event, and one sequence of marks. It does no I/O and
// reads no clock.
type merger struct {
	boards int
	// patience is how long one lane's mark waits for the other lanes' marks, even if waiting loses events. While
	// waiting loses nothing it goes on, but only up to SilentPatience, so that blocks end even at a low rate.
	patience time.Duration
	// restarted means that the run began before this process took it up, so its feeders may have fed another.
	restarted bool
	// cutOff means that no dispatcher has lately called, so an unmask would go unheard.
	cutOff bool
	// stopping means that the fill is due to end, and waits for its feeders.
	stopping bool

	head  eventindex.Head
	lanes []*lane // by board
	// short means that boards or lanes which have no feeder are not waited for.
	short bool
	// unfedMasked means that some lane is needed, and that every board which lacks a lane is masked.
	unfedMasked bool
	// masks has the fill's changes of mask.
	masks []model.MaskChange
	// firstBoard is the first of the readout's boards.
	firstBoard int
	// maskedBoards counts the readout's boards that are masked.
	maskedBoards int
	// dueMaskID is the first ID of a change of mask from which only the lanes that it masks keep the head, or 0.
	dueMaskID uint64
}

// join returns the lane for a new connection. It also removes and returns the lanes that share boards with it but
// divide them differently.
func (m *merger) join(h board.Hello) (joined *lane, displaced []*lane) {
	m.lanes = slices.DeleteFunc(m.lanes, func(l *lane) bool {
		if l.Hello == h {
			joined = l
		}
		conflict := splitsOtherwise(l.Hello, h)
		if conflict {
			l.dropBelow(board.MaxID)
			displaced = append(displaced, l)
		}
		return conflict
	})
	if joined != nil {
		if joined.early || joined.masked && joined.lead > m.patience { // its clock may have been put right
			m.unmark(joined)
		}
		joined.from = board.MaxID
		return joined, displaced
	}
	joined = &lane{Hello: h, from: board.MaxID, late: m.short}
	m.unmark(joined)
	m.lanes = append(m.lanes, joined)
	slices.SortStableFunc(m.lanes, func(a, b *lane) int { return cmp.Compare(a.FirstBoard, b.FirstBoard) })
	m.short = m.short && m.boardsOf(func(*lane) bool { return true }) < m.boards
	return joined, displaced
}

// unmark puts a lane's last mark at the head, from where its feeder goes on. A feeder that sends again may deal its packets
// to other lanes than before, so marks beyond the head no longer say that the lane has had all of its share.
func (m *merger) unmark(l *lane) {
	l.lead = 0
	if l.marks, l.last, l.dealtTo, l.passedID = nil, nil, 0, 0; m.head.Started {
		l.last = &mark{beamNs: m.head.BeamNs, id: m.head.NextID}
	}
}

// boardsOf counts the boards whose lanes have all joined, and are all accepted by want.
func (m *merger) boardsOf(want func(*lane) bool) (boards int) {
	for l := range m.feeders(want) {
		boards += int(l.Boards)
	}
	return boards
}

// feeders yields one lane for each range of boards whose lanes have all joined, and are all accepted by want.
func (m *merger) feeders(want func(*lane) bool) iter.Seq[*lane] {
	return func(yield func(*lane) bool) {
		var found uint16
		for i, l := range m.lanes {
			if i > 0 && m.lanes[i-1].FirstBoard != l.FirstBoard {
				found = 0
			}
			if want(l) {
				if found++; found == l.Lanes && !yield(l) {
					return
				}
			}
		}
	}
}

// silentBoards counts the boards that the run goes on without, although they are not masked.
func (m *merger) silentBoards() int {
	if !m.short && !slices.ContainsFunc(m.lanes, func(l *lane) bool { return l.late }) {
		return 0
	}
	silent := m.boards - m.maskedBoards
	for l := range m.feeders(func(l *lane) bool { return !l.late }) {
		silent -= int(l.Boards) - l.maskedBoards
	}
	return silent
}

// awaitsOnlyMasked reports whether some boards are masked, and every other board has a mark beyond the head.
func (m *merger) awaitsOnlyMasked() bool {
	return m.unfedMasked && !slices.ContainsFunc(m.lanes, func(l *lane) bool { return !l.masked && len(l.marks) == 0 })
}

// mark queues a lane's mark. A late lane is waited for again once its lag may be one that the readout can bear.
func (m *merger) mark(l *lane, k mark) {
	if l.last != nil && (k.beamNs < l.last.beamNs || k.beamNs == l.last.beamNs && !k.end) {
		return
	}
	if l.stuck = l.stuck && k.id < m.head.NextID; l.stuck {
		return
	}
	l.marks, l.last, l.markedAt, l.told = append(l.marks, k), &k, k.arrived, false
	l.lead, l.punctual = k.lead, !k.backlog && k.lead <= m.patience/4
	l.late = l.late && time.Duration(m.head.BeamNs-k.beamNs) > m.bearableLag(l, k.arrived)
}

// retrySpacing says how often the merger tries to wait again for a lane whose lag it could not bear. For each second by
// which the lag is too long, it goes on without the lane for this many seconds.
const retrySpacing = 32

// bearableLag is the longest lag with which a late lane is waited for again. At first that is a little less than the
// wait which the merger had to give up. It then grows, because what cut that wait short, such as a farm that was down,
// may be over. A try that fails costs residence, and no event.
func (m *merger) bearableLag(l *lane, now time.Duration) time.Duration {
	return min(max(l.waited, m.patience)+(now-l.lateSince)/retrySpacing, max(m.patience, SilentPatience)) * 9 / 10
}

// goOnWithout stops waiting for a lane, which has held up a mark until now.
func (l *lane) goOnWithout(held mark, now time.Duration) {
	l.late, l.lateSince, l.waited = true, now, now-held.arrived
}

// advance passes each step that can be made to take, until take returns false. A step's batches stay pinned during that
// call. pressed reports whether waiting longer for a late lane would lose events. It is asked before each step, since
// the lane that caused the pressure may be the next one that must be waited for.
func (m *merger) advance(now time.Duration, pressed func() bool, take func(step) bool) {
	defer m.dropPassed()
	for {
		m.dropPassed()
		next, ok := m.next(now, pressed())
		if !ok {
			break
		}
		s := step{mark: next}
		if m.head.Started {
			m.gather(&s)
		}
		m.head = eventindex.Head{NextID: s.id, BeamNs: s.beamNs, Started: true}
		if !take(s) {
			break
		}
	}
}

// dropPassed drops the packets and marks that the head has passed. A masked lane's packets go with the marks that cover
// them, whatever their IDs, since its counter may be far ahead.
func (m *merger) dropPassed() {
	for _, l := range m.lanes {
		l.dropBelow(m.head.NextID)
		for len(l.marks) > 0 && m.head.Started && l.marks[0].beamNs <= m.head.BeamNs {
			l.passedID, l.marks = l.marks[0].id, l.marks[1:]
		}
		if l.masked {
			l.dropBelow(l.passedID)
		}
	}
}

// next returns the earliest mark beyond the head, provided that every lane has reached it or that it has waited long
// enough. A masked lane is waited for only until the others are pressed, and its marks count only if no other lane has one.
func (m *merger) next(now time.Duration, pressed bool) (next mark, ok bool) {
	m.noteEarly(now)
	led := slices.ContainsFunc(m.lanes, func(l *lane) bool { return !l.masked && len(l.marks) > 0 })
	counts := func(l *lane) bool { return len(l.marks) > 0 && !l.early && (!l.masked || !led) }
	for _, l := range m.lanes {
		if counts(l) && (!ok || l.marks[0].beamNs < next.beamNs) {
			next, ok = l.marks[0], true
		}
	}
	if !ok {
		return next, false
	}
	if !led {
		next.arrived = m.unledSince(next)
	}
	// After a stop, only a lack of room or a mask ends the wait for a board.
	excused := pressed || m.stopping && !m.awaitsNeededBoards()
	patience := m.patience
	if !excused || !led { // to go on with only masked lanes would save no event
		patience = max(patience, SilentPatience)
	}
	overdue := now-next.arrived >= patience
	leaves := overdue && (!m.stopping || excused && led) // even a lane that is not masked
	if !m.short && m.boardsOf(func(*lane) bool { return true }) < m.boards {
		if m.short = leaves || (overdue || pressed) && m.unfedMasked; !m.short {
			return next, false
		}
	}
	if stuck := m.stuckAt(next.beamNs, counts); len(stuck) > 0 {
		if !overdue {
			return next, false
		}
		for _, l := range stuck {
			l.marks, l.stuck = nil, true
			l.goOnWithout(next, now)
		}
		return m.next(now, pressed)
	}
	for _, l := range m.lanes {
		switch {
		case counts(l) && !l.marks[0].end:
			next.id = min(next.id, l.marks[0].id) // the lowest ID counts, so that a wrong mark cannot invent events
		case len(l.marks) > 0 && l.last.beamNs >= next.beamNs || l.last != nil && l.last.end:
		case l.late && (led || l.masked || overdue):
		case !leaves && (!l.masked || !overdue && !pressed):
			return next, false
		default:
			l.goOnWithout(next, now)
		}
	}
	for _, l := range m.lanes { // at the end, every event that any lane has counts
		if next.end && counts(l) && l.marks[0].end && l.marks[0].beamNs == next.beamNs {
			next.id = max(next.id, l.marks[0].id)
		}
	}
	next.id = max(next.id, m.head.NextID, m.dueMaskID)
	return next, true
}

// noteEarly finds the lanes whose clocks are outvoted by the readout's, together with that of a lane which is still marking.
func (m *merger) noteEarly(now time.Duration) {
	borneOut := slices.ContainsFunc(m.lanes, func(l *lane) bool { return l.punctual && !l.masked && !l.late && now-l.markedAt < m.patience })
	for _, l := range m.lanes {
		l.early = borneOut && l.lead > m.patience
	}
}

// unledSince is when a masked lane's mark began to wait for the other lanes. That lane's clock may be ahead, so the wait
// begins no sooner than the mark's own time, or than the last mark of a lane that is not masked.
func (m *merger) unledSince(k mark) time.Duration {
	since := k.arrived + k.lead
	for _, l := range m.lanes {
		if !l.masked {
			since = max(since, l.markedAt)
		}
	}
	return since
}

// stuckAt returns the lanes whose marks say that no event has come since the head, although another lane has sent some
// with its mark at beamNs.
func (m *merger) stuckAt(beamNs int64, counts func(*lane) bool) (stuck []*lane) {
	for _, l := range m.lanes {
		if m.head.Started && counts(l) && !l.last.end && l.last.id <= m.head.NextID {
			stuck = append(stuck, l)
		}
	}
	hasEvents := func(l *lane) bool {
		at := l.after(m.head.NextID)
		return counts(l) && l.marks[0].beamNs == beamNs && at < len(l.packets) && max(l.packets[at].First, m.head.NextID) < l.marks[0].id
	}
	if len(stuck) == 0 || !slices.ContainsFunc(m.lanes, hasEvents) {
		return nil
	}
	return stuck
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

// gather fills in a step's batches. It cuts the step's IDs wherever a lane's packet begins or ends.
func (m *merger) gather(s *step) {
	for _, l := range m.lanes {
		if l.masked {
			continue
		}
		s.dropped.AddSet(l.dropped.Within(ids.Range{First: m.head.NextID, End: s.id}))
		s.dropped.AddSet(l.oversize.Within(ids.Range{First: m.head.NextID, End: s.id}))
	}
	s.batches = make([]*eventindex.Batch, 0, 8)
	var few [8]int
	at := append(few[:0], make([]int, len(m.lanes))...) // each lane's first packet that is not passed
	for first := m.head.NextID; first < s.id; {
		r := ids.Range{First: first, End: s.id}
		having := make([]*eventindex.Batch, 0, len(few))
		var masked []int // indexes into having
		var lacking []*lane
		fed := make([]uint16, 0, len(few)) // the first boards of the lanes that have these IDs
		var lost bool
		for i, l := range m.lanes {
			if l.noisy {
				continue
			}
			for at[i] < len(l.packets) && l.packets[at[i]].End <= first {
				at[i]++
			}
			if at[i] < len(l.packets) {
				p := l.packets[at[i]]
				if p.First <= first && slices.Contains(fed, l.FirstBoard) { // it was sent again on this lane
					continue
				} else if p.First <= first {
					if l.masked {
						masked = append(masked, len(having))
					}
					having, r.End = append(having, p), min(r.End, p.End)
					fed = append(fed, l.FirstBoard)
					continue
				}
				r.End = min(r.End, p.First)
			}
			if l.masked {
				continue
			}
			lacking = append(lacking, l)
			if first < l.from {
				r.End = min(r.End, l.from)
			}
			lost = lost || first < l.from || l.late
		}
		first = r.End
		for _, l := range lacking {
			if !l.late && !slices.Contains(fed, l.FirstBoard) {
				s.skips = append(s.skips, skip{r, l})
			}
		}
		switch {
		case len(having) == 0 && !lost && (!m.short || m.unfedMasked) && len(lacking) > 0:
			s.overflow.Add(r)
		case len(having) > 0:
			b := having[0].Cut(r)
			for _, p := range having[1:] {
				b.Parts = append(b.Parts, p.Cut(r).Parts...)
			}
			s.addBatch(b, masked, m.masks)
		}
	}
}
