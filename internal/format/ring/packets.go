package ring

import (
	"cmp"

	"valmont.example/kestrel/internal/format/board"
)

// maxSearchBytes bounds the search for a sound packet, which makes the kernel fill in any holes of the ring's file.
const maxSearchBytes = 64 << 20

// Packet returns the first sound packet from a position up to head, which must be at most a lap later, and the
// position after the packet. If there is none, the packet has no events. Damage describes what was passed over.
func (r *Ring) Packet(position, head uint64) (p board.Packet, next uint64, damage error) {
	return r.packet(position, head, nil)
}

// packet is Packet with spare memory for the offsets.
func (r *Ring) packet(position, head uint64, spare []uint32) (p board.Packet, next uint64, damage error) {
	for searched := 0; position != head; position, searched = position+8, searched+8 {
		rest := r.messages[position%r.Size():]
		published := min(uint64(len(rest)), head-position)
		kind, body := board.Header(rest)
		n := board.HeaderBytes + body
		skips := searched == 0 && kind == kindSkip && body == 0 && published == uint64(len(rest))
		if _, following := board.Header(r.messages); skips && board.HeaderBytes+following > len(rest) || searched >= maxSearchBytes {
			position, searched = position+published-8, -8
			continue
		}
		switch {
		case skips: // the next lap's first packet would have fitted here, so the zeros may hide others
		case kind == board.KindPacket && uint64(n) <= published:
			p, err := board.ParsePacketReusing(rest[:n:n], spare)
			if err == nil {
				return p, position + uint64(n), damage
			}
			damage = cmp.Or(damage, err)
		case searched == 0 && damage == nil:
			damage = board.Refuse(board.CodeMalformed, "at %d the ring has kind %d and %d bytes: it must be a packet that crosses neither the ring's end nor its head, %d", position, kind, n, head)
		}
	}
	return board.Packet{}, head, damage
}

// Next lends the next sound packet, if there is one. Damage describes what was passed over on the way. The packet's
// offsets, like its data, may be used only while the lease has users.
func (r *Reader) Next() (p board.Packet, lease *Lease, damage error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	head, damage := r.findHead()
	next := r.next
	if damage != nil {
		return p, nil, damage
	}
	var spare []uint32
	if head != r.next {
		spare = r.spares.take()
	}
	if err := Guard(func() { p, next, damage = r.ring.packet(r.next, head, spare) }); err != nil {
		return p, nil, err
	}
	if next == r.next {
		return p, nil, damage
	}
	if lease = r.lend(next); p.Empty() {
		lease.users.Store(0)
		r.freeUnused()
		return p, nil, damage
	}
	lease.offsets = p.Offsets
	return p, lease, damage
}

// findHead returns the head, or else says what is wrong with it and moves the reader to where the driver now writes.
func (r *Reader) findHead() (head uint64, damage error) {
	head, tail, ours := r.ring.Head()&^7, r.ring.Tail(), r.tail.Load()
	if head-ours <= r.ring.Size() && head-ours >= r.next-ours {
		if tail != ours {
			r.free(ours)
		}
		return head, nil
	}
	damage = board.Refuse(board.CodeMalformed, "the ring of %d bytes is read at %d, and its head is at %d", r.ring.Size(), r.next, head)
	switch {
	case tail != ours && tail%8 == 0 && head-tail <= r.ring.Size(): // the driver has begun the ring afresh
		r.former, r.leases, r.next = append(r.former, r.leases...), nil, tail
		r.tail.Store(tail)
	case len(r.leases) == 0: // till then, a head that is put right costs nothing
		r.next = head
		r.free(head)
	}
	return head, damage
}
