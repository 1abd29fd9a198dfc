// Package userapi defines the calls that people and their tools make to control, such as listing a run's blocks,
// starting a run or switching the menu. It has each call's request and reply, and a Client with a method for each call.
// The same calls are described for other languages in docs/api.md.
//
// Users name runs, so requests carry an ids.Run. Control looks up the fill to which a run belongs.
package userapi

import (
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

// Client makes users' calls to whichever control member leads. See [rpc.Client] for how it retries.
// A Client is safe for concurrent use.
type Client struct{ conn *rpc.Client }

// NewClient returns a user's client of the site's control nodes.
func NewClient(s *site.Site, creds *credentials.Set) *Client {
	return ClientOn(rpc.NewClient(s, creds, site.Node{}))
}

// ClientOn returns a Client that makes its calls through conn, which other clients may share.
func ClientOn(conn *rpc.Client) *Client { return &Client{conn} }

// Close drops the connections that no call is using.
func (c *Client) Close() { c.conn.Close() }
