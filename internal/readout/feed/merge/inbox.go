package merge

import "slices"

// This file decides how lanes share the inbox when it runs short. Only marked events can be spilled to disk, so packets
// that wait for a mark, or for another lane, must never take all of the room.

// implyMark marks a lane's packets if they have filled half of the inbox with no mark.
func (f *Fill) implyMark(l *lane) {
	if m, due := l.impliedMark(f.Order.Block); due {
		f.take(l, m)
	}
}

// MarkBefore marks the packets that the lane has, given a mark that is about to cover them and more.
func (st *Stream) MarkBefore(next Mark) {
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	if m, due := st.lane.markBefore(mark{beamNs: next.BeamNs, id: next.ID}); due && st.feeds() {
		st.Fill.take(st.lane, m)
	}
}

// Clogged reports whether packets for which no mark can be implied hold half of an inbox of this size, or may leave no
// room for a packet of so many bytes. A packet can need twice its size, since it never crosses the inbox's end. Packets
// that wait for other lanes may hold the other half, so both kinds together must leave a third for the packets that
// they wait for.
func (f *Fill) Clogged(bytes, inbox int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	var held int64
	return slices.ContainsFunc(f.merger.lanes, func(l *lane) bool {
		f.implyMark(l)
		unmarked := l.unmarked()
		if len(unmarked) > 0 && l.fill(unmarked[0]) > min(0.5, 1-2*float64(bytes)/float64(inbox)) && !l.dropNoise() {
			return true
		}
		held += l.held
		return held > inbox/3*2
	})
}

// Ahead reports whether the lane is to take no more packets until the other lanes have caught up.
func (st *Stream) Ahead() bool {
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	return len(st.lane.marks) > 0 && slices.ContainsFunc(st.Fill.merger.lanes, (*lane).ahead)
}

// MakeWay frees memory for a stream's next packet by dropping or moving this fill's packets, and reports whether it
// freed any. It moves the stream's own packets only if they are waiting for another lane.
func (f *Fill) MakeWay(needy *Stream) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.merger.lanes, func(l *lane) bool {
		return l.dropNoise() || l.dropEarlierDeal() || (l != needy.lane || len(l.marks) > 0) && l.makeWay()
	})
}

// FoundNoRoom records that the inbox has no room for the stream's next packet. It reports whether room will come when
// the wait for the other lanes ends, or when the events of a stopped fill have been built.
func (st *Stream) FoundNoRoom() (roomWillCome bool) {
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	l := st.lane
	if len(l.marks) == 0 || len(l.packets) == 0 {
		return st.feeds() && st.Fill.holdsFeedersBack() && st.Fill.Buffer.OldestAge() > 0
	}
	l.crampedTo = max(l.crampedTo, l.packets[0].End)
	return true
}
