package verify

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
)

// failuresAlike is how often a read must fail at the same byte before the file is blamed, and not the way to it.
const failuresAlike = 3

var (
	errDiffers    = errors.New("does not read back as it was written")
	errUnreadable = errors.New("keeps failing at the same byte, while the manifest beside it can be read")
)

// Spoiled reports whether an error proves that a file is gone or altered, and not just out of reach.
func Spoiled(err error) bool { return errors.Is(err, errDiffers) || errors.Is(err, fs.ErrNotExist) }

// Cold reports whether a file could not be read because its bucket has moved it to tape.
func Cold(err error) bool { return errors.Is(err, destination.ErrCold) }

// Unreadable reports whether the storage could not give a file's bytes.
func Unreadable(err error) bool { return destination.BadSector(err) || errors.Is(err, errUnreadable) }

// outOfBounds reports whether a file could not be read because it is on tape, or is another user's.
func outOfBounds(err error) bool { return Cold(err) || errors.Is(err, fs.ErrPermission) }

// CheckSize fails unless a file exists and has the given size.
func (f *Folder) CheckSize(ctx context.Context, name string, bytes int64) error {
	size, err := f.At.Size(ctx, name)
	if err == nil && size != bytes {
		return fmt.Errorf("%s %w", name, errDiffers)
	}
	return err
}

// ReadBack fails unless a file has its entry's checksum. A server that finds a file spoiled may only break off its answer,
// or give a general error.
func (f *Folder) ReadBack(ctx context.Context, e manifest.Entry) error {
	if err := f.CheckSize(ctx, e.File, e.Bytes); err != nil {
		return err
	}
	var before byteCount
	for failures := 1; ; failures++ {
		hash, read := sha256.New(), byteCount(0)
		err := f.At.ReadBack(ctx, e.File, io.MultiWriter(hash, &read))
		switch {
		case err == nil && hex.EncodeToString(hash.Sum(nil)) != e.SHA256:
			return fmt.Errorf("%s %w", e.File, errDiffers)
		case err == nil || Spoiled(err) || Unreadable(err) || outOfBounds(err) || ctx.Err() != nil:
			return err
		case failures > 1 && read != before || f.At.ReadBack(ctx, destination.ManifestName, io.Discard) != nil:
			return err
		case failures == failuresAlike:
			return fmt.Errorf("reading %s %w: %w", e.File, errUnreadable, err)
		}
		before = read
	}
}

// byteCount is a writer that only counts.
type byteCount int64

func (c *byteCount) Write(p []byte) (int, error) {
	*c += byteCount(len(p))
	return len(p), nil
}

// namesIn returns the sorted names of what is directly in a folder. It returns none if the folder may not be listed, so a
// name's absence proves nothing.
func (f *Folder) namesIn(ctx context.Context, folder destination.Destination) (names []string, err error) {
	defer f.Checked()
	err = Retry(ctx, func() error {
		if names, err = folder.List(ctx); errors.Is(err, fs.ErrNotExist) || outOfBounds(err) {
			return nil
		}
		return err
	})
	for i := range names {
		names[i], _, _ = strings.Cut(names[i], "/")
	}
	slices.Sort(names)
	return names, err
}

// notAmong returns the entries whose files are not among some sorted names.
func notAmong(names []string, entries []manifest.Entry) []manifest.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e manifest.Entry) bool {
		_, there := slices.BinarySearch(names, e.File)
		return there || e.File == ""
	})
}
