package quorum

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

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

// newIdentity is the same on all the members that found a cluster together.
func newIdentity(members []site.Node) (identity, error) {
	peers := types.URLsMap{}
	for _, n := range members {
		peers[n.Name()] = types.URLs{url.URL{Scheme: "https", Host: n.ExtraAddr()}}
	}
	cluster, err := membership.NewClusterFromURLsMap(zap.NewNop(), "kestrel", peers)
	if err != nil {
		return identity{}, err
	}
	id := identity{Cluster: uint64(cluster.ID()), Members: map[string]uint64{}}
	for _, member := range cluster.Members() {
		id.Members[member.Name] = uint64(member.ID)
	}
	return id, nil
}

// fits refuses a site file that adds or drops members, which would change what a majority is.
func (id identity) fits(members []site.Node) error {
	if len(id.Members) != len(members) {
		return fmt.Errorf("the ledger has %d control nodes and the site file %d: they can move, but their number is fixed", len(id.Members), len(members))
	}
	return nil
}

// readMembers reads the members' IDs from a database, without changing it.
func readMembers(path string) (ids map[string]uint64, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if p := recover(); p != nil { // bolt panics on damaged pages
			err = fmt.Errorf("%s: %v", path, p)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Minute})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the database is missing: %w", err)
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = db.Close() }() // only read
	ids = map[string]uint64{}
	return ids, db.View(func(tx *bolt.Tx) error {
		return tx.Bucket(schema.Members.Name()).ForEach(func(_, record []byte) error {
			var member membership.Member
			err := json.Unmarshal(record, &member)
			ids[member.Name] = uint64(member.ID)
			return err
		})
	})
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
