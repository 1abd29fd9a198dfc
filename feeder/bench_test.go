package feeder

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ring"
)

// BenchmarkEvent writes 100,000 events in each second of beam time, for a readout of a large site that frees them at
// once. The ring is far larger than the caches.
func BenchmarkEvent(b *testing.B) {
	for _, shape := range []struct{ boards, payloadBytes int }{{1, 216}, {60, 216}, {1, 4000}} {
		b.Run(fmt.Sprintf("boards=%d/bytes=%d", shape.boards, shape.payloadBytes), func(b *testing.B) {
			f := &feeder{Config: Config{Boards: shape.boards}, changed: make(chan struct{})}
			var err error
			if f.ring, f.file, err = ring.Create(512 << 20); err != nil {
				b.Fatal(err)
			}
			defer func() { _, _ = f.ring.Close(), f.file.Close() }()
			advice, _ := json.Marshal(board.Advice{MarkEvery: 100 * time.Millisecond})
			r := f.newRun(board.Welcome{Fill: 1, StartUnixNs: time.Now().Add(-time.Hour).UnixNano(), BlockNs: int64(time.Second)}, board.Status{}, advice, time.Now())
			payloads := slices.Repeat([][]byte{make([]byte, shape.payloadBytes)}, shape.boards)
			for id := uint64(0); b.Loop(); id++ {
				if err := r.Event(id, int64(id)*10_000, payloads...); err != nil {
					b.Fatal(err)
				}
				if id%256 == 0 {
					f.ring.Free(f.ring.Head())
				}
			}
			if r.Dropped() > 0 {
				b.Fatalf("%d events were dropped", r.Dropped())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*shape.boards), "ns/fragment")
		})
	}
}
