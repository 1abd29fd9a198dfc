package merge

// A driver that shuts down cleanly sends `end`, even if the beam goes on. Once the rest of the site has gone past that
// end, new feeders are welcomed as if the fill were open. It really opens only when one of them brings something, so a
// feeder that has nothing more cannot keep the fill from ending.

import "valmont.example/kestrel/internal/format/board"

// followResumable finds out whether a closed fill would take a new feeder. Those that came too soon get another welcome.
func (f *Fill) followResumable() {
	f.resumable = f.closed && !f.retired && f.readout().Resumable(f.Order.Number)
	for _, l := range f.merger.lanes {
		if f.resumable && l.joinedAfterEnd && l.feeder != nil {
			l.feeder.link.Disconnect(board.Refuse(board.CodeOrder, "the run has gone on past this readout's end, and takes a new feeder"))
		}
	}
}

// mayResume reports whether the stream would open its closed fill again. The fill's lock must be held.
func (st *Stream) mayResume() bool {
	return st.invited && st.Fill.resumable && !st.Fill.retired && st.lane.feeder == st.feeder
}

// open reports whether the fill takes, or would take, what the stream brings.
func (st *Stream) open() bool {
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	return !st.Fill.closed || st.mayResume()
}

// resume is called when the stream has brought something beyond the head.
func (st *Stream) resume() {
	f := st.Fill
	f.mu.Lock()
	defer f.mu.Unlock()
	if !st.mayResume() {
		return
	}
	if f.resumable = false; !f.readout().Resume(f.Order.Number) {
		return
	}
	f.closed, f.moved = false, f.now
	f.merger.head = f.Buffer.Newest()
	for _, l := range f.merger.lanes {
		if l.FirstBoard == st.lane.FirstBoard {
			f.merger.unmark(l)
		}
	}
}

// Status is what the stream's feeder is told of the fill.
func (st *Stream) Status() board.Status {
	st.Fill.mu.Lock()
	defer st.Fill.mu.Unlock()
	status := st.Fill.status()
	if st.mayResume() {
		status.Ended = 0
	}
	return status
}
