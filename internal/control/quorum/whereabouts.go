package quorum

import (
	"net"
	"slices"
	"strconv"

	"valmont.example/kestrel/internal/site"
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

// splitAddress gives the port 0 for what is no address.
func splitAddress(addr string) (host string, port int) {
	host, digits, _ := net.SplitHostPort(addr)
	port, _ = strconv.Atoi(digits)
	return host, port
}
