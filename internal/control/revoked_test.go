package control

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

func TestAControlNodesPageCannotActForARevokedUser(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	must(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: c.site.Nodes[0], Revocations: &model.Revocations{Revoked: []string{"ada"}, RevokedAt: 5}}))
	c.want(c.node.Acknowledge(rpc.OnBehalfOf(ctx, "ada"), "none"), rpc.ErrForbidden)
	c.want(c.node.Acknowledge(rpc.OnBehalfOf(ctx, "bob"), "none"), rpc.ErrNotFound)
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
