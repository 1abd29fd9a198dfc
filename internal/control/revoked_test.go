package control

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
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
	served, unheard := k.wouldKnow(s, false), k.racksUnheard(s)
	if k.hear(&nodeapi.Heartbeat{Node: s.Nodes[1]}); unheard != 2 || k.racksUnheard(s) != 1 {
		t.Errorf("%d racks are unheard, and then %d", unheard, k.racksUnheard(s))
	}
	openbug.Expect(t, served, "L14: control serves users by an old backup's list, beside nodes that missed a revocation")
}
