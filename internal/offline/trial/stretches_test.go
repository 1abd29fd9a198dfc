package trial

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/trigger"
)

func init() {
	trigger.Register(trigger.Spec{
		Name: "scaled", Version: 1, Stage: 2, Columns: []string{"gain", "id", "n", "off"}, Conditions: map[string][]byte{"gain": {1}},
		New: func(setup trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
				// The detector drifts by one every 300 events, and off is what the gain leaves of that.
				gain, id := float64(setup.Payload("gain")[0]), in.Event.ID
				out.Add(gain, float64(id), float64(id%300), math.Abs(gain-float64(id/300+1)))
			})
		},
	})
}

// cutting returns a menu with a line for each cut.
func cutting(t *testing.T, cuts ...string) *menu.Menu {
	text := "name: m\nstreams: {s: {priority: protected}}\nconditions: {gain: {stage2: wait, fallback_after: 1s, fallback: default}}\nlines:\n"
	for i, cut := range cuts {
		text += fmt.Sprintf("  - {name: l%d, stream: s, stage1: [{algorithm: last_digit}], stage2: [%q]}\n", i, "any(scaled, "+cut+")")
	}
	return menutest.Parse(t, text)
}

// withGains is a ledger that has payloads.
type withGains struct {
	archive.Ledger
	given []model.PayloadRange
}

func (l withGains) PayloadRanges(context.Context, ids.Run) ([]model.PayloadRange, error) {
	return l.given, nil
}

func (withGains) LastPayloads(context.Context, ids.Run) (conditions.Set, error) { return nil, nil }

// openBlock has so many events, of which the first are parked.
type openBlock struct{ events, parked uint64 }

// calibratedRun has three open blocks of 300 events, of which the last has parked only so many.
func calibratedRun(t *testing.T, inLast uint64, gains ...byte) *archive.Reader {
	return backlog(t, cutting(t, "gain > 0"), []openBlock{{300, 300}, {300, 300}, {300, inLast}}, gains...)
}

// backlog serves a run that goes on. Each gain is a block's, and the last holds from there on. A gain of 0 stands for no payload.
func backlog(t *testing.T, under *menu.Menu, blocks []openBlock, gains ...byte) *archive.Reader {
	sc := archivetest.Scenario()
	sc.Bad = scenario.Bad{}
	run, err := archivetest.TakeUnder(sc, []*menu.Menu{keeping(t, 10)}, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	run.Menus, run.Blocks = append(run.Menus, under), make([]archivetest.Block, len(blocks))
	var next uint64
	for i, b := range blocks {
		run.Blocks[i].Cut = model.BlockCut{Block: uint64(i), First: next, End: next + b.events, Menu: under.Version}
		next += b.events
	}
	c := stillRunning(t, run, under)
	c.Edit(func(info *model.RunInfo, blocks []model.Block) []model.Block {
		info.Start = info.Start.Add(-time.Duration(len(blocks)+1) * info.Block)
		return blocks
	})
	for i, b := range run.Blocks {
		parked := ids.Range{First: b.Cut.First, End: b.Cut.First + blocks[i].parked}
		if c.Reopen(i); parked.Empty() {
			continue
		}
		b.Sheet = parcel.Sheet{Fill: archivetest.Number, Block: b.Cut.Block, Setting: parcel.Setting{Menu: under.Version}}
		b.Sheet.Add(parcel.Verdict{Range: parked, Held: true, Outcome: parcel.Outcome{Reason: parcel.Parked, Passed: under.AllLines()}})
		for id := parked.First; id < parked.End; id++ {
			b.Events = append(b.Events, parcel.Stored{ID: id, Data: run.Source.Append(nil, archivetest.Number, id, 0)})
		}
		c.Reopen(i, c.Put(t, segment.Buffer, b.Parcel))
	}
	ledger, files := withGains{Ledger: c.Reader.Ledger}, map[release.Hash]releasestore.Local{}
	for block, gain := range gains {
		path := filepath.Join(t.TempDir(), "gain")
		if err := os.WriteFile(path, []byte{gain}, 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := releasestore.OfPayloadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		given := model.PayloadRange{Name: "gain", Blocks: ids.One(uint64(block)), State: model.Given}
		if given.Hash, _ = file.Hash().Payload(); block == len(gains)-1 {
			given.Blocks.End = math.MaxUint64
		}
		if files[file.Hash()] = file; gain > 0 {
			ledger.given = append(ledger.given, given)
		}
	}
	c.Reader.Ledger = ledger
	c.Reader.Releases.Origin = func(ctx context.Context, hash release.Hash, into *releasestore.Draft) error {
		return files[hash].CopyTo(ctx, into)
	}
	return c.Reader
}

func TestAMoveIsTriedWithEachPayloadOfTheBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		inLast  uint64
		gains   []byte
		cut     string
		ruinous ids.Set
	}{
		"the last block has another":       {300, []byte{8, 8, 2}, "gain > 5", ids.Of(ids.One(2))},
		"a block has none":                 {300, []byte{8, 0, 8}, "gain > 5", ids.Of(ids.One(1))},
		"a block has parked one event yet": {1, []byte{8, 8, 2}, "gain > 5", ids.Of(ids.One(2))},
		"a coming block has another":       {300, []byte{8, 8, 8, 8, 8, 2}, "gain > 5", ids.Of(ids.One(5))},
		"all payloads suit the cut":        {300, []byte{8, 7, 6, 9}, "gain > 5", nil},
		"a block's one event is lost":      {1, []byte{8, 8, 7}, "id < 600", nil},
	} {
		shifts, err := shiftsOf(t, cutting(t, c.cut), calibratedRun(t, c.inLast, c.gains...), archivetest.Number)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for i, s := range shifts {
			if ruinous := c.ruinous != nil && i == len(shifts)-1; s.Discards != ruinous || ruinous && !reflect.DeepEqual(s.Blocks, c.ruinous) || !ruinous && s.Rare() != "" {
				t.Errorf("%s: shift %d of %d is %+v", name, i+1, len(shifts), s)
			}
		}
	}
}

// driftShifts tries a move on three blocks whose gains correct their drift. Line l1 saves only the first block's last 100 events.
func driftShifts(t *testing.T, cuts ...string) []Shift {
	reader := backlog(t, cutting(t, "off < 3", "off < 3 && id >= 200 && id < 300"), slices.Repeat([]openBlock{{300, 300}}, 3), 1, 2, 3)
	shifts, err := shiftsOf(t, cutting(t, cuts...), reader, archivetest.Number)
	if err != nil {
		t.Fatal(err)
	}
	return shifts
}

func TestBorrowedEventsCountOnlyForTheLinesThatNeedThem(t *testing.T) {
	shifts := driftShifts(t, "off < 1", "off < 3 && id >= 201 && id < 300")
	for _, s := range shifts[1:] {
		if s.Discards || s.Rare() != "" || s.Lines[0].Kept != 300 || s.Lines[0].Lost != 0 || s.Lines[1].Kept != 99 {
			t.Errorf("a harmless move gives %+v", s)
		}
	}
	if len(shifts) != 4 {
		t.Errorf("three stretches give %+v", shifts)
	}
}

func TestBorrowedEventsCanRefuseAHarmlessMoveOfARareLine(t *testing.T) {
	shifts := driftShifts(t, "off < 3", "off < 1 && id >= 200 && id < 300")
	openbug.Expect(t, shifts[len(shifts)-1].Discards, "a rare line is tried on other blocks' events, with a payload that does not fit them")
}
