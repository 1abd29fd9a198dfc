package site

import (
	"cmp"
	"fmt"
)

// Spare completes and checks a readout that runs at another address than the file
// gives it. The site is unchanged: the others learn of the address from control.
func (s *Site) Spare(asked Node) (Node, error) {
	n, listed := s.Find(asked.Name())
	if !listed {
		return Node{}, fmt.Errorf("the site has no %s, and a spare can only take the place of a readout that it has", asked.Name())
	}
	n.Host, n.Port = cmp.Or(asked.Host, n.Host), cmp.Or(asked.Port, n.Port)
	if n.Loopback() != s.Nodes[0].Loopback() {
		return Node{}, fmt.Errorf("%s on %s could not reach the nodes on %s", n.Name(), n.Host, s.Nodes[0].Host)
	}
	return n, CheckNode(n)
}
