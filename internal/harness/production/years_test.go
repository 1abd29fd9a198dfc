package production

import (
	"flag"
	"strconv"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site/scenario"
)

var pastFills = flag.Int("fills", 256, "how many fills BenchmarkManyFills takes")

// hurry takes a fill with the usual blocks and archives, but no beam: all its events
// are parked at once, in few segments. What it leaves behind is the same.
func (f *fills) hurry(blocks uint64) {
	const blocksPerSegment = 600
	run, err := f.ledger.StartRun("operator", userapi.StartRun{Token: strconv.Itoa(int(f.now)), Menu: "v1", Block: time.Second}, nil, f.clock())
	f.must(err)
	size := f.disks.blockIDs
	for first := uint64(0); first < blocks; first += blocksPerSegment {
		end := min(first+blocksPerSegment, blocks)
		report := nodeapi.BlockReport{Fill: ids.Fill(run.Number), Ended: end == blocks, Total: blocks}
		for b := first; b < end; b++ {
			report.Blocks = append(report.Blocks, model.BlockCut{Block: b, First: b * size, End: (b + 1) * size, Menu: "v1"})
		}
		_, err = f.ledger.ReportBlocks(report, f.clock())
		f.must(err)
		f.segments++
		f.disks.write(segment.ID{Name: f.segments, Bytes: 1}, &file{fill: ids.Fill(run.Number), ids: ids.Of(ids.Range{First: first * size, End: end * size})}, f.disks.pair()...)
	}
	f.settle()
}

// settle serves until no block is open and every copy has been in place for a minute.
func (f *fills) settle() {
	for calm, limit := 0, f.now+24*time.Hour; calm < 60; f.now += time.Second {
		status := f.serve()
		if calm++; status.Backlog.OpenBlocks > 0 || status.Run != nil && !status.Run.Drained || !status.Storage.Sound(0) {
			calm = 0
		}
		if f.now > limit {
			f.Fatalf("the site does not settle: %+v, %+v", status.Backlog, status.Storage)
		}
	}
}

// takeMany takes fills, and changes the leader whenever their number is a power of 4.
// At the end a store loses its disk, and is repaired.
func takeMany(t testing.TB, cluster scenario.Cluster, count int, blocks uint64, afterElection func(*fills)) *fills {
	f := newFills(t, cluster, time.Minute)
	f.now = 2 * f.length // from then on stage two never waits
	f.settle()
	for taken, next := 1, 1; taken <= count; taken++ {
		if f.hurry(blocks); taken == next {
			next *= 4
			f.elect()
			f.syncing = 0
			f.settle()
			f.Logf("after %d fills, the stores' inventories take the ledger %v", taken, f.syncing.Round(time.Millisecond))
			afterElection(f)
		}
	}
	f.disks.restart(f.disks.stores[0], true)
	f.settle()
	f.elect()
	f.checkLeftovers(count * int(blocks))
	return f
}

func TestControlKeepsNextToNothingOfPastFills(t *testing.T) {
	const blocks = 4096
	f := takeMany(t, scenario.Cluster{Readout: 1, Farm: 400, Store: 30, Control: 1, Racks: 3}, 16, blocks, func(*fills) {})
	if first, last := f.elections[0], f.elections[2]; last.storedBytes-first.storedBytes > 15*blocks {
		t.Errorf("control stores %d bytes after one fill, and %d after 16: over a byte for each block", first.storedBytes, last.storedBytes)
	}
}

// BenchmarkManyFills shows what 12-hour fills of the production site leave behind. Run it with -v.
func BenchmarkManyFills(b *testing.B) {
	takeMany(b, production, *pastFills, 12*3600, func(f *fills) { throughEtcd(b, f.stored) })
}
