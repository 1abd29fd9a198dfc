package fetch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/util/hugepage"
)

// BenchmarkFill puts the pieces of a slice in their places, for a site of 8, 60 or 480 readouts.
// A copy stands in for the socket. It reports processor time, which a busy machine disturbs less.
func BenchmarkFill(b *testing.B) {
	const events, slots, slotBytes = 2048, 3, 288 << 20
	sc := scenario.Default()
	src, err := beam.NewSource(sc, 0, sc.Detector.Boards)
	if err != nil {
		b.Fatal(err)
	}
	arena, err := hugepage.Map(-1, slots*slotBytes, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = arena.Close() }()
	arena.Populate(0, len(arena.Bytes))
	for _, boards := range []int{60, 8, 1} {
		b.Run(fmt.Sprintf("boards=%d", boards), func(b *testing.B) {
			readouts := make([]site.Node, sc.Detector.Boards/boards)
			pieces, records := make([]wire.Piece, len(readouts)), make([][]byte, len(readouts))
			for id := range uint64(events) {
				rest := src.Append(nil, testRun, id, 0)
				for i := range readouts {
					size := 0
					for range boards {
						size += int(binary.LittleEndian.Uint32(rest[size+4:]))
					}
					readouts[i] = site.Node{Index: i, FirstBoard: i * boards, Boards: boards}
					pieces[i].Index, pieces[i].Bytes = append(pieces[i].Index, uint32(size)), pieces[i].Bytes+size
					records[i], rest = append(records[i], rest[:size]...), rest[size:]
				}
			}
			var socket bytes.Reader
			r, offsets := receiver{Fetcher: &Fetcher{}, in: wire.NewReader(&socket)}, make([]uint32, events*sc.Detector.Boards)
			began := processorTime()
			for turn := 0; b.Loop(); turn++ {
				from := turn % slots * slotBytes
				j := &Job{Readouts: readouts, Fill: testRun, Range: ids.Range{End: events}, Data: arena.Bytes, From: from, To: from + slotBytes, Offsets: offsets}
				j.AskAll()
				columns := j.openColumns()
				for _, asked := range j.Take() {
					socket.Reset(records[asked.Readout])
					r.piece = pieces[asked.Readout]
					if flaws, doubtful, err := r.fill(&asked, j.Place(&asked, &r.piece)); err != nil || len(flaws)+len(doubtful) > 0 {
						b.Fatal(flaws, doubtful, err)
					}
				}
				columns.copyTo(offsets)
				columns.close()
			}
			b.ReportMetric(float64(processorTime()-began)/float64(b.N*len(offsets)), "cpu-ns/fragment")
		})
	}
}

func processorTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}
