package buffer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

func TestARestartKeepsASpillRecordThatOverlapsAReleasedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := newRig(t, 4<<20)
		must(t, first.write(100))
		time.Sleep(2 * time.Second)
		second := first.crash(func(string) {})
		second.Release(set(90, 100))
		second.index.Head.NextID, second.index.Head.BeamNs, second.next = 99, 99e6, 99 // its ring's packets begin there
		must(t, second.write(101))
		time.Sleep(2 * time.Second)
		third := second.crash(func(dir string) { edit(t, dir+"/"+journalName, func([]byte) []byte { return nil }) })
		must(t, third.Mark(0, 0, nil, nil))
		must(t, third.Mark(200e6, 200, nil, nil))
		third.wantHeld(0, 200)
	})
}

// countedReads counts the bytes that are read from a disk's files.
type countedReads struct {
	disk.FS
	calls, bytes *atomic.Int64
}

type countedFile struct {
	disk.File
	countedReads
}

func (c countedReads) Open(path string, use disk.Source) (disk.File, error) {
	f, err := c.FS.Open(path, use)
	return countedFile{f, c}, err
}

func (c countedFile) ReadAt(p []byte, at int64) (int, error) {
	c.calls.Add(1)
	c.bytes.Add(int64(len(p)))
	return c.File.ReadAt(p, at)
}

func TestARestartReadsLittleOfALargeSpill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old := newRig(t, 4<<20, func(c *Config) { c.Disk, c.SpillBytes = disktest.New(), 32<<20 })
		old.beam(20 * time.Second)
		time.Sleep(2 * time.Second)
		must(t, old.Close())
		c, counted := old.config, countedReads{old.config.Disk, new(atomic.Int64), new(atomic.Int64)}
		c.Disk = counted
		r := openRig(t, c, 4<<20)
		if calls, bytes := counted.calls.Load(), counted.bytes.Load(); calls > 1000 || bytes > r.files.bytes/2 {
			t.Errorf("it read %d bytes in %d calls, of a spill of %d bytes in 10,000 records", bytes, calls, r.files.bytes)
		}
		r.wantHeld(0, 20000)
	})
}

func TestADiskThatHangsKeepsNoReleasedEventInTheRing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung, thaw := disktest.New(), make(chan struct{})
		defer close(thaw)
		r := newRig(t, 4<<20, func(c *Config) { c.Disk = stalledDisk{hung, thaw} })
		r.beam(1300 * time.Millisecond)
		if r.Release(set(0, 1300)); r.usedBytes() > 0 {
			t.Errorf("%d bytes of the ring are in use", r.usedBytes())
		}
	})
}

// stalledDisk makes no folder until thaw is closed.
type stalledDisk struct {
	disk.FS
	thaw chan struct{}
}

func (s stalledDisk) MakeDir(dir string) error {
	<-s.thaw
	return s.FS.MakeDir(dir)
}

func TestAFeederThatWaitsForAStalledDiskStillCountsAsCatchingUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thaw := make(chan struct{})
		defer close(thaw)
		r := newRig(t, 1<<20, func(c *Config) { c.Disk, c.Start = stalledDisk{disktest.New(), thaw}, time.Now().Add(-time.Minute) })
		for range 8 {
			must(t, r.write(100))
		}
		for range 30 {
			if time.Sleep(100 * time.Millisecond); !r.Spill() || !r.Paced() {
				t.Fatal("its full memory is reported as about to overflow")
			}
		}
	})
}

func TestEventsAreSpilledByTheirTrueAgeOnceTheClockIsSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 4<<20, func(c *Config) { c.Start = c.Start.Add(10 * time.Minute) })
		r.SetClock(0)
		if r.beam(1500 * time.Millisecond); r.count("spilled_events") < 300 || r.count("spilled_events") > 500 {
			t.Errorf("%d events are spilled, and 400 are due", r.count("spilled_events"))
		}
	})
}
