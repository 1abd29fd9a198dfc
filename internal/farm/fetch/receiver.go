package fetch

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/proto/wire"
)

// askAgainAfter is the pause before a readout that has not got so far is asked again.
const askAgainAfter = 20 * time.Millisecond

// receiver reads the answers on one connection.
type receiver struct {
	*Fetcher
	source *source
	in     *wire.Reader
	socket *link.Socket
	loss   lossWatch
	piece  wire.Piece
}

// nextPiece reads a piece's frame, and leaves the bytes that follow it.
func (r *receiver) nextPiece() error {
	body, err := r.in.Expect(wire.KindPiece)
	if err != nil {
		return err
	}
	return r.piece.Decode(body)
}

// receive takes the answer to the oldest grant.
func (r *receiver) receive() error {
	if err := r.nextPiece(); err != nil {
		return err
	}
	began := time.Since(r.start)
	asked, at, err := r.place()
	if err != nil {
		return err
	}
	if at < 0 {
		if err := r.in.Skip(r.piece.Bytes); err != nil {
			return err
		}
		r.change(r.answered)
		if r.piece.Answer == wire.NotYet {
			time.AfterFunc(askAgainAfter, func() { r.change(func() { asked.job.askAgain(asked) }) })
		}
		return nil
	}
	j := asked.job
	defer j.filling.Done()
	if err := r.in.Fill(j.Data[at:][:r.piece.Bytes]); err != nil {
		return err
	}
	came := arrival{bytes: r.piece.Bytes, granted: asked.at, began: began, ended: time.Since(r.start)}
	came.previous = r.loss.next(asked.at, r.socket.Path().OutOfOrder, r.piece.LostPackets)
	r.pieces.Add(1)
	if came.previous.lossy {
		r.lossy.Add(1)
	}
	// The port is free again, so the next grant goes out before this piece is verified.
	r.change(func() { r.answered(); r.window.learn(came) })
	flaws, doubtful := j.Verify(&asked, &r.piece, at)
	r.change(func() { j.Land(asked, flaws, doubtful) })
	return nil
}

// place checks the piece against its grant, and has the job find it room. It returns
// the part of the grant that the piece answers. The place is negative if the piece is not to be kept.
func (r *receiver) place() (asked Request, at int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.source
	if len(s.granted) == 0 {
		return asked, 0, fmt.Errorf("%w: a piece that was not granted", wire.ErrMalformed)
	}
	asked = s.granted[0]
	p, j := &r.piece, asked.job
	total, events := 0, uint64(len(p.Index))
	for _, entry := range p.Index {
		total += wire.RecordBytes(entry)
	}
	if total != p.Bytes || p.Answer == wire.Sent && (events == 0 || events > asked.Events.Len()) {
		return asked, 0, fmt.Errorf("%w: a piece that does not match its grant", wire.ErrMalformed)
	}
	if at = j.Place(&asked, p); at < 0 {
		return asked, at, nil
	}
	if waited := time.Since(r.start) - asked.at; waited > j.Waited {
		j.Slowest, j.Waited = s.Index, waited
	}
	j.brought, j.average = j.brought+float64(p.Bytes), j.average+float64(events)*s.bytesOf(&asked)
	if len(j.partly) == 0 {
		s.weigh(events, p.Bytes)
	}
	j.filling.Add(1)
	return asked, at, nil
}

func (r *receiver) answered() {
	s := r.source
	r.window.give(s.granted[0].bytes)
	s.granted, s.owingSince = s.granted[1:], time.Now()
}
