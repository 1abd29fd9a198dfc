package buffer

import (
	"testing"
	"testing/synctest"
	"time"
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
