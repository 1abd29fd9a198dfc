// Package storetest runs real stores inside a test, on loopback and without control.
package storetest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Racks is how many racks the stores are dealt over.
const Racks = 3

// Cluster is some stores, which stop when the test ends.
type Cluster struct {
	Nodes []site.Node

	t       testing.TB
	dir     string
	configs []store.Config
	stops   []func()
	// credentials, once they are set, put the users' ports behind TLS.
	credentials *credentials.Set

	mu    sync.Mutex
	addrs map[port]string // of the stores that are running
}

type port struct {
	store int
	users bool
}

// Start starts n stores on temporary folders. Each adjust may change a store's Config.
func Start(t testing.TB, n int, adjust ...func(*store.Config)) *Cluster {
	c := &Cluster{t: t, dir: t.TempDir(), stops: make([]func(), n), addrs: make(map[port]string)}
	for i := range n {
		c.Nodes = append(c.Nodes, site.Node{Role: site.Store, Index: i, Host: "127.0.0.1", Rack: i % Racks})
	}
	for i, node := range c.Nodes {
		config := store.Config{
			Node: node, FS: disk.Folder(filepath.Join(c.dir, node.Name())), BufferBytes: 4 << 30,
			Ledger: noLedger{}, Peers: c.Client(), Metrics: telemetry.NewSet(), Log: slog.New(slog.DiscardHandler),
			ListStores: func(context.Context) ([]site.Node, error) { return c.Nodes, nil },
		}
		for _, change := range adjust {
			change(&config)
		}
		c.configs = append(c.configs, config)
		c.Restart(i)
		t.Cleanup(func() { c.Stop(i) })
	}
	return c
}

type noLedger struct{}

func (noLedger) StoreSync(context.Context, nodeapi.StoreSync) (nodeapi.StoreOrders, error) {
	return nodeapi.StoreOrders{}, rpc.ErrUnavailable
}

// Restart starts store i afresh on its disk, stopping it first if need be.
func (c *Cluster) Restart(i int) {
	c.Stop(i)
	c.configs[i].Boot++
	s, err := store.Open(c.configs[i])
	if err != nil {
		c.t.Fatal(err)
	}
	data, users := c.listen(port{i, false}), c.listen(port{i, true})
	if c.credentials != nil {
		users = c.credentials.Admitting(tls.NewListener(users, c.credentials.ServerTLS()))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.Serve(ctx, data, users) })
	c.stops[i] = func() { cancel(); running.Wait() }
}

func (c *Cluster) listen(p port) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addrs[p] = listener.Addr().String()
	return listener
}

// Stop stops store i, which seals its open segments.
func (c *Cluster) Stop(i int) {
	c.mu.Lock()
	delete(c.addrs, port{i, false})
	delete(c.addrs, port{i, true})
	c.mu.Unlock()
	if c.stops[i] != nil {
		c.stops[i]()
	}
}

// Config is that of a node's client.
func (c *Cluster) Config() storeclient.Config { return c.config(false) }

// UserConfig is that of a client on the read-only port.
func (c *Cluster) UserConfig() storeclient.Config { return c.config(true) }

func (c *Cluster) config(users bool) storeclient.Config {
	return storeclient.Config{Stores: c.Nodes, Dial: func(ctx context.Context, n site.Node) (net.Conn, error) {
		c.mu.Lock()
		addr, running := c.addrs[port{n.Index, users}]
		c.mu.Unlock()
		if !running {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}}
}

// Client is a new node's client, which is closed when the test ends.
func (c *Cluster) Client() *storeclient.Client {
	client := storeclient.New(c.Config())
	c.t.Cleanup(client.Close)
	return client
}

// Metrics is store i's, over all its starts.
func (c *Cluster) Metrics(i int) *telemetry.Set { return c.configs[i].Metrics }

// Sealed lists the segments on store i's disk.
func (c *Cluster) Sealed(i int) []segment.ID {
	var list []segment.ID
	for kind := segment.Buffer; kind.Valid(); kind++ {
		entries, err := c.configs[i].FS.List(kind.String())
		if err != nil {
			c.t.Fatal(err)
		}
		for _, e := range entries {
			if id, err := segment.ParseID(strings.TrimSuffix(e.Name, ".seg")); err == nil {
				list = append(list, id)
			}
		}
	}
	return list
}

// Path is the file of a segment on store i.
func (c *Cluster) Path(i int, id segment.ID) string {
	return filepath.Join(c.dir, c.Nodes[i].Name(), segfiles.Path(id))
}
