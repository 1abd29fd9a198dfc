package control

import (
	"errors"
	"sync"
	"testing"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestEachDiskOfAProcessGetsItsOwnAnswer(t *testing.T) {
	const disks, foreign = 12, 5
	c := newCluster(t)
	c.startRun()
	shared := nodeapi.NewClient(c.site, must(credentials.Load(c.site.Credentials, credentials.Node)), site.Node{})
	defer shared.Close()
	shared.ShareAmongStores(t.Context(), disks+1) // one hangs, and never calls
	var calls sync.WaitGroup
	for k := range disks {
		calls.Go(func() {
			report := nodeapi.StoreSync{Node: site.Node{Role: site.Store, Index: 10 + k, Host: "127.0.0.1", Port: 1 + 4*k}, Vacancy: nodeapi.SeemsNew}
			if k == foreign {
				report.Vacancy, report.Ledger = "", "another"
			}
			if orders, err := shared.StoreSync(t.Context(), report); orders.Format == (k == foreign) || errors.Is(err, rpc.ErrConflict) != (k == foreign) {
				t.Errorf("disk %d is told %+v, %v", k, orders, err)
			}
		})
	}
	calls.Wait()
}

func TestAFollowerNamesEveryStoreOfABatchThatItTurnsAway(t *testing.T) {
	var turnedAway callers
	turnedAway.note([]byte(`[{"node": {"role": "store", "index": 1}}, {"node": {"role": "store", "index": 2}}]`))
	if !turnedAway.names["store-1"] || !turnedAway.names["store-2"] || len(turnedAway.names) != 2 {
		t.Errorf("it names %v", turnedAway.names)
	}
}
