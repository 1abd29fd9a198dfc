package ledger

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

func badIn(first, end uint64, boards ...int) userapi.FlagBlocks {
	return userapi.FlagBlocks{Run: 1, Blocks: &ids.Range{First: first, End: end}, Boards: boards, Bad: true, Why: "the high voltage tripped"}
}

func (r *rig) flag(request userapi.FlagBlocks) userapi.BlocksFlagged {
	r.Helper()
	flagged, err := r.FlagBlocks("ada", request, 4, r.clock)
	r.must(err)
	return flagged
}

func TestFlagsAgreeWithATableOfEveryBoardAndBlock(t *testing.T) {
	const blocks, boards = 8, 4
	r := newRig(t, 1)
	r.fills.Get(1).BoardCheck = &model.BoardCheck{}
	r.cut(blocks, false)
	var byOperator, stuck [blocks]parcel.Set
	draw := rand.New(rand.NewPCG(1, 2))
	for step := range 500 {
		first := draw.Uint64N(blocks)
		request := badIn(first, first+1+draw.Uint64N(blocks-first), draw.IntN(boards), draw.IntN(boards))
		named, kind := parcel.SetOf(request.Boards...), draw.IntN(4)
		request.Bad, request.Overrule = kind == 1, kind == 2
		operatorBefore, stuckBefore, entries, edition := byOperator, stuck, r.HistoryLen(), r.Runs()[0].Flags.Edition()
		var standing parcel.Set
		for block := first; block < request.Blocks.End; block++ {
			switch kind {
			case 0:
				stuck[block] = stuck[block].Union(named)
			case 1:
				byOperator[block] = byOperator[block].Union(named)
			case 2:
				stuck[block] = stuck[block].Minus(named)
				fallthrough
			default:
				byOperator[block] = byOperator[block].Minus(named)
			}
			standing = standing.Union(stuck[block].Union(byOperator[block]).Intersect(named))
		}
		if kind == 0 {
			r.NoteBoards(model.BoardFindings{Fill: 1, Stuck: []model.StuckBlocks{{Boards: named, Blocks: *request.Blocks}}}, r.clock)
			continue
		}
		if got := r.flag(request).BadBoards; got != standing {
			t.Fatalf("step %d: the reply has the bad boards %v, want %v", step, got, standing)
		}
		changed := byOperator != operatorBefore || stuck != stuckBefore
		if recorded, outdated := r.HistoryLen() > entries, r.Runs()[0].Flags.Edition() != edition; recorded != changed || outdated != changed {
			t.Fatalf("step %d: changed: %v, but in the history: %v, and copies are outdated: %v", step, changed, recorded, outdated)
		}
		if step%50 == 0 {
			r.pass(time.Second)
			r.elect()
			r.pass(time.Second)
		}
		for block := range uint64(blocks) {
			if got, want := r.Runs()[0].Flags.BadIn(block), stuck[block].Union(byOperator[block]); got != want {
				t.Fatalf("step %d: block %d has the bad boards %v, want %v", step, block, got, want)
			}
		}
	}
}

func TestAFlagCanReachToTheEndOfARunInProgress(t *testing.T) {
	r := newRig(t, 1)
	r.cut(2, false)
	orders := r.Orders()
	r.flag(badIn(2, 1<<64-1, 1, 2))
	if last := r.History(0)[r.HistoryLen()-1]; last.Who != "ada" || last.Action != "flag bad" ||
		last.Detail != "boards 1-2 in block 2 and all later blocks of run 1: the high voltage tripped" {
		t.Errorf("the history has %+v", last)
	}
	if flags := r.Runs()[0].Flags; flags.BadIn(1) != "" || flags.BadIn(100_000) != parcel.SetOf(1, 2) {
		t.Errorf("the flags are %+v", flags)
	}
	if !reflect.DeepEqual(orders, r.Orders()) {
		t.Error("a flag has changed the nodes' orders")
	}
}

func TestFlagsThatAreRefused(t *testing.T) {
	r := newRig(t, 1)
	r.cut(3, false)
	refused := func(name string, request userapi.FlagBlocks, want error) {
		t.Helper()
		before := r.Runs()[0].Flags
		if _, err := r.FlagBlocks("ada", request, 4, r.clock); !errors.Is(err, want) || !reflect.DeepEqual(r.Runs()[0].Flags, before) {
			t.Errorf("%s: got %v, want %v and no change", name, err, want)
		}
	}
	for name, c := range map[string]struct {
		spoil func(*userapi.FlagBlocks)
		want  error
	}{
		"run 0":            {func(f *userapi.FlagBlocks) { f.Run = 0 }, rpc.ErrInvalid},
		"a later run":      {func(f *userapi.FlagBlocks) { f.Run = 2 }, rpc.ErrNotFound},
		"no board":         {func(f *userapi.FlagBlocks) { f.Boards = nil }, rpc.ErrInvalid},
		"a negative board": {func(f *userapi.FlagBlocks) { f.Boards = []int{-1} }, rpc.ErrInvalid},
		"another board":    {func(f *userapi.FlagBlocks) { f.Boards = []int{1, 1 << 40} }, rpc.ErrInvalid},
		"no block":         {func(f *userapi.FlagBlocks) { f.Blocks = &ids.Range{} }, rpc.ErrInvalid},
		"a later block":    {func(f *userapi.FlagBlocks) { f.Blocks = &ids.Range{First: 4, End: 9} }, rpc.ErrNotFound},
		"no reason":        {func(f *userapi.FlagBlocks) { f.Why = " " }, rpc.ErrInvalid},
		"two lines":        {func(f *userapi.FlagBlocks) { f.Why = "a\nb" }, rpc.ErrInvalid},
		"an essay":         {func(f *userapi.FlagBlocks) { f.Why = strings.Repeat("x", userapi.MaxWhyBytes+1) }, rpc.ErrInvalid},
		"bad and overrule": {func(f *userapi.FlagBlocks) { f.Overrule = true }, rpc.ErrInvalid},
	} {
		request := badIn(0, 2, 1)
		c.spoil(&request)
		refused(name, request, c.want)
	}

	full := model.BoardFlag{Boards: parcel.SetOf(0), Cause: model.OperatorsWord}
	for i := range uint64(steering.MostFlaggedRanges) {
		full.Blocks.Add(ids.One(2 * i))
	}
	r.fills.Run(1).Flags = model.BoardFlags{}.With(full)
	refused("too many ranges", badIn(1, 2, 1), rpc.ErrConflict)
	r.flag(badIn(0, 3, 0))

	r.txn.Head.SiteVersion = siteversion.Second
	refused("before the upgrade", badIn(0, 2, 1), rpc.ErrSiteVersion)
}

func TestAFlagBringsTheMoverBackAndHoldsUpNoFreeing(t *testing.T) {
	m := withMovers(newRig(t, 1))
	m.cut(2, true)
	m.park(span(0, 2*blockIDs), 0, 1)
	m.drain(0, 1)
	m.pass(time.Second)
	m.report("mover-0")
	copyAll := func() nodeapi.MoverOrders {
		has := model.RunCopy{Complete: ids.Of(ids.Range{End: 2}), Finished: true, Flags: m.Runs()[0].Flags.Edition()}
		m.reports["mover-0"].Copies = []nodeapi.CopyReport{{Run: 1, URL: tapeURL, RunCopy: has}, {Run: 1, URL: cloudURL, RunCopy: has}}
		return m.report("mover-0")
	}
	if copyAll(); !m.Runs()[0].Transferred {
		t.Fatalf("the run is %+v", m.Runs()[0])
	}
	m.clock = m.clock.Add(48 * time.Hour)
	m.pass(time.Second)
	m.flag(badIn(0, 1, 1))
	m.pass(time.Second)
	if orders := m.report("mover-0"); len(orders.Runs) != 1 || orders.Runs[0].Copies[tapeURL].Done(orders.Runs[0].Run) || orders.Runs[0].Freeable.Len() != 2 {
		t.Errorf("the mover is told %+v", orders)
	}
	if d := m.TransferStatus(m.clock).Destinations[0]; d.WaitingRuns != 1 || d.BehindS < 1 || d.BehindS > 2 {
		t.Errorf("a second after the flag, the destination is %+v", d)
	}
	if copyAll(); !m.Runs()[0].Transferred {
		t.Errorf("with the flags copied, the run is %+v", m.Runs()[0])
	}
}

func TestARunThatWaitsForStageTwoCountsAsWaitingWhileItsCopyLacksAFlag(t *testing.T) {
	m := withMovers(newRig(t, 1))
	m.cut(3, false)
	m.park(span(0, 2*blockIDs), 0, 1)
	m.drain(0, 1)
	m.pass(time.Second)
	m.report("mover-0")
	waitingRuns := func(copying bool) int {
		if copying {
			has := model.RunCopy{Complete: ids.Of(ids.One(0)), Flags: m.Runs()[0].Flags.Edition()}
			m.reports["mover-0"].Copies = []nodeapi.CopyReport{{Run: 1, URL: tapeURL, RunCopy: has}, {Run: 1, URL: cloudURL, RunCopy: has}}
			m.report("mover-0")
		}
		return m.TransferStatus(m.clock).Destinations[0].WaitingRuns
	}
	before := waitingRuns(true)
	m.flag(badIn(0, 1, 1))
	if flagged, after := waitingRuns(false), waitingRuns(true); m.Runs()[0].Drained || before != 0 || flagged != 1 || after != 0 {
		t.Errorf("%d, %d and %d runs wait before the flag, after it, and once it is copied", before, flagged, after)
	}
}

func TestFinishingTheUpgradeHasTheManifestsOfFlaggedRunsGuarded(t *testing.T) {
	for _, flagged := range []bool{false, true} {
		m := withMovers(newRig(t, 1))
		m.txn.Head.SiteVersion = siteversion.Third
		m.cut(2, true)
		m.park(span(0, 2*blockIDs), 0, 1)
		m.drain(0, 1)
		if flagged {
			m.flag(badIn(0, 1, 1))
		}
		m.pass(tracker.SilentAfter)
		m.report("mover-0")
		has := model.RunCopy{Complete: ids.Of(ids.Range{End: 2}), Finished: true, Flags: m.Runs()[0].Flags.Edition()}
		m.reports["mover-0"].Copies = []nodeapi.CopyReport{{Run: 1, URL: tapeURL, RunCopy: has}, {Run: 1, URL: cloudURL, RunCopy: has}}
		m.report("mover-0")
		m.allRun(thisProgram)
		before := m.Runs()[0].Transferred
		_, err := m.FinishUpgrade("op", userapi.FinishUpgrade{To: siteversion.Fourth}, m.clock)
		if m.report("mover-0"); err != nil || !before || m.Runs()[0].Transferred == flagged { // that report was already on its way
			t.Errorf("flagged: %v; %v; the run is %+v", flagged, err, m.Runs()[0])
		}
	}
}
