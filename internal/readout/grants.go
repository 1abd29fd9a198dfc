package readout

import (
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
)

const (
	// aheadWait is how long a grant that came ahead of its data waits for it. Each refusal
	// brings another grant, so a short wait would bury a readout that is behind already.
	aheadWait = 250 * time.Millisecond
	// queuedWithin covers the grants that were queued behind one that waited in vain. They do not wait
	// again, since a retry of an older slice may be behind them.
	queuedWithin = 5 * time.Millisecond
	// leastLentBytes is the size from which lending pages is worth its extra system calls.
	leastLentBytes = 32 << 10
	// leastLentPartBytes keeps records that are gathered from several rings from being lent in crumbs.
	leastLentPartBytes = 4 << 10
)

var padding [wire.MaxExerciseBytes]byte

// sender answers the grants of one builder, one at a time.
type sender struct {
	*readout
	socket  *link.Socket
	scratch buffer.Scratch
	partial partial
	gaveUp  time.Time // the last wait for data that was in vain
	frame   []byte
	vectors [][]byte
	unsent  []byte // what the socket had no room for
}

func (r *readout) serveGrants(ctx context.Context, conn *link.Socket, in *wire.Reader) error {
	s := &sender{readout: r, socket: conn}
	for {
		body, err := in.Expect(wire.KindGrant)
		if err != nil {
			return err
		}
		grant, err := wire.DecodeGrant(body)
		if err == nil {
			err = s.answer(ctx, &grant)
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

func (s *sender) answer(ctx context.Context, g *wire.Grant) error {
	if len(g.Events) == 0 {
		bytes := min(g.MaxBytes, len(padding))
		return s.send(&wire.Piece{Answer: wire.NotYet, Bytes: bytes}, [][]byte{padding[:bytes]}, false)
	}
	if err := s.intake.releases.Take(g, s.intake.release); err != nil {
		return err
	}
	var h *buffer.Buffer
	s.intake.with(g.Run, func(open *buffer.Buffer) { h = open })
	span := g.Events.Span()
	arrived := h != nil && s.await(h, span.End)
	refusal := wire.Piece{Answer: s.duty.state.Load().Fence(g.Run, span, arrived)}
	if refusal.Answer == wire.Sent {
		switch err := s.read(ctx, h, g); {
		case errors.Is(err, buffer.ErrGivenUp) || errors.Is(err, buffer.ErrReleased):
			refusal = h.Refusal(span)
		case errors.Is(err, buffer.ErrClosed):
			refusal.Answer = wire.NotYet
		default:
			return err
		}
	}
	return s.send(&refusal, nil, false)
}

// read sends the records that a grant asks for: straight from the buffer, or a copy of the parts.
func (s *sender) read(ctx context.Context, h *buffer.Buffer, g *wire.Grant) error {
	if len(g.Events) == 1 && g.Boards == 0 {
		return h.Read(ctx, g.Events[0], &s.scratch, func(index []uint32, data [][]byte) error {
			return s.sendRecords(g, index, data, !s.scratch.FromDisk())
		})
	}
	p := &s.partial
	p.index, p.data = p.index[:0], p.data[:0]
	for _, r := range g.Events {
		if err := h.Read(ctx, r, &s.scratch, func(index []uint32, data [][]byte) error { p.add(g, index, data); return nil }); err != nil {
			return err
		}
		if g.MaxBytes > 0 && len(p.data) >= g.MaxBytes {
			break
		}
	}
	return s.sendRecords(g, p.index, [][]byte{p.data}, false)
}

// await reports whether the events below end have arrived, waiting a little if they are due.
func (s *sender) await(h *buffer.Buffer, end uint64) bool {
	var timeout <-chan time.Time
	for {
		head, moved := h.Head()
		if head.NextID >= end {
			return true
		}
		if head.Ended || time.Since(s.gaveUp) < queuedWithin {
			return false
		}
		if timeout == nil {
			timeout = time.After(aheadWait)
		}
		select {
		case <-moved:
			if now, _ := h.Head(); now == head {
				return false // the buffer is closed
			}
		case <-timeout:
			s.gaveUp = time.Now()
			return false
		}
	}
}

func (s *sender) sendRecords(g *wire.Grant, index []uint32, data [][]byte, lendable bool) error {
	piece := wire.Piece{LostPackets: s.socket.Path().Lost}
	piece.Index, piece.Bytes = within(index, g.MaxBytes)
	data = firstBytes(data, piece.Bytes)
	if g.WantHash {
		hash := xxh3.New()
		for _, d := range data {
			_, _ = hash.Write(d)
		}
		piece.Hash = hash.Sum64()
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

// firstBytes shortens data, in place, to so many bytes.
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

// send never blocks. It copies to unsent what the socket cannot take at once,
// so that a hung builder pins no readout memory.
func (s *sender) send(piece *wire.Piece, data [][]byte, lend bool) (err error) {
	s.frame = piece.Append(s.frame[:0])
	s.vectors = append(append(s.vectors[:0], s.frame), data...)
	var written int
	if lend {
		written = s.socket.Lend(s.vectors)
	} else if written, err = s.socket.Offer(s.vectors); err != nil {
		return err
	}
	for _, v := range s.vectors {
		skip := min(written, len(v))
		s.unsent = append(s.unsent, v[skip:]...)
		written -= skip
	}
	return nil
}
