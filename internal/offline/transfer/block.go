package transfer

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/disk"
)

// pipeBytes is the size of the buffer between a block's reader and its writer.
const pipeBytes = 1 << 20

var (
	errDiffers = errors.New("does not read back as it was written")
	errLost    = errors.New("the stores no longer have its events")
)

// outcome is a block that is at the destination.
type outcome struct {
	Progress
	block model.Block
	free  *model.Freed // what to tell the ledger, if the block is to be freed
}

// onlyCopy reports whether the block's events were freed into this destination.
func (t *transfer) onlyCopy(b model.Block) bool {
	return b.Freed != nil && destination.Same(b.Freed.URL, t.to.URL())
}

// place makes sure that a closed block's file is at the destination, and has been read back from there.
func (t *transfer) place(ctx context.Context, b model.Block) (o outcome, err error) {
	o.block, o.Entry = b, entryOf(b)
	if err := t.checkSupersedes(ctx, b, t.listed(b.Block)); err != nil {
		return o, err
	}
	if last, err := t.lastCopy(ctx, b); err != nil || last.File != "" {
		o.Entry, o.Resumed = last, true
		return o, err
	}
	if b.Archive == nil {
		return o, nil
	}
	source, earlier := archive.EventSource(b, *b.Archive), t.listed(b.Block)
	o.File, o.Bytes = destination.FileName(source.Segment), source.Segment.Bytes
	switch {
	case b.Freed != nil:
		o.SHA256 = b.Freed.SHA256
	case earlier.File == o.File:
		o.SHA256 = earlier.SHA256
	default:
		t.withdraw(b.Block)
	}
	if o.SHA256 != "" {
		replaceable := !destroyed(b) && !t.onlyCopy(b) // a last copy is not given up on an error that may pass
		err = t.verifyAgain(ctx, b, o.Entry)
		if err != nil && !spoiled(err) && (!replaceable || !unreadable(err) && !cold(err)) {
			return o, err
		}
		if o.Resumed = err == nil; !o.Resumed && !cold(err) && (earlier.File == o.File || t.onlyCopy(b)) {
			t.noteLoss(ctx, b.Block)
		}
	}
	switch {
	case o.Resumed:
	case t.onlyCopy(b):
		if t.Supervisor == nil {
			t.leaveNote(ctx, t.onlyCopyLost(t.to, t.result.Run, ids.Of(ids.One(b.Block))))
		}
		return o, fmt.Errorf("%w, and %w", errLost, err)
	case destroyed(b):
		o.Entry, o.Destroyed = entryOf(b), true
		return o, nil
	default:
		if o.SHA256, err = t.copy(ctx, b, source); err == nil {
			err = t.verify(ctx, o.Entry)
		} else if b.Lacks() == model.LacksAll && errors.Is(err, segment.ErrDamaged) { // it had only dead time
			o.Entry, o.Destroyed, err = entryOf(b), true, nil
		}
	}
	if t.Free && b.Freeable() {
		o.free = &model.Freed{URL: t.to.URL(), Segment: source.Segment, SHA256: o.SHA256}
	}
	return o, err
}

// copy writes a block's segment to the destination, and returns its checksum.
func (t *transfer) copy(ctx context.Context, b model.Block, source model.Source) (sum string, err error) {
	name := destination.FileName(source.Segment)
	err = t.writer.Put(ctx, name, func(file io.Writer) error {
		hash := sha256.New()
		out := bufio.NewWriterSize(io.MultiWriter(hash, file), pipeBytes)
		err := t.Reader.ReadSegment(ctx, source, func(r *segment.Reader) error {
			_, err := r.WriteTo(out)
			return err
		})
		if err == nil {
			err = out.Flush()
		}
		switch sum = hex.EncodeToString(hash.Sum(nil)); {
		case b.Freed == nil:
		case errors.Is(err, fs.ErrNotExist) || errors.Is(err, segment.ErrDamaged):
			return fmt.Errorf("%w, and %w", errLost, err)
		case err == nil && sum != b.Freed.SHA256:
			return fmt.Errorf("%w, and %s in %s is not the file that was freed", errLost, name, b.Freed.URL)
		}
		return err
	})
	return sum, err
}

// spoiled reports whether an error proves that a file is gone or altered, and not just out of reach.
func spoiled(err error) bool { return errors.Is(err, errDiffers) || errors.Is(err, fs.ErrNotExist) }

// cold reports whether a file could not be read because its bucket has moved it to tape.
func cold(err error) bool { return errors.Is(err, destination.ErrCold) }

// unreadable reports whether the storage could not give a file's bytes.
func unreadable(err error) bool {
	failure, ok := errors.AsType[*fs.PathError](err)
	return ok && failure.Op == "read" && disk.Damaged(failure) || errors.Is(err, errUnreadable)
}

// checkSize fails unless a file exists and has the given size.
func checkSize(ctx context.Context, in destination.Destination, name string, bytes int64) error {
	size, err := in.Size(ctx, name)
	if err == nil && size != bytes {
		return fmt.Errorf("%s %w", name, errDiffers)
	}
	return err
}

// verify reads a file back.
func (t *transfer) verify(ctx context.Context, e Entry) error { return verifyIn(ctx, t.to, e) }

// verifyAgain checks a file that an earlier transfer may have written. A file that has gone to tape cannot be read. It
// is accepted by its size, if the ledger or a sound manifest shows that it was read back from this place before.
func (t *transfer) verifyAgain(ctx context.Context, b model.Block, e Entry) error {
	readBefore := t.onlyCopy(b) && e.File == siteFile(b)
	t.tell(func() { readBefore = readBefore || t.own[e.File] })
	if readBefore && t.Supervisor != nil && t.Supervisor.Verified(b.Block) { // a Freer reads it again before it is the only copy
		return checkSize(ctx, t.to, e.File, e.Bytes)
	}
	if err := t.verify(ctx, e); !cold(err) || !readBefore {
		return err
	}
	return nil
}
