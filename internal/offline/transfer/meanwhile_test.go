package transfer_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// transferWhileOpen runs a transfer that finds block 1 open again, as it is during its salvage, and ends it.
func (r rig) transferWhileOpen() {
	r.Reopen(1)
	r.setDrained(false)
	ctx, stop := context.WithCancel(r.Context())
	wait := r.follow(ctx, false)
	r.await("the manifest", func() bool { return !r.manifest().Complete })
	stop()
	_ = wait()
	r.setDrained(true)
}

func TestAWholeFileStaysListedWhileItsBlockIsSalvaged(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	before := r.manifest().Blocks[1]
	r.WriteOff(t, 1)
	salvaged := r.Block(1)
	r.transferWhileOpen()
	if during := r.manifest().Blocks[1]; during.File != before.File {
		t.Errorf("during the salvage the entry is %+v", during)
	}
	r.Set(salvaged)
	r.want(false, 0, 3, 0)
	if after := r.manifest().Blocks[1]; after.State != model.Complete || after.File != before.File {
		t.Errorf("the entry was %+v, and is %+v", before, after)
	}
}

func TestADamagedBlocksFileIsListedAgainIfItsSalvageHasLess(t *testing.T) {
	r := newRig(t)
	b := r.Block(1)
	b.State, b.Gone = model.Damaged, ids.Of(ids.One(b.First))
	r.Set(b)
	r.want(false, 3, 0, 0)
	before := r.manifest().Blocks[1]
	r.transferWhileOpen()
	b.Counts.Saved--
	b.Archive = new(r.Put(t, segment.Archive))
	r.Set(b)
	r.want(false, 0, 3, 0)
	if m := r.manifest(); !m.Complete || m.Blocks[1].File != before.File {
		t.Errorf("the entry was %+v, and is %+v", before, m.Blocks[1])
	}
}

func TestAFollowingTransferWaitsForStoresThatAreAway(t *testing.T) {
	r := newRig(t)
	for i := range r.Nodes.Nodes {
		r.Nodes.Stop(i)
	}
	c := r.config(false)
	restart := sync.OnceFunc(func() {
		for i := range r.Nodes.Nodes {
			r.Nodes.Restart(i)
		}
	})
	c.Follow, c.Notice = true, func(string, ...any) { restart() }
	if got, err := transfer.Run(t.Context(), c); err != nil || got.Copied != 3 || !r.manifest().Complete {
		t.Errorf("%+v, %v", got, err)
	}
}

// rival is control while another transfer frees block 0 to another place, each time just after this one.
type rival struct{ rig }

func (r rival) Free(ctx context.Context, request userapi.Free) (int, error) {
	waiting, err := r.rig.Free(ctx, request)
	if freed, asked := request.Blocks[0]; asked {
		b := r.Block(0)
		freed.URL, b.Freed = "file:///elsewhere", &freed
		r.Set(b)
	}
	return waiting, err
}

func TestATransferSaysIfAnotherHasFreedItsBlocksElsewhere(t *testing.T) {
	r := newRig(t)
	c := r.config(true)
	c.Control = rival{r}
	if got, err := transfer.Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), "file:///elsewhere") || got.Freed != 2 {
		t.Errorf("%+v, %v", got, err)
	}
	r.want(true, 0, 3, 3)
}
