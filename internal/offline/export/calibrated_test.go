package export

import (
	"errors"
	"strings"
	"testing"

	"go-hep.org/x/hep/groot/riofs"
	"go-hep.org/x/hep/groot/rtree"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func TestATableOfACalibratedBlockIsCurrentOnlyUnderItsOwnPayloads(t *testing.T) {
	share := func(version string, rejected, saved uint64) model.Share {
		return model.Share{Setting: parcel.Setting{Menu: version}, Counts: parcel.Counts{Rejected: rejected, Saved: saved}}
	}
	current := currentRevision(model.Block{State: model.Complete, Shares: []model.Share{share("a", 90, 0), share("a.0.b", 7, 3)}})
	for version, want := range map[string]bool{"a.0.b": true, "a.0.c": false} {
		if recorded := revisionOf(0, model.Complete, []model.Share{share(version, 97, 3)}); (recorded == current) != want {
			t.Errorf("the table has %v, and the ledger %v", recorded, current)
		}
	}
}

func TestEvenAnEmptyROOTFileHasRoomForTheLongestVersion(t *testing.T) {
	path := t.TempDir() + "/empty.root"
	w, err := rootWriter(path, eventColumns())
	if err != nil {
		t.Fatal(err)
	}
	unclosed := w.close(nil)
	file, err := riofs.Open(path)
	if err := errors.Join(unclosed, err); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	tree, err := riofs.Get[rtree.Tree](file, treeName)
	if err != nil {
		t.Fatal(err)
	}
	set := conditions.Set{{Name: "gains"}}
	longest := conditions.VersionOf(strings.Repeat("a", 16), conditions.Sets{set, set})
	if room := tree.Leaf("menu").(*rtree.LeafC).Maximum(); int(room) <= len(longest) {
		t.Errorf("hadd would have %d bytes for %s", room, longest)
	}
}
