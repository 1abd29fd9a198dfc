package merge

// Packets that are set aside have left their ring, so the next process reads them from their files. They join the lane as
// the ring's own do, in the order of their IDs, and once a mark covers them.

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ring"
)

// Recalled is one file of packets that an earlier process has set aside.
type Recalled struct {
	Hello board.Hello
	// Packets is not empty.
	Packets []board.Packet
	// Release is called once nothing uses them. It must not block.
	Release func()

	lease *ring.Lease // from when the first is taken
}

func (r *Recalled) letGo() {
	if r.lease != nil {
		r.lease.Unpin()
	} else {
		r.Release()
	}
}

// takeRecalled gives the stream its lane's recalled packets that begin below an ID.
func (f *Feeder) takeRecalled(st *Stream, below uint64) {
	for st.Fill.hasRecalled {
		p, lease := st.Fill.nextRecalled(f.hello, f.ring, below)
		if lease == nil {
			return
		}
		if _, fresh, _ := f.Check(&p.PacketHead); fresh { // a refusal is not this feeder's mistake
			st.Add(p, lease)
		} else {
			lease.Unpin()
		}
	}
}

// nextRecalled takes out a lane's first recalled packet, if that begins below an ID. Otherwise the lease is nil.
func (f *Fill) nextRecalled(hello board.Hello, w *Window, below uint64) (board.Packet, *ring.Lease) {
	f.mu.Lock()
	defer f.mu.Unlock()
	hello.Flags = 0
	at := slices.IndexFunc(f.recalled, func(r *Recalled) bool { return r.Hello == hello })
	if at < 0 || f.recalled[at].Packets[0].First >= below {
		return board.Packet{}, nil
	}
	r := f.recalled[at]
	if r.lease == nil {
		r.lease = w.LendCopy(r.Release)
	}
	p := r.Packets[0]
	r.lease.Pin()
	if r.Packets = r.Packets[1:]; len(r.Packets) == 0 {
		f.recalled = slices.Delete(f.recalled, at, at+1)
		r.letGo()
	}
	return p, r.lease
}

// recall asks for what an earlier process has set aside of a new fill.
func (f *Fill) recall() {
	if recall := f.feed.config.Recall; recall != nil {
		f.recalled = recall(f.Order)
	}
	slices.SortFunc(f.recalled, func(a, b *Recalled) int { return cmp.Compare(a.Packets[0].First, b.Packets[0].First) })
	f.hasRecalled = len(f.recalled) > 0
}

// dropRecalled lets go of the files that no feeder has come for, and whose events lie below an ID.
func (f *Fill) dropRecalled(below uint64) {
	f.recalled = slices.DeleteFunc(f.recalled, func(r *Recalled) bool {
		passed := r.Packets[len(r.Packets)-1].End <= below
		if passed {
			r.letGo()
		}
		return passed
	})
}
