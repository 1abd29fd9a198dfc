package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/site"
)

// BenchmarkManyStores times what the ledger does for each call of a store, on a site of 200 machines with 12 disks each.
func BenchmarkManyStores(b *testing.B) {
	const machines, disks = 200, 12
	r := newRig(b, 2000)
	for i := len(r.disks); i < machines*disks; i++ {
		n := site.Node{Role: site.Store, Index: i, Host: fmt.Sprintf("store%03d.example", i/disks), Port: 11400 + 4*(i%disks), Rack: i / disks % 10}
		r.config.Nodes = append(r.config.Nodes, n)
		r.addDisk(n)
	}
	r.elect()
	round := func() { // in which each machine makes one batch of calls, and waits for one commit
		r.clock = r.clock.Add(TickPeriod)
		r.Tick(r.clock)
		for machine := range slices.Chunk(r.disks, disks) {
			for _, d := range machine {
				d.next.Seq++
				sync := d.next
				sync.Node, sync.Disk, sync.Mirror = d.node, d.id, d.replica.Report()
				orders, err := r.StoreSync(sync, r.clock)
				r.must(err)
				r.obey(d, orders)
			}
			r.flush()
		}
	}
	began := time.Now()
	for range 10 {
		round()
	}
	if !r.commits.Established() || len(r.Orders().Stores) != machines*disks {
		b.Fatalf("%d stores take writes", len(r.Orders().Stores))
	}
	joining := time.Since(began)
	for b.Loop() {
		round()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(r.disks)), "µs/call")
	b.ReportMetric(joining.Seconds(), "s/joining")
	b.ReportMetric(float64(len(persist.MustJSON(r.Orders()))), "B/orders")
}
