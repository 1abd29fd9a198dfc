package node

import (
	"net"
	"slices"

	"valmont.example/kestrel/internal/site"
)

// OnThisMachine returns the entry that a farm node or store is to run as, if its number is not one of this machine's.
// A unit keeps its number, while places shift whenever an earlier entry is taken out of the site file.
func OnThisMachine(s *site.Site, asked site.Node) (site.Node, bool) {
	if asked.Role != site.Farm && asked.Role != site.Store || s.Nodes[0].Loopback() {
		return asked, false
	}
	return shiftedEntry(s.Of(asked.Role), asked.Index, func(host string) bool {
		probe, err := net.ListenPacket("udp", net.JoinHostPort(host, "0"))
		return err == nil && probe.Close() == nil
	})
}

// shiftedEntry goes by the remainder, so that a machine's consecutive numbers get one entry each, however far those have shifted.
func shiftedEntry(entries []site.Node, index int, isLocal func(host string) bool) (_ site.Node, found bool) {
	if index < 0 || index < len(entries) && isLocal(entries[index].Host) {
		return site.Node{}, false
	}
	own := slices.DeleteFunc(slices.Clone(entries), func(n site.Node) bool { return !isLocal(n.Host) })
	for _, n := range own {
		if (n.Index-index)%len(own) == 0 {
			return n, true
		}
	}
	return site.Node{}, false
}
