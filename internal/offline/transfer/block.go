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

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/api"
)

// pipeBytes is what passes from a block's reader to its writer at a time.
const pipeBytes = 1 << 20

var (
	errDiffers = errors.New("does not read back as it was written")
	errLost    = errors.New("the stores no longer have its events")
)

// outcome is a block that is at the destination.
type outcome struct {
	Progress
	block api.Block
	free  *api.Freed // what to tell the ledger, if it is to be freed
}

// place sees to it that a closed block is at the destination. earlier is the manifest's entry for it, if any.
func (t *transfer) place(ctx context.Context, b api.Block, earlier Entry) (o outcome, err error) {
	o.block, o.Entry = b, Entry{Block: b.Block, First: b.First, End: b.End, State: b.State, Saved: b.Counts.Saved}
	if b.Archive == nil {
		return o, nil
	}
	source := archive.EventSource(b, *b.Archive)
	if b.Freed != nil {
		o.SHA256 = b.Freed.SHA256
	} else if earlier.holds(source.Segment) {
		o.SHA256 = earlier.SHA256
	} else if o.Destroyed = len(source.Stores) == 0; o.Destroyed {
		return o, nil
	}
	o.File, o.Bytes = destination.FileName(source.Segment), source.Segment.Bytes
	toFree := t.Free && b.Final()
	onlyCopy := b.Freed != nil && b.Freed.URL == t.to.URL()
	if o.SHA256 != "" {
		// Resuming trusts the manifest and the file's size. A file is read back before its block is freed.
		trusted := earlier.SHA256 == o.SHA256 && t.resuming && (!toFree || onlyCopy)
		err = t.verify(ctx, o.Entry, trusted)
		o.Resumed = err == nil
	}
	switch {
	case err != nil && !errors.Is(err, errDiffers) && !errors.Is(err, fs.ErrNotExist):
		return o, err
	case err != nil && onlyCopy:
		return o, fmt.Errorf("%w, and %w", errLost, err)
	case !o.Resumed:
		if o.SHA256, err = t.copy(ctx, source); err == nil {
			err = t.verify(ctx, o.Entry, false)
		}
		if err == nil && b.Freed != nil && o.SHA256 != b.Freed.SHA256 {
			err = fmt.Errorf("%s in %s is not the file that was freed", o.File, b.Freed.URL)
		}
	}
	if toFree {
		o.free = &api.Freed{URL: t.to.URL(), Segment: source.Segment, SHA256: o.SHA256}
	}
	return o, err
}

// copy writes a segment to the destination, and returns its checksum.
func (t *transfer) copy(ctx context.Context, source api.Source) (string, error) {
	hash := sha256.New()
	content, sink := io.Pipe()
	read := make(chan error, 1)
	go func() {
		err := t.Reader.ReadSegment(ctx, source, func(r *segment.Reader) error {
			out := bufio.NewWriterSize(io.MultiWriter(hash, sink), pipeBytes)
			if _, err := r.WriteTo(out); err != nil {
				return err
			}
			return out.Flush()
		})
		sink.CloseWithError(err)
		read <- err
	}()
	written := t.to.Put(ctx, destination.FileName(source.Segment), source.Segment.Bytes, content)
	content.CloseWithError(written)
	if err := <-read; err != nil && !errors.Is(err, written) || written == nil {
		return hex.EncodeToString(hash.Sum(nil)), err
	}
	return "", written
}

// verify reads a file back, or looks only at its size.
func (t *transfer) verify(ctx context.Context, e Entry, sizeOnly bool) error {
	size, err := t.to.Size(ctx, e.File)
	same := size == e.Bytes
	if err == nil && same && !sizeOnly {
		hash := sha256.New()
		err = t.to.ReadBack(ctx, e.File, hash)
		same = hex.EncodeToString(hash.Sum(nil)) == e.SHA256
	}
	if err == nil && !same {
		return fmt.Errorf("%s %w", e.File, errDiffers)
	}
	return err
}
