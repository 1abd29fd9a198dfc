package trial

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/reco"
)

// stillRunning serves a run whose blocks are all decided, and which goes on under a menu.
func stillRunning(t *testing.T, run *archivetest.Run, under *menu.Menu) *archivetest.Cluster {
	c := run.Serve(t)
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Ended, run.ComingMenus = false, []string{under.Version}
		return blocks
	})
	return c
}

func shiftsOf(t *testing.T, to *menu.Menu, reader *archive.Reader, number ids.Run) ([]Shift, error) {
	run, err := reader.Run(t.Context(), number)
	if err != nil {
		t.Fatal(err)
	}
	shifts, _, err := Move(t.Context(), to, reader, run)
	return shifts, err
}

// onlyShift tries a move that reaches one menu.
func onlyShift(t *testing.T, to *menu.Menu, reader *archive.Reader, number ids.Run) (Shift, error) {
	shifts, err := shiftsOf(t, to, reader, number)
	if len(shifts) != 1 {
		t.Fatalf("the move gives %+v and %v", shifts, err)
	}
	return shifts[0], err
}

func TestOnlyALargeChangeThatIsNoChanceIsGross(t *testing.T) {
	for y, want := range map[Yield]bool{
		{Lost: 10}: true, {Lost: 9}: false, {Gained: 10}: true, {Lost: 15, Kept: 15}: true, {Lost: 8, Gained: 3}: false,
		{Lost: 3000, Kept: 3000}: true, {Lost: 2999, Kept: 3001}: false, {}: false,
	} {
		if y.gross() != want {
			t.Errorf("%+v is gross: %v", y, !want)
		}
	}
}

func TestAMoveIsTriedOnTheEventsThatItWouldReach(t *testing.T) {
	run := archivetest.Example(t)
	var saved int
	for _, b := range run.Blocks[:2] { // the others have another stage one
		counts := b.Sheet.Counts()
		saved += int(counts.Saved - counts.Debug)
	}
	reader := stillRunning(t, run, run.Menus[0]).Reader
	for field, gross := range map[float64]bool{2.001: false, 0.2: true} {
		to := menutest.Parse(t, fmt.Sprintf("%sstage2_calibration: {field_tesla: %v}", reco.ReferenceMenu(0, true), field))
		shift, err := onlyShift(t, to, reader, archivetest.Number)
		if err != nil || shift.Discards != gross || shift.Events != saved || shift.Saved.Kept+shift.Saved.Lost != saved || strings.Contains(shift.Gross(), "all streams from") != gross {
			t.Errorf("a field of %v gives %+v (%s) and %v, on %d saved events", field, shift, shift.Gross(), err, saved)
		}
		if shift.AtRisk.Empty() || shift.AtRisk == to.AllLines() {
			t.Errorf("another field puts these lines at risk, and not just those that depend on it: %v", to.LineNames(shift.AtRisk))
		}
	}
}

func TestOnlyAFallOrAFailureDiscardsEvents(t *testing.T) {
	for name, c := range map[string]struct {
		shift Shift
		want  bool
	}{
		"a fall":    {Shift{Lines: []Yield{{Lost: 50}}}, true},
		"a rise":    {Shift{Saved: Yield{Gained: 50}, Lines: []Yield{{Gained: 50}}}, false},
		"a failure": {Shift{Debug: Yield{Gained: 50}}, true},
		"a mending": {Shift{Debug: Yield{Lost: 50}}, false},
	} {
		if c.shift.discards() != c.want || c.shift.Gross() == "" {
			t.Errorf("%s: discards is %t, and the change is %q", name, !c.want, c.shift.Gross())
		}
	}
}

func TestASecondMoveIsComparedWithTheFirst(t *testing.T) {
	run := archivetest.Example(t)
	first := run.Menus[0]
	wrong := menutest.Parse(t, string(reco.ReferenceMenu(0, true))+"stage2_calibration: {field_tesla: 0.2}")
	run.Menus = append(slices.Clone(run.Menus), wrong)
	earlier := model.Move{Fill: archivetest.Number, From: first.Version, To: wrong.Version}
	c := stillRunning(t, run, first)
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Moves = []model.Move{earlier}
		return blocks
	})
	shift, err := onlyShift(t, first, c.Reader, archivetest.Number)
	if err != nil || shift.Discards || !shift.Saved.gross() {
		t.Errorf("moving back gives %+v and %v", shift.Saved, err)
	}
}

// justBegun is a ledger whose fill has a second run, with no block yet.
type justBegun struct{ archive.Ledger }

func (l justBegun) Runs(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := l.Ledger.Runs(ctx)
	next := runs[0]
	next.Number, next.Blocks, next.Ended = next.Number+1, 0, false
	return append(runs, next), err
}

func (l justBegun) Blocks(ctx context.Context, q userapi.BlockQuery) (userapi.BlockPage, error) {
	if q.Run != archivetest.Number {
		return userapi.BlockPage{}, nil
	}
	return l.Ledger.Blocks(ctx, q)
}

func TestTheMoveOfARunThatHasJustBegunIsTriedOnTheRunBefore(t *testing.T) {
	reader := archivetest.Example(t).Serve(t).Reader
	reader.Ledger = justBegun{reader.Ledger}
	wrong := menutest.Parse(t, string(reco.ReferenceMenu(0, true))+"stage2_calibration: {field_tesla: 0.2}")
	if shift, err := onlyShift(t, wrong, reader, archivetest.Number+1); err != nil || !shift.Discards {
		t.Errorf("the move gives %+v and %v", shift, err)
	}
}

// unreadableBefore is a ledger whose fill has an earlier run that cannot be read.
type unreadableBefore struct{ justBegun }

func (l unreadableBefore) Blocks(ctx context.Context, q userapi.BlockQuery) (userapi.BlockPage, error) {
	if q.Run == archivetest.Number {
		return userapi.BlockPage{}, fs.ErrPermission
	}
	return l.Ledger.Blocks(ctx, q)
}

func TestAnEarlierRunThatCannotBeReadFailsOnlyAMoveWithTooSmallASample(t *testing.T) {
	reader := archivetest.Example(t).Serve(t).Reader
	reader.Ledger = unreadableBefore{justBegun{reader.Ledger}}
	for events, want := range map[int]error{fewEvents - 1: fs.ErrPermission, fewEvents: nil} {
		run, _ := reader.Run(t.Context(), archivetest.Number+1)
		m := &menuTrial{move: &move{reader: reader, run: run}, shift: Shift{Events: events}}
		if err := m.tryEarlierRuns(t.Context()); !errors.Is(err, want) {
			t.Errorf("with %d events of its own, the trial gave %v", events, err)
		}
	}
}
