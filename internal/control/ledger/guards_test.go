package ledger

// Each case here takes away one condition of a safety rule, and leaves the others true.

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/storeclient/placement"
)

func TestALeftoverIsKeptIfNoArchiveHasItsVerdicts(t *testing.T) {
	for name, c := range map[string]struct {
		parts   []model.Part
		destroy bool
	}{
		"IDs that the block lacks": {parts: span(30, 50)},
		"a block past the end":     {parts: span(200, 210)},
		"an empty block":           {parts: []model.Part{{Fill: 1, Block: 1, IDs: ids.Of(ids.One(100))}}},
		"a destroyed archive":      {parts: span(40, 50), destroy: true},
	} {
		for filed, volumeBlocks := range map[string]int{"filed": 1, "not filed": 100} {
			t.Run(name+", "+filed, func(t *testing.T) {
				r := newRig(t, 2)
				r.config.VolumeBlocks = volumeBlocks
				r.elect()
				r.park(span(40, 100), 0, 1)
				_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Ended: true, Total: 2, Blocks: []model.BlockCut{{End: 100}, {Block: 1, First: 100, End: 100}}}, r.clock)
				r.must(err)
				if r.drain(0, 1); c.destroy {
					r.silence(0, 1)
					r.stand("store-0", model.Absent)
					r.stand("store-1", model.Absent)
				}
				r.pass(5 * time.Second)
				leftover := segment.ID{Kind: segment.Result, Name: 1, Bytes: 1}
				r.write(leftover, c.parts, 2)
				r.pass(5 * time.Second)
				r.wantOn(leftover, 2)
				r.wantInHistory("segment kept", leftover.String())
			})
		}
	}
}

func TestASegmentThatCannotBeReadIsDeletedOnlyIfNothingCanNeedIt(t *testing.T) {
	buffer, result := segment.ID{Kind: segment.Buffer, Name: 99}, segment.ID{Kind: segment.Result, Name: 1}
	manifest := segment.ID{Kind: segment.Manifest, Name: 1}
	lossy := func(r *rig) { r.commits.Lossy = true }
	for name, c := range map[string]struct {
		id     segment.ID
		change func(*rig)
	}{
		"a run is open":                  {buffer, func(r *rig) { r.start("two") }},
		"a segment is destroyed":         {buffer, func(r *rig) { r.segments.Gone[&tracker.Segment{}] = struct{}{} }},
		"a recovery lost commits":        {buffer, lossy},
		"it is already kept":             {buffer, func(r *rig) { r.deletions.Keep(buffer, func() bool { return true }) }},
		"a block is open":                {result, func(r *rig) { r.fills.Get(1).FirstOpen = 0 }},
		"the name was never given":       {result, func(r *rig) { r.txn.Serial = 0 }},
		"a manifest of lost commits":     {manifest, lossy},
		"a manifest with a strange name": {manifest, func(r *rig) { r.txn.Serial = 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := transferred(t)
			if !r.deletions.CannotMatter(c.id) {
				t.Fatal("it is kept after a run that has drained")
			}
			if c.change(r); r.deletions.CannotMatter(c.id) {
				t.Error("it would be deleted")
			}
		})
	}
}

func TestAManifestThatARecoveryMayHaveLostIsKept(t *testing.T) {
	r, _ := transferred(t)
	r.commits.Lossy = true
	manifest := segment.ID{Kind: segment.Manifest, Name: 1, Bytes: 1}
	r.write(manifest, nil, 2)
	r.pass(time.Second)
	r.wantOn(manifest, 2)
}

func TestASegmentOfAnUnknownRunIsLeftAlone(t *testing.T) {
	r := newRig(t, 2)
	stranger := r.park([]model.Part{{Fill: 7, IDs: ids.Of(ids.One(0))}}, 0, 1)
	r.pass(10 * time.Second)
	r.wantOn(stranger, 0, 1)
}

func TestARoundIsOverOnlyOnceEveryStoreOfARackHasFinishedIt(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.disks[3].unsealed, r.disks[4].unsealed = true, true // the second stores of two racks
	r.park(provisional(span(0, 100)), 0, 1)
	r.pass(5 * time.Second)
	r.wantWinners(0)
	released := r.park(span(0, 100), 3, 4)
	r.disks[3].unsealed, r.disks[4].unsealed = false, false
	r.pass(time.Second)
	r.wantWinners(0, released)
}

// The dead time is contested only by an offer that itself waits for a third.
func TestAProvisionalVerdictWaitsForABetterOneThatIsWaitingToo(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	for _, d := range r.disks {
		d.failing = true
	}
	r.park(provisional(span(50, 100)), 0, 1)
	incomplete := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 0, 1)
	whole := r.park(span(0, 10), 2)
	r.pass(5 * time.Second)
	r.wantWinners(0)
	for _, d := range r.disks {
		d.failing = false
	}
	r.pass(5 * time.Second)
	r.wantWinners(0, incomplete, whole)
}

func TestALoneProvisionalVerdictDoesNotWin(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	for _, d := range r.disks {
		d.failing = true
	}
	r.park(provisional(span(0, 100)), 0)
	r.pass(5 * time.Second)
	r.wantWinners(0)
}

func TestABlockIsNotGivenUpWhileALoneCopyMayStillWinInIt(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	for _, d := range r.disks {
		d.failing = true
	}
	r.park(span(0, 100), 0)
	r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
	r.drain(0, 1)
	r.wantStates(model.Open)
}

func TestAnOutputOfTheWrongShapeIsRefused(t *testing.T) {
	judging := func(t *testing.T) (*rig, *nodeapi.Task) { return leased(t, 2) }
	for name, c := range map[string]struct {
		begin func(*testing.T) (*rig, *nodeapi.Task)
		spoil func(*rig, *nodeapi.Commit)
	}{
		"an archive that counts an event twice": {archiving, func(_ *rig, c *nodeapi.Commit) { c.Counts.Rejected++ }},
		"an archive with suspects":              {archiving, func(_ *rig, c *nodeapi.Commit) { c.Suspects = span(40, 41) }},
		"a result for an archive":               {archiving, func(_ *rig, c *nodeapi.Commit) { c.Segment.Kind = segment.Result }},
		"suspects that it was not given":        {judging, func(_ *rig, c *nodeapi.Commit) { c.Suspects = span(900, 901) }},
		"an unknown grade":                      {judging, func(_ *rig, c *nodeapi.Commit) { c.Parts = graded(parcel.Grades, slices.Clone(c.Parts)) }},
		"an unknown store":                      {judging, func(_ *rig, c *nodeapi.Commit) { c.Stores[0] = "store-9" }},
		"a farm node for a store":               {judging, func(_ *rig, c *nodeapi.Commit) { c.Stores[0] = "farm-1" }},
		"a store that is written off":           {judging, func(r *rig, _ *nodeapi.Commit) { r.members.Stores[2].Standing = model.Absent }},
	} {
		t.Run(name, func(t *testing.T) {
			r, task := c.begin(t)
			commit, _ := r.perform(task, 2, 3)
			c.spoil(r, &commit)
			if err := r.Commit(commit, r.clock); !errors.Is(err, rpc.ErrInvalid) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestARetiredStoreIsCalledEmptyOnlyWhenEveryConditionHolds(t *testing.T) {
	for name, spoil := range map[string]func(*rig, *tracker.Store){
		"it is present":          func(_ *rig, st *tracker.Store) { st.Standing = model.Present },
		"it owes a round":        func(_ *rig, st *tracker.Store) { st.Offered = st.Refusing },
		"it owes an inventory":   func(_ *rig, st *tracker.Store) { st.Inventoried = false },
		"it holds a segment":     func(_ *rig, st *tracker.Store) { st.Filed.Count = 1 },
		"a sweep is under way":   func(r *rig, _ *tracker.Store) { r.allClear.BeginSweep() },
		"the leader is not safe": func(r *rig, _ *tracker.Store) { r.mirrors.BeginEra() },
		"one rack has a mirror":  func(r *rig, _ *tracker.Store) { r.dropMirrorsBut(0) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.stand("store-5", model.Retired)
			r.pass(10 * time.Second)
			st := r.members.Stores[5]
			if !st.Emptied {
				t.Fatal("it is never called empty")
			}
			st.Emptied = false
			spoil(r, st)
			if r.allClear.NoteEmptied(); st.Emptied {
				t.Error("it may be switched off")
			}
		})
	}
}

func (r *rig) dropMirrorsBut(rack int) {
	for _, st := range r.members.Stores {
		if st.Node.Rack != rack {
			r.commits.DropMirror(st.Node.Index)
		}
	}
}

func TestThereIsNoAllClearWhileTheMirrorIsOnOneRack(t *testing.T) {
	r, _ := transferred(t)
	if r.pass(10 * time.Second); r.Status(r.clock).Storage.UnderReplicated != 0 {
		t.Fatalf("storage is %+v", r.Status(r.clock).Storage)
	}
	if r.dropMirrorsBut(0); r.Status(r.clock).Storage.UnderReplicated == 0 {
		t.Error("nothing is under-replicated")
	}
}

// The lost store has confirmed its copy, and the other is still on its way.
func TestASweepWaitsForParcelsThatAreBeingWritten(t *testing.T) {
	r := newRig(t, 2)
	r.pass(10 * time.Second)
	r.disks[0].wipe()
	for range placement.MaxPatience / TickPeriod {
		if r.pass(TickPeriod); r.Status(r.clock).Storage.UnderReplicated == 0 {
			t.Fatal("the all-clear comes before every writer has given up")
		}
	}
}

func TestALedgerIsStaleIfAStoreHasALaterCommitThatIsNotMarkedSafe(t *testing.T) {
	r := newRig(t, 2)
	r.elect()
	later := r.commits.At
	later.Seq++
	_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[0].node, Mirror: mirrorwire.Report{Copy: later}}, r.clock)
	if r.must(err); r.Stale() == "" {
		t.Error("it goes on")
	}
}

func TestAnEmptyLedgerIsStaleIfAStoreBelongsToAnother(t *testing.T) {
	r := newRig(t, 2)
	r.Ledger, r.stored = nil, nil
	r.elect()
	_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[0].node, Ledger: "another"}, r.clock)
	if r.must(err); r.Stale() == "" {
		t.Error("it goes on")
	}
}

func TestWhichStoresANewLeaderWaitsFor(t *testing.T) {
	for name, c := range map[string]struct {
		empty, restarted bool
		calling          []int
		waited           time.Duration
		current          bool
	}{
		"two racks are enough":                   {calling: []int{0, 1, 3, 4}, current: true},
		"unless a store has restarted":           {restarted: true, calling: []int{0, 1, 3, 4}},
		"until the rest have had time to call":   {restarted: true, calling: []int{0, 1, 3, 4}, waited: 2 * tracker.SilentAfter, current: true},
		"an empty ledger gives all time to call": {empty: true, calling: []int{0, 1, 3, 4}},
		"and waits for the last one":             {empty: true, calling: []int{0, 1, 2, 3, 4}, waited: 2 * tracker.SilentAfter},
		"or for whole racks":                     {empty: true, calling: []int{0, 3}, waited: 2 * tracker.SilentAfter},
		"until all have called":                  {empty: true, calling: []int{0, 1, 2, 3, 4, 5}, current: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			for i, d := range r.disks {
				if c.empty {
					d.wipe()
				} else if c.restarted && i == 0 {
					d.restart()
				}
				d.silent = !slices.Contains(c.calling, i)
			}
			if c.empty {
				r.Ledger, r.stored = nil, map[string][]byte{}
			}
			r.elect()
			if r.pass(time.Second + c.waited); r.commits.Current() != c.current {
				t.Errorf("current: %v", r.commits.Current())
			}
		})
	}
}

func TestWithTheMirrorsStalledNoCommandIsConfirmedAndOnlyThoseThatDecideNothingReachTheNodes(t *testing.T) {
	for name, c := range map[string]struct {
		give    func(r *rig)
		ordered bool
	}{
		"menu put":    {give: func(r *rig) { r.PutMenu("op", model.Menu{Version: "v3"}, r.clock) }},
		"menu switch": {give: func(r *rig) { _, _ = r.SwitchMenu("op", "v2", r.clock) }},
		"lines off":   {give: func(r *rig) { _, _ = r.SwitchLines("op", "v1", model.Menu{Version: "v2"}, nil, "", "", r.clock) }},
		"move":        {give: func(r *rig) { r.MoveBacklog("op", 1, []string{"v1"}, "v2", r.clock) }},
		"mask": {give: func(r *rig) {
			_, _ = r.MaskBoards("op", userapi.MaskBoards{Boards: []int{0}, Masked: true}, 2, r.clock)
		}},
		"hold":        {give: func(r *rig) { r.HoldStageTwo("op", true, r.clock) }},
		"block close": {give: func(r *rig) { r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock)) }},
		"block flag":  {give: func(r *rig) { _, _ = r.FlagBlocks("op", badIn(0, 1, 0), 4, r.clock) }},
		"stop":        {give: func(r *rig) { _, _ = r.StopRun("op", 1, r.clock) }, ordered: true},
		"absent":      {give: func(r *rig) { r.stand("readout-1", model.Absent) }, ordered: true},
		"revoke":      {give: func(r *rig) { _, _ = r.Revoke("op", userapi.Revocation{User: "ann", Revoked: true}, r.clock) }, ordered: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.PutMenu("op", model.Menu{Version: "v2"}, r.clock)
			r.cut(1, false)
			r.pass(time.Second)
			r.silence(1, 2, 4, 5)
			r.pass(2 * commitlog.Patience)
			before := r.Orders().Version
			for range 2 {
				if _, refusal := r.answer(func() { c.give(r) }); !errors.Is(refusal, rpc.ErrNotReady) {
					t.Errorf("it gets %v", refusal)
				}
			}
			if ordered := r.Orders().Version != before; ordered != c.ordered || !r.MayOrder() {
				t.Errorf("the orders have changed: %v; they may go out: %v", ordered, r.MayOrder())
			}
			r.disks[1].silent = false
			r.pass(2 * time.Second)
			if given, refusal := r.answer(func() { c.give(r) }); given || refusal != nil {
				t.Errorf("with two racks back, a repeat is confirmed at once (%v), or gets %v", given, refusal)
			}
		})
	}
}

func TestASiteDoesNotStartAfreshWhileAStoreKnowsOfALedger(t *testing.T) {
	at := mirrorwire.Position{Era: 1, Seq: 1}
	for name, report := range map[string]roster.StoreReport{"name": {Ledger: "old"}, "mark": {Report: mirrorwire.Report{Mark: at}}, "mirror": {Report: mirrorwire.Report{Copy: at}}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			for _, d := range r.disks {
				d.wipe()
			}
			r.Ledger, r.stored = nil, map[string][]byte{}
			r.elect()
			r.commits.MarkStale("a store knew more")
			r.pass(time.Second)
			r.staleCheck.Note(r.members.Stores[0], report)
			r.recovery.readable[0] = mirrorwire.Position{}
			if _, err := r.Recover("op", userapi.Recover{}, r.clock); !errors.Is(err, rpc.ErrConflict) || r.Recovered() != nil {
				t.Errorf("the recovery gives %v, and the records %v", err, r.Recovered())
			}
		})
	}
}

func TestASegmentWinsAnIDOnceThoughItHasItInTwoBlocks(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, false)
	r.park(append(span(0, 100), model.Part{Fill: 1, Block: 1, IDs: ids.Of(ids.One(99))}), 0, 1)
	r.pass(time.Second)
	r.wantWinners(1)
}

func TestALateResultLeavesACompleteLastBlockAsItIs(t *testing.T) {
	for _, grade := range []parcel.Grade{parcel.Firm, parcel.ProvisionalIncomplete} {
		r, _ := transferred(t)
		r.pass(5 * time.Second)
		r.elect() // the manifest must be fetched, while the offer waits
		r.pass(time.Second)
		r.park([]model.Part{{Fill: 1, Block: 2, Grade: grade, IDs: ids.Of(ids.Range{First: 300, End: 310})}}, 4, 5)
		r.drainLate()
		r.wantStates(model.Complete, model.Complete, model.Complete)
		if runs := r.wantRuns(ids.Range{End: 300}, ids.Range{First: 300, End: 310}); runs[1].Totals.Rejected != 10 {
			t.Errorf("with grade %d the late run has %+v", grade, runs[1].Totals)
		}
	}
}

func TestNothingIsDeletedOnTheWordOfAVolumeThatIsInDoubt(t *testing.T) {
	r, _ := transferred(t)
	r.pass(5 * time.Second)
	r.volumes.Queue(r.fills.Get(1).VolumeOf(0))
	if got := r.deletions.Archived(persist.KeyOf(1, 0), ids.Of(ids.One(0)), tracker.TwoRacks); got != tracker.NotYet {
		t.Errorf("the proof is %d", got)
	}
}

func TestAStoreThatAProvisionalVerdictWaitsForIsNamed(t *testing.T) {
	r := newRig(t, 2)
	r.silence(2)
	r.disks[0].restart()
	r.pass(10 * time.Second)
	r.txn.Head.Unswept = nil // so that no sweep waits for it
	r.wantAwaited()
	r.park(provisional(span(0, 100)), 0, 1)
	r.pass(time.Second)
	r.wantAwaited("store-2")
}

func TestTheRiskIsOnRecordUntilTheAllClearAndNoLonger(t *testing.T) {
	r := newRig(t, 2)
	r.park(span(0, 100), 0, 1)
	r.pass(10 * time.Second)
	for _, d := range r.disks {
		d.failing = true
	}
	r.disks[0].wipe()
	if r.pass(time.Minute); !r.txn.Head.AtRisk {
		t.Fatal("the risk is forgotten with a segment on one rack")
	}
	for _, d := range r.disks {
		d.failing = false
	}
	if r.pass(10 * time.Second); r.txn.Head.AtRisk {
		t.Error("the risk stays on record")
	}
}

func TestAnOperatorLetsANewSiteStartWithoutAStore(t *testing.T) {
	for name, word := range map[string]func(r *rig){
		"node absent": func(r *rig) { r.stand("store-5", model.Absent) },
		"partial":     func(r *rig) { _, _ = r.Recover("op", userapi.Recover{NewSite: true}, r.clock) },
		"recover":     func(r *rig) { _, _ = r.Recover("op", userapi.Recover{LoseData: true}, r.clock) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			for _, d := range r.disks {
				d.wipe()
			}
			r.disks[5].silent = true
			r.restore(nil)
			if r.pass(2 * tracker.SilentAfter); !slices.Equal(r.Status(r.clock).Backlog.Awaited, []string{"store-5"}) {
				t.Fatalf("the status awaits %v", r.Status(r.clock).Backlog.Awaited)
			}
			word(r)
			if r.pass(time.Second); !r.commits.Established() {
				t.Error("the site does not start")
			}
		})
	}
}

func TestAPartialStartMovesNoLedgerButAnEmptyOneWithTwoRacks(t *testing.T) {
	for name, prepare := range map[string]func(r *rig){
		"used":  func(r *rig) { r.disks[0].wipe(); r.disks[2].silent = true; r.elect() },
		"stale": func(r *rig) { r.restore(nil) },
		"one rack": func(r *rig) {
			for _, d := range r.disks {
				d.wipe()
				d.silent = d.node.Rack != 0
			}
			r.restore(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			prepare(r)
			r.pass(2 * tracker.SilentAfter)
			if state, err := r.tryRecover(userapi.Recover{NewSite: true}); state.Done || err != nil || r.commits.Current() {
				t.Errorf("it gives %+v, %v", state, err)
			}
		})
	}
}

func TestAStoreOfAnotherLedgerIsNamedAndHoldsBackTheAllClear(t *testing.T) {
	r, _ := archived(t)
	r.silence(5)
	_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[5].node, Ledger: "another"}, r.clock)
	scrub := r.Scrub("op", r.clock)
	if r.pass(time.Minute); !errors.Is(err, rpc.ErrConflict) || !slices.Equal(r.Foreign(), []string{"store-5"}) || r.Status(r.clock).Storage.AllClear(scrub) {
		t.Fatalf("the store gets %v; %v are named; storage is %+v", err, r.Foreign(), r.Status(r.clock).Storage)
	}
	r.disks[5].wipe()
	if r.pass(time.Minute); len(r.Foreign()) > 0 || !r.Status(r.clock).Storage.AllClear(scrub) {
		t.Errorf("once it is emptied, %v are named, and storage is %+v", r.Foreign(), r.Status(r.clock).Storage)
	}
}

func TestALedgerFromBeforeTheMirrorsWaitsForNoStoreThatHadLeft(t *testing.T) {
	for _, standing := range []model.Standing{model.Retired, model.Absent} {
		r := newRig(t, 2)
		*r.commits = *commitlog.New(r.clock)
		r.txn.Dirty[persist.MirrorKey], r.txn.Dirty[persist.LineageKey] = nil, nil
		for i, d := range r.disks {
			if d.wipe(); i == 3 || i == 4 {
				d.silent, r.members.Stores[i].Standing = true, standing
				r.members.Save(r.members.Stores[i].NodeEntry)
			}
		}
		r.disks[5].silent = true // one more rack may be down, as ever
		r.elect()
		if r.pass(2 * tracker.SilentAfter); !r.commits.Established() {
			t.Errorf("with two stores %s, it waits for %v", standing, r.Status(r.clock).Backlog.Awaited)
		}
	}
}

func TestARunThatHasEndedIsStoppedAtOnceThoughTheMirrorsHaveStalled(t *testing.T) {
	r, _ := archived(t)
	r.silence(1, 2, 4, 5)
	r.pass(2 * commitlog.Patience)
	if given, refusal := r.answer(func() { _, _ = r.StopRun("op", 0, r.clock) }); !given || refusal != nil {
		t.Errorf("the stop is answered: %v, %v", given, refusal)
	}
}
