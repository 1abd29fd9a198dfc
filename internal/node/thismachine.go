package node

import (
	"net"
	"slices"

	"valmont.example/kestrel/internal/site"
)

// OnThisMachine returns the entry that a farm node or store is to run as, if its number is not one of this machine's.
// A unit keeps its number, while places shift whenever an earlier entry is taken out of the site file.
func OnThisMachine(s *site.Site, asked site.Node) (site.Node, bool) {
	if !shifts(s, asked) {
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

// BesideItsNeighbours returns another entry of n's host, if n's port is in use and that one's is not. A neighbour that
// has run since before the places shifted has n's port.
func BesideItsNeighbours(s *site.Site, n site.Node) site.Node {
	if _, listed := s.At(n); !listed || !shifts(s, n) {
		return n
	}
	return freeEntry(s.Of(n.Role), n, func(n site.Node) bool {
		probe, err := net.Listen("tcp", n.DataAddr())
		return err == nil && probe.Close() == nil
	})
}

func freeEntry(entries []site.Node, n site.Node, isFree func(site.Node) bool) site.Node {
	own := slices.DeleteFunc(slices.Clone(entries), func(other site.Node) bool {
		return other.Host != n.Host
	})
	if len(own) > 1 && !isFree(n) {
		if at := slices.IndexFunc(own, isFree); at >= 0 {
			return own[at]
		}
	}
	return n
}

// shifts reports whether a node can be found by its machine. On loopback, every entry is this machine's.
func shifts(s *site.Site, n site.Node) bool {
	return (n.Role == site.Farm || n.Role == site.Store) && !s.Nodes[0].Loopback()
}
