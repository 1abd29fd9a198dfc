package sitefile

import (
	"cmp"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// defaultMovers is how many movers a site has if it transfers its runs and lists none: one works, and one stands by.
const defaultMovers = 2

// transferKeys returns the site file's `transfer`, or else its scenario's.
func (s *File) transferKeys() *scenario.Transfer {
	return cmp.Or(s.stated.Transfer, s.Scenario.Transfer)
}

// completeMovers makes sure that a site has movers exactly if it has a transfer policy. If the file lists none, they go
// on the last farm machines, in different racks if possible.
func (l *layout) completeMovers(transfer *scenario.Transfer, lines yamlfile.Lines) error {
	listed := l.count[site.Mover] > 0
	if transfer == nil && listed {
		return lines.Errorf("mover", "movers have nothing to do without a line such as \"transfer: {to: [file:///mnt/tape]}\"")
	} else if transfer == nil || listed {
		return nil
	}
	isFolder := func(d scenario.Destination) bool { return strings.HasPrefix(strings.ToLower(d.URL), "file:") }
	elsewhere := func(n site.Node) bool { return !n.Loopback() && n.Host != l.nodes[0].Host }
	if slices.ContainsFunc(transfer.To, isFolder) && slices.ContainsFunc(l.nodes, elsewhere) {
		return lines.Errorf("transfer.to", "say which machines have that folder mounted, with a line such as \"mover: [HOST, HOST]\"")
	}
	farm := slices.DeleteFunc(slices.Clone(l.nodes), func(n site.Node) bool { return n.Role != site.Farm })
	slices.Reverse(farm)
	other := slices.IndexFunc(farm, func(n site.Node) bool { return n.Rack != farm[0].Rack })
	if other < 0 {
		other = max(0, slices.IndexFunc(farm, func(n site.Node) bool { return n.Host != farm[0].Host }))
	}
	for index, beside := range [defaultMovers]site.Node{farm[0], farm[other]} {
		if err := l.place(site.Node{Role: site.Mover, Index: index, Host: beside.Host}, &beside.Rack); err != nil {
			return err
		}
	}
	return nil
}
