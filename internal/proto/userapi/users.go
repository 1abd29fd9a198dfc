package userapi

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// Revocation shuts a user out, or lets one back in.
type Revocation struct {
	User    string `json:"user"`
	Revoked bool   `json:"revoked"`
}

// Revoke applies to every certificate in the user's name, and returns all the
// revoked names. Control follows it at once, and it returns once no store can serve the user.
func (c *Client) Revoke(ctx context.Context, request Revocation) ([]string, error) {
	return rpc.CommandWithin(ctx, c.conn, CallRevoke, request, RevokeWait, model.TrustListFor+rpc.Patience)
}

// RevokeWait is how long a leader waits for the stores in one call of CallRevoke.
const RevokeWait = 10 * time.Second
