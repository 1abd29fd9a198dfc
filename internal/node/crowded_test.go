package node

import (
	"fmt"
	"runtime"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestNodesWithLoopbackAddressesOfTheirOwnShareAMachine(t *testing.T) {
	for network, want := range map[int]bool{127: true, 10: false} {
		s := &site.Site{Nodes: []site.Node{{Role: site.Farm, Host: fmt.Sprint(network, ".1.0.1")}}}
		for i := range 64 * runtime.NumCPU() {
			s.Nodes = append(s.Nodes, site.Node{Role: site.Readout, Index: i, Host: fmt.Sprintf("%d.2.%d.%d", network, i/250, 1+i%250)})
		}
		for _, n := range s.Nodes[:2] {
			if (Env{Site: s, Node: n}).Crowded() != want {
				t.Errorf("on %s, %s is wrong about its machine", n.Host, n.Name())
			}
		}
	}
}
