package archive_test

import (
	"reflect"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

func TestEachDecisionOfABlockWithTwoMenusHasItsOwn(t *testing.T) {
	run := archivetest.Example(t)
	b := run.Split()
	sheetOf := func(id uint64) *parcel.Sheet {
		if b.Second.Sheet.IDs().Has(id) {
			return &b.Second.Sheet
		}
		return &b.Sheet
	}
	c := run.Serve(t)
	closed := c.Block(0)
	for _, block := range []model.Block{closed, {BlockCut: b.Cut, Run: closed.Run, Fill: closed.Fill, FillBlock: closed.FillBlock, State: model.Open, Sources: []model.Source{*closed.Archive}}} {
		c.Set(block)
		var next uint64
		for _, d := range decisions(t, c.Reader, archive.Query{Run: closed.Run, Blocks: ids.One(0), Sources: true}) {
			s := sheetOf(d.First)
			if v, _ := s.Find(d.First); d.First != next || d.Reason != v.Reason.String() || d.Menu != s.Menu || d.Level != s.Level {
				t.Fatalf("%s: after ID %d comes %+v", block.State, next, d)
			}
			next, d.First = d.Last+1, d.Last
			if got, err := c.Reader.Lookup(t.Context(), 0, d.Last); err != nil || !reflect.DeepEqual(got, d) {
				t.Fatalf("%s: looked up %+v, %v, want %+v", block.State, got, err, d)
			}
		}
		listing, err := c.Reader.Events(t.Context(), block, "")
		if err != nil || next != b.Cut.End || uint64(len(listing.Events)) != closed.Counts.Saved {
			t.Fatalf("%s: decisions end at %d, with %d events listed (%v)", block.State, next, len(listing.Events), err)
		}
		streams := map[string]uint64{}
		for _, e := range listing.Events {
			if e.Menu != sheetOf(e.ID).Menu {
				t.Errorf("%s: event %d has menu %s", block.State, e.ID, e.Menu)
			}
			for _, name := range e.Streams {
				streams[name]++
			}
		}
		s, err := c.Reader.Summary(t.Context(), block, true)
		if err != nil || s.Rejected+s.Saved != 300 || len(s.Shares) != 2 || s.Shares[1].Events != 100 || s.Shares[1].Menu != b.Second.Sheet.Menu {
			t.Fatalf("%s: the summary is %+v, %v", block.State, s, err)
		}
		for name, n := range s.Streams {
			if n != streams[name] {
				t.Errorf("%s: stream %s counts %d events, and lists %d", block.State, name, n, streams[name])
			}
		}
	}
}

func TestAShareThatTheLedgerDoesNotRecordIsRefused(t *testing.T) {
	run := archivetest.Example(t)
	run.Split()
	c := run.Serve(t)
	b := c.Block(0)
	b.Shares = nil
	if _, err := c.Reader.Read(t.Context(), b, archive.Choice{}); err == nil {
		t.Error("it was read")
	}
}
