package link

// Strangers and users may hold only a share of the process's descriptors, so that they never leave a node without one
// for its files or its peers. A control node has three ports, two of them for users, and no node has more.

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// maxGuests bounds the users' connections to one port, however many descriptors there are.
const maxGuests = 16_384

var spareDescriptors atomic.Uint64

// Spare says how many descriptors the node itself will never need. It counts for the listeners that are opened later.
func Spare(descriptors uint64) { spareDescriptors.Store(descriptors) }

// share is a part of the spare descriptors, and at most most.
func share(part uint64, most int) int {
	if spare := spareDescriptors.Load(); spare > 0 {
		return int(min(max(spare/part, 1), uint64(most)))
	}
	return most
}

// guests is the connections of one port's users, oldest first.
type guests struct {
	most int

	mu    sync.Mutex
	conns []*net.TCPConn
}

func newGuests() *guests { return &guests{most: share(4, maxGuests)} }

// add closes the oldest connection if there is no room for this one.
func (g *guests) add(conn *net.TCPConn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.conns) == g.most || len(g.conns) == cap(g.conns) {
		g.conns = slices.DeleteFunc(g.conns, isClosed)
	}
	if len(g.conns) == g.most {
		_ = g.conns[0].Close() // its user's next call dials again
		g.conns = slices.Delete(g.conns, 0, 1)
	}
	g.conns = append(g.conns, conn)
}

func isClosed(conn *net.TCPConn) bool {
	raw, err := conn.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
