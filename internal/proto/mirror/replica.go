package mirror

import (
	"errors"
	"slices"
)

// pieceBytes is how much of a mirror is read at a time.
const pieceBytes = 8 << 20

// Report is a store's part of each call to the ledger.
type Report struct {
	Mark Position `json:"mark,omitzero"` // the last commit that it was told is safe
	Copy Position `json:"copy,omitzero"` // how far its mirror reaches
	// Feed is the one that it is writing, and Frames how many of that are synced.
	Feed   uint64 `json:"feed,omitempty"`
	Frames int    `json:"frames,omitempty"`
	Failed uint64 `json:"failed,omitempty"` // the last feed that it could not write
	Piece  *Piece `json:"piece,omitempty"`  // answers Orders.Read
}

// Piece is some bytes of a mirror. One with no data marks the end.
type Piece struct {
	Offset int64  `json:"offset"`
	Data   []byte `json:"data,omitempty"`
}

// Orders is the ledger's part of each reply. A frame is repeated until it is reported.
type Orders struct {
	Mark Position `json:"mark,omitzero"`
	// Feed is set if the store keeps its rack's mirror. Frame 0 of a feed begins a new
	// file, which takes the old one's place once it is whole.
	Feed  uint64 `json:"feed,omitempty"`
	Index int    `json:"index,omitempty"`
	Frame []byte `json:"frame,omitempty"`
	Read  *int64 `json:"read,omitempty"` // send the piece at this offset
}

// Urgent reports whether the ledger waits for the store's next call.
func (o Orders) Urgent() bool { return len(o.Frame) > 0 || o.Read != nil }

// Files is where a Replica keeps its mirror and its mark.
type Files interface {
	// Begin starts a new file, beside the published one.
	Begin() error
	// Append adds whole pages to the file last begun, and syncs them.
	Append(pages []byte) error
	// Publish durably makes the file last begun the mirror.
	Publish() error
	// Read gives up to n bytes of the mirror, and none past its end or if there is none.
	Read(offset int64, n int) ([]byte, error)
	// SetMark replaces the mark. It need not outlast a loss of power unless sync is set.
	SetMark(mark Position, sync bool) error
}

// Replica is a store's side. It is not safe for concurrent use.
type Replica struct {
	files     Files
	report    Report
	written   Position // the mark on disk
	published bool     // the feed's file is the mirror
}

// OpenReplica finds how far a store's mirror reaches. What cannot be read counts as missing.
func OpenReplica(files Files, mark Position) *Replica {
	var r Reader
	for r.Err == nil {
		piece, _ := files.Read(r.Bytes, pieceBytes)
		if len(piece) == 0 {
			break
		}
		r.Take(piece)
	}
	return &Replica{files: files, written: mark, report: Report{Mark: mark, Copy: r.At}}
}

// Report is what to tell the ledger next.
func (r *Replica) Report() Report { return r.report }

// Apply carries out a reply. The next report tells the ledger of any failure that matters.
func (r *Replica) Apply(o Orders) (err error) {
	if r.report.Piece = nil; o.Read != nil {
		r.report.Piece = &Piece{Offset: *o.Read}
		r.report.Piece.Data, err = r.files.Read(*o.Read, pieceBytes)
	}
	if len(o.Frame) >= headBytes {
		if err = r.write(o); err != nil {
			r.report.Feed, r.report.Frames, r.report.Failed = 0, 0, o.Feed
		}
	}
	if r.report.Mark = Later(r.report.Mark, o.Mark); r.report.Mark != r.written {
		mark := r.report.Mark
		if failure := r.files.SetMark(mark, mark.Era != r.written.Era || mark.Run != r.written.Run); failure != nil {
			return errors.Join(err, failure)
		}
		r.written = mark
	}
	return err
}

func (r *Replica) write(o Orders) error {
	if o.Index == 0 && o.Feed != r.report.Feed {
		if err := r.files.Begin(); err != nil {
			return err
		}
		r.report.Feed, r.report.Frames, r.published = o.Feed, 0, false
	}
	if o.Feed != r.report.Feed || o.Index != r.report.Frames {
		return nil
	}
	if err := r.files.Append(slices.Concat(o.Frame, make([]byte, padded(len(o.Frame))-len(o.Frame)))); err != nil {
		return err
	}
	if at := positionOf(o.Frame); at.Era != 0 {
		if !r.published {
			if err := r.files.Publish(); err != nil {
				return err
			}
		}
		r.report.Copy, r.published = at, true
	}
	r.report.Frames++
	return nil
}
