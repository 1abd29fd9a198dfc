// Package nodeapi defines the calls that only nodes make to control: every node's heartbeat, the dispatcher's report of
// finished blocks, a store's report of its segments, and a farm node's leases on stage-two tasks. It has each call's
// request and reply, and a Client with a method for each call.
//
// Nodes know only fills, and not how users have divided a fill into runs. So these messages carry an ids.Fill.
package nodeapi

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

// Client makes a node's calls to whichever control member leads. See [rpc.Client] for how it retries.
// A Client is safe for concurrent use.
type Client struct {
	// A node may also make the users' calls, for example to fetch a menu. They share the node's connection.
	*userapi.Client
	conn                   *rpc.Client
	leaseWait, renewPeriod time.Duration

	// These are nil unless the client is shared by several stores.
	heartbeats *rpc.Batcher[Heartbeat, *model.Orders]
	syncs      *rpc.Batcher[StoreSync, StoreOrders]
	revoked    *rpc.Batcher[rpc.None, *RevokedList]
}

// NewClient returns a client of the site's control nodes. It connects from the address of the node from.
func NewClient(s *site.Site, creds *credentials.Set, from site.Node) *Client {
	conn := rpc.NewClient(s, creds, from)
	return &Client{Client: userapi.ClientOn(conn), conn: conn, leaseWait: LeaseWaitFor(len(s.Nodes)), renewPeriod: RenewPeriodFor(len(s.Nodes))}
}

// Silence is how long no leader has answered this client.
func (c *Client) Silence() time.Duration { return c.conn.Silence() }

// ShareAmongStores makes the client gather the calls that the stores of one process make at the same moment, and send
// them in one request. It must be called before any call is made. Those calls end when ctx does.
func (c *Client) ShareAmongStores(ctx context.Context, stores int) {
	c.heartbeats = rpc.NewBatcher[Heartbeat, *model.Orders](ctx, stores)
	c.syncs = rpc.NewBatcher[StoreSync, StoreOrders](ctx, stores)
	c.revoked = rpc.NewBatcher[rpc.None, *RevokedList](ctx, stores)
}

// Shared reports whether several stores use the client. They should then call at the same moments (pace.UntilBeat).
func (c *Client) Shared() bool { return c.syncs != nil }
