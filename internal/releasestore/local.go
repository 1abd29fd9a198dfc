package releasestore

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"valmont.example/kestrel/internal/selection/release"
)

// Local is a release whose files are on this machine.
type Local struct {
	release.Contents
	Open func(release.File) (io.ReadCloser, error)
}

// OfSealed describes a release that has just been sealed.
func OfSealed(sealed *release.Sealed) Local { return Local{sealed.Contents, sealed.Open} }

// OfCopy describes an unpacked copy of a release.
func OfCopy(unpacked *release.Copy) Local {
	return Local{unpacked.Contents, func(f release.File) (io.ReadCloser, error) { return os.Open(filepath.Join(unpacked.Folder, f.Path)) }}
}

// Manifest returns the text of the release's manifest. A payload has none.
func (l Local) Manifest() ([]byte, error) {
	if l.IsPayload() {
		return nil, nil
	}
	for _, f := range l.Contents {
		if f.Path == release.ManifestPath {
			files := &sealedFiles{sealed: l, left: release.Contents{f}}
			defer files.close()
			return io.ReadAll(files)
		}
	}
	return nil, errors.New("the release has no manifest")
}

// CopyTo writes the release into a draft, for an Origin that has it at hand.
func (l Local) CopyTo(ctx context.Context, into *Draft) error {
	if err := into.begin(ctx, l.Contents); err != nil {
		return err
	}
	for _, f := range l.Contents {
		source, err := l.Open(f)
		if err == nil {
			err = errors.Join(into.copyAt(f, source, 0), source.Close())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Named is a release on this machine, and the name that it is to have on a site.
type Named struct {
	Name string
	Local
}
