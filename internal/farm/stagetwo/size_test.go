package stagetwo

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/pace"
)

// shelf is stores in memory. It keeps the results that it is given, and only shows an archive's parcels to onParcel.
type shelf struct {
	*storeclient.Client // nil: an archive task must not ask for whole sheets

	files    map[segment.ID][]byte
	onParcel func(*parcel.Parcel)
	writes   int // of each archive; all but the last are taken to have failed
}

func (s *shelf) reader(id segment.ID) *segment.Reader {
	return &segment.Reader{ID: id, Copies: []io.ReaderAt{bytes.NewReader(s.files[id])}}
}

func (s *shelf) Cursors(_ context.Context, id segment.ID, _ []string, want ids.Range) ([]parcel.Cursor, error) {
	return s.reader(id).Cursors(want)
}

func (s *shelf) Scan(_ context.Context, id segment.ID, _ []string, want ids.Set, fn func(ids.Fill, parcel.Stored) error) error {
	return s.reader(id).Scan(want, fn)
}

func (s *shelf) Put(_ context.Context, _ segment.Kind, _ uint64, write func(func(*parcel.Parcel) error) error) (id segment.ID, _ []string, err error) {
	for i := 1; i < s.writes && err == nil; i++ {
		err = write(func(*parcel.Parcel) error { return nil })
	}
	if err == nil {
		err = write(func(p *parcel.Parcel) error { s.onParcel(p); return nil })
	}
	return id, nil, err
}

// results makes what so many builders' segments become in stage two, when each spans so many blocks. As in production, a slice
// has 1,000 IDs, one event in 30 passes stage one, and one in 10,000 is saved. The task archives the middle block.
func results(t testing.TB, builders, blocks int, blockIDs uint64, level func(slice uint64) int) (*shelf, *nodeapi.Task) {
	const sliceIDs = 1000
	stores, random := &shelf{files: map[segment.ID][]byte{}}, rand.New(rand.NewPCG(1, 2))
	middle := uint64(blocks / 2)
	task := &nodeapi.Task{Kind: nodeapi.Archive, Fill: 1, Block: middle, Cut: model.BlockCut{First: middle * blockIDs, End: (middle + 1) * blockIDs}}
	for name := range uint64(builders) {
		var records []byte
		for block := range uint64(blocks) {
			var byLevel [2]parcel.Parcel
			for first := block*blockIDs + name*sliceIDs; first < (block+1)*blockIDs; first += uint64(builders) * sliceIDs {
				p := &byLevel[level(first/sliceIDs)]
				for id, end := first, first+sliceIDs; id < end; {
					passes := min(id+random.Uint64N(59), end)
					p.Sheet.Add(parcel.Verdict{Range: span(id, passes), Outcome: rejected})
					if id = passes + 1; passes < end && random.IntN(333) == 0 {
						p.Sheet.Add(parcel.Verdict{Range: ids.One(passes), Outcome: saved, Held: true})
						p.Events = append(p.Events, parcel.Stored{ID: passes, Data: fmt.Append(nil, passes)})
					} else if passes < end {
						p.Sheet.Add(parcel.Verdict{Range: ids.One(passes), Outcome: failed})
					}
				}
			}
			for level, p := range byLevel {
				if p.Sheet.Fill, p.Sheet.Block, p.Sheet.Level = 1, block, level; len(p.Sheet.Verdicts) > 0 {
					records = segment.AppendParcel(records, &p)
				}
			}
		}
		b := segment.NewBuilder(segment.Result, name)
		if _, err := b.Feed(records); err != nil {
			t.Fatal(err)
		}
		stores.files[b.ID()] = slices.Concat(segment.AppendHeader(nil, segment.Result, name), records, b.Tail())
		task.Inputs = append(task.Inputs, model.Source{Segment: b.ID()})
	}
	return stores, task
}

func oneLevel(uint64) int { return 0 }

func (s *shelf) archive(t testing.TB, task *nodeapi.Task) nodeapi.Commit {
	r := &Runner{Config: Config{Stores: s}, Clock: pace.System, Pipeline: new(judge.Pipeline)}
	commit, err := r.archive(t.Context(), task)
	if err != nil {
		t.Fatal(err)
	}
	return commit
}

// cost is the megabytes that a task holds while it writes, and those that it allocates in all.
func (s *shelf) cost(t testing.TB, task *nodeapi.Task) (held, allocated float64) {
	var before, now runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	s.onParcel = func(*parcel.Parcel) {
		runtime.GC()
		runtime.ReadMemStats(&now)
		held = max(held, (float64(now.HeapAlloc)-float64(before.HeapAlloc))/1e6)
	}
	if commit := s.archive(t, task); commit.Counts.Events() != task.Cut.Range().Len() {
		t.Fatalf("committed %+v", commit.Counts)
	}
	return held, float64(now.TotalAlloc-before.TotalAlloc) / 1e6
}

// This test and the next measure the heap, and so do not run in parallel.
func TestALargerBlockIsArchivedInHardlyMoreMemory(t *testing.T) {
	stores, task := results(t, 20, 1, 300_000, oneLevel)
	small, _ := stores.cost(t, task)
	stores, task = results(t, 20, 1, 3_000_000, oneLevel)
	if large, _ := stores.cost(t, task); large > 1.5*small {
		t.Errorf("a block takes %.1f MB, and one of ten times its size %.1f MB", small, large)
	}
}

func TestVerdictsOnOtherBlocksAreNotBuilt(t *testing.T) {
	stores, task := results(t, 20, 1, 300_000, oneLevel)
	_, alone := stores.cost(t, task)
	stores, task = results(t, 20, 17, 300_000, oneLevel)
	if _, among := stores.cost(t, task); among > 1.5*alone {
		t.Errorf("a block allocates %.1f MB, and %.1f MB if its results span 17 blocks", alone, among)
	}
}

func TestStretchesAddUpToTheWholeBlock(t *testing.T) {
	t.Parallel()
	// The second level begins later and judges more, so only the whole block says that its share is first.
	stores, task := results(t, 7, 3, 600_000, func(slice uint64) int { return int(min(slice%600/150, slice%8, 1)) })
	task.Gone = ids.Set{span(task.Cut.First+parcel.StretchIDs-500, task.Cut.First+parcel.StretchIDs+500)}
	parts := []parcel.Sheet{{Fill: 1, Block: 1, Verdicts: []parcel.Verdict{{Range: task.Gone[0], Outcome: parcel.Outcome{Reason: parcel.DeadTime}}}}}
	for id := range stores.files {
		sheets, _ := stores.reader(id).Sheets(segment.Everything)
		for _, s := range sheets {
			parts = append(parts, s.Restrict(task.Gone.Missing(task.Cut.Range())))
		}
	}
	want, err := parcel.Shares(parts)
	if err != nil || len(want) != 2 || want[0].Level != 1 {
		t.Fatalf("the test has %d shares: %v", len(want), err)
	}
	var written []parcel.Sheet
	stores.writes, stores.onParcel = 2, func(p *parcel.Parcel) {
		written = append(written, p.Sheet)
		same := func(e parcel.Stored, id uint64) bool { return e.ID == id && string(e.Data) == fmt.Sprint(id) }
		if !slices.EqualFunc(p.Events, slices.Collect(each(p.Sheet.Held())), same) {
			t.Errorf("the parcel of %v has the wrong events", p.Sheet.IDs().Span())
		}
	}
	commit := stores.archive(t, task)
	if got, err := parcel.Shares(written); err != nil || len(written) < 5 || !reflect.DeepEqual(got, want) {
		t.Errorf("the %d sheets that were written are not the block's verdicts: %v", len(written), err)
	}
	shares := []model.Share{model.ShareOf(&want[0]), model.ShareOf(&want[1])}
	wantCommit := nodeapi.Commit{Shares: shares, Counts: model.SumOf(shares), Parts: []model.Part{{Fill: 1, Block: 1, IDs: want[0].IDs()}, {Fill: 1, Block: 1, IDs: want[1].IDs()}}}
	if !reflect.DeepEqual(commit, wantCommit) {
		t.Errorf("committed %+v, want %+v", commit.Shares, shares)
	}
}

// BenchmarkArchive takes a tenth, three tenths and all of a production block from 2,000 results that span 17 blocks.
func BenchmarkArchive(b *testing.B) {
	for _, tenths := range []int{1, 3, 10} {
		b.Run(fmt.Sprint(tenths, "_tenths"), func(b *testing.B) {
			stores, task := results(b, 200*tenths, 17, 3_000_000*uint64(tenths), oneLevel)
			held, _ := stores.cost(b, task)
			stores.onParcel = func(*parcel.Parcel) {}
			b.ReportAllocs()
			for b.Loop() {
				stores.archive(b, task)
			}
			b.ReportMetric(held, "MB-held")
		})
	}
}
