package transfer_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/freeing"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

func TestEachBatchLooksForLossesAgain(t *testing.T) {
	for name, damage := range map[string]func(rig){
		"a lost only copy":     func(r rig) { r.must(os.Remove(r.path(r.manifest().Blocks[0].File))) },
		"a spoiled only copy":  func(r rig) { r.spoil(0) },
		"a later block's file": func(r rig) { r.must(os.Remove(r.path(r.manifest().Blocks[2].File))) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.run(r.config(false))
			freer, err := r.newFreer([]transfer.Config{r.config(true)})
			r.must(err)
			r.must(freer.Free(r.Context(), []model.Block{r.Block(0)}))
			damage(r)
			if err := freer.Free(r.Context(), []model.Block{r.Block(1)}); !errors.As(err, new(*verify.LossError)) || r.Block(1).Freed != nil {
				t.Errorf("the next batch gives %v", err)
			}
		})
	}
}

func TestAClaimOfACopyHoldsOnlyIfTheCopyReadsBack(t *testing.T) {
	r := newRig(t)
	claim := model.Freed{URL: "file://" + r.path(""), Segment: r.Block(1).Archive.Segment, SHA256: strings.Repeat("0", 64)}
	want := func(holds bool, what string) {
		if err := freeing.NewClaims(r.Context()).Check(r.Context(), r.config(false).Config, map[uint64]model.Freed{1: claim}); (err == nil) != holds {
			t.Errorf("%s gives %v", what, err)
		}
	}
	want(false, "a folder that does not exist")
	r.run(r.config(false))
	want(false, "a false checksum")
	claim.SHA256 = r.manifest().Blocks[1].SHA256
	want(true, "a true claim")
	r.spoil(1)
	want(false, "a spoiled file")
}

func TestEventsAreNotFreedIntoAnOverlay(t *testing.T) {
	r := newRig(t)
	memory := t.TempDir()
	if err := unix.Mount("tmpfs", memory, "tmpfs", 0, ""); err != nil {
		t.Skip("needs to mount: ", err)
	}
	defer func() { r.must(unix.Unmount(memory, unix.MNT_DETACH)) }()
	upper, work := filepath.Join(memory, "upper"), filepath.Join(memory, "work")
	r.must(errors.Join(os.Mkdir(upper, 0o700), os.Mkdir(work, 0o700)))
	if err := unix.Mount("overlay", r.to, "overlay", 0, "lowerdir="+t.TempDir()+",upperdir="+upper+",workdir="+work); err != nil {
		t.Skip("needs overlays: ", err)
	}
	defer func() { r.must(unix.Unmount(r.to, unix.MNT_DETACH)) }()
	r.Reader.Site.Dir = "." // it has no store's folder
	r.wantRefused("is on an overlay")
}
