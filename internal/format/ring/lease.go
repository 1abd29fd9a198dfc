package ring

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Reader lends out a ring's messages. They may be returned in any order, and the reader moves the tail past those that
// have been returned. It is safe for concurrent use.
type Reader struct {
	ring   *Ring
	frozen *atomic.Bool
	tail   atomic.Uint64 // the ring's own can be overwritten by its driver

	mu     sync.Mutex
	leases []*Lease // oldest first
	next   uint64   // the position after the newest
	former []*Lease // from before the driver began the ring afresh
	spares spares
}

// Lease keeps one message from being overwritten while the message has users. A new lease has one user.
type Lease struct {
	reader   *Reader
	at, next uint64
	users    atomic.Int32
	offsets  []uint32 // of its packet, if it was lent by Next
	// Reserved means that this process is the ring's writer, and so can wait for room.
	Reserved bool
}

// NewReader takes a ring over, starting at its tail. Once frozen is set, the tail no longer moves, so that the next
// process finds every message that this one held.
func NewReader(r *Ring, frozen *atomic.Bool) *Reader {
	reader := &Reader{ring: r, frozen: frozen, next: r.Tail() &^ 7}
	reader.tail.Store(reader.next)
	return reader
}

// Reserve lends room for n bytes of a ring that has no other writer, or nothing if it is full.
func (r *Reader) Reserve(n int) ([]byte, *Lease) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.reserve(n)
}

func (r *Reader) reserve(n int) ([]byte, *Lease) {
	room, next := r.ring.Reserve(r.next, n)
	if room == nil {
		return nil, nil
	}
	r.ring.Publish(next)
	l := r.lend(next)
	l.Reserved = true
	return room, l
}

func (r *Reader) lend(next uint64) *Lease {
	l := &Lease{reader: r, at: r.next, next: next}
	l.users.Store(1)
	r.leases, r.next = append(r.leases, l), next
	return l
}

// Head is the position after the ring's newest message.
func (r *Reader) Head() uint64 { return r.ring.Head() }

// Tail is the position of the oldest message that is still needed.
func (r *Reader) Tail() uint64 { return r.tail.Load() }

// Ring is the ring that is read.
func (r *Reader) Ring() *Ring { return r.ring }

// Fill is the share of the ring that the writer cannot use.
func (r *Reader) Fill() float64 { return r.fillFrom(r.tail.Load()) }

// fillFrom returns the share of the ring between a position and the head. It returns 0 if the head is impossible, so
// that a damaged ring is not mistaken for an overload.
func (r *Reader) fillFrom(position uint64) float64 {
	if used := r.ring.Head() - position; used <= r.ring.Size() {
		return float64(used) / float64(r.ring.Size())
	}
	return 0
}

// CloseIfIdle unmaps the ring if at most unused of its messages are lent, and reports whether it did. Those messages
// stay in the ring.
func (r *Reader) CloseIfIdle(unused int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range slices.Concat(r.former, r.leases) {
		if l.users.Load() > 0 {
			unused--
		}
	}
	if unused < 0 {
		return false
	}
	r.former, r.leases = nil, nil
	return r.ring.Close() == nil
}

func (r *Reader) sweep() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.freeUnused()
}

func (r *Reader) freeUnused() {
	r.former = slices.DeleteFunc(r.former, func(l *Lease) bool { return l.users.Load() == 0 })
	for len(r.leases) > 0 && r.leases[0].users.Load() == 0 {
		r.spares.put(r.leases[0].offsets, r.ring.Size())
		r.free(r.leases[0].next)
		r.leases[0], r.leases = nil, r.leases[1:]
	}
}

func (r *Reader) free(tail uint64) {
	if !r.frozen.Load() {
		r.tail.Store(tail)
		r.ring.Free(tail)
	}
}

// At returns the position in the ring at which the lease begins.
func (l *Lease) At() uint64 { return l.at }

// Before reports whether the lease begins before a position.
func (l *Lease) Before(position uint64) bool { return int64(l.at-position) < 0 }

// Pin adds a user. The lease must have one already.
func (l *Lease) Pin() { l.users.Add(1) }

// Unpin takes a user away.
func (l *Lease) Unpin() {
	if l.users.Add(-1) == 0 {
		l.reader.sweep()
	}
}

// Renew replaces a reserved lease that holds up the tail with a new lease at the head, and moves data to the new
// lease's room. It needs no spare room in the ring. It changes nothing and returns nil if the lease is not the oldest,
// has other users, or would not free enough room for the data.
func (l *Lease) Renew(data []byte) ([]byte, *Lease) {
	r := l.reader
	r.mu.Lock()
	defer r.mu.Unlock()
	fits := !r.frozen.Load() && r.ring.after(r.next, len(data))-l.next <= r.ring.Size()
	if !l.Reserved || !fits || len(r.leases) == 0 || r.leases[0] != l || !l.users.CompareAndSwap(1, 0) {
		return nil, nil
	}
	r.freeUnused()
	room, lease := r.reserve(len(data))
	copy(room, data)
	return room, lease
}

// Fill returns the share of the ring from the lease to the head, which the writer cannot reuse while the lease is held.
func (l *Lease) Fill() float64 { return l.reader.fillFrom(l.at) }

// RingBytes is the size of the lease's ring.
func (l *Lease) RingBytes() uint64 { return l.reader.ring.Size() }
