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

func TestJournalsThatBeginTogetherAreWrittenAfreshAtDifferentTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readouts = 24
		var rigs []*rig
		for range readouts {
			rigs = append(rigs, newRig(t, 1<<20, func(c *Config) { c.Disk = disktest.New() }))
		}
		sizes, together, all := make([]int, readouts), 0, 0
		for second := range 40 {
			time.Sleep(time.Second)
			afresh := 0
			for i, r := range rigs {
				must(t, r.Mark(int64(second+1)*1e9, 0, nil, nil))
				synctest.Wait()
				r.Release(set(0, uint64(second+1)))
				size := len(r.config.Disk.(*disktest.Memory).Stored(filepath.Join(r.dir, journalName)))
				if size < sizes[i] {
					afresh++
				}
				sizes[i] = size
			}
			together, all = max(together, afresh), all+afresh
		}
		if all < readouts/2 || together > readouts/2 {
			t.Errorf("%d of %d journals were written afresh in 40 s, and %d in one second", all, readouts, together)
		}
	})
}
