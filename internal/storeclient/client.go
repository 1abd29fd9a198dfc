// Package storeclient writes segments to pairs of stores, and reads them back. Its invariant is that a write is
// confirmed only once it is synced on two stores in different racks. It never asks control: on any trouble it goes to
// other stores by itself.
package storeclient

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// redial is how long a dial may go unanswered before another is started beside it. The kernel's own retries start
	// at a second, which is too late after a partition has healed.
	redial = 300 * time.Millisecond
	// answerTimeout is how long a read or a Put waits for a store's next step.
	answerTimeout = 3 * time.Second
	// doubtFor is how long a store is tried last, after it has failed a read or a Put.
	doubtFor = 10 * time.Second
	// An idle connection is kept only briefly, since a partition may have killed it.
	maxIdle, idleFor = 8, 5 * time.Second
)

// Config is what a Client needs.
type Config struct {
	Dial   Dialer
	Stores []site.Node // that take writes
	// Admit, if set, is called before each piece of a read is asked for, and done
	// when it has arrived, so that reads stay inside a builder's window.
	Admit func(ctx context.Context, bytes int) (done func(), err error)
	// PieceBytes, if set, bounds a piece.
	PieceBytes func() int
	// ForRepair means that its reads may use the share of a disk that is reserved for repair.
	ForRepair bool
	Metrics   *telemetry.Set
	Clock     pace.Clock // by default the system's
}

// ForNode is the Config of a node of the cluster, which uses data links.
func ForNode(env node.Env) Config {
	dial := func(ctx context.Context, store site.Node) (net.Conn, error) {
		conn, err := link.Dial(ctx, env.Node, store.DataAddr(), env.Credentials.DataKey)
		if err != nil {
			return nil, err
		}
		return link.NewSocket(conn), nil
	}
	return Config{Dial: Dialer(dial).Redial, Stores: env.Site.Of(site.Store), Metrics: env.Metrics}
}

// ForCopies is ForNode for a store's own reads. A store has no builder's window to keep its reads from overrunning its
// switch port, so it reads in pieces of a few packets.
func ForCopies(env node.Env) Config {
	const pieceSegments = 10
	config := ForNode(env)
	config.ForRepair = true
	var segmentBytes atomic.Int64 // of the newest connection
	dial := config.Dial
	config.Dial = func(ctx context.Context, store site.Node) (net.Conn, error) {
		conn, err := dial(ctx, store)
		if socket, ok := conn.(*link.Socket); ok {
			segmentBytes.Store(int64(socket.Path().SegmentBytes))
		}
		return conn, err
	}
	config.PieceBytes = func() int { return pieceSegments * int(segmentBytes.Load()) }
	return config
}

// ForReader is a user's Client, which uses TLS. It can only read, except that an operator's can store releases.
func ForReader(s *site.Site, creds *credentials.Set) *Client {
	dial := func(ctx context.Context, store site.Node) (net.Conn, error) {
		return link.DialTLS(ctx, site.Node{}, store.TLSAddr(), creds.ClientTLS())
	}
	return New(Config{Dial: Dialer(dial).Redial, Stores: s.Of(site.Store)})
}

// Client is safe for concurrent use.
type Client struct {
	config Config

	mu       sync.Mutex
	closed   bool
	writable []site.Node // replaced, never modified
	drained  []int       // the indexes of those that are about to be stopped; likewise never modified
	version  int         // of writable and drained
	ledger   string      // the ID of the ledger whose stores they are, once it is known
	peers    map[string]*peer
	lookUp   func(context.Context) error
	lookedUp time.Time
}

// peer is any store that the client has been told of. It can be read from even if it takes no writes.
type peer struct {
	node      site.Node
	failedAt  time.Time
	freeBytes int64   // on its disk at the last Put, or 0 if there has been none
	idle      []*conn // newest last
}

// New returns a client. It connects to nothing until it is used.
func New(config Config) *Client {
	config.Clock = cmp.Or(config.Clock, pace.System)
	c := &Client{config: config, peers: make(map[string]*peer)}
	c.SetStores(config.Stores)
	return c
}

// SetStores replaces the stores that take writes. Those left out can still be read.
func (c *Client) SetStores(stores []site.Node) {
	c.Know(stores)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Equal(stores, c.writable) {
		c.writable = slices.Clone(stores)
		c.version++
	}
}

// SetDrained names the stores, by index, that are to get writes only if no others will do.
func (c *Client) SetDrained(stores []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Equal(stores, c.drained) {
		c.drained = slices.Clone(stores)
		c.version++
	}
}

func (c *Client) drainedStores() []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.drained
}

// SetLedger has writes go only to the stores of this ledger. An empty ID changes nothing.
func (c *Client) SetLedger(id string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ledger = cmp.Or(id, c.ledger)
}

func (c *Client) addressee(store site.Node) storewire.Addressee {
	c.mu.Lock()
	defer c.mu.Unlock()
	return storewire.AddresseeOf(store, c.ledger)
}

// SetLookUp gives the client a way to learn of stores that have joined or moved. It calls lookUp, which is to call Know
// or SetStores, when a read needs a store that it cannot find.
func (c *Client) SetLookUp(lookUp func(context.Context) error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookUp = lookUp
}

// Know adds stores that can be read from, such as those being retired.
func (c *Client) Know(stores []site.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range stores {
		if p := c.peers[n.Name()]; p == nil {
			c.peers[n.Name()] = &peer{node: n}
		} else if p.node != n {
			p.node = n
			p.dropIdle()
		}
	}
}

func (c *Client) stores() (writable []site.Node, version int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writable, c.version
}

// Close drops idle connections. Writers are closed separately.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for _, p := range c.peers {
		p.dropIdle()
	}
}

func (p *peer) dropIdle() {
	for _, idle := range p.idle {
		idle.close()
	}
	p.idle = nil
}

// doubt notes that a store failed a read or a Put.
func (c *Client) doubt(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.peers[name]; p != nil {
		p.failedAt = c.config.Clock.Now()
		p.dropIdle()
	}
}

// doubtedLast returns the names in the same order, except that the stores which have failed lately, or are drained, come last.
func (c *Client) doubtedLast(names []string) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	var sound, doubted []string
	for _, name := range names {
		if p := c.peers[name]; p == nil || c.config.Clock.Now().Sub(p.failedAt) < doubtFor || slices.Contains(c.drained, p.node.Index) {
			doubted = append(doubted, name)
		} else {
			sound = append(sound, name)
		}
	}
	return append(sound, doubted...)
}

// conn is a connection to a store.
type conn struct {
	storewire.Conn
	socket net.Conn
	store  site.Node
	clock  pace.Clock
	usedAt time.Time // zero until it has been idle
}

func (c *conn) close() { _ = c.socket.Close() } // no unconfirmed data depends on it

// allow sets a deadline for the next step. An error can be ignored, since the step then fails too.
func (c *conn) allow(d time.Duration) { _ = c.socket.SetDeadline(c.clock.Now().Add(d)) }

// borrow returns a connection to a store, which it looks up if need be.
func (c *Client) borrow(ctx context.Context, name string) (*conn, error) {
	c.mu.Lock()
	tried := c.address(name)
	c.mu.Unlock()
	store, err := c.connect(ctx, name)
	if err != nil && c.lookAgain(ctx, name, tried) {
		return c.connect(ctx, name)
	}
	return store, err
}

// lookAgain looks the stores up, and reports whether this one now has another address than the one that was tried. A known
// store that fails is usually just down, so it is looked up only now and then.
func (c *Client) lookAgain(ctx context.Context, name string, tried site.Node) bool {
	c.mu.Lock()
	lookUp, was := c.lookUp, c.address(name)
	due := lookUp != nil && was == tried && (was == site.Node{} || c.config.Clock.Now().Sub(c.lookedUp) > doubtFor)
	if due {
		c.lookedUp = c.config.Clock.Now()
	}
	c.mu.Unlock()
	if !due {
		return was != tried
	}
	if (was != site.Node{}) { // another copy may do, so control is not waited for long
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, answerTimeout/3)
		defer cancel()
	}
	err := lookUp(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	return err == nil && c.address(name) != was
}

// address is zero for a store that is not known. The caller holds the lock.
func (c *Client) address(name string) (store site.Node) {
	if p := c.peers[name]; p != nil {
		store = p.node
	}
	return store
}

// connect returns an idle connection to a store, or a new one.
func (c *Client) connect(ctx context.Context, name string) (*conn, error) {
	c.mu.Lock()
	p := c.peers[name]
	if p == nil {
		c.mu.Unlock()
		return nil, fmt.Errorf("the address of %q is not known", name)
	}
	if last := len(p.idle) - 1; last >= 0 && c.config.Clock.Now().Sub(p.idle[last].usedAt) < idleFor {
		idle := p.idle[last]
		p.idle = p.idle[:last]
		c.mu.Unlock()
		return idle, nil
	}
	p.dropIdle()
	store := p.node
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	return c.dial(ctx, store)
}

func (c *Client) giveBack(idle *conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.peers[idle.store.Name()]; !c.closed && len(p.idle) < maxIdle && p.node == idle.store {
		idle.usedAt = c.config.Clock.Now()
		p.idle = append(p.idle, idle)
	} else {
		idle.close()
	}
}

func (c *Client) dial(ctx context.Context, store site.Node) (*conn, error) {
	socket, err := c.config.Dial(ctx, store)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: storewire.Conn{Stream: socket}, socket: socket, store: store, clock: c.config.Clock}, nil
}

// Dialer connects to a store.
type Dialer func(ctx context.Context, store site.Node) (net.Conn, error)

// Redial dials a store, starts a further attempt whenever none has been answered for a while, and returns the first
// outcome.
func (dial Dialer) Redial(ctx context.Context, store site.Node) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		socket net.Conn
		err    error
	}
	first := make(chan outcome)
	attempt := func() {
		socket, err := dial(ctx, store)
		select {
		case first <- outcome{socket, err}:
		case <-ctx.Done():
			if err == nil {
				_ = socket.Close() // another attempt won
			}
		}
	}
	again := time.NewTicker(redial)
	defer again.Stop()
	for {
		go attempt()
		select {
		case <-again.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		case o := <-first:
			return o.socket, o.err
		}
	}
}
