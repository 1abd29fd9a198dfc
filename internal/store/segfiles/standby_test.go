package segfiles

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// standbyName makes store 0 the standby.
var standbyName = segment.WithStandby(1<<40, 0)

// writeLarge writes several buffers' worth, syncs at times, and stops in the middle of a parcel.
func (p *promised) writeLarge(t *testing.T, d *OpenSegment) {
	t.Helper()
	var unsynced []uint64
	for n := range uint64(17) {
		_, err := d.Write(records(n, 99))
		if unsynced = append(unsynced, n); n%8 == 0 {
			err = errors.Join(err, d.Sync())
			p.parcels, unsynced = append(p.parcels, unsynced...), nil
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	_, err := d.Write(records(17, 99)[:100_000])
	if err = errors.Join(err, d.Sync()); err != nil {
		t.Fatal(err)
	}
}

func TestStandbyCopyHasTheBytesOfTheOther(t *testing.T) {
	var copies [2][]byte
	for store := range copies {
		folder, p := t.TempDir(), new(promised)
		s := open(t, disk.Folder(folder), 1<<30)
		s.Store = store
		d := mustCreate(t, s, segment.Buffer, standbyName, Live)
		if standby := len(d.Space()) > cachedStagingBytes; standby != (store == 0) {
			t.Fatalf("store %d stages %d bytes", store, len(d.Space()))
		}
		p.writeLarge(t, d)
		id, err := d.Seal()
		if err != nil {
			t.Fatal(err)
		}
		p.kept(t, s, "after sealing")
		if copies[store], err = os.ReadFile(filepath.Join(folder, Path(id))); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(copies[0], copies[1]) {
		t.Error("the copies differ")
	}
}

func TestEitherCopyOutlivesPowerCuts(t *testing.T) {
	for store, kind := range []string{"standby", "cached"} {
		t.Run(kind, func(t *testing.T) {
			memory, p, random := disktest.New(), new(promised), rand.New(rand.NewPCG(1, 2))
			s := open(t, memory, 1<<30)
			s.Store = store
			cuts := 1
			memory.SetHook(func(op disktest.Op) error {
				for range cuts {
					after := open(t, memory.PowerCut(random), 1<<30)
					if p.kept(t, after, "power cut before a "+string(op)); after.Observer.(*news).losses > 0 {
						t.Fatalf("a power cut before a %s was taken for damage", op)
					}
				}
				return nil
			})
			d := mustCreate(t, s, segment.Buffer, standbyName, Live)
			p.writeLarge(t, d)
			cuts = 16 // few cuts tear a write as small as the index
			if _, err := d.Seal(); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestSealingSyncsOnceIfTheFileEndsWithAWholeParcel(t *testing.T) {
	memory, syncs := disktest.New(), 0
	d := mustCreate(t, open(t, memory, 1<<30), segment.Buffer, standbyName, Live)
	_, err := d.Write(records(0, 3))
	if err = errors.Join(err, d.Sync()); err != nil {
		t.Fatal(err)
	}
	if _, err := d.Write(records(1, 3)[:100]); err != nil { // this never reaches the file
		t.Fatal(err)
	}
	memory.SetHook(func(op disktest.Op) error {
		if op == disktest.Sync {
			syncs++
		}
		return nil
	})
	if _, err := d.Seal(); err != nil || syncs != 1 {
		t.Fatalf("sealing took %d syncs: %v", syncs, err)
	}
}

// The first write ends near a sector's end: inside a record, or with a parcel, after which comes a record or the index.
func TestATornWriteIsNeverTakenForDamage(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, end := range []int{984, 992, 993, 1001, 1023, 1024} {
		for _, next := range []string{"the record's rest", "a parcel", "the index"} {
			first, second := parcelEndingAt(t, end), parcelEndingAt(t, 3000)
			switch next {
			case "the record's rest":
				first, second = second[:end-segment.HeaderBytes], second[end-segment.HeaderBytes:]
			case "the index":
				second = nil
			}
			memory := disktest.New()
			d := mustCreate(t, open(t, memory, 1<<30), segment.Buffer, standbyName, Live)
			_, err := d.Write(first)
			err = errors.Join(err, d.Sync())
			memory.SetHook(func(op disktest.Op) error {
				for i := 0; op == disktest.Sync && i < 40; i++ {
					if open(t, memory.PowerCut(random), 1<<30).Observer.(*news).losses > 0 {
						t.Fatalf("after %d bytes, a torn write of %s was taken for damage", end, next)
					}
				}
				return nil
			})
			_, writeErr := d.Write(second)
			err = errors.Join(err, writeErr, d.Sync())
			if _, sealErr := d.Seal(); errors.Join(err, sealErr) != nil {
				t.Fatal(err, sealErr)
			}
		}
	}
}

// parcelEndingAt is a parcel that ends at an offset of a file if it comes first.
func parcelEndingAt(t *testing.T, end int) []byte {
	for bytes := range end {
		if records := segment.AppendParcel(nil, segmenttest.Parcel(0, 1, bytes)); segment.HeaderBytes+len(records) == end {
			return records
		}
	}
	t.Fatalf("no parcel ends at %d", end)
	return nil
}
