package beam_test

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site/scenario"
)

// ring is a sink that cycles through far more memory than any cache holds.
type ring struct {
	memory []byte
	at     int
}

func newRing(b *testing.B) *ring {
	memory, err := unix.Mmap(-1, 0, 256<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = unix.Munmap(memory) })
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	clear(memory)
	return &ring{memory: memory}
}

func (r *ring) Space(n int) []byte {
	if r.at+n > len(r.memory) {
		r.at = 0
	}
	return r.memory[r.at:r.at]
}

func (r *ring) Add(_ uint64, _ int64, record []byte) { r.at += len(record) }

// shapes are one readout's share in the building and reference scenarios, and in production.
func shapes(b *testing.B, bench func(b *testing.B, sources []*beam.Source, boards int)) {
	for _, boards := range []int{30, 60, 1} {
		sc := scenario.Default()
		if boards == 30 {
			sc.Detector.HotBoards, sc.Busy.Fraction = scenario.HotBoards{Factor: 1}, 0
		}
		var sources []*beam.Source
		b.Run(fmt.Sprintf("boards=%d", boards), func(b *testing.B) {
			// All the detector's readouts, so that no library stays in cache.
			for first := len(sources) * boards; first < 480 && len(sources) < 16; first += boards {
				sources = append(sources, newSource(b, sc, first, boards))
			}
			bench(b, sources, boards)
		})
	}
}

// perFragment runs step, which handles some fragments, on -cpu cores at once, and
// reports the time that one core takes for a fragment.
func perFragment(b *testing.B, fragments int, newStep func() func()) {
	steps := make([]func(), runtime.GOMAXPROCS(0))
	for i := range steps {
		steps[i] = newStep()
	}
	var taken atomic.Int32
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for step := steps[taken.Add(1)-1]; pb.Next(); {
			step()
		}
	})
	b.ReportMetric(float64(b.Elapsed())*float64(len(steps))/float64(b.N*fragments), "ns/fragment")
}

const benchEvents = 256

var benchSchedule = beam.NewSchedule(250000, nil)

func benchmarkSource(b *testing.B, write func(src *beam.Source, sink *ring, first uint64)) {
	shapes(b, func(b *testing.B, sources []*beam.Source, boards int) {
		var turns atomic.Uint64
		perFragment(b, benchEvents*boards, func() func() {
			sink := newRing(b)
			return func() {
				turn := turns.Add(1)
				write(sources[turn%uint64(len(sources))], sink, turn*benchEvents)
			}
		})
	})
}

func BenchmarkAppend(b *testing.B) {
	benchmarkSource(b, func(src *beam.Source, sink *ring, first uint64) {
		for id := first; id < first+benchEvents; id++ {
			sink.Add(id, 0, src.Append(sink.Space(1<<20), 1, id, benchSchedule.TimeOf(id)))
		}
	})
}

func BenchmarkEmit(b *testing.B) {
	batches := sync.Pool{New: func() any { return new(beam.Batch) }}
	benchmarkSource(b, func(src *beam.Source, sink *ring, first uint64) {
		batch := batches.Get().(*beam.Batch)
		defer batches.Put(batch)
		room, size := beam.Room{Range: ids.Range{First: first, End: first + benchEvents}}, 0
		for _, n := range batch.Draw(src, benchSchedule, room.Range) {
			size += int(n)
		}
		room.Bytes = sink.Space(size)[:size]
		sink.Add(first, 0, room.Bytes)
		batch.Emit([]beam.Room{room}, 1)
	})
}

// BenchmarkIndex verifies pieces that have just been copied, as from a socket. The
// copy is included, since without fresh data the branch predictor learns the lengths.
func BenchmarkIndex(b *testing.B) { benchmarkPieces(b, true) }

// BenchmarkCopy is what to subtract from BenchmarkIndex.
func BenchmarkCopy(b *testing.B) { benchmarkPieces(b, false) }

func benchmarkPieces(b *testing.B, verify bool) {
	shapes(b, func(b *testing.B, sources []*beam.Source, boards int) {
		events := 960 / boards
		var all []byte
		ends := []int{0}
		for id := range uint64(64 * events) {
			all = sources[0].Append(all, 1, id, 0)
			ends = append(ends, len(all))
		}
		perFragment(b, events*boards, func() func() {
			var piece []byte
			offsets, first := make([]uint32, boards), 0
			return func() {
				base := ends[first]
				piece = append(piece[:0], all[base:ends[first+events]]...)
				for id := first; verify && id < first+events; id++ {
					var clock event.Clock
					if !clock.Index(piece, ends[id]-base, ends[id+1]-base, 1, uint64(id), 0, offsets) {
						b.Error("not whole")
					}
				}
				first = (first + events) % (len(ends) - 1)
			}
		})
	})
}
