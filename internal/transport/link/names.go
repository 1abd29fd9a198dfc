package link

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// refreshAfter is the age at which using an address has it looked up again, in the background.
	refreshAfter = 5 * time.Second
	retryAfter   = 500 * time.Millisecond // for a name that has no address yet
	// nextServerAfter is how long one name server has before the next is asked too.
	// The system's resolver would wait 5 s, which is longer than a readout's memory lasts.
	nextServerAfter = 200 * time.Millisecond
	lookupTimeout   = 10 * time.Second
	failureShown    = 30 * time.Second
)

// names keeps name servers out of the data's path: once a host has an address, a
// dial never waits for them, and their failure never takes the address away.
type names struct {
	resolvers func() []*net.Resolver // in the order to ask them
	failedAt  atomic.Int64           // Unix second
	loggedAt  atomic.Int64           // Unix minute

	mu    sync.Mutex
	hosts map[string]*host
}

type host struct {
	addr    netip.Addr
	err     error
	due     time.Time
	pending chan struct{} // closed when the lookup in progress ends
}

var system = &names{resolvers: func() []*net.Resolver {
	conf, _ := os.ReadFile("/etc/resolv.conf") // without it there is no second server to ask
	resolvers := []*net.Resolver{net.DefaultResolver}
	for _, server := range spareServers(string(conf)) {
		resolvers = append(resolvers, resolverAt(server))
	}
	return resolvers
}}

// spareServers is the name servers after the first, which the system's resolver asks.
func spareServers(resolvConf string) (servers []string) {
	for line := range strings.Lines(resolvConf) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[0] == "nameserver" {
			servers = append(servers, net.JoinHostPort(fields[1], "53"))
		}
	}
	return servers[min(1, len(servers)):]
}

func resolverAt(server string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server)
	}}
}

// Resolve gives a host's address. Of several it takes the lowest, IPv4 before
// IPv6, so that a node and its callers choose alike.
func Resolve(ctx context.Context, name string) (netip.Addr, error) { return system.resolve(ctx, name) }

// LookupsFailing reports whether a name has lately had no answer from any server.
func LookupsFailing() bool {
	return time.Since(time.Unix(system.failedAt.Load(), 0)) < failureShown
}

// resolveAddr puts the address in place of the host in host:port.
func resolveAddr(ctx context.Context, addr string) (string, error) {
	name, port, err := net.SplitHostPort(addr)
	if err != nil {
		return "", err
	}
	ip, err := Resolve(ctx, name)
	return net.JoinHostPort(ip.String(), port), err
}

func (n *names) resolve(ctx context.Context, name string) (netip.Addr, error) {
	if addr, err := netip.ParseAddr(name); err == nil {
		return addr, nil
	}
	h := n.known(name)
	if !h.addr.IsValid() && h.pending != nil {
		select {
		case <-h.pending:
			h = n.known(name)
		case <-ctx.Done():
			return netip.Addr{}, fmt.Errorf("DNS has not answered for %s: %w", name, ctx.Err())
		}
	}
	if h.addr.IsValid() {
		return h.addr, nil
	}
	return netip.Addr{}, fmt.Errorf("DNS gives no address for %s: %w", name, h.err)
}

// known returns what is known of a host, and starts a lookup if one is due. The
// lookup outlives its caller, whose next try then finds the answer.
func (n *names) known(name string) host {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.hosts == nil {
		n.hosts = map[string]*host{}
	}
	if n.hosts[name] == nil {
		n.hosts[name] = &host{}
	}
	h := n.hosts[name]
	if h.pending == nil && !time.Now().Before(h.due) {
		h.pending = make(chan struct{})
		go n.refresh(name, h)
	}
	return *h
}

func (n *names) refresh(name string, h *host) {
	addr, err := n.lookUp(name)
	if err != nil {
		n.failedAt.Store(time.Now().Unix())
		n.warn("DNS gives no address; any earlier one stays in use", "host", name, "err", err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if h.err = err; err == nil {
		h.addr = addr
	}
	if h.due = time.Now().Add(retryAfter); h.addr.IsValid() {
		h.due = time.Now().Add(refreshAfter)
	}
	close(h.pending)
	h.pending = nil
}

// lookUp takes the first address that any resolver gives.
func (n *names) lookUp(name string) (netip.Addr, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	type answer struct {
		place int
		addrs []netip.Addr
		err   error
	}
	resolvers := n.resolvers()
	answers := make(chan answer, len(resolvers))
	for place, r := range resolvers {
		defer time.AfterFunc(time.Duration(place)*nextServerAfter, func() {
			addrs, err := r.LookupNetIP(ctx, "ip", name)
			answers <- answer{place, addrs, err}
		}).Stop()
	}
	var failures error
	for range resolvers {
		a := <-answers
		if a.err != nil {
			failures = errors.Join(failures, a.err)
			continue
		}
		if a.place > 0 {
			n.warn("DNS: the first name server is not answering, and a later one is", "host", name)
		}
		for i, addr := range a.addrs {
			a.addrs[i] = addr.Unmap()
		}
		return slices.MinFunc(a.addrs, netip.Addr.Compare), nil
	}
	return netip.Addr{}, failures
}

// warn logs at most once a minute, since a site has thousands of names.
func (n *names) warn(message string, args ...any) {
	if minute := time.Now().Unix() / 60; n.loggedAt.Swap(minute) != minute {
		slog.Warn(message, args...)
	}
}
