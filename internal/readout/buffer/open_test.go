package buffer

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestWhileASiteIsSlowARingKeepsRoomForARestart(t *testing.T) {
	var bytes, most uint64 // of the buffer's time, and in use
	for id := range uint64(2000) {
		bytes += uint64(len(recordOf(id))) + 4
	}
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, int64(bytes))
		r.shared = true
		for r.next < 4000 {
			r.beam(10 * time.Millisecond)
			r.Release(set(0, r.next/10))
			most = max(most, r.usedBytes())
		}
	})
	openbug.Expect(t, most > bytes/2, "the ring has no room for half of the buffer's time")
}
