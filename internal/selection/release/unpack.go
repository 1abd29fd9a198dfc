package release

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrDamaged means that a copy of a release differs from the release.
var ErrDamaged = errors.New("it differs from what was sealed")

// Unpack makes a copy of the release in a new folder, from the files that open supplies. The folder appears only once
// every file has been verified.
//
// The copy is not synced, since it can be fetched again. A process that finds a copy already there must Verify it.
func (c Contents) Unpack(ctx context.Context, folder string, open func(File) (io.ReadCloser, error)) error {
	partial, err := os.MkdirTemp(filepath.Dir(folder), ".partial-")
	if err != nil {
		return err
	}
	err = c.eachFile(ctx, func(f *File) error {
		source, err := open(*f)
		if err != nil {
			return err
		}
		defer func() { _ = source.Close() }() // only read
		return f.write(filepath.Join(partial, f.Path), source)
	})
	if err == nil {
		err = os.Rename(partial, folder)
	}
	return errors.Join(err, os.RemoveAll(partial))
}

func (f File) write(place string, source io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(place), 0o755); err != nil {
		return err
	}
	mode := fs.FileMode(0o444)
	if f.Executable {
		mode = 0o555
	}
	copied, err := os.OpenFile(place, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(f.verify(io.TeeReader(source, copied)), copied.Close())
}

func (f File) verify(r io.Reader) error {
	hash, bytes, err := hashOf(io.LimitReader(r, f.Bytes+1))
	if err == nil && (hash != f.Hash || bytes != f.Bytes) {
		return ErrDamaged
	}
	return err
}

// Verify checks that a folder has exactly the release's files. An extra file is damage too, since the code could read it.
func (c Contents) Verify(ctx context.Context, folder string) error {
	if err := c.verifyNames(folder); err != nil {
		return err
	}
	return c.eachFile(ctx, func(f *File) error { return f.verifyIn(folder, func(file io.Reader) io.Reader { return file }) })
}

// VerifyInTurn is Verify on one core. It reads each file through a wrapper, with which the caller can slow it down.
func (c Contents) VerifyInTurn(ctx context.Context, folder string, wrap func(io.Reader) io.Reader) error {
	if err := c.verifyNames(folder); err != nil {
		return err
	}
	for _, f := range c {
		if err := errors.Join(f.verifyIn(folder, wrap), ctx.Err()); err != nil {
			return fmt.Errorf("%s: %w", f.Path, err)
		}
	}
	return nil
}

func (f File) verifyIn(folder string, wrap func(io.Reader) io.Reader) error {
	copied, err := os.Open(filepath.Join(folder, f.Path))
	if err != nil {
		return err
	}
	defer func() { _ = copied.Close() }() // only read
	return f.verify(wrap(copied))
}

// verifyNames checks which files a folder has, and their modes.
func (c Contents) verifyNames(folder string) error {
	files := 0
	err := fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		f, listed := c.Find(name)
		if !listed || !info.Mode().IsRegular() || f.Executable != (info.Mode()&0o100 != 0) {
			return fmt.Errorf("%s: %w", name, ErrDamaged)
		}
		files++
		return nil
	})
	if err != nil {
		return err
	}
	if files < len(c) {
		return fmt.Errorf("%s lacks %d of the release's files: %w", folder, len(c)-files, ErrDamaged)
	}
	return nil
}
