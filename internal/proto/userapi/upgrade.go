package userapi

import (
	"context"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/siteversion"
)

// These are the calls of `kestrel upgrade`. Programs of any site version may make the first.
var (
	CallUpgrade       = rpc.Call[rpc.None, Upgrade]{Path: "/v1/upgrade", Access: rpc.ForReaders}
	CallFinishUpgrade = rpc.Call[FinishUpgrade, siteversion.Version]{Path: "/v1/upgrade/finish", Access: rpc.ForOperators}
)

// Upgrade says how far an upgrade has come.
type Upgrade struct {
	SiteVersion siteversion.Version `json:"site_version"`
	// Nodes has every node that is running, and every silent one that the site still counts on.
	Nodes []NodeProgram `json:"nodes"`
	// Menus has the versions of the menu in force, and of those that undecided events wait for.
	Menus []string `json:"menus"`
}

// NodeProgram says which program a node runs.
type NodeProgram struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Silent means that the node does not call control. Program and Speaks are then empty.
	Silent  bool              `json:"silent,omitempty"`
	Program string            `json:"program,omitempty"`
	Speaks  siteversion.Range `json:"speaks,omitzero"`
	// Extra means that another process holds the node's place, as it does while this one is a spare that stands by.
	Extra bool `json:"extra,omitempty"`
}

// Label names the node for an operator.
func (n NodeProgram) Label() string {
	if n.Extra {
		return n.Name + " at " + n.Address
	}
	return n.Name
}

// FinishUpgrade raises the site's version.
type FinishUpgrade struct {
	// To is the version that the caller means, so that a late repeat cannot finish the next upgrade.
	To siteversion.Version `json:"to"`
	// Without names the silent nodes that the upgrade is not to wait for.
	Without []string `json:"without,omitempty"`
}

func (FinishUpgrade) required() []string { return []string{"to"} }

// Upgrade returns the site's version, and the program of each node.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	return rpc.Command(ctx, c.conn, CallUpgrade, rpc.None{}, 0)
}

// FinishUpgrade raises the site's version, if every node speaks the new one. It returns the site's version.
func (c *Client) FinishUpgrade(ctx context.Context, request FinishUpgrade) (siteversion.Version, error) {
	return rpc.Command(ctx, c.conn, CallFinishUpgrade, request, 0)
}
