package mirror

import (
	"errors"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/proto/mirrorwire"
)

// pieceBytes is how much of a mirror is read at a time.
const pieceBytes = 8 << 20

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
	SetMark(mark mirrorwire.Position, sync bool) error
}

// Replica is a store's side of the mirror protocol. It is not safe for concurrent use.
type Replica struct {
	files     Files
	report    mirrorwire.Report
	written   mirrorwire.Position // the mark on disk
	bytes     int64               // the length of the feed's file
	published bool                // the feed's file is the mirror
}

// OpenReplica finds how far a store's mirror reaches. What cannot be read counts as missing.
func OpenReplica(files Files, mark mirrorwire.Position) *Replica {
	return &Replica{files: files, written: mark, report: mirrorwire.Report{Mark: mark, Copy: reach(files)}}
}

// reach reads a whole mirror, and returns the last commit that can be read.
func reach(files Files) mirrorwire.Position {
	var r Reader
	for r.Err == nil {
		piece, _ := files.Read(r.Bytes, pieceBytes)
		if len(piece) == 0 {
			break
		}
		r.Take(piece)
	}
	return r.At
}

// Report is what to tell the ledger next.
func (r *Replica) Report() mirrorwire.Report { return r.report }

// Apply carries out the ledger's orders for the mirror. The next Report tells the ledger of any failure that matters.
func (r *Replica) Apply(o mirrorwire.Orders) (err error) {
	if r.report.Piece = nil; o.Read != nil {
		r.report.Piece = &mirrorwire.Piece{Offset: *o.Read}
		r.report.Piece.Data, err = r.files.Read(*o.Read, pieceBytes)
	}
	if len(o.Frame) >= headBytes {
		if err = r.write(o); err != nil {
			r.report.Feed, r.report.Frames, r.report.Bytes, r.report.Failed = 0, 0, 0, o.Feed
		}
	}
	if r.report.Mark = mirrorwire.Later(r.report.Mark, o.Mark); r.report.Mark != r.written {
		mark := r.report.Mark
		if failure := r.files.SetMark(mark, mark.Era != r.written.Era || mark.Run != r.written.Run); failure != nil {
			return errors.Join(err, failure)
		}
		r.written = mark
	}
	return err
}

// beginFeed begins a new file for a new feed, unless the feed continues the mirror after a commit.
func (r *Replica) beginFeed(after mirrorwire.Position) error {
	if after.Era == 0 {
		r.bytes, r.report.Bytes, r.published = 0, 0, false
		return r.files.Begin()
	}
	// Frames behind a damaged one could never be read, so the mirror is verified before it is continued.
	if r.report.Copy = reach(r.files); r.report.Bytes == 0 || r.report.Copy != after {
		return fmt.Errorf("the ledger's mirror does not end at commit %d, so it must be written afresh", after.Seq)
	}
	return nil
}

func (r *Replica) write(o mirrorwire.Orders) error {
	if o.Index == 0 && o.Feed != r.report.Feed {
		if err := r.beginFeed(o.After); err != nil {
			return err
		}
		r.report.Feed, r.report.Frames = o.Feed, 0
	}
	if o.Feed != r.report.Feed || o.Index != r.report.Frames {
		return nil
	}
	pages := slices.Concat(o.Frame, make([]byte, padded(len(o.Frame))-len(o.Frame)))
	var back Reader // only what can be read back may count as mirrored
	if back.Take(pages); back.Err != nil || len(back.rest) > 0 {
		return fmt.Errorf("frame %d of the ledger's mirror arrived damaged", o.Index)
	}
	if err := r.files.Append(pages); err != nil {
		return err
	}
	r.bytes += int64(len(pages))
	if at := positionOf(o.Frame); at.Era != 0 {
		if !r.published {
			if err := r.files.Publish(); err != nil {
				return err
			}
		}
		r.report.Copy, r.report.Bytes, r.published = at, r.bytes, true
	}
	r.report.Frames++
	return nil
}
