package releasestore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"valmont.example/kestrel/internal/selection/release"
)

// An Origin writes the files of a release into a Draft.
type Origin func(ctx context.Context, hash release.Hash, into *Draft) error

// Draft is a copy of a release that is being written. Files that other copies on this machine already have are taken
// from those, so an Origin has to supply only the rest.
type Draft struct {
	folder string
	nearby map[release.Hash]string // the paths of the other copies' files, by the hashes that they should have
	rests  *rests

	contents release.Contents
	complete map[string]bool // the files that begin has already written, by their paths
}

// begin creates all the release's files, and fills those that are empty or can be had from nearby.
func (d *Draft) begin(ctx context.Context, contents release.Contents) error {
	d.contents, d.complete = contents, map[string]bool{}
	for _, f := range contents {
		err := errors.Join(d.rests.take(ctx), os.MkdirAll(filepath.Dir(d.place(f)), 0o755))
		if err == nil {
			err = os.WriteFile(d.place(f), nil, 0o600)
		}
		if err != nil {
			return err
		}
		d.complete[f.Path] = f.Bytes == 0 || d.copyNearby(ctx, f)
	}
	return nil
}

// copyNearby reports whether it has copied an intact file from another copy. It makes no hard link, since damage to one
// file would then stop two releases.
func (d *Draft) copyNearby(ctx context.Context, f release.File) bool {
	source, err := os.Open(d.nearby[f.Hash])
	if err != nil {
		return false
	}
	defer func() { _ = source.Close() }() // it was only read
	sum := sha256.New()
	err = d.copyAt(f, io.TeeReader(io.LimitReader(d.rests.reader(ctx, source), f.Bytes), sum), 0)
	return err == nil && hex.EncodeToString(sum.Sum(nil)) == string(f.Hash)
}

func (d *Draft) place(f release.File) string { return filepath.Join(d.folder, f.Path) }

func (d *Draft) lacks(f release.File) bool { return !d.complete[f.Path] }

func (d *Draft) writeAt(f release.File, data []byte, offset int64) error {
	return d.copyAt(f, bytes.NewReader(data), offset)
}

func (d *Draft) copyAt(f release.File, source io.Reader, offset int64) error {
	file, err := os.OpenFile(d.place(f), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(file, offset), source)
	return errors.Join(err, file.Close())
}

// finish makes the files read-only, and checks all of them.
func (d *Draft) finish(ctx context.Context) error {
	for _, f := range d.contents {
		if err := os.Chmod(d.place(f), modeOf(f)); err != nil {
			return err
		}
	}
	return d.rests.verify(ctx, d.contents, d.folder)
}

func modeOf(f release.File) fs.FileMode {
	if f.Executable {
		return 0o555
	}
	return 0o444
}
