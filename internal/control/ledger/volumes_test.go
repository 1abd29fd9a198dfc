package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestAManifestIsPutTogetherFromPiecesThatMayRepeat(t *testing.T) {
	r := oldRun(t)
	if _, err := r.Blocks(userapi.BlockQuery{Run: 1}); !errors.Is(err, catalog.ErrAgain) {
		t.Fatalf("with no manifest in memory it gave %v", err)
	}
	v := r.fills.Get(1).Volumes[0]
	holder := r.segments.ByID[v.Manifest].Copies[0].Store
	text := r.disks[holder.Node.Index].files[v.Manifest].text
	for pieces := 0; v.Content == nil; pieces++ {
		var orders nodeapi.StoreOrders
		r.volumes.OrderFetches(holder, &orders)
		from, asked := orders.ReadFrom[v.Manifest.Name]
		if !asked || from != 100*pieces {
			t.Fatalf("after %d pieces it asks for %v (%v)", pieces, orders.ReadFrom, v.Failure)
		}
		end := min(from+100, len(text))
		for range 2 {
			r.volumes.TakeManifest(nodeapi.Manifest{Name: v.Manifest.Name, Text: text[from:end], Offset: from, More: end < len(text)})
		}
	}
}

func TestReadersAreToldThatAManifestIsDestroyed(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	r.pass(time.Minute)
	for _, store := range r.holders(r.fills.Get(1).Volumes[0].Manifest) {
		r.disks[store].wipe()
	}
	r.elect()
	r.pass(time.Minute)
	_, err := r.page(userapi.BlockQuery{Run: 1})
	if refusal, ok := errors.AsType[*rpc.Error](err); !ok || !refusal.Destroyed {
		t.Errorf("the answer is %v", err)
	}
}
