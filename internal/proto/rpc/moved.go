package rpc

import (
	"net/http"
	"strings"
	"sync"

	"valmont.example/kestrel/internal/site"
)

// LeaderAddressHeader comes with LeaderHeader. It is that member's host and port, as far as the answering member knows.
const LeaderAddressHeader = "Kestrel-Leader-Address"

// MembersHeader is in every reply, once for each control member, as NAME=HOST:PORT. So a caller learns of a move while
// the members that it knows still answer.
const MembersHeader = "Kestrel-Members"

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

// hearAll takes note of the addresses in a reply.
func (a *addresses) hearAll(members []site.Node, reply http.Header) {
	a.hear(members, reply.Get(LeaderHeader), reply.Get(LeaderAddressHeader))
	for _, entry := range reply.Values(MembersHeader) {
		name, addr, _ := strings.Cut(entry, "=")
		a.hear(members, name, addr)
	}
}

// hear takes note of where one member believes another to be.
func (a *addresses) hear(members []site.Node, name, addr string) {
	for _, member := range members {
		if member.Name() != name || addr == "" || addr == member.TLSAddr() {
			continue
		}
		if inUse := a.of(member); inUse != addr {
			a.mu.Lock()
			if a.byName == nil {
				a.byName = map[string][2]string{}
			}
			a.byName[name] = [2]string{inUse, addr}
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
