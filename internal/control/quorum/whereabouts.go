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

// WatchReach keeps trying the other members while this one is in the quorum, and tells found whether each has answered.
func (m *Member) WatchReach(ctx context.Context, found func(member string, reached bool)) {
	for pace.Sleep(ctx, pulsePause) {
		for _, member := range m.members {
			if member != m.config.Node && m.InQuorum() {
				limited, cancel := context.WithTimeout(ctx, surveyTimeout)
				_, err := readReport(m.request(limited, http.MethodGet, member, reportPath))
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
