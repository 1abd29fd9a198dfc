package api

import "context"

// CallRevoke is described at Client.Revoke.
var CallRevoke = Call[Revocation, []string]{"/v1/users/revoke", ForOperators}

// Revocation shuts a user out, or lets one back in.
type Revocation struct {
	User    string `json:"user"`
	Revoked bool   `json:"revoked"`
}

// Revoke applies to every certificate in the user's name, and returns all the
// revoked names. Control follows it at once, and other nodes with their next orders.
func (c *Client) Revoke(ctx context.Context, request Revocation) ([]string, error) {
	return command(ctx, c, CallRevoke, request, 0)
}
