package ledger

import (
	"errors"
	"flag"
	"runtime"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

var backlog = flag.Int("backlog", 100_000, "buffer segments that wait for stage two in the benchmarks")

// Production at its most segments: 30 MHz as 40,000 slices in 1,000 segments a block.
const (
	sliceIDs         = 750
	slicesPerSegment = 40
	segmentsPerBlock = 1000
	productionIDs    = sliceIDs * slicesPerSegment * segmentsPerBlock
)

// productionPart is the slices of the nth segment, which interleave with all the
// other segments of its block.
func productionPart(n uint64) model.Part {
	p := model.Part{Fill: 1, Block: n / segmentsPerBlock}
	for i := range uint64(slicesPerSegment) {
		first := p.Block*productionIDs + (i*segmentsPerBlock+n*7%segmentsPerBlock)*sliceIDs
		p.IDs = append(p.IDs, ids.Range{First: first, End: first + sliceIDs})
	}
	return p
}

// offerProduction has two stores offer the nth segment, and confirm their deletions.
func (r *rig) offerProduction(n uint64) {
	p := productionPart(n)
	offers := []nodeapi.Offer{{Segment: segment.ID{Name: n, Bytes: 1}, Parts: []model.Part{p}}}
	for _, d := range []*disk{r.disks[n%6], r.disks[(n+1)%6]} {
		d.next.Seq++
		orders, err := r.StoreSync(nodeapi.StoreSync{Node: d.node, Ledger: d.next.Ledger, Boot: d.next.Boot, Room: d.next.Room, Seq: d.next.Seq, Offers: offers, Deleted: d.next.Deleted, Mirror: d.replica.Report()}, r.clock)
		r.must(errors.Join(err, d.replica.Apply(orders.Mirror)))
		d.next.Deleted = orders.Delete
	}
	if n%segmentsPerBlock == 0 {
		cut := model.BlockCut{Block: p.Block, First: p.Block * productionIDs, End: (p.Block + 1) * productionIDs}
		_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Blocks: []model.BlockCut{cut}}, r.clock)
		r.must(err)
	}
	if n%10 == 0 { // a commit every 10 ms of beam
		r.Tick(r.clock)
		r.flush()
	}
}

// commitProduction does the next task, and reports its kind.
func (r *rig) commitProduction() nodeapi.TaskKind {
	task := r.Lease("farm-0", r.clock)
	commit := nodeapi.Commit{Lease: task.Lease, Segment: segment.ID{Kind: segment.Result, Name: task.Lease}, Stores: []string{"store-0", "store-1"}}
	if task.Kind == nodeapi.Judge {
		commit.Parts = []model.Part{productionPart(task.Inputs[0].Segment.Name)}
	} else {
		commit.Segment.Kind, commit.Counts = segment.Archive, parcel.Counts{Rejected: productionIDs}
		commit.Parts = []model.Part{{Fill: 1, Block: task.Block, IDs: ids.Of(task.Cut.Range())}}
	}
	r.must(r.Commit(commit, r.clock))
	return task.Kind
}

func withBacklog(b *testing.B) *rig {
	r := newRig(b, 1)
	r.config.VolumeBlocks = 0
	r.elect()
	r.pass(time.Second)
	for n := range uint64(*backlog) {
		r.offerProduction(n)
	}
	if r.flush(); r.segments.Unjudged != *backlog {
		b.Fatalf("the ledger has accepted %d of %d segments", r.segments.Unjudged, *backlog)
	}
	return r
}

// BenchmarkSegment takes segments from offer to archive behind a standing backlog.
func BenchmarkSegment(b *testing.B) {
	r := withBacklog(b)
	for n := uint64(*backlog); b.Loop(); n++ {
		r.offerProduction(n)
		if r.commitProduction() == nodeapi.Archive {
			r.commitProduction()
		}
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "segments/s")
}

// BenchmarkOpen is what a new leader does with the records that it has loaded.
func BenchmarkOpen(b *testing.B) {
	r := withBacklog(b)
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	r.Ledger = nil
	before, stored := heap(), 0
	for key, value := range r.stored {
		stored += len(key) + len(value)
	}
	for b.Loop() {
		r.elect()
	}
	b.ReportMetric((heap()-before)/float64(*backlog), "heap-B/segment")
	b.ReportMetric(float64(stored)/float64(*backlog), "stored-B/segment")
	runtime.KeepAlive(r)
}
