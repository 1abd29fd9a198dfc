package rpc

import (
	"sync"

	"valmont.example/kestrel/internal/site"
)

// LeaderAddressHeader comes with LeaderHeader. It is that member's host and port
// in the answering member's site file, which may be newer than the caller's, or older.
const LeaderAddressHeader = "Kestrel-Leader-Address"

// addresses lets a running node reach a control member that has moved since the node read its site file. A member with
// two known addresses is tried at each in turn.
type addresses struct {
	mu     sync.Mutex
	byName map[string][2]string // the one in use, and the other
}

func (a *addresses) of(member site.Node) string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if both, ok := a.byName[member.Name()]; ok {
		return both[0]
	}
	return member.TLSAddr()
}

// hear takes note of where another member believes the leader to be.
func (a *addresses) hear(members []site.Node, leader, addr string) {
	for _, member := range members {
		if member.Name() != leader || addr == "" || addr == member.TLSAddr() {
			continue
		}
		if inUse := a.of(member); inUse != addr {
			a.mu.Lock()
			if a.byName == nil {
				a.byName = map[string][2]string{}
			}
			a.byName[leader] = [2]string{inUse, addr}
			a.mu.Unlock()
		}
	}
}

// failed turns to a member's other address, unless another call has done so.
func (a *addresses) failed(member site.Node, addr string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if both := a.byName[member.Name()]; both[0] == addr {
		a.byName[member.Name()] = [2]string{both[1], both[0]}
	}
}
