package nodeapi

import (
	"context"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// Revoked returns the list, or nil while the leader is not yet sure of it. It answers a node that control refuses too.
func (c *Client) Revoked(ctx context.Context) (*model.Revocations, error) {
	return c.revoked.Do(ctx, c.conn, CallRevoked, rpc.None{})
}
