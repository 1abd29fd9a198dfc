package buffer

import (
	"bytes"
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

// unevenDisk is a disk on which every other opening of a file takes a while.
type unevenDisk struct {
	slowToOpen
	opened *atomic.Int64
}

func (d unevenDisk) Open(name string, from disk.Source) (disk.File, error) {
	if d.opened.Add(1)%2 == 0 {
		return d.slowToOpen.Open(name, from)
	}
	return d.FS.Open(name, from)
}

func TestASpillWithSlowSpotsIsReadAndHoldsUpNoGrant(t *testing.T) {
	for _, slow := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var takes atomic.Int64
			r := newRig(t, 4<<20, func(c *Config) { c.Disk = unevenDisk{slowToOpen{c.Disk, &takes}, new(atomic.Int64)} })
			scratch := &Scratch{Reads: &DiskReads{Patience: 250 * time.Millisecond}}
			r.beam(3 * time.Second)
			var got []byte
			read := func() error {
				return r.Read(t.Context(), span(0, r.next/10), scratch, func(_ []uint32, data [][]byte) error { got = bytes.Join(data, nil); return nil })
			}
			must(t, read())
			want := got
			takes.Store(int64(slow))
			for try, began := 0, time.Now(); read() != nil; try, began = try+1, time.Now() {
				took := time.Since(began)
				if time.Sleep(slow); try > len(scratch.batches) || took > time.Second { // each try must gain a batch
					t.Fatalf("with reads of %v, try %d has failed after %v", slow, try, took)
				}
			}
			if !bytes.Equal(got, want) {
				t.Error("the records differ")
			}
		})
	}
}
