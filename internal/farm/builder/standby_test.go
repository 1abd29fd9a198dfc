package builder

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// A node that has not heard from control is at site version 3, whose readouts refuse such a connection.
func TestBeforeSiteVersionFourABuilderStandsByForNoReadout(t *testing.T) {
	b := &Builder{readouts: []site.Node{{Role: site.Readout}}}
	orders := &model.Orders{Hosts: []site.Node{{Role: site.Farm}}}
	b.orders.Store(orders)
	if watchers, hosts := orders.Watchers(b.readouts), b.hosts(); len(watchers) != 2 || len(hosts) != 1 || hosts[0].Role != site.Farm {
		t.Errorf("of the watchers %v, it stands by for %v", watchers, hosts)
	}
}
