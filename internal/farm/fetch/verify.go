package fetch

import (
	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// Verify indexes the records of a piece that is in its place, and needs no lock. It returns their flaws, and
// the events that must be fetched again. A bad record counts as a flaw only on the readout's word: the
// index is in a checksummed frame, and a hash covers the bytes.
func (j *Job) Verify(r *Request, p *wire.Piece, at int) (flaws []Flaw, doubtful ids.Set) {
	v := j.verifier(r, p, at)
	v.take(j.Data[at:][:p.Bytes], p.Index)
	return v.finish()
}

// verifier is Verify for a piece that is still arriving.
type verifier struct {
	job     *Job
	request *Request
	piece   *wire.Piece
	from    int // the piece's place

	at     int      // the next record's place in the job's memory
	places []uint32 // of the events from that record's on

	flaws, unproven []Flaw // the second have bytes that may have been damaged on the way
}

func (j *Job) verifier(r *Request, p *wire.Piece, at int) verifier {
	return verifier{job: j, request: r, piece: p, from: at, at: at, places: r.places}
}

// take verifies the next records, and copies them to their place.
func (v *verifier) take(records []byte, index []uint32) {
	j, r := v.job, v.request
	arrival := event.Arrival{Fill: uint32(j.Fill), FirstBoard: r.firstBoard, Boards: r.boards, FirstID: j.Range.First, Offsets: j.Offsets, Clocks: j.Clocks}
	arrival.OwnOffsets = r.column
	arrival.Begin(j.Data, v.at, records)
	defer arrival.Finish()
	for len(index) > 0 {
		done, bytes := arrival.IndexRegular(v.at, v.places, index)
		if v.at += bytes; done < len(index) {
			arrival.Finish()
			v.takeIrregular(j.Range.First+uint64(v.places[done]), index[done], arrival.Row(v.places[done]))
			done++
		}
		index, v.places = index[done:], v.places[done:]
	}
}

// takeIrregular verifies the next record in its place, whatever is wrong with it.
func (v *verifier) takeIrregular(id uint64, entry uint32, row []uint32) {
	j, r, end := v.job, v.request, v.at+wire.RecordBytes(entry)
	if !j.Clocks[id-j.Range.First].Index(j.Data, v.at, end, uint32(j.Fill), id, r.firstBoard, row) && !j.onlyMasked(row, r.firstBoard) {
		flaw := Flaw{ID: id, Readout: r.Readout, Entry: entry, Record: j.Data[v.at:end]}
		if intact := (event.Event{Data: j.Data, Offsets: row}); intact.Size() == len(flaw.Record) {
			v.flaws = append(v.flaws, flaw)
		} else {
			v.unproven = append(v.unproven, flaw)
		}
	}
	v.at = end
}

// finish is called once all has been taken.
func (v *verifier) finish() (flaws []Flaw, doubtful ids.Set) {
	end := v.from + v.piece.Bytes
	if v.request.wantHash && xxh3.Hash(v.job.Data[v.from:end]) == v.piece.Hash {
		return append(v.flaws, v.unproven...), nil
	}
	for _, f := range v.unproven {
		doubtful.Add(ids.One(f.ID))
	}
	return v.flaws, doubtful
}
