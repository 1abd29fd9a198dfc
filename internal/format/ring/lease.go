package ring

import (
	"sync"
	"sync/atomic"
)

// Reader lends out a ring's messages, which come back in any order, and moves the
// tail past those that have. It is safe for concurrent use.
type Reader struct {
	ring   *Ring
	frozen *atomic.Bool

	mu     sync.Mutex
	leases []*Lease // oldest first
	next   uint64   // the position after the newest
}

// Lease keeps one message from being overwritten while it has users. It starts with one.
type Lease struct {
	reader   *Reader
	at, next uint64
	users    atomic.Int32
	// Reserved means that this process is the ring's writer, and so can wait for room.
	Reserved bool
}

// NewReader starts at the ring's tail, and takes the ring over. Once frozen is set
// the tail stays, so that the next process finds all that this one had.
func NewReader(r *Ring, frozen *atomic.Bool) *Reader {
	return &Reader{ring: r, frozen: frozen, next: r.Tail()}
}

// Next lends the next packet's message, if there is one and want accepts it.
func (r *Reader) Next(want func(message []byte) bool) ([]byte, *Lease, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	message, next, err := r.ring.Packet(r.next)
	if message == nil || err != nil || !want(message) {
		return nil, nil, err
	}
	return message, r.lend(next), nil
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

// Fill is the share of the ring that the writer cannot use.
func (r *Reader) Fill() float64 { return r.fillFrom(r.ring.Tail()) }

func (r *Reader) fillFrom(position uint64) float64 {
	return min(float64(r.ring.Head()-position)/float64(r.ring.Size()), 1)
}

// CloseIfIdle unmaps the ring, unless some of it is lent.
func (r *Reader) CloseIfIdle() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.leases) == 0 && r.ring.Close() == nil
}

func (r *Reader) sweep() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.freeUnused()
}

func (r *Reader) freeUnused() {
	for len(r.leases) > 0 && r.leases[0].users.Load() == 0 {
		if !r.frozen.Load() {
			r.ring.Free(r.leases[0].next)
		}
		r.leases[0], r.leases = nil, r.leases[1:]
	}
}

// Pin adds a user. The lease must have one already.
func (l *Lease) Pin() { l.users.Add(1) }

// Unpin takes a user away.
func (l *Lease) Unpin() {
	if l.users.Add(-1) == 0 {
		l.reader.sweep()
	}
}

// Renew trades a reserved lease that holds up the tail for one at the head, and moves data there from the
// old one's room. That needs no spare room. It returns nothing if the lease is not the oldest, or has other users.
func (l *Lease) Renew(data []byte) ([]byte, *Lease) {
	r := l.reader
	r.mu.Lock()
	defer r.mu.Unlock()
	if !l.Reserved || r.leases[0] != l || !l.users.CompareAndSwap(1, 0) {
		return nil, nil
	}
	r.freeUnused()
	room, lease := r.reserve(len(data))
	copy(room, data)
	return room, lease
}

// Fill is the share of its ring that the lease keeps from the writer: all from it to the head.
func (l *Lease) Fill() float64 { return l.reader.fillFrom(l.at) }

// RingBytes is the size of the lease's ring.
func (l *Lease) RingBytes() uint64 { return l.reader.ring.Size() }
