package transfer_test

import (
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
)

func TestACommandFreesIntoASitesDestinationOnlyIfThatHasItsMark(t *testing.T) {
	r := newRig(t)
	c := r.config(true)
	link := filepath.Join(t.TempDir(), "tape")
	r.must(os.Symlink(r.to, link))
	c.Policy = &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: "file://" + link, Mark: "mark-of-the-unmounted-disk"}}}
	if result, err := transfer.Run(r.Context(), c); err == nil || r.Block(0).Freed != nil {
		t.Fatalf("a bare mount point gives %+v and %v", result, err)
	}
	mark, err := destination.Mark(r.Context(), c.To, destination.Turn{})
	r.must(err)
	if c.Policy.Destinations[0].Mark = mark; r.run(c).Freed == 0 {
		t.Error("nothing is freed beside the mark")
	}
}
