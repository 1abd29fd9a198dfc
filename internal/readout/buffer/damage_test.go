package buffer

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// The feeder is away while the readout restarts again and again, and each time begins or writes another file.
func TestATornRecordIsTakenAgainAfterAnyNumberOfRestarts(t *testing.T) {
	for _, written := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 4<<20)
			r.beam(2 * time.Second)
			r = r.crash(func(dir string) {
				edit(t, spillPath(dir, r.files.last), func(data []byte) []byte {
					data[bytes.LastIndex(data, []byte(spillMagic))+spillHeaderBytes] ^= 1
					return data
				})
			})
			torn := r.index.Lacking(span(0, 1000))
			for i := range uint64(3) {
				if written {
					r.next = 1000
					must(t, r.Mark(1e9, 1000, nil, nil))
					r.next += 10 * i
					must(t, r.write(10))
					time.Sleep(time.Second)
				}
				r = r.crash(func(dir string) {
					if !written {
						must(t, os.WriteFile(filepath.Join(dir, spillPath("", r.files.last+1)), nil, 0o600))
					}
				})
				if lacking := r.index.Lacking(span(0, 1000)); !slices.Equal(lacking, torn) {
					t.Fatalf("after restart %d the spill lacks %v, not %v", i+2, lacking, torn)
				}
			}
			must(t, r.write(1000-r.next))
			r.wantHeld(0, 1000)
		})
	}
}
