package control

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

func TestAControlNodesPageCannotActForARevokedUser(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	must(c.node.Heartbeat(ctx, nodeapi.Heartbeat{Node: c.site.Nodes[0], Revocations: &model.Revocations{Revoked: []string{"ada"}, RevokedAt: 5}}))
	c.want(c.node.Acknowledge(rpc.OnBehalfOf(ctx, "ada"), "none"), rpc.ErrForbidden)
	c.want(c.node.Acknowledge(rpc.OnBehalfOf(ctx, "bob"), "none"), rpc.ErrNotFound)
}
