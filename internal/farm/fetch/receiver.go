package fetch

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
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
	flaws  []Flaw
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
		r.change(func() { r.answered(); r.refused(asked) })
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
	doubtful := r.verify(asked, at)
	r.change(func() { r.landed(asked, doubtful) })
	return nil
}

// place checks the piece against its grant, and finds it room in the job's
// memory. It returns the part of the grant that the piece answers, and asks again
// for the rest. The place is negative if the piece is not to be kept.
func (r *receiver) place() (asked request, at int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.source.granted) == 0 {
		return asked, 0, fmt.Errorf("%w: a piece that was not granted", wire.ErrMalformed)
	}
	asked = r.source.granted[0]
	p, j := &r.piece, asked.job
	total, largest := 0, 0
	for _, entry := range p.Index {
		total, largest = total+wire.RecordBytes(entry), max(largest, wire.RecordBytes(entry))
	}
	events := uint64(len(p.Index))
	if total != p.Bytes || p.Answer == wire.Sent && (events == 0 || events > asked.ids.Len()) {
		return asked, 0, fmt.Errorf("%w: a piece that does not match its grant", wire.ErrMalformed)
	}
	if j.over || p.Answer != wire.Sent {
		return asked, -1, nil
	}
	if waited := time.Since(r.start) - asked.at; waited > j.Waited {
		j.Slowest, j.Waited = r.source.Index, waited
	}
	if rest := (ids.Range{First: asked.ids.First + events, End: asked.ids.End}); !rest.Empty() {
		asked.ids.End = rest.First
		askAgain(request{job: j, source: r.source, ids: rest, vouch: asked.vouch})
	}
	j.brought, j.average = j.brought+float64(p.Bytes), j.average+float64(events)*r.source.eventBytes
	r.source.weigh(events, p.Bytes)
	j.Bytes, j.Spread = j.Bytes+p.Bytes, j.Spread+p.Bytes-largest
	if j.From+p.Bytes > j.To {
		return asked, -1, nil
	}
	at = j.From
	j.From += (p.Bytes + 63) &^ 63
	j.filling.Add(1)
	return asked, at, nil
}

func (r *receiver) answered() {
	s := r.source
	r.window.give(s.granted[0].bytes)
	s.granted, s.owingSince = s.granted[1:], time.Now()
}

// refused handles a piece that was not kept.
func (r *receiver) refused(asked request) {
	j := asked.job
	if j.over {
		return
	}
	switch r.piece.Answer {
	case wire.Sent:
		j.finish(ErrTooLarge)
	case wire.Released:
		j.Released = r.piece.Released
		j.finish(ErrReleased)
	case wire.Deposed:
		j.finish(ErrDeposed)
	case wire.NotYet:
		time.AfterFunc(askAgainAfter, func() { r.change(func() { askAgain(asked) }) })
	}
}

func askAgain(r request) {
	if !r.job.over {
		r.job.waiting = append(r.job.waiting, r)
	}
}

// verify indexes the piece's records, and returns the span of those that must be
// fetched again. A bad record counts as a flaw only on the readout's word: the
// index is in a checksummed frame, and a hash vouches for the bytes.
func (r *receiver) verify(asked request, at int) (doubtful ids.Range) {
	j, s := asked.job, r.source
	vouched := asked.vouch && xxh3.Hash(j.Data[at:][:r.piece.Bytes]) == r.piece.Hash
	r.flaws = r.flaws[:0]
	for i, entry := range r.piece.Index {
		id, end := asked.ids.First+uint64(i), at+wire.RecordBytes(entry)
		part := event.Event{Data: j.Data, Offsets: r.row(j, s, id)}
		switch whole := j.Clocks[id-j.Range.First].Index(j.Data, at, end, j.Run, id, s.FirstBoard, part.Offsets); {
		case whole || j.onlyMasked(part.Offsets, s.FirstBoard):
		case vouched || part.Size() == end-at: // all its bytes are intact, so none was damaged on the way
			r.flaws = append(r.flaws, Flaw{ID: id, Readout: s.Index, Entry: entry, Record: j.Data[at:end]})
		case doubtful.Empty():
			doubtful = ids.One(id)
		default:
			doubtful.End = id + 1
		}
		at = end
	}
	return doubtful
}

func (r *receiver) landed(asked request, doubtful ids.Range) {
	j := asked.job
	if j.over {
		return
	}
	for _, flaw := range r.flaws {
		if !doubtful.Has(flaw.ID) {
			j.Flaws = append(j.Flaws, flaw)
		}
	}
	if !doubtful.Empty() {
		askAgain(request{job: j, source: r.source, ids: doubtful, vouch: true})
	}
	if j.left -= asked.ids.Len() - doubtful.Len(); j.left == 0 {
		j.finish(nil)
	}
}
