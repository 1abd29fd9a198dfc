package buffer

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestMostSavesLeaveTheJournalsSizeAloneAndAllOutliveAPowerCut(t *testing.T) {
	memory := disktest.New()
	j := journal{disk: memory, dir: "run", fill: 9}
	defer j.close()
	c := checkpoint{marks: eventindex.Marks{Block: 10}}
	const saves = 150 // the file is written afresh twice
	changes, size := 0, 0
	for i := range uint64(saves) {
		c.marks.Mark(int64(10*i), 100*i)
		if c.released = set(0, i+1); i%20 == 7 { // an entry of several blocks
			for k := range 100 * i {
				c.released.Add(span(1000+2*k, 1001+2*k))
			}
		}
		must(t, j.save(c))
		got, err := readJournal(memory.PowerCut(rand.New(rand.NewPCG(i, 1))), j.dir, 9)
		if err != nil || !slices.Equal(got.marks.Boundaries, c.marks.Boundaries) || !slices.Equal(got.released, c.released) {
			t.Fatalf("after save %d it has %d boundaries and %d releases: %v", i, len(got.marks.Boundaries), got.released.Len(), err)
		}
		if now := len(memory.Stored(filepath.Join(j.dir, journalName))); now != size {
			changes, size = changes+1, now
		}
	}
	if changes > saves/3 {
		t.Errorf("%d saves of %d changed the file's size", changes, saves)
	}
}

func TestTheJournalIsSyncedTwiceInABlockWhoseBoundaryIsALittleLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncs atomic.Int64
		memory := disktest.New()
		r := newRig(t, 4<<20, func(c *Config) { c.Disk, c.SpillBytes = memory, 0 })
		synctest.Wait()
		memory.SetHook(func(op disktest.Op) error {
			if op == disktest.Sync {
				syncs.Add(1)
			}
			return nil
		})
		for range 10 {
			time.Sleep(5 * time.Millisecond)
			r.beam(time.Second)
			r.Release(set(0, r.next))
		}
		if synctest.Wait(); syncs.Load() != 20 {
			t.Errorf("it was synced %d times in 10 blocks", syncs.Load())
		}
	})
}
