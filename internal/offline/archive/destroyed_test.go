package archive_test

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

func TestFreeingABlockDoesNotHideItsDestroyedResults(t *testing.T) {
	b := model.Block{Freed: &model.Freed{}}
	if got := archive.Destroyed(b); len(got) > 0 {
		t.Errorf("a whole block gives %v", got)
	}
	if b.Gone = ids.Of(ids.One(7)); len(archive.Destroyed(b)) == 0 {
		t.Error("a block with a hole counts as whole")
	}
}
