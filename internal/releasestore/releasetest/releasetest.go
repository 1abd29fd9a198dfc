// Package releasetest makes releases for tests that store or copy them. The releases cannot be run.
package releasetest

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/store/storetest"
)

// Manifest is the manifest of every release that Seal makes.
var Manifest = &release.Manifest{
	Format: release.ManifestFormat, Program: "program", Limits: release.DefaultLimits,
	Algorithms: []release.Algorithm{
		{Name: "tagger", Version: 1, Stage: 1, Columns: []string{"score"}, Sample: release.Sample{Evidence: release.VariedRows}},
		{Name: "finds_nothing", Version: 1, Stage: 1, Columns: []string{"score"}},
	},
}

// Seal writes files, given by their paths, to a folder, and seals that. The file "program" is executable.
func Seal(t testing.TB, folder string, files map[string][]byte) releasestore.Local {
	t.Helper()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for name, data := range files {
		check(os.MkdirAll(filepath.Dir(filepath.Join(folder, name)), 0o700))
		check(os.WriteFile(filepath.Join(folder, name), data, map[bool]os.FileMode{false: 0o600, true: 0o700}[name == "program"]))
	}
	sealed, err := release.Seal(t.Context(), folder)
	check(err)
	manifest, err := Manifest.Encode()
	check(err)
	check(sealed.Complete(manifest, nil))
	return releasestore.OfSealed(sealed)
}

// Put stores a release on a test's stores, which have no control.
func Put(t testing.TB, stores *storetest.Cluster, local releasestore.Local) releasestore.Stored {
	t.Helper()
	stored, err := releasestore.Put(t.Context(), Registrar{stores}, stores.Client(), "test", local)
	if err != nil {
		t.Fatal(err)
	}
	return stored
}

// Registrar stands in for control. It looks at the stores' disks to tell which segments are missing.
type Registrar struct{ Stores *storetest.Cluster }

// PutRelease is as in userapi.Client.
func (r Registrar) PutRelease(_ context.Context, request userapi.NewRelease) (userapi.ReleaseReceipt, error) {
	copies := map[segment.ID]int{}
	for i := range r.Stores.Nodes {
		for _, id := range r.Stores.Sealed(i) {
			copies[id]++
		}
	}
	if missing := slices.DeleteFunc(slices.Clone(request.Segments), func(id segment.ID) bool { return copies[id] >= 2 }); len(missing) > 0 {
		return userapi.ReleaseReceipt{Missing: missing, Stores: r.Stores.Nodes}, nil
	}
	return userapi.ReleaseReceipt{Stored: &model.Release{Name: request.Name, Hash: request.Hash, Segments: request.Segments}}, nil
}
