package transfer

// A run can be replayed only with the releases of physics code, and the payloads, that its menus name. This file
// treats a payload just as a release. Each of them goes into the run's
// folder as a tar file, and no block is freed until all of them have been read back from there.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
)

// errNotCopied is what a Freer makes of a release that the destination lacks, since it writes nothing.
var errNotCopied = errors.New("its file is not there")

// releaseFiles is what a transfer knows of the run's releases. It belongs to the goroutine that writes the manifest.
type releaseFiles struct {
	listed   map[release.Hash]string // the files that an earlier transfer's manifest names
	outlines *menu.Cache
	ofMenu   map[string][]release.Hash
	verified map[release.Hash]int64 // the sizes of the files that this transfer has read back
	failures map[release.Hash]error // of the others
	// lost names the files that had been verified at the destination, and were later found missing or changed.
	lost      []string
	rereading allowance
}

func newReleaseFiles(listed map[release.Hash]string) releaseFiles {
	return releaseFiles{listed: listed, outlines: &menu.Cache{}, ofMenu: map[string][]release.Hash{}, verified: map[release.Hash]int64{}, failures: map[release.Hash]error{}}
}

// failure is nil if every release that has been needed so far is at the destination.
func (r *releaseFiles) failure() (err error) {
	for _, hash := range slices.Sorted(maps.Keys(r.failures)) {
		err = errors.Join(err, fmt.Errorf("release %s could not be copied, so its events cannot be replayed from the destination: %w", model.ShortHash(hash), r.failures[hash]))
	}
	return err
}

// placeReleases makes sure that the releases of a manifest's menus are at the destination, and lists them in the
// manifest. A release that cannot be copied is only noted, since it must not keep the events from being copied.
func (t *transfer) placeReleases(ctx context.Context, m *Manifest) {
	r, needed := &t.releases, map[release.Hash]bool{}
	for version := range m.Menus {
		if _, known := r.ofMenu[version]; !known {
			text, _ := m.Menus.Get(version)
			if outline, err := r.outlines.Outline(version, text); err == nil { // if it is damaged, it is replaced once a block needs it
				r.ofMenu[version] = outline.Stored()
			}
		}
		for _, hash := range r.ofMenu[version] {
			needed[hash] = true
		}
	}
	m.Releases = map[release.Hash]string{}
	for _, hash := range slices.Sorted(maps.Keys(needed)) {
		if err := retry(ctx, func() error { return t.placeRelease(ctx, hash) }); err != nil {
			r.failures[hash] = err
			continue
		}
		delete(r.failures, hash)
		m.Releases[hash] = releasestore.TarName(hash)
	}
}

func (t *transfer) placeRelease(ctx context.Context, hash release.Hash) error {
	r, name := &t.releases, releasestore.TarName(hash)
	if _, done := r.verified[hash]; done {
		return nil
	}
	err := releasestore.CheckTar(ctx, t.to.ReadBack, hash)
	if cold(err) && r.listed[hash] != "" { // it was read back before it was listed
		err = nil
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, release.ErrDamaged) || unreadable(err) || cold(err) {
		if r.listed[hash] != "" && !slices.Contains(r.lost, name) {
			r.lost = append(r.lost, name)
			t.tell(func() { t.Notice("warning: %s had lost or altered %s", t.to.URL(), name) })
			t.recordLoss(ctx, t.loss(name, nil))
		}
		if t.writer == nil {
			return errNotCopied
		}
		if err = t.writer.Put(ctx, name, func(w io.Writer) error { return t.Reader.Releases.WriteTar(ctx, hash, w) }); err == nil {
			err = releasestore.CheckTar(ctx, t.to.ReadBack, hash)
		}
	}
	if err != nil {
		return err
	}
	size, err := t.to.Size(ctx, name)
	if err != nil {
		return err
	}
	if r.verified[hash] = size; t.writer != nil {
		t.tell(func() {
			t.Notice("release %s: %.1f MB verified at the destination", model.ShortHash(hash), float64(size)/1e6)
		})
	}
	return nil
}

// doubt has the files read back again before a batch is freed, as often as their size allows.
func (r *releaseFiles) doubt(batchBytes int64) {
	if r.rereading.earn(batchBytes); r.rereading > 0 {
		for _, size := range r.verified {
			r.rereading -= allowance(size)
		}
		clear(r.verified)
	}
}

// checkReleases returns the names of the releases' files. It fails unless all have been read back, and are still there.
func (t *transfer) checkReleases(ctx context.Context) (names []string, _ error) {
	r := &t.releases
	for hash, size := range r.verified {
		name := releasestore.TarName(hash)
		names = append(names, name)
		var found error
		if err := retry(ctx, func() error {
			if found = checkSize(ctx, t.to, name, size); spoiled(found) {
				return nil
			}
			return found
		}); err != nil {
			return nil, err
		}
		if found != nil {
			return nil, fmt.Errorf("%s has lost or altered %s, which had been verified there; run this again once the storage is sound", t.to.URL(), name)
		}
	}
	return names, r.failure()
}

// checkReleasesKept is checkReleases before blocks are freed. A destination that has lost a release's file may lose the
// next file too, so it is not trusted with an only copy, even though that file has been written again.
func (t *transfer) checkReleasesKept(ctx context.Context) (names []string, _ error) {
	if lost := t.releases.lost; len(lost) > 0 {
		return nil, fmt.Errorf("%s had lost or altered %s, which had been verified there; run this again once the storage is sound", t.to.URL(), lost[0])
	}
	return t.checkReleases(ctx)
}
