package event

// Absent is the offset of a board that has no intact fragment.
const Absent = ^uint32(0)

// Unfetched is the offset of a board whose fragment has not been fetched yet, when
// an event is built in two steps. An algorithm need not know of it: if it asks for
// such a board its rows are thrown away, and it is run again on the whole event.
const Unfetched = Absent - 2

// MaxEventBytes bounds the fragments of one event, taken together.
const MaxEventBytes = 8 << 20

// Event is a view of one collision's fragments. It owns none of its memory,
// and Data may hold other events too.
type Event struct {
	Run  uint32
	ID   uint64
	Data []byte
	// Offsets[board] is the place in Data of a fragment that Index verified, Absent or Unfetched.
	Offsets []uint32

	asked *bool
}

// Watching is a copy of the view that sets *asked if it is asked about an Unfetched board.
func (e *Event) Watching(asked *bool) Event {
	watched := *e
	watched.asked = asked
	return watched
}

// Fragment is the board's fragment with its head and tail, or nil if absent.
func (e *Event) Fragment(board int) []byte {
	if uint(board) >= uint(len(e.Offsets)) || e.Offsets[board] == Absent {
		return nil
	}
	if e.Offsets[board] == Unfetched {
		if e.asked != nil {
			*e.asked = true
		}
		return nil
	}
	return fragmentAt(e.Data, e.Offsets[board])
}

// Payload is what the board measured, or nil if its fragment is absent.
func (e *Event) Payload(board int) []byte {
	f := e.Fragment(board)
	if f == nil {
		return nil
	}
	return f[HeadBytes : len(f)-TailBytes : len(f)-TailBytes]
}

// Missing lists the boards that are absent, in order.
func (e *Event) Missing() []uint16 {
	var boards []uint16
	for board, at := range e.Offsets {
		if at >= Unfetched && e.Fragment(board) == nil {
			boards = append(boards, uint16(board))
		}
	}
	return boards
}

// Size is the number of bytes that AppendTo appends.
func (e *Event) Size() int {
	n := 0
	for board := range e.Offsets {
		n += len(e.Fragment(board))
	}
	return n
}

// AppendTo appends the event's bytes: its fragments in board order. They do not
// depend on how the fragments arrived, so they are what is stored and hashed.
func (e *Event) AppendTo(dst []byte) []byte {
	from, to := 0, 0 // neighbours in Data are copied together
	for board, at := range e.Offsets {
		if at >= Unfetched && e.Fragment(board) == nil {
			continue
		}
		if int(at) != to {
			dst = append(dst, e.Data[from:to]...)
			from = int(at)
		}
		to = int(at) + len(e.Fragment(board))
	}
	return append(dst, e.Data[from:to]...)
}

// Parse verifies the fragments of one event, given in any order, and returns a
// view of them. whole reports whether every board is there.
func Parse(data []byte, run uint32, id uint64, boards int) (e Event, whole bool) {
	e = Event{Run: run, ID: id, Data: data, Offsets: make([]uint32, boards)}
	return e, Index(data, 0, len(data), run, id, 0, e.Offsets)
}
