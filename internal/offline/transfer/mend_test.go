package transfer_test

import (
	"bytes"
	"context"
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
)

// alter changes the manifest, and returns a check that it is still so.
func (r rig) alter(old, with string) (wantKept func()) {
	good := r.read(r.path("manifest.json"))
	altered := bytes.Replace(good, []byte(old), []byte(with), 1)
	if bytes.Equal(altered, good) {
		r.Fatalf("the manifest has no %s", old)
	}
	r.must(os.WriteFile(r.path("manifest.json"), altered, 0o600))
	return func() {
		if !bytes.Equal(r.read(r.path("manifest.json")), altered) {
			r.Error("the damaged manifest was replaced")
		}
	}
}

func TestAGarbledManifestStaysIfTheStoresHaveLostEvents(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	defer r.alter("\n ", "\n!")()
	r.WriteOff(t, 1)
	r.wantRefused("lost events of block 1")
}

func TestAnAlteredManifestStaysWhileABlockIsOpenAgain(t *testing.T) {
	r := newRig(t)
	b := r.Block(1)
	b.State, b.Gone = model.Damaged, ids.Of(ids.One(b.First))
	r.Set(b)
	r.want(false, 3, 0, 0)
	r.transferWhileOpen()
	defer r.alter(`"state": "damaged"`, `"state": "complete"`)()
	r.setDrained(false)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	c := r.config(false)
	c.Follow, c.Progress = true, func(transfer.Progress) { stop() }
	if _, err := transfer.Run(ctx, c); err == nil || !strings.Contains(err.Error(), "is not finished") {
		t.Errorf("the transfer gave %v", err)
	}
}

func TestAnAlteredManifestStaysUntilEveryBlockIsPlacedAnew(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	wantKept := r.alter(r.manifest().Blocks[1].SHA256, strings.Repeat("0", 64))
	for i := range r.Nodes.Nodes {
		r.Nodes.Stop(i)
	}
	if _, err := r.transfer(false); err == nil {
		t.Error("with the stores away, the transfer succeeds")
	}
	wantKept()
	for i := range r.Nodes.Nodes {
		r.Nodes.Restart(i)
	}
	r.want(false, 1, 2, 0)
	r.open(1)
}

func TestAnAlteredManifestStaysIfItHasMoreBlocksThanTheLedger(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	defer r.alter(`"end": 600`, `"end": 400`)()
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block { run.Blocks = 1; return blocks[:1] })
	r.wantRefused("more blocks than the ledger")
}
