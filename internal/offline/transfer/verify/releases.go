package verify

// A run can be replayed only with the releases of physics code, and the payloads, that its menus name. Each of them is a
// tar file in the run's folder. This file treats a payload just as a release.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
)

// leastTarBytes is the size of a tar file with nothing in it.
const leastTarBytes = 1024

// These say why a release must be written, although the destination has not lost it.
var (
	ErrNotCopied = Final("its file is not there")
	ErrExpired   = Final("its file has expired")
)

// Releases remembers which of a run's releases have been read back. It belongs to one goroutine. The zero value is ready
// for use.
type Releases struct {
	outlines  menu.Cache
	ofMenu    map[string][]release.Hash
	verified  map[release.Hash]int64 // the sizes of the files
	rereading allowance
}

// Needed lists the releases of a manifest's menus.
func (r *Releases) Needed(m manifest.Manifest) (needed []release.Hash) {
	if r.ofMenu == nil {
		r.ofMenu = map[string][]release.Hash{}
	}
	for version := range m.Menus {
		if _, known := r.ofMenu[version]; !known {
			text, _ := m.Menus.Get(version)
			if outline, err := r.outlines.Outline(version, text); err == nil { // if it is damaged, it is replaced once a block needs it
				r.ofMenu[version] = outline.Stored()
			}
		}
		needed = append(needed, r.ofMenu[version]...)
	}
	slices.Sort(needed)
	return slices.Compact(needed)
}

// Verified returns the size of a release's file, if that has been read back.
func (r *Releases) Verified(hash release.Hash) (bytes int64, is bool) {
	bytes, is = r.verified[hash]
	return bytes, is
}

// ReadBack checks a release's file, unless it has done so already. If the file must be written, it fails with
// ErrNotCopied, ErrExpired or a LossError. A file is listed if a manifest shows that it was once read back from here.
func (r *Releases) ReadBack(ctx context.Context, f *Folder, hash release.Hash, listed bool) error {
	if _, done := r.verified[hash]; done {
		return nil
	}
	name := releasestore.TarName(hash)
	loss := f.loss(name, nil)
	loss.release = hash
	err := releasestore.CheckTar(ctx, f.At.ReadBack, hash)
	gone := errors.Is(err, fs.ErrNotExist)
	switch bad := gone || errors.Is(err, release.ErrDamaged) || Unreadable(err); {
	case !listed && (bad || Cold(err)):
		return ErrNotCopied
	case gone:
		if expired, err := f.releaseExpires(ctx, hash); err != nil {
			return err
		} else if expired {
			return ErrExpired
		}
		return loss
	case bad:
		return loss.After(err)
	case err != nil && !Cold(err):
		return err
	}
	size, err := f.At.Size(ctx, name)
	if err == nil {
		if r.verified == nil {
			r.verified = map[release.Hash]int64{}
		}
		r.verified[hash] = size
	}
	return err
}

// releaseExpires reports whether the storage is known to be set to delete a release's file. No manifest has that file's
// size, so if the answer depends on it, the site's own copy is measured.
func (f *Folder) releaseExpires(ctx context.Context, hash release.Hash) (bool, error) {
	name := releasestore.TarName(hash)
	verdicts, err := f.retention(ctx, []destination.File{{Name: name, Bytes: leastTarBytes, OrMore: true}})
	if err != nil || verdicts[0].Retention != destination.RetentionUnknown {
		return err == nil && !mustBeThere(verdicts[0]), err
	}
	var size byteCount
	if err := f.Reader.Releases.WriteTar(ctx, hash, &size); archive.Away(err) {
		return false, err
	} else if err != nil {
		return false, ctx.Err()
	}
	return f.expires(ctx, destination.File{Name: name, Bytes: int64(size)})
}

// Doubt has the files read back again before a batch is freed, as often as their size allows.
func (r *Releases) Doubt(batchBytes int64) {
	if r.rereading.earn(batchBytes); r.rereading > 0 {
		for _, size := range r.verified {
			r.rereading -= allowance(size)
		}
		clear(r.verified)
	}
}

// CheckKept fails if one of the files that have been read back has been lost since.
func (r *Releases) CheckKept(ctx context.Context, f *Folder) error {
	for _, hash := range slices.Sorted(maps.Keys(r.verified)) {
		file := manifest.Entry{File: releasestore.TarName(hash), Bytes: r.verified[hash]}
		if lost, err := f.Missing(ctx, []manifest.Entry{file}); err != nil {
			return err
		} else if len(lost) > 0 {
			loss := f.loss(file.File, nil)
			loss.sought = []manifest.Entry{file}
			return fmt.Errorf("%w; run this again once the storage is sound", loss)
		}
	}
	return nil
}
