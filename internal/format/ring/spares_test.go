package ring

import (
	"slices"
	"sync/atomic"
	"testing"
)

func TestAPacketsOffsetsAreUsedAgainOnlyOnceItHasBeenReturned(t *testing.T) {
	memory, err := Private(1 << 20)
	must(t, err)
	defer func() { must(t, memory.Close()) }()
	reader := NewReader(memory, new(atomic.Bool))
	next := func(size int) ([]uint32, *Lease) {
		if !put(memory, 1, size) {
			t.Fatal("the ring is full")
		}
		p, lease, damage := reader.Next()
		if must(t, damage); !slices.Equal(p.Offsets, []uint32{0, uint32(size)}) {
			t.Fatalf("a packet of %d bytes has the offsets %v", size, p.Offsets)
		}
		return p.Offsets, lease
	}

	first, lease := next(8)
	lease.Pin()
	lease.Unpin()
	if next(16); first[1] != 8 {
		t.Fatal("a later packet has overwritten the offsets of one that is still lent")
	}
	lease.Unpin()
	if third, _ := next(24); &third[0] != &first[0] {
		t.Error("the offsets of a returned packet were not used again")
	}
}

func TestSparesTakeABoundedShareOfTheRing(t *testing.T) {
	var s spares
	for range 2 {
		for range 100 {
			s.put(make([]uint32, 1, 256), 10*1024*ringPerSpares)
		}
		taken := 0
		for ; s.take() != nil; taken++ {
		}
		if taken != 10 {
			t.Errorf("%d spares of 1 KiB were kept, where 10 fit", taken)
		}
	}
}
