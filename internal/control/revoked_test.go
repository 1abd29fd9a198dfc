package control

import (
	"errors"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestAControlNodesPageCannotActForARevokedUser(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	must(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: c.site.Nodes[0], Revocations: &model.Revocations{Revoked: []string{"ada"}, RevokedAt: 5}}))
	c.want(c.node.Acknowledge(rpc.OnBehalfOf(ctx, "ada"), "none"), rpc.ErrForbidden)
	c.want(c.node.Acknowledge(rpc.OnBehalfOf(ctx, "bob"), "none"), rpc.ErrNotFound)
}

func TestOnlyANodeMayGiveUpTheStoresThatCouldKnowOfARevocation(t *testing.T) {
	d, lose := newDoor(t), userapi.Recover{LoseData: true}
	if err := d.checkMayRecover(caller{}, d.lg, lose); !errors.Is(err, rpc.ErrForbidden) {
		t.Errorf("with no store heard, a user gets %v", err)
	}
	if err := errors.Join(d.checkMayRecover(caller{isNode: true}, d.lg, lose), d.checkMayRecover(caller{}, d.lg, userapi.Recover{})); err != nil {
		t.Errorf("a node, or a plain recovery, gets %v", err)
	}
	hear := func(rackZero bool) {
		for _, store := range d.site.Of(site.Store) {
			if (store.Rack == 0) == rackZero {
				d.withRevocations(d.lg, &nodeapi.Heartbeat{Node: store}, nil, d.now)
			}
		}
	}
	hear(false)
	if err := d.checkMayRecover(caller{}, d.lg, lose); !errors.Is(err, rpc.ErrForbidden) {
		t.Errorf("with one rack unheard and the others empty, a user gets %v", err)
	}
	hear(true)
	if err := d.checkMayRecover(caller{}, d.lg, lose); err != nil {
		t.Errorf("with every rack heard, a user gets %v", err)
	}
}

func TestAnOldLedgersRevocationsAreUnprovedWhileTwoRacksAreUnheard(t *testing.T) {
	s, k := &site.Site{}, keepers{}
	for rack := range 3 {
		s.Nodes = append(s.Nodes, site.Node{Role: site.Store, Index: rack, Rack: rack})
	}
	k.hear(&nodeapi.Heartbeat{Node: s.Nodes[0], Revocations: &model.Revocations{}})
	unheard := k.racksUnheard(s)
	if k.hear(&nodeapi.Heartbeat{Node: s.Nodes[1]}); unheard != 2 || k.racksUnheard(s) != 1 {
		t.Errorf("%d racks are unheard, and then %d", unheard, k.racksUnheard(s))
	}
}

func TestAnOldBackupTakesNoUsersCommandUntilAStoreVouchesForItsList(t *testing.T) {
	t.Parallel()
	c, ctx := newCluster(t), t.Context()
	c.startRun()
	c.storesHeld.Lock()
	defer c.storesHeld.Unlock()
	for _, n := range c.site.Of(site.Store) { // the ledger waits only for stores whose process it has on record
		must(c.node.StoreSync(ctx, nodeapi.StoreSync{Node: n, Boot: 7}))
	}
	must(c.operator.History(ctx)) // which answers once that is committed
	backup := must(c.store.Load(ctx, "\xff"))
	first := c.servers[2].leader.Load()
	c.store.mu.Lock()
	c.store.refuse = func(map[string][]byte) bool { c.store.records = maps.Clone(backup); return true }
	c.store.mu.Unlock()
	first.commitWanted.Ask()
	for c.servers[1].leader.Load() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	beat := func(n site.Node, trustsList bool) {
		must(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: n, Revocations: &model.Revocations{}, TrustsList: trustsList}))
	}
	beat(c.site.Of(site.Readout)[0], false)
	beat(c.site.Of(site.Store)[0], false)
	page := nodeapi.NewClient(c.site, must(credentials.Load(c.site.Credentials, credentials.Node)), c.site.Of(site.Control)[0])
	defer page.Close()

	_, refusal := c.operator.Status(ctx)
	c.want(c.operator.Acknowledge(ctx, "none"), rpc.ErrNotReady)
	c.want(page.Acknowledge(rpc.OnBehalfOf(ctx, "ada"), "none"), rpc.ErrNotReady)
	c.want(c.node.Acknowledge(ctx, "none"), rpc.ErrNotFound)
	var asking sync.WaitGroup // each refusal takes a while
	for name, ask := range map[string]func() error{
		"history": func() error { _, err := c.operator.History(ctx); return err },
		"notes":   func() error { _, err := c.operator.Notes(ctx, "any"); return err },
		"menus":   func() error { _, err := c.operator.Menus(ctx); return err },
		"counts":  func() error { _, err := c.operator.Histograms(ctx, userapi.HistogramQuery{Run: 1}); return err },
		"menu":    func() error { _, err := c.operator.Menu(ctx, ""); return err },
	} {
		asking.Go(func() {
			if err := ask(); !errors.Is(err, rpc.ErrNotReady) || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("a user who may be revoked asks for the %s, and gets %v", name, err)
			}
		})
	}
	asking.Wait()
	if changes := must(c.operator.Past(ctx, 0)).Changes; len(changes) > 0 {
		t.Errorf("a user who may be revoked gets the history with the trends: %+v", changes)
	}
	beat(c.site.Of(site.Store)[0], true)
	if len(must(c.operator.Past(ctx, 0)).Changes) == 0 {
		t.Error("the trends still lack the history")
	}
	c.want(c.operator.Acknowledge(ctx, "none"), rpc.ErrNotFound)
	openbug.Expect(t, refusal == nil, "L14: control shows its status by an old backup's list of revoked users")
}
