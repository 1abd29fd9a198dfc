package transfer

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"valmont.example/kestrel/internal/offline/destination"
)

// failuresAlike is how often a read must fail at the same byte before the file is blamed, and not the way to it.
const failuresAlike = 3

var errUnreadable = errors.New("keeps failing at the same byte, while the manifest beside it can be read")

// outOfBounds reports whether a file could not be read because it is on tape, or is another user's.
func outOfBounds(err error) bool { return cold(err) || errors.Is(err, fs.ErrPermission) }

// verifyIn reads a file back. A server that finds a file spoiled may only break off its answer, or give a general error.
func verifyIn(ctx context.Context, folder destination.Destination, e Entry) error {
	if err := checkSize(ctx, folder, e.File, e.Bytes); err != nil {
		return err
	}
	var before byteCount
	for failures := 1; ; failures++ {
		hash, read := sha256.New(), byteCount(0)
		err := folder.ReadBack(ctx, e.File, io.MultiWriter(hash, &read))
		switch {
		case err == nil && hex.EncodeToString(hash.Sum(nil)) != e.SHA256:
			return fmt.Errorf("%s %w", e.File, errDiffers)
		case err == nil || spoiled(err) || unreadable(err) || outOfBounds(err) || ctx.Err() != nil:
			return err
		case failures > 1 && read != before || folder.ReadBack(ctx, destination.ManifestName, io.Discard) != nil:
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
