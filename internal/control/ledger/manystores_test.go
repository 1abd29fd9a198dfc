package ledger

import (
	"fmt"
	"testing"
	"time"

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
	began := time.Now()
	r.pass(time.Second)
	joining := time.Since(began)
	for b.Loop() {
		r.pass(TickPeriod)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(r.disks)), "µs/call")
	b.ReportMetric(joining.Seconds(), "s/joining")
	b.ReportMetric(float64(len(mustJSON(r.Orders()))), "B/orders")
}
