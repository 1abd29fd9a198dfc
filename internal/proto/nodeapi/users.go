package nodeapi

import (
	"context"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// RevokedList is the leader's list of revoked users.
type RevokedList struct {
	model.Revocations
	// Unproved means that too many stores are unheard, so that an old ledger could lack a name with no sign of it.
	Unproved bool `json:"unproved,omitempty"`
}

// Revoked returns the list, or nil while the leader is not yet sure of it. It answers a node that control refuses too.
func (c *Client) Revoked(ctx context.Context) (*RevokedList, error) {
	return c.revoked.Do(ctx, c.conn, CallRevoked, rpc.None{})
}
