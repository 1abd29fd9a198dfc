package buffer

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/site"
)

func TestWhileNothingIsReleasedARingKeepsRoomForARestart(t *testing.T) {
	var bytes int64 // of the buffer's time
	for id := range uint64(2000) {
		bytes += int64(len(recordOf(id))) + 4
	}
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, bytes)
		r.shared = true
		for range 400 {
			if r.beam(10 * time.Millisecond); r.usedBytes() > uint64(bytes)/2 {
				t.Fatalf("after %d events, %d of %d bytes are in use", r.next, r.usedBytes(), bytes)
			}
		}
	})
	for name, c := range map[string]struct {
		bytes    int64
		released bool
	}{"a long ring": {bytes * 5 / 4, false}, "a site that is slow": {bytes, true}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, c.bytes)
			r.shared = true
			for r.next < 2000 {
				if r.beam(10 * time.Millisecond); r.next > 1000 || c.released {
					r.Release(set(0, max(r.next, 1000)-1000+r.next/100))
				}
			}
			if spilled := r.count("spilled_events"); spilled > 0 {
				t.Errorf("%s: %d events are spilled before half of the buffer's time", name, spilled)
			}
		})
	}
}

func TestWhileASiteIsSlowARingKeepsRoomForARestart(t *testing.T) {
	const depth = 2 * time.Second
	var bytes, most uint64 // of the buffer's time, and in use
	for id := range uint64(2000) {
		bytes += uint64(len(recordOf(id))) + 4
	}
	ringBytes := bytes * uint64(site.RingLasts(depth)) / uint64(depth)
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, int64(ringBytes))
		r.shared = true
		for r.next < 4000 {
			r.beam(10 * time.Millisecond)
			r.Release(set(0, r.next/10))
			most = max(most, r.usedBytes())
		}
	})
	if ringBytes-most < bytes/2 {
		t.Errorf("%d of the ring's %d bytes were in use, and a restart needs %d", most, ringBytes, bytes/2)
	}
}
