package quorum

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// Whereabouts lists the members, each at the address that holds its seat. That may be newer than this member's site file.
func (m *Member) Whereabouts() []site.Node {
	members := slices.Clone(m.members)
	for i, listed := range members {
		s := &m.seats[listed.Index]
		s.mu.Lock()
		host, port := splitAddress(s.addr)
		s.mu.Unlock()
		if _, listedPort := splitAddress(listed.ExtraAddr()); port != 0 {
			members[i].Host, members[i].Port = host, listed.Port+port-listedPort
		}
	}
	return members
}

// addressOf is where to call a member. That is the address in this member's site file, unless a machine at another address
// holds the member's seat and answers there.
func (m *Member) addressOf(ctx context.Context, member site.Node) string {
	s, listed := &m.seats[member.Index], member.ExtraAddr()
	s.mu.Lock()
	holder := s.addr
	s.mu.Unlock()
	if holder == "" || holder == m.members[member.Index].ExtraAddr() {
		return listed
	}
	ctx, cancel := context.WithTimeout(ctx, rivalTimeout)
	defer cancel()
	if r, err := readReport(m.requestAt(ctx, http.MethodGet, member.Name(), holder+reportPath, http.Header{})); err != nil || r.Address != holder {
		return listed
	}
	return holder
}

// WatchReach keeps trying the other members while this one is in the quorum, and tells found whether each has answered.
func (m *Member) WatchReach(ctx context.Context, found func(member string, reached bool)) {
	for pace.Sleep(ctx, pulsePause) {
		for _, member := range m.members {
			if member != m.config.Node && m.InQuorum() {
				limited, cancel := context.WithTimeout(ctx, surveyTimeout)
				_, err := readReport(m.requestAt(limited, http.MethodGet, member.Name(), member.ExtraAddr()+reportPath, m.signature()))
				cancel()
				found(member.Name(), err == nil)
			}
		}
	}
}

// splitAddress gives the port 0 for what is no address.
func splitAddress(addr string) (host string, port int) {
	host, digits, _ := net.SplitHostPort(addr)
	port, _ = strconv.Atoi(digits)
	return host, port
}
