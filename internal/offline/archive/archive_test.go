package archive_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/storeclient"
)

var everyBlock = archive.Query{Run: archivetest.Number, Blocks: archive.AllBlocks, Sources: true}

func decisions(t *testing.T, r *archive.Reader, q archive.Query) (all []archive.Decision) {
	t.Helper()
	read := func(ctx context.Context, b model.Block) ([]archive.Decision, error) {
		return archivetest.Decisions(ctx, r, b)
	}
	err := archive.Map(t.Context(), r, q, 3, read, func(block []archive.Decision) error {
		all = append(all, block...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func TestDecisionsTileTheRunAndAgreeWithLookup(t *testing.T) {
	run := archivetest.Example(t)
	r := run.Serve(t).Reader
	var next uint64
	for _, d := range decisions(t, r, everyBlock) {
		v, _ := run.Blocks[d.Block].Sheet.Find(d.First)
		if d.First != next || d.Last != v.End-1 || !d.Final() || d.Reason != v.Reason.String() || d.Menu != run.Blocks[d.Block].Cut.Menu {
			t.Fatalf("after ID %d comes %+v, for %+v", next, d, v)
		}
		next, d.First = d.Last+1, d.Last
		if got, err := r.Lookup(t.Context(), 0, d.Last); err != nil || !reflect.DeepEqual(got, d) {
			t.Fatalf("looked up %+v, %v, want %+v", got, err, d)
		}
	}
	if next != 900 {
		t.Errorf("the decisions end at %d", next)
	}
}

func TestUnknownThingsAreNamed(t *testing.T) {
	r := archivetest.Example(t).Serve(t).Reader
	info, _ := r.Run(t.Context(), 0)
	_, noRun := r.Lookup(t.Context(), 9, 0)
	_, noEvent := r.Lookup(t.Context(), 1, 900)
	_, badRange := archive.ParseBlocks("7-3")
	for want, err := range map[string]error{
		"no run 9: the newest is run 1":       noRun,
		"its IDs go from 0 to 899":            noEvent,
		"not a block or a range":              badRange,
		"no block 4: it has 4":                archive.CheckBlocks(info, ids.One(4)),
		`no stream "muon": its streams are [`: r.CheckStream(t.Context(), info, "muon"),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestParseBlocks(t *testing.T) {
	for text, want := range map[string]ids.Range{
		"": archive.AllBlocks, "7": ids.One(7), "7-12": {First: 7, End: 13}, "7-": {First: 7, End: archive.AllBlocks.End},
		"-7": {}, "x": {}, "7-x": {}, "1-2-3": {},
	} {
		if got, err := archive.ParseBlocks(text); got != want || (err != nil) != want.Empty() {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}

func TestOpenBlockShowsOnlyWhatIsCommitted(t *testing.T) {
	run := archivetest.Example(t)
	c, b := run.Serve(t), run.Blocks[0]
	verdict := func(first, end uint64, reason parcel.Reason) parcel.Verdict {
		return parcel.Verdict{Range: ids.Range{First: first, End: end}, Outcome: parcel.Outcome{Reason: reason}}
	}
	sheet := b.Sheet
	sheet.Verdicts = []parcel.Verdict{verdict(0, 20, parcel.Stage1), verdict(20, 21, parcel.Parked), verdict(21, 30, parcel.DeadTime)}
	buffer := c.Put(t, segment.Buffer, parcel.Parcel{Sheet: sheet}, run.Blocks[1].Parcel)
	buffer.Lost = map[ids.Fill]ids.Set{archivetest.Number: {{First: 0, End: 10}}}
	c.Reopen(0, buffer) // block 0's archive is on the stores, but the ledger does not name it

	var got []string
	for _, d := range decisions(t, c.Reader, archive.Query{Run: 1, Blocks: ids.One(0), Sources: true}) {
		got = append(got, fmt.Sprint(d.First, "-", d.Last, " ", d.Decision, " ", d.Reason))
	}
	want := []string{"0-9 undecided in_flight", "10-19 rejected stage1", "20-20 undecided parked", "21-29 dead_time dead_time", "30-299 undecided in_flight"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if l, err := c.Reader.Events(t.Context(), c.Block(0), ""); err != nil || len(l.Events) > 0 {
		t.Errorf("listed %+v, %v", l, err)
	}
	if s, err := c.Reader.Summary(t.Context(), c.Block(0), true); err != nil || s.Rejected != 10 || s.DeadTime != 9 || s.Undecided != 281 {
		t.Errorf("counted %+v, %v", s, err)
	}
}

func TestReadFollowsABlockThatCloses(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	closed := c.Block(0)
	c.Reopen(0, model.Source{Segment: segment.ID{Kind: segment.Result, Name: 999, Bytes: 4096}, Stores: closed.Archive.Stores})
	read := func(ctx context.Context, b model.Block) (*archive.Contents, error) {
		c.Set(closed)
		return c.Reader.Read(ctx, b, archive.Choice{})
	}
	err := archive.MapBlocks(t.Context(), c.Reader, []model.Block{c.Block(0)}, 1, read, func(got *archive.Contents) error {
		if got.Block.State != model.Complete || got.Shares[0].IDs.Len() != 300 {
			t.Errorf("read %+v", got.Block)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

type absentLedger struct{ archive.Ledger }

func (absentLedger) Blocks(context.Context, userapi.BlockQuery) (userapi.BlockPage, error) {
	return userapi.BlockPage{}, rpc.ErrUnavailable
}

func TestStoresThatWaitForControlCountAsItsOutage(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	readOnSecondTry := func() error {
		err := storeclient.ErrUnanswered
		return archive.MapBlocks(t.Context(), c.Reader, []model.Block{c.Block(0)}, 1, func(context.Context, model.Block) (int, error) {
			defer func() { err = nil }()
			return 0, err
		}, func(int) error { return nil })
	}
	if err := readOnSecondTry(); err != nil {
		t.Errorf("with control back: %v", err)
	}
	c.Reader.Ledger = absentLedger{c}
	if err := readOnSecondTry(); !errors.Is(err, rpc.ErrUnavailable) {
		t.Errorf("with control down: %v", err)
	}
}

func TestMapStopsAtTheFirstError(t *testing.T) {
	r := archivetest.Example(t).Serve(t).Reader
	broken := errors.New("broken")
	var emitted []uint64
	err := archive.Map(t.Context(), r, everyBlock, 2, func(_ context.Context, b model.Block) (uint64, error) {
		if b.Block == 2 {
			return 0, broken
		}
		return b.Block, nil
	}, func(n uint64) error {
		emitted = append(emitted, n)
		return nil
	})
	if !errors.Is(err, broken) || !slices.Equal(emitted, []uint64{0, 1}) {
		t.Errorf("emitted %v, then %v", emitted, err)
	}
}

func TestEventsNameOnlyTheStoresThatGaveThem(t *testing.T) {
	run := archivetest.Example(t)
	c, b := run.Serve(t), run.Blocks[0]
	saved := slices.DeleteFunc(slices.Clone(b.Events), func(e parcel.Stored) bool {
		v, _ := b.Sheet.Find(e.ID)
		return v.Reason == parcel.Incomplete
	})
	stores := c.Block(0).Archive.Stores
	c.Damage(t, 0, 0, saved[0])
	c.Damage(t, 0, 1, saved[1])
	l, err := c.Reader.Events(t.Context(), c.Block(0), "")
	if err != nil || len(l.Events) != len(saved) || len(l.Faults) != 2 {
		t.Fatalf("listed %d of %d events, with %v and %v", len(l.Events), len(saved), l.Faults, err)
	}
	for i, e := range l.Events {
		want := slices.Sorted(slices.Values(stores))
		if i < 2 {
			want = []string{stores[1-i]}
		}
		if e.ID != saved[i].ID || e.SHA256 != fmt.Sprintf("%x", sha256.Sum256(saved[i].Data)) || e.Fragments != 24 || len(e.Streams) == 0 || !slices.Equal(e.Stores, want) {
			t.Errorf("listed %+v, want event %d on %v", e, saved[i].ID, want)
		}
	}
	l, err = c.Reader.Events(t.Context(), c.Block(0), archive.QuarantineStream)
	if err != nil || len(l.Events) != len(b.Events)-len(saved) || l.Events[0].Fragments != 23 {
		t.Errorf("quarantine has %+v, %v", l, err)
	}
	if err := os.Remove(c.Path(0, 1)); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Reader.Events(t.Context(), c.Block(0), ""); err == nil {
		t.Error("listed an event that has no good copy")
	}
}

func TestSummary(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	s, err := c.Reader.Summary(t.Context(), c.Block(1), false)
	if err != nil || s.First != 300 || s.Last != "599" || s.Rejected+s.Saved != 300 {
		t.Fatalf("%+v, %v", s, err)
	}
	if s.Prescales["charm"] < 2 || s.Prescales["muons"] != 1 || s.Prescaled["charm"] == 0 || s.Prescaled["muons"] != 0 ||
		s.LinePrescales["d0"] != float64(s.Prescales["charm"]) || s.LinePrescales["unbiased"] < 1000 {
		t.Errorf("%+v", s)
	}
	if empty := archive.Summarize(model.Block{}, run.Menus[0], model.Share{}); empty.Last != "-1" {
		t.Errorf("an empty first block ends at %s", empty.Last)
	}
}
