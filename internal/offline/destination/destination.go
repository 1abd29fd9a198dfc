// Package destination reads and writes files outside the site: in a folder, or in S3-compatible storage.
//
// Its invariant is that a destination has one writer at a time, since files can be changed only through its lock.
package destination

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/disk"
)

// Destination is one folder. It is safe for concurrent use. The error for a
// file that is not there wraps fs.ErrNotExist.
type Destination interface {
	// URL is the folder's full address, with no secret in it. Opening that URL gives the same folder.
	URL() string
	// Lock makes the caller the only writer, and removes what interrupted writers left.
	// It fails with ErrBusy if there is another writer, of any site or command.
	Lock(ctx context.Context) (Writer, error)
	// LockInTurn is like Lock, but it takes the lock at once from a writer of an earlier Turn, even if that is still alive.
	LockInTurn(ctx context.Context, turn Turn) (Writer, error)
	// ReadBack copies a whole file to w. It reads the storage and no cache on this machine, unless CheckKeeps says otherwise.
	ReadBack(ctx context.Context, name string, w io.Writer) error
	// ReadAt fills p from a file.
	ReadAt(ctx context.Context, name string, p []byte, offset int64) error
	Size(ctx context.Context, name string) (int64, error)
	// List returns the names in the folder.
	List(ctx context.Context) ([]string, error)
	// Retention says of each file whether the storage is meant to keep it. The files need not exist. It fails only if
	// asking again may help.
	Retention(ctx context.Context, files ...File) ([]Verdict, error)
	// CheckKeeps fails with ErrUnfit if these files must not become the only copy of anything:
	// the storage is not known to keep them, or reading them back proves nothing. Passing is not enough to free
	// anything, which takes Witness.Vouch.
	CheckKeeps(ctx context.Context, names ...string) error
}

// Turn is a site's permission for one of its own processes to write. The site gives out turns with rising numbers, and
// each turn ends the one before it. The zero Turn is that of a user's command, which neither takes a lock away nor loses one.
type Turn struct {
	Site   string `json:"site"`
	Number uint64 `json:"number"`
}

// ends reports whether a writer in this turn may take the lock from a writer in another. Within one turn, a lock that is
// still held was left behind by an attempt that failed.
func (t Turn) ends(other Turn) bool {
	return t.Site != "" && t.Site == other.Site && t.Number >= other.Number
}

// Writer holds a destination's lock. It is safe for concurrent use.
type Writer interface {
	// Put makes or replaces a file in one step, and returns once that is durable. It fails
	// if Held does. It may call content more than once, which must write the same bytes each time.
	Put(ctx context.Context, name string, content func(io.Writer) error) error
	// Remove deletes a file, if it exists. It fails if Held does.
	Remove(ctx context.Context, name string) error
	// Held fails with ErrBusy if the lock has been removed or taken over.
	Held(ctx context.Context) error
	// KeepsVersions reports whether the storage keeps the old contents of a file that is replaced.
	KeepsVersions() bool
	// Unlock cannot fail: the lock of a process that has ended is taken over.
	Unlock()
}

// Bytes is the content of a file that is in memory.
func Bytes(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// These are the errors that a retry does not cure.
var (
	ErrBusy  = errors.New("a folder has one writer at a time")
	ErrUnfit = errors.New("it cannot be trusted with the only copy")
	ErrCold  = errors.New("the bucket has moved this file to tape, and it must be restored there before it can be read")
)

// ErrUnanswered marks a failure to read a segment that says nothing of whether the destination has it intact.
var ErrUnanswered = errors.New("the destination could not be asked")

// BadSector reports whether an error is a file system's word that it cannot give a file's bytes.
func BadSector(err error) bool {
	failure, ok := errors.AsType[*fs.PathError](err)
	return ok && failure.Op == "read" && disk.Damaged(failure)
}

// Open returns the folder that a URL names, or one below it. It touches nothing yet.
// Its errors do not repeat the URL, in which a user may have put a secret.
func Open(location string, below ...string) (Destination, error) {
	u, err := site.ParseDestination(location)
	if err != nil {
		return nil, err
	} else if u.Scheme == "s3" {
		return openBucket(u, below)
	}
	return Folder(filepath.Join(u.Path, filepath.Join(below...))), nil
}

// FileName is the name under which a segment is kept.
func FileName(id segment.ID) string { return id.String() + ".seg" }

// SegmentOf is the inverse of FileName.
func SegmentOf(name string) (_ segment.ID, ok bool) {
	text, ok := strings.CutSuffix(name, ".seg")
	id, err := segment.ParseID(text)
	return id, ok && err == nil
}

// Segment returns a reader of a segment that is kept in d.
func Segment(ctx context.Context, d Destination, id segment.ID) *segment.Reader {
	return &segment.Reader{ID: id, Copies: []io.ReaderAt{file{ctx, d, FileName(id)}}}
}

type file struct {
	ctx  context.Context
	in   Destination
	name string
}

// ReadAt calls a file short only if the storage states such a size. It repeats a read once whose answer was broken off.
func (f file) ReadAt(p []byte, offset int64) (int, error) {
	err := f.in.ReadAt(f.ctx, f.name, p, offset)
	if errors.Is(err, io.EOF) || errors.Is(err, errBrokenOff) {
		if size, err := f.in.Size(f.ctx, f.name); err == nil && size < offset+int64(len(p)) {
			return 0, fmt.Errorf("%s is cut short", f.name)
		}
		err = f.in.ReadAt(f.ctx, f.name, p, offset)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.As(err, new(*fs.PathError)) && disk.Damaged(err) {
		return 0, err
	} else if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnanswered, err)
	}
	return len(p), nil
}
