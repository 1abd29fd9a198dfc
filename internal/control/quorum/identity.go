package quorum

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// identity is how raft knows a cluster and its members. It is fixed when the
// cluster is founded, and a member with an empty disk learns it from the others.
// Addresses are no part of it: those come from the site file, at every start.
type identity struct {
	Cluster uint64            `json:"cluster"`
	Members map[string]uint64 `json:"members"` // by name
}

// newIdentity is drawn at random, so that a disk from one founding is never taken for that of another.
func newIdentity(members []site.Node) *identity {
	id := &identity{Cluster: rand.Uint64() | 1, Members: map[string]uint64{}}
	for i, n := range members {
		id.Members[n.Name()] = id.Cluster>>16<<8 + uint64(i) + 1
	}
	return id
}

// differs reports whether two identities are known to come from different foundings.
func (id *identity) differs(other *identity) bool {
	return id != nil && other != nil && id.Cluster != other.Cluster
}

// fits refuses a site file that adds or drops members, which would change what a majority is.
func (id *identity) fits(members []site.Node) error {
	if len(id.Members) != len(members) {
		return fmt.Errorf("the ledger has %d control nodes and the site file %d: they can move, but their number is fixed", len(id.Members), len(members))
	}
	return nil
}

// resolveTimeout is how long a start waits for the members' addresses.
const resolveTimeout = 3 * time.Second

// peerURLs is where the members are now. Names are resolved here where they can
// be, since one silent name server would outlast each of etcd's dials.
func peerURLs(ctx context.Context, members []site.Node) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	urls := map[string]string{}
	for _, n := range members {
		host, port, _ := net.SplitHostPort(n.ExtraAddr())
		if addr, err := link.Resolve(ctx, host); err == nil {
			host = addr.String()
		}
		urls[n.Name()] = (&url.URL{Scheme: "https", Host: net.JoinHostPort(host, port)}).String()
	}
	return urls
}

// writeMembers puts the members' present addresses in a stopped member's own
// database. etcd's way to change one needs a quorum, which a move may have cost.
func writeMembers(c config.ServerConfig, id identity, urls map[string]string) error {
	db := backend.NewDefaultBackend(c.Logger, c.BackendPath())
	store := schema.NewMembershipBackend(c.Logger, db)
	store.MustCreateBackendBuckets()
	for name, member := range id.Members {
		store.MustSaveMemberToBackend(&membership.Member{
			ID: types.ID(member), Attributes: membership.Attributes{Name: name},
			RaftAttributes: membership.RaftAttributes{PeerURLs: []string{urls[name]}},
		})
	}
	return db.Close()
}
