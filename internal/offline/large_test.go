package offline_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/replay"
	"valmont.example/kestrel/internal/selection/judge"
)

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

// lengthened serves the example's first block alone, with so many more IDs. As in production, 1 in 30 of those got to stage two.
func lengthened(t testing.TB, more uint64, passed parcel.Reason) *archivetest.Cluster {
	run := archivetest.Example(t)
	run.Blocks = run.Blocks[:1]
	b, rng := &run.Blocks[0], rand.New(rand.NewPCG(1, 2))
	at := b.Cut.End
	for b.Cut.End += more; at < b.Cut.End; {
		next := min(at+uint64(rng.ExpFloat64()*29.5), b.Cut.End-1)
		b.Sheet.Add(parcel.Verdict{Range: ids.Range{First: at, End: next}, Outcome: parcel.Outcome{Reason: parcel.Stage1}})
		b.Sheet.Add(parcel.Verdict{Range: ids.One(next), Outcome: parcel.Outcome{Reason: passed, Passed: parcel.SetOf(rng.IntN(6))}})
		at = next + 1
	}
	return run.Serve(t)
}

// readers each go through a run, and give the number of events that they took.
var readers = map[string]func(testing.TB, *archive.Reader) (uint64, error){
	"audit": func(t testing.TB, r *archive.Reader) (uint64, error) {
		result, err := audit.Run(t.Context(), audit.Config{Reader: r, Workers: 1})
		if result.Found > 0 {
			t.Error(result.Violations)
		}
		return result.Rejudged, err
	},
	"replay": func(t testing.TB, r *archive.Reader) (uint64, error) {
		tally, err := replay.Cluster(t.Context(), r, archivetest.Number, archive.AllBlocks, "", replay.Options{Workers: 1})
		return tally.Events - tally.Differing, err
	},
	"export": func(t testing.TB, r *archive.Reader) (uint64, error) {
		result, err := export.Run(t.Context(), export.Config{Reader: r, Blocks: archive.AllBlocks, Format: export.Raw, Dir: t.TempDir(), Workers: 1, Progress: func(export.File) {}})
		return result.Events, err
	},
}

func TestReadersDoNotHoldABlocksVerdicts(t *testing.T) {
	const short, long = 500_000, 4_500_000
	const decodedBytes = (long - short) / 15 * 136
	clusters := [2]*archivetest.Cluster{lengthened(t, short, parcel.Stage2), lengthened(t, long, parcel.Stage2)}
	for name, read := range readers {
		var events [2]uint64
		var allocated [2]int64
		for i, c := range clusters {
			var before, after runtime.MemStats
			var err error
			runtime.ReadMemStats(&before)
			if events[i], err = read(t, c.Reader); err != nil {
				t.Fatal(name, err)
			}
			runtime.ReadMemStats(&after)
			allocated[i] = int64(after.TotalAlloc - before.TotalAlloc)
		}
		if events[0] == 0 || events[1] != events[0] || allocated[1]-allocated[0] > decodedBytes/3 {
			t.Errorf("%s takes %v events of a short and a long block, and allocates %v bytes", name, events, allocated)
		}
	}
}

func TestASampleOfParkedEventsKeepsOnlyItsOwnVerdicts(t *testing.T) {
	c := lengthened(t, 4*parcel.StretchIDs, parcel.Parked)
	const sample = parcel.StretchIDs / 20 // more than one stretch has
	contents, err := c.Reader.Read(t.Context(), c.Block(0), archive.Stream(archive.ParkedSample).First(sample))
	if err != nil {
		t.Fatal(err)
	}
	if share := contents.Shares[0]; share.Sheet.IDs().Len() != sample || share.Counts.Undecided != c.Block(0).Counts.Undecided {
		t.Errorf("it keeps %d events, and counts %+v", share.Sheet.IDs().Len(), share.Counts)
	}
}

// BenchmarkLongBlock goes up to production's 30 million IDs.
func BenchmarkLongBlock(b *testing.B) {
	for _, more := range []uint64{300_000, 3_000_000, 30_000_000} {
		c := lengthened(b, more, parcel.Stage2)
		for name, read := range readers {
			b.Run(fmt.Sprint(name, "/", more), func(b *testing.B) {
				for b.ReportAllocs(); b.Loop(); {
					if _, err := read(b, c.Reader); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
