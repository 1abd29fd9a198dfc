package control

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// heldLedger is control as a store calls it. A call waits while held is locked.
type heldLedger struct {
	*nodeapi.Client
	held *sync.RWMutex
}

func (h heldLedger) StoreSync(ctx context.Context, request nodeapi.StoreSync) (nodeapi.StoreOrders, error) {
	h.held.RLock()
	defer h.held.RUnlock()
	return h.Client.StoreSync(ctx, request)
}

func TestAFillDoesNotBeginBeforeSlowMirrorsLetTheNodesHearOfIt(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	request := userapi.StartRun{Token: "once", Menu: must(c.operator.PutMenu(ctx, "none", menu.None)).Version}
	must(c.operator.SwitchMenu(ctx, request.Menu))
	var beating sync.WaitGroup
	defer beating.Wait()
	done := make(chan struct{})
	defer close(done)
	beat := func() {
		for _, role := range []site.Role{site.Farm, site.Store, site.Control} {
			c.beat(role, telemetry.Snapshot{})
		}
	}
	beat()
	defer c.nodesListen()()
	beating.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
				beat()
			}
		}
	})

	c.storesHeld.Lock()
	const pause = model.StartLead + 500*time.Millisecond // the mirrors do not yet count as stalled
	resumed := time.Now().Add(pause)
	time.AfterFunc(pause, c.storesHeld.Unlock)
	run, err := c.operator.StartRun(ctx, request)
	for giveUp := time.Now().Add(time.Minute); errors.Is(err, rpc.ErrNotReady) && time.Now().Before(giveUp); {
		run, err = c.operator.StartRun(ctx, request)
	}
	if c.want(err, nil); run.Start.Before(resumed) {
		t.Errorf("the run began %v before any node could hear of it", resumed.Sub(run.Start))
	}
}
