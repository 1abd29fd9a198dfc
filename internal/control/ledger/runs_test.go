package ledger

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site/profile"
)

// nextAt gives `run next` in the middle of the fill's block before first.
func (r *rig) nextAt(first uint64) model.Run {
	r.Helper()
	fill := r.Orders().Fill
	r.pass(fill.Start.Add(time.Duration(first)*fill.Block - fill.Block/2).Sub(r.clock))
	run, err := r.StartRun("op", userapi.StartRun{Token: fmt.Sprint("at ", first), Next: true}, nil, r.clock)
	r.must(err)
	return run
}

// wantRuns demands that the runs have drained with these IDs, and that each one's blocks count from 0 and add up to its totals.
func (r *rig) wantRuns(want ...ids.Range) []model.RunInfo {
	r.Helper()
	runs := r.Runs()
	if len(runs) != len(want) {
		r.Fatalf("the runs are %+v, want %v", runs, want)
	}
	for i, run := range runs {
		end, totals := run.IDs.First, model.Totals{}
		for number, b := range r.blocks(run.Number) {
			if b.Run != run.Number || b.Fill != run.Fill || b.Block != uint64(number) || b.First != end {
				r.Fatalf("block %d of run %d is %+v", number, run.Number, b)
			}
			end = b.End
			totals.AddShare(model.Share{Counts: b.Counts}, model.Menu{})
		}
		if run.IDs != want[i] || end != want[i].End || !run.Drained || run.Complete+run.Damaged != run.Blocks || !reflect.DeepEqual(totals, run.Totals) {
			r.Fatalf("run %d is %+v, want IDs %v and %+v", run.Number, run, want[i], totals)
		}
	}
	return runs
}

func TestRunNextIsOneCommitOfWhichNoNodeHears(t *testing.T) {
	r := newRig(t, 1)
	r.pass(time.Second)
	orders := r.Orders()
	next := r.nextAt(3)
	if r.pass(time.Second); r.Orders() != orders || next.Number != 2 || next.Stop || !next.Start.Equal(orders.Fill.Start.Add(3*time.Second)) {
		t.Errorf("the next run is %+v, and the orders are %+v", next, r.Orders())
	}
	if again := r.nextAt(3); again.Number != 2 || len(r.Runs()) != 2 {
		t.Errorf("a repeat gave %+v", again)
	}
	if r.cut(2, false); r.Runs()[0].Ended {
		t.Error("run 1 has ended without its last block")
	}
	if r.cut(3, false); !r.Runs()[0].Ended || r.Runs()[1].Ended || r.Status(r.clock).Run.Number != 2 {
		t.Errorf("the runs are %+v", r.Runs())
	}
}

func TestRunsShareOutTheirFillThroughFilingElectionsAndRecovery(t *testing.T) {
	for _, volumeBlocks := range []int{1, 2, 100} {
		r := newRig(t, 2)
		r.config.VolumeBlocks = volumeBlocks
		r.elect()
		r.nextAt(3)
		r.nextAt(4)
		r.cut(7, true)
		r.park(span(0, 700), 0, 1)
		r.drain(0, 1)
		for _, upset := range []func(){func() {}, r.elect, func() { r.restore(nil); r.recover() }} {
			upset()
			r.pass(3 * time.Second)
			runs := r.wantRuns(ids.Range{End: 300}, ids.Range{First: 300, End: 400}, ids.Range{First: 400, End: 700})
			if last := runs[2]; last.Fill != 1 || last.OffsetNs != 4e9 || last.Totals.Rejected != 300 {
				t.Errorf("run 3 is %+v", last)
			}
			r.wantAllFiled()
		}
		for run, want := range map[ids.Run]int{1: 0, 2: 0, 3: 1} {
			page, err := r.page(userapi.BlockQuery{Run: run, ID: new(uint64(512))})
			if err != nil || len(page.Blocks) != want || want == 1 && (page.Blocks[0].Block != 1 || page.Blocks[0].FillBlock != 5) {
				t.Errorf("ID 512 in run %d: %+v, %v", run, page, err)
			}
		}
		r.wantOnlyArchives()
		if fill := r.start("the next fill"); fill.Number != 4 || r.Orders().Fill.Number != 4 {
			t.Errorf("the next fill is %+v", fill)
		}
	}
}

func TestARunBeginsAfterEveryBlockThatWasShown(t *testing.T) {
	r := newRig(t, 1)
	r.cut(50, false) // the feeders are ahead of the clock, in block 50
	r.nextAt(1)
	r.nextAt(2)
	r.cut(53, false)
	if runs := r.Runs(); runs[0].Blocks != 51 || runs[1].Blocks != 1 || runs[2].Blocks != 1 {
		t.Errorf("the runs are %+v", runs)
	}
}

func TestRunNextNeedsAFillThatGoesOn(t *testing.T) {
	r := newRig(t, 1)
	wantRefused := func(when string) {
		t.Helper()
		if _, err := r.StartRun("op", userapi.StartRun{Token: when, Next: true}, nil, r.clock); !errors.Is(err, rpc.ErrConflict) || len(r.Runs()) != 1 {
			t.Errorf("%s: %v", when, err)
		}
	}
	r.fills.Get(1).Beam = []profile.Phase{{For: time.Second}}
	wantRefused("in the last block of a set length")
	r.fills.Get(1).Beam = nil
	_, err := r.StopRun("op", 0, r.clock)
	r.must(err)
	wantRefused("while it stops")
	r.end(0)
	wantRefused("after its end")
}

func TestARunIsToldOnlyOnceItsLabelIsOnTwoRacks(t *testing.T) {
	r := newRig(t, 1)
	r.pass(time.Second)
	r.silence(1, 2, 4, 5)
	r.pass(commitlog.Patience)
	request := userapi.StartRun{Token: "two", Next: true}
	next := func() { _, _ = r.StartRun("op", request, nil, r.clock) }
	tells := func(calls func()) bool {
		given, refusal := r.answer(calls)
		return given && refusal == nil
	}
	if tells(next) || len(r.fills.Runs) != 1 {
		t.Fatal("a run began with the mirrors stalled")
	}
	for _, d := range r.disks {
		d.silent = false
	}
	r.pass(2 * time.Second)
	for _, i := range []int{1, 2, 4, 5} {
		r.disks[i].silent = true
	}
	for range 50 {
		r.cut(20, false)
		told, listed := tells(next), tells(func() { r.Runs() })
		if shown := r.Status(r.clock).Run; listed || len(r.fills.Runs) != 2 || told || shown.Number != 1 || shown.Ended {
			t.Fatalf("told: %v, listed: %v, and the status has %+v", told, listed, shown)
		}
		r.pass(TickPeriod)
	}
	if _, refusal := r.answer(next); refusal != error(bulletin.ErrUnconfirmed) {
		t.Errorf("the run is on record, and the operator is told: %v", refusal)
	}
	_, _ = r.StopRun("op", 0, r.clock)
	if r.pass(commitlog.Patience); !r.MayOrder() || !r.Orders().Fill.Stop {
		t.Error("the label holds back a stop")
	}
	for _, d := range r.disks {
		d.silent = false
	}
	r.pass(2 * time.Second)
	if !tells(next) || len(r.Runs()) != 2 {
		t.Errorf("with the stores back, the runs are %+v", r.Runs())
	}
}

func TestAFillThatEndsBeforeItsNextRunLeavesThatRunEmpty(t *testing.T) {
	r := newRig(t, 2)
	r.nextAt(5)
	r.cut(2, true)
	r.park(span(0, 200), 0, 1)
	r.drain(0, 1)
	r.elect()
	r.wantRuns(ids.Range{End: 200}, ids.Range{First: 200, End: 200})

	r.park(span(200, 700), 0, 1)
	r.drainLate()
	r.wantRuns(ids.Range{End: 200}, ids.Range{First: 200, End: 200}, ids.Range{First: 200, End: 700})
}

func TestEachRunHasItsOwnMenuMasksAndAbsentReadouts(t *testing.T) {
	r := newRig(t, 2)
	r.fills.Get(1).Schedule.Masks = []model.MaskChange{{FromID: 50, Boards: parcel.SetOf(1)}, {FromID: 150, Boards: parcel.SetOf(2)}, {FromID: 250}}
	r.fills.Save(r.fills.Get(1))
	r.nextAt(1)
	r.nextAt(3)
	r.park(span(0, 100), 0, 1)
	r.cut(1, false)
	r.pass(time.Second)
	_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Skipped: []int{1}, Blocks: []model.BlockCut{
		{Block: 1, First: 100, End: 200, Menu: "v1"}, {Block: 2, First: 200, End: 300, Menu: "v1"}, {Block: 3, First: 300, End: 400, Menu: "v2"},
	}}, r.clock)
	r.must(err)
	r.elect()
	var got []string
	for _, run := range r.Runs() {
		got = append(got, fmt.Sprint(run.Menu, run.Masks, run.Absent))
	}
	if want := []string{
		fmt.Sprint("v1", []model.MaskChange{{FromID: 50, Boards: parcel.SetOf(1)}}, []int{}),
		fmt.Sprint("v1", []model.MaskChange{{FromID: 100, Boards: parcel.SetOf(1)}, {FromID: 150, Boards: parcel.SetOf(2)}, {FromID: 250}}, []int{1}),
		fmt.Sprint("v2", []model.MaskChange{}, []int{1}),
	}; !slices.Equal(got, want) {
		t.Errorf("the runs have %q, want %q", got, want)
	}
}

func TestBlocksAreClosedAndFreedByTheirNumbersInTheRun(t *testing.T) {
	r := newRig(t, 2)
	r.nextAt(2)
	r.cut(4, false)
	r.park(span(0, 350), 0, 1)
	if err := r.CloseBlock("op", userapi.CloseBlock{Run: 1, Block: 3}, r.clock); !errors.Is(err, rpc.ErrNotFound) {
		t.Errorf("closing a block of run 2 through run 1: %v", err)
	}
	r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 2, Block: 1}, r.clock))
	r.drain(0, 1)
	blocks := r.blocks(2)
	request := userapi.Free{Run: 2, Blocks: map[uint64]model.Freed{0: {URL: "file:///tape", Segment: blocks[0].Archive.Segment, SHA256: strings.Repeat("0", 64)}}}
	if !r.tryFree(request, 10*time.Second) || blocks[1].State != model.Damaged || r.blocks(2)[0].Freed == nil || r.blocks(1)[0].Freed != nil {
		t.Errorf("run 1 has %+v, and run 2 %+v", r.blocks(1), r.blocks(2))
	}
	r.wantInHistory(bulletin.FreeAction, "run 2 to")
}

func TestAFillCanBeStoppedThoughARecoveryHasLostItsNewestLabel(t *testing.T) {
	r := newRig(t, 2)
	earlier := r.disks[0].mirror.Clone()
	r.nextAt(2)
	r.pass(time.Second)
	for _, d := range r.disks {
		d.mirror.Damage()
	}
	r.disks[0].mirror = &earlier
	r.disks[0].restart()
	r.restore(nil)
	if state, err := r.tryRecover(userapi.Recover{LoseData: true}); !state.Done {
		t.Fatalf("the recovery gave %+v, %v", state, err)
	}
	r.wantInHistory("run lost", "run 2")
	if stopped, err := r.StopRun("op", 0, r.clock); err != nil || stopped.Number != 1 || !r.Orders().Open[0].Stop || r.Status(r.clock).Run.Number != 1 {
		t.Errorf("a stop gave %+v, %v", stopped, err)
	}
	r.end(0)
	if next := r.start("three"); next.Number != 3 {
		t.Errorf("the next run is number %d", next.Number)
	}
}

// A mask can cover earlier IDs though another replaces it at once, so none may drop out of the record.
func TestEveryMaskAtARunsFirstIDIsListed(t *testing.T) {
	r := newRig(t, 1)
	masks := []model.MaskChange{{FromID: 100, Boards: parcel.SetOf(1)}, {FromID: 100}}
	r.fills.Get(1).Schedule.Masks = masks
	r.nextAt(1)
	if r.cut(2, false); !slices.Equal(r.Runs()[1].Masks, masks) {
		t.Errorf("the runs are %+v", r.Runs())
	}
}
