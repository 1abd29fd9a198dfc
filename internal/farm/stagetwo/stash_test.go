package stagetwo

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/pace"
)

// hotStream is a judge task whose small events all get large summaries.
type hotStream struct {
	*shelf
	Menus
	node   node
	parked *parcel.Parcel
}

func (h *hotStream) Sheets(context.Context, segment.ID, []string) ([]parcel.Sheet, error) {
	return []parcel.Sheet{h.parked.Sheet}, nil
}

func (h *hotStream) Scan(_ context.Context, _ segment.ID, _ []string, want ids.Set, fn func(ids.Fill, parcel.Stored) error) (err error) {
	for id := range each(want) {
		if err = fn(1, h.parked.Events[id]); err != nil {
			break
		}
	}
	return err
}

func (h *hotStream) Get(context.Context, string) (*menu.Menu, error) { return h.node.menu, nil }

// hotSummary is small for the first events, so that the writer's window has grown when the large ones come.
func hotSummary(id uint64) []byte {
	if id < 1000 {
		return slices.Repeat([]byte{byte(id), byte(id >> 8)}, 8)
	}
	return slices.Repeat([]byte{byte(id), byte(id >> 8)}, 64<<10)
}

// judgeHotStream writes the result twice, as happens if a store fails.
func judgeHotStream(t *testing.T, events uint64, summaryOf func(id uint64) []byte, dir string, onParcel func(*parcel.Parcel)) error {
	h := &hotStream{shelf: &shelf{onParcel: onParcel, writes: 2}}
	h.node.menu = menutest.Parse(t, menutest.Keeping("keep: {tables: toy_sum}"))
	toys := map[uint64]toy{}
	for id := range events {
		toys[id] = pair
	}
	h.parked = h.node.built(1, 0, span(0, events), parcel.Parked, toys)
	r := &Runner{Config: Config{Stores: h, Dir: dir}, Clock: pace.System, Menus: h, Pipeline: new(judge.Pipeline)}
	r.Judge = func(_ context.Context, produce func(func(judge.Case) error) error, consume func(judge.Judged)) error {
		return produce(func(c judge.Case) error {
			c.KeepSummary(summaryOf(c.ID))
			consume(judge.Judged{Verdict: parcel.Verdict{Range: ids.One(c.ID), Outcome: summarised}, Fill: c.Fill})
			return nil
		})
	}
	_, err := r.judge(t.Context(), &nodeapi.Task{Kind: nodeapi.Judge, Inputs: []model.Source{{}}})
	return err
}

// It measures the heap, and so does not run in parallel.
func TestAHotStreamIsJudgedInBoundedMemory(t *testing.T) {
	for name, c := range map[string]struct {
		events    uint64 // whose summaries have about 250 MiB
		summaryOf func(id uint64) []byte
	}{
		"many":  {3000, hotSummary},
		"large": {64, func(id uint64) []byte { return slices.Repeat([]byte{byte(id)}, 4<<20) }},
	} {
		t.Run(name, func(t *testing.T) { checkHotStream(t, c.events, c.summaryOf) })
	}
}

func checkHotStream(t *testing.T, events uint64, summaryOf func(id uint64) []byte) {
	var before, now runtime.MemStats
	var written uint64
	var held int64
	runtime.GC()
	runtime.ReadMemStats(&before)
	dir := t.TempDir()
	err := judgeHotStream(t, events, summaryOf, dir, func(p *parcel.Parcel) {
		for _, e := range p.Events {
			if e.ID != written || !bytes.Equal(e.Summary, summaryOf(e.ID)) {
				t.Fatalf("event %d is in place %d, or has another's summary", e.ID, written)
			}
			written++
		}
		runtime.GC()
		runtime.ReadMemStats(&now)
		held = max(held, int64(now.HeapAlloc)-int64(before.HeapAlloc))
		runtime.KeepAlive(p)
	})
	if err != nil || written != events || held > 32<<20 {
		t.Errorf("wrote %d summaries, and held %d MiB: %v", written, held>>20, err)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the task left %v", left)
	}
}

func TestATaskThatCannotSetSummariesAsideWritesNothing(t *testing.T) {
	if err := judgeHotStream(t, 1500, hotSummary, filepath.Join(t.TempDir(), "gone"), func(*parcel.Parcel) { t.Error("it wrote a parcel") }); err == nil {
		t.Error("it gave no error")
	}
}
