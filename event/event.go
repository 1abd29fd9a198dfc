package event

import "fmt"

// Absent is the offset of a board that has no intact fragment.
const Absent = ^uint32(0)

// Unfetched is the offset of a board whose fragment has not been fetched yet, when
// an event is built in two steps. An algorithm need not know of it: if it asks for
// such a board its rows are thrown away, and it is run again on the whole event.
const Unfetched = Absent - 2

// MaxEventBytes bounds the fragments of one event, taken together.
const MaxEventBytes = 8 << 20

// TooLarge describes an event whose fragments come to more than MaxEventBytes.
func TooLarge(id uint64, bytes int) error {
	return fmt.Errorf("event %d has %d bytes and is dead time: an event may have %d (%d MiB)", id, bytes, MaxEventBytes, MaxEventBytes>>20)
}

// Event is a view of one collision's fragments. It owns none of its memory.
type Event struct {
	// Fill is the number of the fill in which the event was taken, which equals the number of that fill's first run.
	// It does not change when `kestrel run next` begins another run, so do not use it to look up conditions by run.
	Fill uint32
	// ID identifies the event within its fill.
	ID uint64
	// Data may hold other events too, so it is nil in the view that an algorithm gets.
	Data []byte
	// Offsets[board] is the place in Data of a fragment that Index verified, Absent or Unfetched.
	Offsets []uint32

	hidden []byte // takes the place of Data in an algorithm's view
	asked  *[]int
}

// Watching returns the view of the event that an algorithm gets. The view shows only this event's fragments, and appends
// to *asked each Unfetched board that it is asked about.
func (e *Event) Watching(asked *[]int) Event {
	return Event{Fill: e.Fill, ID: e.ID, Offsets: e.Offsets, hidden: e.Memory(), asked: asked}
}

// Memory is what Offsets point into, for assembly that unpacks many boards in one call.
// Whatever lies outside this event's fragments differs from one judgement to the next.
func (e *Event) Memory() []byte {
	if e.hidden != nil {
		return e.hidden
	}
	return e.Data
}

// Fragment is the board's fragment with its head and tail, or nil if absent.
func (e *Event) Fragment(board int) []byte {
	if uint(board) >= uint(len(e.Offsets)) || e.Offsets[board] == Absent {
		return nil
	}
	if e.Offsets[board] == Unfetched {
		if e.asked != nil && len(*e.asked) < len(e.Offsets) {
			*e.asked = append(*e.asked, board)
		}
		return nil
	}
	return fragmentAt(e.Memory(), e.Offsets[board])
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
	// Fragments that came from different readouts lie far apart, so each is asked of memory so many boards before its turn.
	const ahead = 8
	data, from, to := e.Memory(), 0, 0 // neighbours in Data are copied together
	for board, at := range e.Offsets {
		if at >= Unfetched && e.Fragment(board) == nil {
			continue
		}
		if int(at) != to {
			e.Prefetch(board+ahead, board+ahead)
			dst = append(dst, data[from:to]...)
			from = int(at)
		}
		to = int(at) + len(e.Fragment(board))
	}
	return append(dst, data[from:to]...)
}

// Parse verifies the fragments of one event, given in any order, and returns a
// view of them. whole reports whether every board is there.
func Parse(data []byte, fill uint32, id uint64, boards int) (e Event, whole bool) {
	e = Event{Fill: fill, ID: id, Data: data, Offsets: make([]uint32, boards)}
	return e, Index(data, 0, len(data), fill, id, 0, e.Offsets)
}
