package verify

import (
	"context"
	"errors"
	"fmt"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
)

// ErrRecalled marks a manifest that will be readable later.
var ErrRecalled = errors.New("is on tape, and the bucket has been asked to restore it")

// ReadManifest is manifest.Read, except that it asks for a manifest that is on tape. Such a manifest cannot be written
// afresh, since it may be another site's, or list what this site has lost.
func (f *Folder) ReadManifest(ctx context.Context) (manifest.Manifest, error) {
	m, err := manifest.Read(ctx, f.At)
	if !Cold(err) {
		return m, err
	}
	if refusal := destination.Recall(ctx, f.At, destination.ManifestName); refusal != nil {
		return m, fmt.Errorf("%w; asking for that failed: %w", err, refusal)
	}
	return m, fmt.Errorf("%s in %s %w", destination.ManifestName, f.URL(), ErrRecalled)
}

// CheckOwn fails unless a manifest is of this site's run, has the folder's format, and is wholly understood.
func (f *Folder) CheckOwn(m manifest.Manifest, run model.RunInfo) error {
	name := destination.ManifestName + " in " + f.URL()
	switch {
	case m.Run.Number != run.Number || !m.Run.Start.Equal(run.Start):
		return fmt.Errorf("%s is of another site's run %d; choose another destination", name, m.Run.Number)
	case m.HasTables() != f.Tables:
		return fmt.Errorf("%s has the format %s, and one folder cannot hold both archives and tables; choose another destination", name, m.Format)
	case m.UnknownKey() != nil:
		return fmt.Errorf("%s was written by a later version of Kestrel (%w); use that version", name, m.UnknownKey())
	}
	return nil
}
