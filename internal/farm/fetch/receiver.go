package fetch

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/packed"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/transport/link"
)

// askAgainAfter is the pause before a readout that has not got so far is asked again.
const askAgainAfter = 20 * time.Millisecond

// receiver reads the answers on one connection.
type receiver struct {
	*Fetcher
	source *source
	in     *wire.Reader
	// trickled is how long the present piece's bytes have kept the receiver waiting, after its frame had come.
	trickled time.Duration

	socket *link.Socket
	loss   lossWatch
	piece  wire.Piece

	throttle throttle
	// These are the fetcher's, as of this link's last piece.
	linkBytes int
	portBusy  bool
}

// nextPiece acknowledges the last piece, reads the next one's frame, and leaves the bytes that follow it.
func (r *receiver) nextPiece() error {
	r.socket.Acknowledge()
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
		if err := r.in.Skip(r.piece.SentBytes()); err != nil {
			return err
		}
		r.change(r.answered)
		if r.piece.Answer == wire.NotYet {
			again := asked // so that only this rare case allocates a request
			time.AfterFunc(askAgainAfter, func() { r.change(func() { again.job.askAgain(again) }) })
		}
		return nil
	}
	j := asked.job
	defer j.filling.Done()
	arriving := r.portBusy && r.socket.Unread()+r.in.Buffered() < r.piece.SentBytes()
	flaws, doubtful, err := r.fill(&asked, at)
	if err != nil {
		return err
	}
	came := arrival{bytes: r.piece.SentBytes(), granted: asked.at, began: began, ended: time.Since(r.start)}
	path := r.socket.Path()
	came.previous = r.loss.next(asked.at, path.OutOfOrder, r.piece.LostPackets)
	inFlight := r.throttle.adjust(r.linkBytes, path)
	r.pieces.Add(1)
	r.received.Add(int64(r.piece.SentBytes()))
	if came.previous.lossy {
		r.lossy.Add(1)
	}
	r.change(func() {
		r.answered()
		r.window.learn(came)
		r.order.Note(r.source.Index, came.ended-came.granted)
		if r.portBusy {
			r.port.look(arriving)
		}
		r.port.add(came.ended, r.piece.Bytes, r.window.bestRate)
		r.source.inFlight, r.linkBytes, r.portBusy = inFlight, r.window.linkBytes(), r.port.busy && r.window.hasPort()
		j.noteLanded(r.source.Index, came)
		j.Land(asked, flaws, doubtful)
	})
	return nil
}

// stagingBytes is how much of a piece is read at a time, into memory that stays in the core's own cache.
const stagingBytes = 192 << 10

var staging = sync.Pool{New: func() any { return new([]byte) }}

// fill reads a piece's records, verifies them, and puts them in their place. The second copy
// costs less than it saves, since the kernel's would read that place first (journal/top-rate.md).
func (r *receiver) fill(asked *Request, at int) (flaws []Flaw, doubtful ids.Set, err error) {
	j, memory := asked.job, staging.Get().(*[]byte)
	defer staging.Put(memory)
	var unpacker packed.Unpacker
	if r.piece.PackedBytes > 0 {
		whole := staging.Get().(*[]byte)
		defer staging.Put(whole)
		*whole = slices.Grow((*whole)[:0], r.piece.PackedBytes)[:r.piece.PackedBytes]
		if err := r.read(*whole); err != nil {
			return nil, nil, err
		}
		unpacker.Rest = *whole
	}
	v := j.verifier(asked, &r.piece, at)
	for index := r.piece.Index; len(index) > 0; {
		records, bytes := nextStage(index)
		*memory = slices.Grow((*memory)[:0], bytes)[:bytes]
		if r.piece.PackedBytes > 0 {
			unpack(&unpacker, *memory, index[:records])
		} else if err := r.read(*memory); err != nil {
			return nil, nil, err
		}
		v.take(*memory, index[:records])
		index = index[records:]
	}
	flaws, doubtful = v.finish()
	return flaws, doubtful, nil
}

// nextStage returns how many of the next records are read together, and their bytes. They end with the one that
// reaches stagingBytes.
func nextStage(index []uint32) (records, bytes int) {
	const run = 128
	for ; records+run <= len(index); records += run {
		more, _ := wire.MeasureRecords(index[records:][:run])
		if bytes+more >= stagingBytes {
			break
		}
		bytes += more
	}
	for ; records < len(index) && bytes < stagingBytes; records++ {
		bytes += wire.RecordBytes(index[records])
	}
	return records, bytes
}

// unpack restores records, end to end. One that cannot be restored was damaged on the way. It is
// left blank, so it fails its check like any other such record, and is asked for again with a hash.
func unpack(from *packed.Unpacker, records []byte, index []uint32) {
	for _, entry := range index {
		record := records[:wire.RecordBytes(entry)]
		if from.Next(record) != nil {
			clear(record)
		}
		records = records[len(record):]
	}
}

// place checks the piece against its grant, and has the job find it room. It returns
// the part of the grant that the piece answers. The place is negative if the piece is not to be kept.
func (r *receiver) place() (asked Request, at int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.source.lag.refusing = r.piece.Answer == wire.NotYet
	s := r.source
	if len(s.granted) == 0 {
		return asked, 0, fmt.Errorf("%w: a piece that was not granted", wire.ErrMalformed)
	}
	asked = s.granted[0]
	p, j := &r.piece, asked.job
	events := uint64(len(p.Index))
	total, _ := wire.MeasureRecords(p.Index)
	if total != p.Bytes || p.PackedBytes > packed.MostBytes(len(p.Index), total) || p.Answer == wire.Sent && (events == 0 || events > asked.Events.Len()) {
		return asked, 0, fmt.Errorf("%w: a piece that does not match its grant", wire.ErrMalformed)
	}
	if !j.step.over {
		j.waits.add(s.Index, asked.waited(r.ran()))
	}
	if at = j.Place(&asked, p); at < 0 {
		return asked, at, nil
	}
	j.brought, j.average = j.brought+float64(p.Bytes), j.average+float64(events)*s.bytesOf(&asked)
	if len(j.partly) == 0 {
		s.weigh(events, p.Bytes)
	}
	if !asked.wantHash && p.Bytes > 0 {
		s.notePacking(p)
	}
	j.filling.Add(1)
	return asked, at, nil
}

func (r *receiver) answered() {
	s := r.source
	r.chargeTrickle(&s.granted[0])
	r.free(&s.granted[0])
	s.lag.answered(r.ran(), s.granted[0].ranAt(), r.piece.Answer)
	if r.window.asksAtOnce() {
		s.granted[0].excuseOthers(r.ran())
	}
	s.granted = s.granted[1:]
	s.oweFrom(time.Now())
}
