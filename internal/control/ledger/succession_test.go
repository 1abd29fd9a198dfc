package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func (r *rig) hearFrom(nodes ...site.Node) {
	for _, node := range nodes {
		r.Heard(&nodeapi.Heartbeat{Node: node}, r.clock)
	}
}

func (r *rig) hostIndexes() (indexes []int) {
	for _, host := range r.Orders().Hosts {
		indexes = append(indexes, host.Index)
	}
	return indexes
}

func TestTheFittestFarmNodesHostTheDispatcher(t *testing.T) {
	on := func(host string, rack int) site.Node { return site.Node{Role: site.Farm, Host: host, Rack: rack} }
	named := on("d", 0)
	named.Dispatcher = true
	for name, c := range map[string]struct {
		farm []site.Node
		want []int
	}{
		"in different racks":       {[]site.Node{on("a", 0), on("b", 0), on("c", 1), on("d", 2)}, []int{0, 2}},
		"on different machines":    {[]site.Node{on("a", 0), on("a", 0), on("b", 0)}, []int{0, 2}},
		"away from the readouts":   {[]site.Node{on("h", 0), on("b", 1), on("c", 0)}, []int{1, 2}},
		"as the site file says":    {[]site.Node{on("a", 0), on("b", 1), named}, []int{2, 1}},
		"the only one that exists": {[]site.Node{on("h", 0)}, []int{0}},
	} {
		r := newRig(t, 0)
		for i := range c.farm {
			c.farm[i].Index = i
		}
		r.config.Nodes = append(r.config.Nodes, c.farm...)
		for leader := range 2 { // the second hears from them in another order
			r.elect()
			r.pass(time.Second)
			r.hearFrom(c.farm...)
			if r.pass(time.Second); !slices.Equal(r.hostIndexes(), c.want) {
				t.Errorf("%s: under leader %d the hosts are %v, want %v", name, leader, r.hostIndexes(), c.want)
			}
			slices.Reverse(c.farm)
		}
	}
}

func TestALeaderThatWasHeldUpKeepsItsHosts(t *testing.T) {
	r := newRig(t, 4)
	farm := (&site.Site{Nodes: r.config.Nodes}).Of(site.Farm)
	r.hearFrom(farm...)
	r.pass(time.Minute)
	if r.hearFrom(farm[3], farm[2], farm[3], farm[2]); !slices.Equal(r.hostIndexes(), []int{0, 1}) {
		t.Errorf("the hosts are %v", r.hostIndexes())
	}
}

func TestTheRacksTakeTurnsInTheReadoutsLine(t *testing.T) {
	r := newRig(t, 1) // readout-0 is in rack 0, and readout-1 in rack 1
	for i, rack := range []int{0, 0, 1, 2} {
		r.config.Nodes = append(r.config.Nodes, site.Node{Role: site.Readout, Index: 2 + i, Host: "h", Rack: rack})
	}
	if r.elect(); !slices.Equal(r.Orders().Succession, []int{0, 1, 5, 2, 4, 3}) {
		t.Errorf("the order of succession is %v", r.Orders().Succession)
	}
}
