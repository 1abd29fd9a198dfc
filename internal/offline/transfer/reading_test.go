package transfer_test

import (
	"context"
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
)

func (r rig) editManifest(edit func(*manifest.Manifest)) {
	m := r.manifest()
	edit(&m)
	text, _ := json.Marshal(m)
	r.must(os.WriteFile(r.path("manifest.json"), text, 0o600))
}

// told is all that a reader tells of a block.
type told struct {
	Summary   archive.Summary
	Decisions []archive.Decision
	Events    []archive.Event
}

func (r rig) readAll(reader *archive.Reader) (all []told) {
	r.Helper()
	r.must(archive.Map(r.Context(), reader, archive.Query{Run: 1, Blocks: archive.AllBlocks}, 2, func(ctx context.Context, b model.Block) (t told, err error) {
		if t.Summary, err = reader.Summary(ctx, b, false); err != nil {
			return t, err
		}
		if t.Decisions, err = archivetest.Decisions(ctx, reader, b); err != nil {
			return t, err
		}
		listing, err := reader.Events(ctx, b, "")
		for i := range listing.Events {
			listing.Events[i].Stores = nil
		}
		t.Events = listing.Events
		return t, err
	}, func(t told) error {
		all = append(all, t)
		return nil
	}))
	return all
}

func (r rig) open(run ids.Run) *manifest.Copy {
	r.Helper()
	c, err := manifest.Open(r.Context(), "file://"+r.to, run)
	r.must(err)
	return c
}

func TestACopyTellsWhatTheSiteTold(t *testing.T) {
	t.Parallel()
	run := archivetest.Example(t)
	run.Split()
	r := rig{t, run.Serve(t), t.TempDir()}
	r.setDrained(true)
	r.WriteOff(t, 1)
	gone := r.Block(2)
	gone.State, gone.Gone, gone.Archive.Stores = model.Damaged, ids.Of(gone.Range()), nil
	r.Set(gone)
	r.want(false, 2, 0, 0)
	want := r.readAll(r.Reader)
	if got := r.readAll(r.open(1).Reader); !reflect.DeepEqual(got, want) {
		t.Errorf("the copy tells\n%+v\nand the site\n%+v", got, want)
	}
	if d, err := r.open(1).Lookup(t.Context(), 0, 310); err != nil || d.Block != 1 || d.First != 310 {
		t.Errorf("event 310 is %+v, %v", d, err)
	}

	// The third release wrote no records and no fill.
	r.editManifest(func(m *manifest.Manifest) {
		m.Run.Fill = 0
		for i := range m.Blocks {
			m.Blocks[i].Record = nil
		}
	})
	got := r.readAll(r.open(1).Reader)
	if !reflect.DeepEqual(got[0], want[0]) || !reflect.DeepEqual(got[1].Events, want[1].Events) || got[1].Summary.DeadTime != 150 || got[2].Summary.Destroyed != 300 {
		t.Errorf("with no records the copy tells\n%+v\nand the site\n%+v", got, want)
	}
}

func TestACopyNamesWhatItLacks(t *testing.T) {
	r := newRig(t)
	r.want(true, 3, 0, 3)
	r.spoil(1)
	if _, err := r.open(1).Events(t.Context(), r.Block(1), ""); err == nil {
		t.Error("a damaged file was read")
	}
	r.wantRefused("block 1")
	c := r.open(1)
	if got := r.readAll(c.Reader); c.Complete || !slices.Equal(c.Lacking, ids.Of(ids.One(1))) || got[1].Summary.Undecided != 300 || len(got[2].Events) == 0 {
		t.Errorf("it lacks %v, and block 1 is %+v", c.Lacking, got[1].Summary)
	}

	refused := func(url string, run ids.Run, want string) {
		t.Helper()
		if _, err := manifest.Open(t.Context(), "file://"+url, run); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("run %d in %s gives %v, want %q", run, url, err, want)
		}
	}
	refused(r.to, 0, "--run")
	refused(r.to, 2, "no run-2/manifest.json")
	refused(r.path(""), 2, "holds run 1")
	r.editManifest(func(m *manifest.Manifest) { m.Blocks[0].File = "../elsewhere" })
	refused(r.path(""), 0, "is damaged")
	r.editManifest(func(m *manifest.Manifest) { m.Blocks, m.Complete = nil, true })
	refused(r.to, 1, "lists 0 blocks of 4")
}

func TestAnUnfinishedCopyTellsOfAnOutage(t *testing.T) {
	r := newRig(t)
	b := r.Block(2)
	b.Outage = true
	r.Set(b)
	r.want(true, 3, 0, 3)
	r.spoil(1)
	r.wantRefused("block 1")
	if c := r.open(1); c.Complete || !r.readAll(c.Reader)[2].Summary.Outage {
		t.Error("the block would be listed as good")
	}
}
