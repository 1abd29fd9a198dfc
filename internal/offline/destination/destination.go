// Package destination reads and writes files outside the site: in a folder, or in S3-compatible storage.
package destination

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"

	"valmont.example/kestrel/internal/format/segment"
)

// Destination is one folder. It is safe for concurrent use. The error for a
// file that is not there wraps fs.ErrNotExist.
type Destination interface {
	// URL is where it is, in full and with no secret. Open gives the same place for it.
	URL() string
	// Prepare makes it ready for Put, and removes what interrupted writers left.
	Prepare(ctx context.Context) error
	// Put makes or replaces a file in one step, and returns once that is durable.
	Put(ctx context.Context, name string, size int64, content io.Reader) error
	// ReadBack copies a whole file to w, from the storage and not from a cache on this machine.
	ReadBack(ctx context.Context, name string, w io.Writer) error
	// ReadAt fills p from a file.
	ReadAt(ctx context.Context, name string, p []byte, offset int64) error
	Size(ctx context.Context, name string) (int64, error)
}

var errForm = errors.New("a destination is file:///FOLDER or s3://BUCKET/PREFIX?endpoint=https://HOST")

// Open returns the folder that a URL names, or one below it. It touches nothing yet.
// Its errors do not repeat the URL, in which a user may have put a secret.
func Open(location string, below ...string) (Destination, error) {
	u, err := url.Parse(location)
	switch {
	case err != nil || u.Opaque != "" || u.Fragment != "":
		return nil, errForm
	case u.User != nil:
		return nil, errSecret
	case u.Scheme == "file":
		return openFolder(u, below)
	case u.Scheme == "s3":
		return openBucket(u, below)
	}
	return nil, errForm
}

// FileName is the name under which a segment is kept.
func FileName(id segment.ID) string { return id.String() + ".seg" }

// Segment returns a reader of a segment that is kept in d.
func Segment(ctx context.Context, d Destination, id segment.ID) *segment.Reader {
	return &segment.Reader{ID: id, Copies: []io.ReaderAt{file{ctx, d, FileName(id)}}}
}

type file struct {
	ctx  context.Context
	in   Destination
	name string
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.in.ReadAt(f.ctx, f.name, p, offset); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, fmt.Errorf("%s is cut short", f.name)
	} else if err != nil {
		return 0, err
	}
	return len(p), nil
}
