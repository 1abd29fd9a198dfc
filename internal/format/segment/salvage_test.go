package segment

import (
	"bytes"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
)

func TestSalvage(t *testing.T) {
	var parcels []*parcel.Parcel
	for n := range uint64(4) {
		parcels = append(parcels, segmenttest.Parcel(n, 2, 3000))
	}
	_, sealed := seal(t, parcels)
	start := func(n int) int { return HeaderBytes + len(stream(parcels[:n])) }
	open := sealed[:start(4)]
	zeroed := func(from, to int) []byte {
		file := slices.Clone(open)
		clear(file[from:to])
		return file
	}
	sector := start(2)&^511 + 1024
	for _, c := range []struct {
		name   string
		file   []byte
		kept   []int
		ending Ending
		gaps   bool
	}{
		{"whole", open, []int{0, 1, 2, 3}, Clean, false},
		{"padded", slices.Concat(open, make([]byte, 999)), []int{0, 1, 2, 3}, Clean, false},
		{"sealed but not renamed", sealed, []int{0, 1, 2, 3}, Clean, false},
		{"empty", nil, nil, Clean, false},
		{"bad header", flipped(open, 9), []int{0, 1, 2, 3}, Clean, false},
		{"cut in an event", open[:start(3)+100], []int{0, 1, 2}, Torn, false},
		{"cut in a head", open[:start(3)+10], []int{0, 1, 2}, Torn, false},
		{"cut before a sheet", open[:start(3)+2*(HeadBytes+3000)], []int{0, 1, 2}, Torn, false},
		{"zeros to the end", zeroed(sector, len(open)), []int{0, 1}, Torn, false},
		{"a sector lost", zeroed(sector, sector+512), []int{0, 1, 3}, Torn, true},
		{"flip in an event", flipped(open, start(1)+500), []int{0, 2, 3}, Corrupt, true},
		{"flip in a length", flipped(open, start(1)+5), []int{0, 2, 3}, Corrupt, true},
		{"flip in a sheet", flipped(open, start(2)-6), []int{0, 2, 3}, Corrupt, true},
		{"flip in the last parcel", flipped(open, start(3)+500), []int{0, 1, 2}, Corrupt, false},
	} {
		var want []*parcel.Parcel
		for _, n := range c.kept {
			want = append(want, parcels[n])
		}
		got := Salvage(testName, slices.Clone(c.file))
		if !bytes.Equal(slices.Concat(got.Parcels...), stream(want)) || got.Ending != c.ending || got.Gaps != c.gaps {
			t.Errorf("%s: %d parcels, %v, gaps %v; want %v, %v, %v", c.name, len(got.Parcels), got.Ending, got.Gaps, c.kept, c.ending, c.gaps)
		}
	}
}

func TestHoleFarFromTheEndIsCorruption(t *testing.T) {
	_, file := seal(t, []*parcel.Parcel{segmenttest.Parcel(0, 1, 3000), segmenttest.Parcel(1, 1, MaxUnsyncedBytes)})
	clear(file[512:1024])
	if got := Salvage(testName, file); got.Ending != Corrupt || len(got.Parcels) != 1 {
		t.Errorf("%d parcels, %v", len(got.Parcels), got.Ending)
	}
}

func TestSalvageIgnoresRecordsInsideEvents(t *testing.T) {
	p := segmenttest.Parcel(0, 1, 0)
	_, p.Events[0].Data = seal(t, sample(10))
	p.Events[0].Data = append(p.Events[0].Data, stream(sample(10))...)
	_, file := seal(t, []*parcel.Parcel{p})
	if got := Salvage(testName, flipped(file, HeaderBytes+5)); len(got.Parcels) != 0 {
		t.Errorf("found %d parcels", len(got.Parcels))
	}
}

func FuzzSalvage(f *testing.F) {
	_, file := seal(f, sample(10))
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, _, err := build(slices.Concat(Salvage(testName, slices.Clone(file)).Parcels...), 1<<20); err != nil {
			t.Fatalf("salvaged what no builder takes: %v", err)
		}
	})
}
