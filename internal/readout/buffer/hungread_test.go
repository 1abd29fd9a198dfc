package buffer

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/util/disk"
)

// slowToOpen is a disk on which opening a file takes a while.
type slowToOpen struct {
	disk.FS
	takes *atomic.Int64
}

func (d slowToOpen) Open(name string, from disk.Source) (disk.File, error) {
	time.Sleep(time.Duration(d.takes.Load()))
	return d.FS.Open(name, from)
}

func TestAReadOfTheSpillIsPutOffIfTheDiskHangsAndNotIfItIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var takes atomic.Int64
		r := newRig(t, 4<<20, func(c *Config) { c.Disk = slowToOpen{c.Disk, &takes} })
		scratch := &Scratch{Reads: &DiskReads{Patience: time.Second}}
		read := func() error {
			return r.Read(t.Context(), span(0, 1), scratch, func([]uint32, [][]byte) error { return nil })
		}
		r.beam(3 * time.Second)
		takes.Store(int64(10 * time.Second))
		began := time.Now()
		for range 3 {
			if err := read(); !errors.Is(err, ErrDiskHangs) {
				t.Errorf("the read gives %v", err)
			}
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("the grants behind those reads have waited for %v", took)
		}
		time.Sleep(10 * time.Second)
		must(t, read())
	})
}
