package feed

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/util/telemetry"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var oneBoard = sync.OnceValues(func() (*beam.Source, error) {
	sc := scenario.Default()
	sc.Detector.Boards, sc.Detector.EventBytes = 48, 12000
	sc.Bad = scenario.Bad{Corrupt: 0.1, Duplicate: 0.1, Poison: 0.01}
	return beam.NewSource(sc, 0, 1)
})

// readout is one process's life on a folder.
type readout struct {
	testing.TB
	*hold.Hold
	run     api.Run
	metrics *telemetry.Set
}

func newRun(rate float64, phases ...scenario.Phase) api.Run {
	return api.Run{Number: 3, Start: time.Now().Add(50 * time.Millisecond), Block: time.Second, Rate: rate, Beam: phases}
}

func startReadout(t testing.TB, dir string, run api.Run, memoryBytes int64) *readout {
	memory, err := hold.NewMemory(memoryBytes)
	must(t, err)
	r := &readout{TB: t, run: run, metrics: telemetry.NewSet()}
	r.Hold, err = hold.Open(hold.Config{Dir: dir, Run: run.Number, Start: run.Start, Block: run.Block, Buffer: 2 * time.Second, SpillBytes: 1 << 30, Memory: memory, Metrics: r.metrics})
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(r.Close(), memory.Close())) })
	return r
}

func (r *readout) generate(ctx context.Context, stopBlock func() uint64) error {
	src, err := oneBoard()
	must(r, err)
	return Generate(ctx, r.Hold, src, r.run, stopBlock)
}

func never() uint64 { return 0 }

// read gives each record of a range to each, and returns the IDs that have none.
func (r *readout) read(first, end uint64, each func(id uint64, record []byte)) (lost, overflow ids.Set) {
	r.Helper()
	must(r, r.Read(r.Context(), ids.Range{First: first, End: end}, new(hold.Scratch), func(index []uint32, data [][]byte) error {
		rest := bytes.Join(data, nil)
		for i, n := range index {
			switch id := first + uint64(i); n {
			case wire.Lost:
				lost.Add(ids.One(id))
			case wire.Overflow:
				overflow.Add(ids.One(id))
			default:
				each(id, rest[:n])
				rest = rest[n:]
			}
		}
		return nil
	}))
	return lost, overflow
}

// check compares the ended run with the source, and with the boundaries wanted.
func (r *readout) check(boundaries ...uint64) (lost, overflow ids.Set) {
	r.Helper()
	end := boundaries[len(boundaries)-1]
	if head, _ := r.Head(); !head.Ended || head.NextID != end || !slices.Equal(r.Boundaries(0), boundaries) {
		r.Fatalf("head %+v, boundaries %v, want %v", head, r.Boundaries(0), boundaries)
	}
	src, _ := oneBoard()
	schedule := beam.NewSchedule(r.run.Rate, r.run.Beam)
	return r.read(0, end, func(id uint64, record []byte) {
		if !bytes.Equal(record, src.Append(nil, r.run.Number, id, schedule.TimeOf(id))) {
			r.Fatalf("event %d has the wrong bytes", id)
		}
	})
}

func TestGenerateFollowsTheClockThroughAGapToAShortLastBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := newRun(1000, scenario.Phase{For: time.Second, Rate: 1}, scenario.Phase{For: 2 * time.Second}, scenario.Phase{For: 500 * time.Millisecond, Rate: 2})
		r := startReadout(t, t.TempDir(), run, 4<<20)
		must(t, r.generate(t.Context(), func() uint64 {
			if head, _ := r.Head(); time.Since(run.Start) < time.Duration(head.BeamNs) || time.Since(run.Start) > time.Duration(head.BeamNs)+maxTick {
				t.Errorf("at %v the head is %+v", time.Since(run.Start), head)
			}
			return 0
		}))
		if lost, overflow := r.check(0, 1000, 1000, 1000, 2000); len(lost)+len(overflow) > 0 {
			t.Errorf("lost %v, overflow %v", lost, overflow)
		}
	})
}

func TestGenerateSharesOutAFastBeam(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := startReadout(t, t.TempDir(), newRun(30e6, scenario.Phase{For: 3 * time.Millisecond, Rate: 1}), 64<<20)
		must(t, r.generate(t.Context(), never))
		if lost, overflow := r.check(0, 90000); len(lost)+len(overflow) > 0 {
			t.Errorf("lost %v, overflow %v", lost, overflow)
		}
	})
}

func TestAStopEndsAtItsBlockEvenIfHeardLate(t *testing.T) {
	for _, heard := range []time.Duration{0, 3500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			r := startReadout(t, t.TempDir(), newRun(100), 4<<20)
			must(t, r.generate(t.Context(), func() uint64 {
				if time.Since(r.run.Start) >= heard {
					return 2
				}
				return 0
			}))
			r.check(0, 100, 200)
			r.Release(ids.Of(ids.Range{End: 200}))
			if time.Sleep(2 * time.Second); r.SpillFill() > 0 {
				t.Errorf("heard at %v: something is still spilled", heard)
			}
		})
	}
}

func TestGenerateCatchesUpAsFarAsTheBufferReaches(t *testing.T) {
	for pause, wantDead := range map[time.Duration]ids.Set{1500 * time.Millisecond: nil, 4600 * time.Millisecond: {{First: 500, End: 3110}}} {
		synctest.Test(t, func(t *testing.T) {
			r := startReadout(t, t.TempDir(), newRun(1000), 4<<20)
			must(t, r.generate(t.Context(), func() uint64 {
				if head, _ := r.Head(); head.BeamNs == 500e6 && time.Since(r.run.Start) == 510*time.Millisecond {
					time.Sleep(pause)
				}
				return 6
			}))
			lost, overflow := r.check(0, 1000, 2000, 3000, 4000, 5000, 6000)
			if len(lost) > 0 || !slices.Equal(overflow, wantDead) || r.metrics.Counter("dead_time_events").Value() != int64(wantDead.Len()) {
				t.Errorf("after %v: lost %v, overflow %v", pause, lost, overflow)
			}
			if worst, want := r.metrics.Histogram("residence_us").Distribution().Max, min(pause, 2*time.Second).Microseconds(); worst < want || worst > want+60000 {
				t.Errorf("after %v: worst residence %d us", pause, worst)
			}
		})
	}
}

func TestARestartedReadoutDoesNotGetBackWhatItMissed(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			dir, run := t.TempDir(), newRun(1000)
			r := startReadout(t, dir, run, 4<<20)
			ctx, cancel := context.WithDeadline(t.Context(), run.Start.Add(1800*time.Millisecond))
			defer cancel()
			if err := r.generate(ctx, never); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatal(err)
			}
			must(t, r.Close())
			if wiped {
				must(t, r.Remove())
			}
			time.Sleep(1500 * time.Millisecond)
			r = startReadout(t, dir, run, 4<<20)
			must(t, r.generate(t.Context(), func() uint64 { return 4 }))
			lost, overflow := r.check(0, 1000, 2000, 3000, 4000)
			if len(overflow) > 0 || len(lost) != 1 || lost[0].End != 3300 || wiped != (lost[0].First == 0) || !wiped && lost[0].First < 640 {
				t.Errorf("wiped %v: lost %v, overflow %v", wiped, lost, overflow)
			}
		})
	}
}

// BenchmarkOneBoard takes a production board's beam for 3 s, releasing each event
// 20 ms after its mark, and reports the cores that this needs.
func BenchmarkOneBoard(b *testing.B) {
	const rate, length = 30e6, 3 * time.Second
	sc := scenario.Default()
	sc.Detector.HotBoards = scenario.HotBoards{Factor: 1}
	src, err := beam.NewSource(sc, 0, 1)
	must(b, err)
	for b.Loop() {
		run := newRun(rate, scenario.Phase{For: length, Rate: 1})
		run.Start = run.Start.Add(5 * time.Second) // touching the memory takes a while
		r := startReadout(b, b.TempDir(), run, 4<<30)
		if r.ListeningNs() > 0 {
			b.Fatal("the memory was not ready in time")
		}
		var before, after syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
		done := make(chan error, 1)
		go func() { done <- Generate(b.Context(), r.Hold, src, run, never) }()
		for head := (hold.Head{}); !head.Ended; r.Release(ids.Of(ids.Range{End: head.NextID})) {
			head, _ = r.Head()
			time.Sleep(20 * time.Millisecond)
		}
		must(b, errors.Join(<-done, syscall.Getrusage(syscall.RUSAGE_SELF, &after)))
		b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(length), "cores")
		b.ReportMetric(float64(r.metrics.Counter("bytes_in").Value())/float64(length), "GB/s")
		b.ReportMetric(float64(r.metrics.Counter("dead_time_events").Value()), "dead")
		b.ReportMetric(float64(r.metrics.Histogram("residence_us").Distribution().Max)/1000, "worst-ms")
	}
}
