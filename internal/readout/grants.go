package readout

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// aheadWait is how long a grant waits for events that have not arrived yet. Each refusal brings another grant, so a
	// short wait would swamp a readout that is already behind.
	aheadWait = 250 * time.Millisecond
	// queuedWithin is the time after a fruitless wait during which further grants do not wait. Those were queued behind
	// the first, and a retry of an older slice may be queued behind them.
	queuedWithin = 5 * time.Millisecond
	// leastLentBytes is the size from which lending pages is worth its extra system calls.
	leastLentBytes = 32 << 10
	// leastLentPartBytes is the least mean size of the parts of a lent piece. Records that are gathered from several
	// rings can be too scattered for lending to pay.
	leastLentPartBytes = 4 << 10
)

var padding [wire.MaxExerciseBytes]byte

// Socket is what a Sender uses of a link.Socket.
type Socket interface {
	Offer(parts [][]byte) (written int, err error)
	Lend(parts [][]byte) (written int)
	Path() link.Path
}

// Sender answers the grants of one builder, one at a time.
type Sender struct {
	Buffers  Buffers
	Releases *follower.Releases
	State    *atomic.Pointer[follower.State]
	Socket   Socket
	Clock    pace.Clock

	packing *packing    // nil while no port is short, since bytes then cost less to send than to pack
	turns   *turns      // nil for a sender that never waits for others
	former  *formerLink // nil for a sender that asks no former holder
	turn    turn
	waiter  buffer.Waiter
	scratch buffer.Scratch
	gaveUp  time.Time // the last wait for data that was in vain
	unsent  []byte    // what the socket had no room for
}

func (r *readout) serveGrants(ctx context.Context, conn *link.Socket, in *wire.Reader, _ wire.Hello) error {
	s := &Sender{Buffers: r.intake.bufferOf, Releases: &r.intake.releases, State: &r.duty.state, Socket: conn, Clock: pace.System, turns: r.turns}
	if s.scratch.Reads = &r.spillReads; r.former != nil {
		s.former = &formerLink{formerHolder: r.former}
		defer s.former.close()
	}
	return r.answerGrants(ctx, conn, in, s, s.Answer)
}

// answerGrants has a sender answer the grants of one connection.
func (r *readout) answerGrants(ctx context.Context, conn *link.Socket, in *wire.Reader, s *Sender, answer func(context.Context, *wire.Grant) error) error {
	remote := !conn.Local()
	conn.EnlargeSendBuffer()
	conn.ProbeAmong(r.builders)
	for grant := new(wire.Grant); ; {
		body, err := in.Expect(wire.KindGrant)
		if err != nil {
			return err
		}
		if *grant, err = wire.DecodeGrantReusing(body, grant.Events); err == nil {
			if s.packing = nil; remote && (r.packing.port.sending(time.Now(), conn) || grant.Pack) {
				s.packing = r.packing
			}
			err = answer(ctx, grant)
		}
		if err == nil && len(s.unsent) > 0 {
			err = wire.Send(conn, s.unsent, callTimeout)
			s.unsent = s.unsent[:0]
		}
		if err != nil {
			return err
		}
	}
}

// free takes the release that a grant carries, as far as that can be believed.
func (s *Sender) free(fill ids.Fill, released, givenUp ids.Set) {
	state := s.State.Load()
	s.Buffers.Free(fill, state.FreedByGrant(fill, released), state.FreedByGrant(fill, givenUp))
}

// Answer takes the release that a grant carries, and sends its records or a refusal.
func (s *Sender) Answer(ctx context.Context, g *wire.Grant) error {
	if len(g.Events) == 0 {
		bytes := min(g.MaxBytes, len(padding))
		return s.send(&wire.Piece{Answer: wire.NotYet, Bytes: bytes}, [][]byte{padding[:bytes]}, false)
	}
	if err := s.Releases.Take(g, s.free); err != nil {
		return err
	}
	h, span := s.Buffers(g.Fill), g.Events.Span()
	if h != nil && g.HoldSpill {
		h.HoldSpill()
	}
	if h == nil && s.former != nil && s.former.relaysAll(g.Fill) != nil {
		return s.relay(ctx, nil, g)
	}
	arrived := h != nil && s.await(ctx, h, span.End)
	if answer := s.State.Load().Fence(g.Fill, span, arrived); answer != wire.Sent {
		return s.send(&wire.Piece{Answer: answer}, nil, false)
	}
	if s.former != nil && s.former.mayHave(h, g) {
		return s.relay(ctx, h, g)
	}
	return s.answerFrom(ctx, h, g)
}

// answerFrom sends the records that a buffer has for a grant, or a refusal.
func (s *Sender) answerFrom(ctx context.Context, h *buffer.Buffer, g *wire.Grant) error {
	switch err := s.read(ctx, h, g); {
	case errors.Is(err, buffer.ErrGivenUp) || errors.Is(err, buffer.ErrReleased):
		return s.send(new(h.Refusal(g.Events.Span())), nil, false)
	case errors.Is(err, buffer.ErrClosed), errors.Is(err, buffer.ErrDiskHangs):
		return s.send(&wire.Piece{Answer: wire.NotYet}, nil, false)
	default:
		return err
	}
}

// read sends the records that a grant asks for: straight from the buffer, or a copy of some boards' fragments.
func (s *Sender) read(ctx context.Context, h *buffer.Buffer, g *wire.Grant) error {
	return h.ReadSet(ctx, h.Leading(g.Events, g.MaxBytes), &s.scratch, func(index []uint32, data [][]byte) error {
		if s.turns != nil && s.scratch.Behind() {
			s.turns.take(&s.turn, deadline{spilled: s.scratch.FromDisk(), fill: g.Fill, first: g.Events[0].First})
			defer s.turns.end()
		}
		if g.Boards == 0 {
			return s.sendRecords(g, index, data, !s.scratch.FromDisk())
		}
		p := partials.Get().(*partial)
		defer partials.Put(p)
		p.index, p.data = p.index[:0], p.data[:0]
		p.add(g, index, data)
		return s.sendRecords(g, p.index, [][]byte{p.data}, false)
	})
}

// await reports whether the events below end have arrived, waiting a little if they are due.
func (s *Sender) await(ctx context.Context, h *buffer.Buffer, end uint64) bool {
	head := h.Newest()
	if head.NextID >= end || head.Ended || s.Clock.Now().Sub(s.gaveUp) < queuedWithin {
		return head.NextID >= end
	}
	s.Clock.Wait(ctx, aheadWait, h.Expect(&s.waiter, end))
	if head = h.StopExpecting(&s.waiter); head.NextID < end && !head.Ended { // the time is up, or the buffer is closed
		s.gaveUp = s.Clock.Now()
	}
	return head.NextID >= end
}

func (s *Sender) sendRecords(g *wire.Grant, index []uint32, data [][]byte, lendable bool) error {
	piece := wire.Piece{LostPackets: s.Socket.Path().Lost, Index: index}
	for _, d := range data {
		piece.Bytes += len(d)
	}
	if g.MaxBytes > 0 && piece.Bytes > g.MaxBytes {
		piece.Index, piece.Bytes = within(index, g.MaxBytes)
		data = firstBytes(data, piece.Bytes)
	}
	if g.WantHash {
		hash := xxh3.New()
		for _, d := range data {
			_, _ = hash.Write(d)
		}
		piece.Hash = hash.Sum64()
	} else if piece.Bytes > 0 && s.packing.affordable() { // what is asked for again never depends on packing
		return s.packing.pack(piece.Index, data, func(small []byte) error {
			piece.PackedBytes = len(small)
			return s.send(&piece, [][]byte{small}, false)
		})
	}
	// Lent pages that are released or spilled in flight may arrive overwritten. They
	// then fail their checks and are asked for again with a hash, which is never lent.
	return s.send(&piece, data, piece.Bytes >= max(leastLentBytes, len(data)*leastLentPartBytes) && !g.WantHash && lendable)
}

// within is the leading records that fit in maxBytes, at least one, and their size.
func within(index []uint32, maxBytes int) ([]uint32, int) {
	bytes := 0
	for i, entry := range index {
		more := bytes + wire.RecordBytes(entry)
		if maxBytes > 0 && i > 0 && more > maxBytes {
			return index[:i], bytes
		}
		bytes = more
	}
	return index, bytes
}

// firstBytes shortens data, in place, to the given number of bytes.
func firstBytes(data [][]byte, bytes int) [][]byte {
	for i, d := range data {
		if len(d) >= bytes {
			data[i] = d[:bytes]
			return data[:i+1]
		}
		bytes -= len(d)
	}
	return data
}

// message is a piece's frame, and the list of all its parts. Senders share these, since a readout has thousands of them,
// and a list can be long.
type message struct {
	frame   []byte
	vectors [][]byte
}

var messages = sync.Pool{New: func() any { return new(message) }}

// send never blocks. It copies to unsent what the socket cannot take at once,
// so that a hung builder pins no readout memory.
func (s *Sender) send(piece *wire.Piece, data [][]byte, lend bool) (err error) {
	m := messages.Get().(*message)
	defer messages.Put(m)
	m.frame = piece.Append(m.frame[:0])
	m.vectors = append(append(m.vectors[:0], m.frame), data...)
	var written int
	if lend {
		written = s.Socket.Lend(m.vectors)
	} else if written, err = s.Socket.Offer(m.vectors); err != nil {
		return err
	}
	for _, v := range m.vectors {
		skip := min(written, len(v))
		s.unsent = append(s.unsent, v[skip:]...)
		written -= skip
	}
	return nil
}
