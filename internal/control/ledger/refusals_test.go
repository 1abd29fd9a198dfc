package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func (r *rig) writesTo(store int) bool {
	return slices.ContainsFunc(r.Orders().Stores, func(n site.Node) bool { return n.Index == store })
}

func TestAStoreInAnotherRackCountsForNoCopyUntilThatIsSettled(t *testing.T) {
	r := newRig(t, 1)
	id := r.park(span(0, blockIDs), 0, 1)
	r.pass(time.Second)
	moved := r.disks[1]
	moved.node.Rack, moved.silent = 0, true
	if _, err := r.StoreSync(nodeapi.StoreSync{Node: moved.node, Ledger: "test"}, r.clock); !errors.Is(err, rpc.ErrConflict) {
		t.Fatalf("the store is told %v", err)
	}
	if _, err := r.CheckStore(&nodeapi.Heartbeat{Node: moved.node}); err == nil || r.writesTo(1) {
		t.Errorf("its heartbeat is told %v, and the writers %v", err, r.Orders().Stores)
	}
	if r.pass(2 * time.Second); len(r.holders(id)) != 3 {
		t.Errorf("the segment is on %v, and needs a copy in a second rack", r.holders(id))
	}
	moved.node.Rack, moved.silent = 1, false
	if r.pass(time.Second); !r.writesTo(1) {
		t.Error("back in its rack, the store gets no writes")
	}
}

func TestAStoreOfAnotherLedgerNeverJoinsOrStandsForAMember(t *testing.T) {
	r := newRig(t, 1)
	for _, index := range []int{2, 9} {
		node := site.Node{Role: site.Store, Index: index, Host: "elsewhere", Port: index}
		_, err := r.StoreSync(nodeapi.StoreSync{Node: node, Ledger: "another"}, r.clock)
		if own, beatErr := r.CheckStore(&nodeapi.Heartbeat{Node: node, Ledger: "another"}); err == nil || beatErr == nil || own {
			t.Errorf("%s is told %v and %v, and is the member: %v", node.Name(), err, beatErr, own)
		}
	}
	if !r.writesTo(2) || r.writesTo(9) || !slices.Equal(r.Foreign(), []string{"store-2", "store-9"}) {
		t.Errorf("writers are told %v, and %v are named", r.Orders().Stores, r.Foreign())
	}
	if r.pass(2 * tracker.SilentAfter); len(r.Foreign()) > 0 {
		t.Errorf("%v are still named after they were switched off", r.Foreign())
	}
}

func TestALedgerTakesBackRevocationsThatItHasLost(t *testing.T) {
	r := newRig(t, 1)
	_, err := r.Revoke("op", userapi.Revocation{User: "ann", Revoked: true}, r.clock)
	r.must(err)
	later := model.Revocations{Revoked: []string{"bob"}, RevokedAt: r.Orders().RevokedAt + 1e9}
	r.HearRevocations(later, r.clock)
	if got := r.Orders().Revocations; !slices.Equal(got.Revoked, []string{"ann", "bob"}) || !later.Behind(got) {
		t.Fatalf("the orders have %+v", got)
	}
	_, err = r.Revoke("op", userapi.Revocation{User: "bob"}, r.clock)
	r.must(err)
	if r.HearRevocations(later, r.clock); !slices.Equal(r.Orders().Revoked, []string{"ann"}) {
		t.Errorf("a node's old list undoes a restore: %v", r.Orders().Revoked)
	}
}

func TestOneMachineNeverJoinsAsTwoRacks(t *testing.T) {
	r := newRig(t, 1)
	for i, c := range []struct {
		rack    int
		refused bool
	}{{1, false}, {2, true}, {1, false}} {
		node := site.Node{Role: site.Store, Index: 10 + i, Host: "new", Port: 100 + 4*i, Rack: c.rack}
		if _, err := r.StoreSync(nodeapi.StoreSync{Node: node}, r.clock); (err != nil) != c.refused {
			t.Errorf("%+v is told %v", node, err)
		}
	}
}
