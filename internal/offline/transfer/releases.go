package transfer

// Each release and payload that a run's menus name goes into the run's folder as a tar file. This file treats a payload
// just as a release.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
)

// releaseFiles is what a transfer knows of the run's releases. It belongs to the goroutine that writes the manifest.
type releaseFiles struct {
	verify.Releases
	listed   map[release.Hash]string // the files that an earlier transfer's manifest names
	failures map[release.Hash]error  // of those that are needed, and have not been read back
	// lost names the files that had been verified at the destination, and were later found missing or changed.
	lost []string
}

// failure is nil if every release that has been needed so far is at the destination.
func (r *releaseFiles) failure() (err error) {
	for _, hash := range slices.Sorted(maps.Keys(r.failures)) {
		err = errors.Join(err, fmt.Errorf("release %s could not be copied, so its events cannot be replayed from the destination: %w", model.ShortHash(hash), r.failures[hash]))
	}
	return err
}

// lossError is nil unless the destination has lost a release's file, even if that has been written again.
func (r *releaseFiles) lossError(folder *verify.Folder) error {
	if len(r.lost) == 0 {
		return nil
	}
	return fmt.Errorf("not freeing: %s had lost or altered %s, which had been verified there; run this again once the storage is sound", folder.URL(), r.lost[0])
}

// placeReleases makes sure that the releases of a manifest's menus are at the destination, and lists them in the
// manifest. A release that cannot be copied is only noted, since it must not keep the events from being copied.
func (t *transfer) placeReleases(ctx context.Context, m *manifest.Manifest) {
	r := &t.releases
	m.Releases, r.failures = map[release.Hash]string{}, map[release.Hash]error{}
	for _, hash := range r.Needed(*m) {
		if err := verify.Retry(ctx, func() error { return t.placeRelease(ctx, hash) }); err != nil {
			r.failures[hash] = err
		} else {
			m.Releases[hash] = releasestore.TarName(hash)
		}
	}
}

func (t *transfer) placeRelease(ctx context.Context, hash release.Hash) error {
	r, name := &t.releases, releasestore.TarName(hash)
	if _, done := r.Verified(hash); done {
		return nil
	}
	err := r.ReadBack(ctx, t.folder, hash, r.listed[hash] != "")
	loss, lost := errors.AsType[*verify.LossError](err)
	if lost && !slices.Contains(r.lost, name) {
		if _, err := t.recordLoss(ctx, loss); err != nil {
			return err
		}
		r.lost = append(r.lost, name)
		t.folder.Notice("warning: %s had lost or altered %s", t.folder.URL(), name)
	}
	if lost || errors.Is(err, verify.ErrNotCopied) || errors.Is(err, verify.ErrExpired) {
		if err = t.writer.Put(ctx, name, func(w io.Writer) error { return t.Reader.Releases.WriteTar(ctx, hash, w) }); err != nil {
			return err
		}
		if err = r.ReadBack(ctx, t.folder, hash, false); errors.Is(err, verify.ErrNotCopied) {
			return fmt.Errorf("%s does not read back as it was written", name) // which is worth another try
		}
	}
	if size, done := r.Verified(hash); done {
		t.folder.Notice("release %s: %.1f MB verified at the destination", model.ShortHash(hash), float64(size)/1e6)
	}
	return err
}

// checkReleases fails unless every release has been read back, and has not been lost since.
func (t *transfer) checkReleases(ctx context.Context) error {
	return cmp.Or(t.releases.CheckKept(ctx, t.folder), t.releases.failure())
}
