package node

import (
	"context"
	"errors"
	"sync"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
)

// Dial opens a data link to another node. The link is closed when ctx ends.
//
// If control's site file has a readout at another address than this node's file, either file may be the outdated one.
// Dial then tries the two addresses in turn, from one call to the next, and stays with the one that works. Trying a
// wrong address is safe, because a node refuses every link that is meant for another.
func (e Env) Dial(ctx context.Context, to site.Node, hello wire.Hello) (*link.Socket, error) {
	addr := e.peers.address(to)
	hello.To = to.Name()
	conn, err := wire.Dial(ctx, e.Node, addr, e.Credentials.DataKey, hello)
	if news := e.peers.note(to, addr, err); news {
		e.Log.Error("another node answers at this address, so a site file or a host's name is out of date", "address", addr, "error", err)
	}
	return conn, err
}

// peers remembers at which addresses a node has found the others. A nil *peers takes every address as it is given.
type peers struct {
	readouts []site.Node // as this node's site file has them

	mu        sync.Mutex
	byControl []string        // the readouts' addresses in control's site file, by index
	ownFailed map[int]bool    // the readouts for which control's address is the one to try
	mistaken  map[string]bool // the names for which another node has answered since the last good link
}

func newPeers(s *site.Site) *peers {
	return &peers{readouts: s.Of(site.Readout), ownFailed: map[int]bool{}, mistaken: map[string]bool{}}
}

// learn takes the readouts' addresses from control's orders.
func (p *peers) learn(addrs []string) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byControl = addrs
}

// fromOwnFile reports whether a node is a readout whose address comes from this node's site file, and not from orders.
func (p *peers) fromOwnFile(n site.Node) bool {
	return n.Role == site.Readout && n.Index < len(p.readouts) && p.readouts[n.Index].SameAddress(n)
}

// address is where to try a node next.
func (p *peers) address(to site.Node) string {
	if p == nil {
		return to.DataAddr()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.fromOwnFile(to) && p.ownFailed[to.Index] && to.Index < len(p.byControl) {
		return p.byControl[to.Index]
	}
	return to.DataAddr()
}

// note records how a dial ended. It reports whether this is the first time that the wrong node has answered.
func (p *peers) note(to site.Node, addr string, err error) (news bool) {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		delete(p.mistaken, to.Name())
		return false
	}
	if p.fromOwnFile(to) {
		p.ownFailed[to.Index] = addr == to.DataAddr()
	}
	if _, wrong := errors.AsType[wire.WrongPeerError](err); wrong && !p.mistaken[to.Name()] {
		p.mistaken[to.Name()] = true
		return true
	}
	return false
}
