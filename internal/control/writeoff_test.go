package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

func TestALastCopyIsNotWrittenOffUnasked(t *testing.T) {
	status := model.Status{Nodes: []model.NodeStatus{{Name: "store-0", Segments: 3}, {Name: "readout-1"}}}
	if err := checkWriteOff(status, "store-0"); err != nil {
		t.Errorf("with every segment on a live store: %v", err)
	}
	status.Storage.Unchecked = 1
	if checkWriteOff(status, "store-0") == nil {
		t.Error("a store was written off before its older segments were checked")
	}
	status.Storage = model.Storage{Unreachable: 1}
	if checkWriteOff(status, "store-0") == nil {
		t.Error("a store that may hold a last copy was written off")
	}
	if err := checkWriteOff(status, "readout-1"); err != nil {
		t.Errorf("a readout holds no copies: %v", err)
	}
}

func TestAnAwaitedStoreIsNotWrittenOffUnasked(t *testing.T) {
	status := model.Status{Backlog: model.Backlog{Awaited: []string{"store-2"}}}
	if checkWriteOff(status, "store-2") == nil {
		t.Error("the awaited store may be written off")
	}
	if err := checkWriteOff(status, "store-1"); err != nil {
		t.Error(err)
	}
}

func TestTheAPIWritesOffNoStoreThatMayHaveALastCopy(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	run := c.startRun()

	// The fill ends while the stores are silent, so nobody knows which results they hold.
	c.storesHeld.Lock()
	defer c.storesHeld.Unlock()
	end := nodeapi.BlockReport{Fill: 1, Blocks: []model.BlockCut{{End: 100, Menu: run.Menu}}, Total: 1, Ended: true}
	must(c.node.ReportBlocks(ctx, end))
	for giveUp := time.Now().Add(time.Minute); !slices.Contains(must(c.reader.Status(ctx)).Backlog.Awaited, "store-0"); {
		if time.Now().After(giveUp) {
			t.Fatal("store-0 is never awaited")
		}
		time.Sleep(50 * time.Millisecond)
	}

	err := c.operator.SetStanding(ctx, "store-0", model.Absent)
	c.want(err, rpc.ErrConflict)
	if !strings.Contains(err.Error(), "lose_data") {
		t.Errorf("the write-off was not refused for the store's data: %v", err)
	}
}
