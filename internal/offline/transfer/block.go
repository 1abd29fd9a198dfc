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
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// pipeBytes is the size of the buffer between a block's reader and its writer.
const pipeBytes = 1 << 20

var errLost = verify.Final("the stores no longer have its events")

// outcome is a block that is at the destination.
type outcome struct {
	Progress
	block model.Block
	// freeable means that the block is final, and that the file is the site's own archive of it.
	freeable bool
}

// place makes sure that a closed block's file is at the destination, and has been read back from there.
func (t *transfer) place(ctx context.Context, b model.Block) (o outcome, err error) {
	o.block, o.Entry = b, manifest.EntryOf(b)
	if err := t.folder.CheckSupersedes(ctx, b, t.listed(b.Block)); err != nil {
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
		replaceable := !manifest.ArchiveLost(b) && !t.folder.HasOnlyCopy(b) // a last copy is not given up on an error that may pass
		err = t.verifyAgain(ctx, b, o.Entry)
		if err != nil && !verify.Spoiled(err) && (!replaceable || !verify.Unreadable(err) && !verify.Cold(err)) {
			return o, err
		}
		if o.Resumed = err == nil; !o.Resumed && !verify.Cold(err) && (earlier.File == o.File || t.folder.HasOnlyCopy(b)) {
			if err := t.noteFailedCheck(ctx, b, o.Entry, err); err != nil {
				return o, err
			}
		}
	}
	switch {
	case o.Resumed:
	case t.refill(ctx, b, o.Entry):
		err = nil
	case t.folder.HasOnlyCopy(b):
		if t.Supervisor == nil { // noteFailedCheck has confirmed it
			t.folder.LeaveNote(ctx, t.folder.OnlyCopyLost(nil, ids.Of(ids.One(b.Block))))
		}
		return o, fmt.Errorf("%w, and %w", errLost, err)
	case manifest.ArchiveLost(b):
		o.Entry, o.Destroyed = manifest.EntryOf(b), true
		return o, nil
	default:
		if o.SHA256, err = t.copy(ctx, b, source); err == nil {
			err = t.folder.ReadBack(ctx, o.Entry)
		} else if b.Lacks() == model.LacksAll && errors.Is(err, segment.ErrDamaged) { // it had only dead time
			o.Entry, o.Destroyed, err = manifest.EntryOf(b), true, nil
		}
	}
	o.freeable = b.Freeable()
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

// verifyAgain checks a file that an earlier transfer may have written. A file that has gone to tape cannot be read. It
// is accepted by its size, if the ledger or a sound manifest shows that it was read back from this place before.
func (t *transfer) verifyAgain(ctx context.Context, b model.Block, e manifest.Entry) error {
	readBefore := t.folder.HasOnlyCopy(b) && e.File == manifest.SiteFile(b)
	t.tell(func() { readBefore = readBefore || t.own[e.File] })
	if readBefore && t.Supervisor != nil && t.Supervisor.Verified(b.Block) { // a Freer reads it again before it is the only copy
		return t.folder.CheckSize(ctx, e.File, e.Bytes)
	}
	if err := t.folder.ReadBack(ctx, e); !verify.Cold(err) || !readBefore {
		return err
	}
	return nil
}
