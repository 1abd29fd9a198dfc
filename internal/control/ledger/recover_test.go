package ledger

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func (r *rig) backup() map[string][]byte {
	r.flush()
	return maps.Clone(r.stored)
}

// restore starts control on a backup, or with nil on empty disks.
func (r *rig) restore(backup map[string][]byte) {
	r.Ledger, r.stored, r.config.NewID = nil, map[string][]byte{}, r.config.NewID+"+"
	maps.Copy(r.stored, backup)
	r.elect()
	r.pass(time.Second)
}

// tryRecover repeats the call for a while, as the command does, and returns the last answer.
func (r *rig) tryRecover(request userapi.Recover) (state userapi.Recovery, err error) {
	for range 100 {
		if state, err = r.Recover("op", request, r.clock); state.Done {
			break
		}
		if r.pass(TickPeriod); r.Recovered() != nil {
			for _, batch := range Replace(r.stored, r.Recovered()) {
				batch.Apply(r.stored)
			}
			r.Ledger = nil
			r.elect()
		}
	}
	return state, err
}

func (r *rig) recover() {
	r.Helper()
	if state, err := r.tryRecover(userapi.Recover{}); !state.Done {
		r.Fatalf("the recovery stops at %+v, %v", state, err)
	}
}

// answer makes calls for a user, and reports whether their answer may be given yet.
func (r *rig) answer(calls func()) (given bool, refusal error) {
	needed, refusal := r.Answer(r.clock, calls)
	given, _ = r.Mirrored(needed, r.clock)
	return given, refusal
}

func (r *rig) files() (all []string) {
	for _, d := range r.disks {
		for _, id := range d.sorted() {
			all = append(all, fmt.Sprint(id, " on ", d.node.Name()))
		}
	}
	return all
}

func (r *rig) wantInHistory(action, detail string) {
	r.Helper()
	if !slices.ContainsFunc(r.History(0), func(c model.Change) bool { return c.Action == action && strings.Contains(c.Detail, detail) }) {
		r.Fatalf("the history has no %q of %q: %+v", action, detail, r.History(0))
	}
}

// story is all that users can learn, but for where the segments are.
func (r *rig) story() []any {
	story := []any{r.Runs(), r.Menus()}
	for _, b := range r.blocks(1) {
		for i := range b.Sources {
			b.Sources[i].Stores = nil
		}
		if b.Archive != nil {
			b.Archive.Stores = nil
		}
		story = append(story, b)
	}
	return story
}

// halfDone has a filed block, one with a result, and one in which the later of two attempts won.
func halfDone(t *testing.T) (r *rig, backup map[string][]byte) {
	r = newRig(t, 2)
	backup = r.backup()
	r.elect()
	r.cut(3, true)
	r.park(span(0, 150), 0, 1)
	r.drain(0, 2)
	r.park(span(200, 300), 3)
	r.park(span(150, 300), 4, 5)
	r.pass(time.Second)
	r.start("two")
	r.pass(time.Second)
	return r, backup
}

func TestALostOrOldLedgerDeletesNothingAndIsRecoveredWithARackGone(t *testing.T) {
	for _, old := range []bool{false, true} {
		for rack, lose := range []func(*disk){(*disk).wipe, func(d *disk) { d.wipe(); d.silent = true }, func(*disk) {}} {
			t.Run(fmt.Sprint("old ", old, ", rack ", rack), func(t *testing.T) {
				r, backup := halfDone(t)
				story := r.story()
				lose(r.disks[rack])
				lose(r.disks[rack+3])
				files := r.files()
				if !old {
					backup = nil
				}
				r.restore(backup)
				for range 3 { // its terms pass those that named the segments
					r.elect()
					r.pass(10 * time.Second)
				}
				_, refusal := r.answer(func() { _, _ = r.StartRun("op", userapi.StartRun{Token: "three", Menu: "v1"}, nil, r.clock) })
				if r.Stale() == "" || r.MayOrder() || r.HasTasks() || !errors.Is(refusal, rpc.ErrConflict) || !slices.Equal(r.files(), files) {
					t.Fatalf("stale: %q; a start gives %v; the files were %v, and are %v", r.Stale(), refusal, files, r.files())
				}
				r.recover()
				if got := r.story(); !reflect.DeepEqual(got, story) {
					t.Fatalf("before: %+v\nafter:  %+v", story, got)
				}
				r.wantInHistory("recover", "")
				r.pass(tracker.SilentAfter)
				r.drain((rack+1)%3, (rack+2)%3)
				r.wantStates(model.Complete, model.Complete, model.Complete)
				r.wantOnlyArchives()
			})
		}
	}
}

func TestRecoverLeavesACurrentLedgerAlone(t *testing.T) {
	r, _ := halfDone(t)
	before := r.backup()
	if state, err := r.Recover("op", userapi.Recover{LoseData: true}, r.clock); !state.Done || err != nil || !reflect.DeepEqual(r.backup(), before) {
		t.Fatalf("it gave %+v, %v, or changed the records", state, err)
	}
}

func TestNothingIsToldOrDeletedBeforeItIsOnTwoRacks(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	parked := r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	commit, _ := r.perform(r.Lease("farm-0", r.clock), 0, 1)
	for _, d := range r.disks {
		d.silent = d.node.Rack != 0
	}
	r.must(r.Commit(commit, r.clock))
	r.pass(time.Second)
	if given, _ := r.answer(func() { _, _ = r.Blocks(userapi.BlockQuery{Run: 1, Sources: true}) }); given {
		t.Fatal("a result is told while one rack knows that it won")
	}
	r.pass(time.Minute)
	if _, err := r.Blocks(userapi.BlockQuery{Run: 1, Sources: true}); !errors.Is(err, rpc.ErrNotReady) {
		t.Fatalf("with the mirrors stalled, the blocks gave %v", err)
	}
	r.wantOn(parked, 0, 1)
	r.disks[1].silent = false
	r.pass(2 * time.Second)
	r.wantOn(parked)
	r.wantWinners(0, commit.Segment)
}

func TestANewRunIsKeptFromUsersAndNodesUntilItIsOnTwoRacks(t *testing.T) {
	r, _ := archived(t)
	given, _ := r.answer(func() { r.start("two") })
	if given || r.MayOrder() || r.Status(r.clock).Run.Number != 1 {
		t.Fatal("the run's number is out at once")
	}
	if r.pass(time.Second); !r.MayOrder() || r.Status(r.clock).Run.Number != 2 {
		t.Fatal("the run is still held back")
	}
}

func TestAnOperatorsChangeIsNotConfirmedByALedgerThatMayBeStale(t *testing.T) {
	r, _ := archived(t)
	hold := func() { r.HoldStageTwo("op", true, r.clock) }
	for _, d := range r.disks {
		d.silent = d.node.Rack != 0
	}
	r.elect()
	r.pass(time.Minute)
	if _, refusal := r.answer(hold); !errors.Is(refusal, rpc.ErrNotReady) || r.Status(r.clock).Backlog.Held {
		t.Fatalf("with two racks unheard, the hold gave %v", refusal)
	}
	for _, d := range r.disks {
		d.silent = false
	}
	r.pass(2 * time.Second)
	if given, refusal := r.answer(hold); given || refusal != nil || !r.Status(r.clock).Backlog.Held {
		t.Fatalf("before it is on two racks, the hold is confirmed (%v) or refused (%v)", given, refusal)
	}
}

func TestFinishedRunsAreReadWithOneRackLeft(t *testing.T) {
	r, _ := archived(t)
	for _, d := range r.disks {
		d.silent = d.node.Rack != 0
	}
	r.pass(time.Minute)
	r.wantStates(model.Complete)
}

func TestAfterAPowerCutAnswersWaitForARackThatStaysDown(t *testing.T) {
	r, _ := archived(t)
	for _, d := range r.disks {
		d.restart()
		d.silent = d.node.Rack == 0
	}
	r.elect()
	for given, refusal := false, error(nil); !given; r.pass(TickPeriod) {
		if given, refusal = r.answer(func() { r.Runs() }); refusal != nil {
			t.Fatal(refusal)
		}
	}
	r.wantStates(model.Complete)
}

func TestARecoveryWaitsForTheRackThatMayKnowMore(t *testing.T) {
	r, _ := halfDone(t)
	r.disks[2].silent, r.disks[5].silent = true, true
	r.pass(time.Second)
	r.PutMenu("op", model.Menu{Version: "late"}, r.clock)
	r.pass(time.Second)
	story := r.story()
	for _, d := range r.disks {
		if d.silent = d.node.Rack == 1; d.node.Rack == 0 {
			d.wipe()
		}
	}
	r.restore(nil)
	if state, _ := r.tryRecover(userapi.Recover{}); state.Done || !slices.Equal(state.Awaited, []string{"store-1", "store-4"}) {
		t.Fatalf("the recovery is at %+v", state)
	}
	r.disks[1].silent, r.disks[4].silent = false, false
	if r.recover(); !reflect.DeepEqual(r.story(), story) {
		t.Fatalf("before: %+v\nafter:  %+v", story, r.story())
	}
}

func TestADamagedMirrorGivesWayToAnother(t *testing.T) {
	for rack := range 3 {
		r, _ := halfDone(t)
		story := r.story()
		r.disks[rack].mirror.Damage()
		r.disks[rack+3].mirror.Damage()
		r.restore(nil)
		if r.recover(); !reflect.DeepEqual(r.story(), story) {
			t.Fatalf("before: %+v\nafter:  %+v", story, r.story())
		}
	}
}

func TestWithNoWholeMirrorAnOperatorDecidesAndNoNumberIsUsedAgain(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.pass(time.Second)
	earlier := []mirrortest.Memory{r.disks[0].mirror.Clone(), r.disks[3].mirror.Clone()}
	r.park(span(0, 100), 3, 4)
	r.drain(3, 4)
	archive := r.blocks(1)[0].Archive.Segment
	r.start("two")
	r.pass(time.Second)
	for _, d := range r.disks {
		d.mirror.Damage()
	}
	r.disks[0].mirror, r.disks[3].mirror = &earlier[0], &earlier[1]
	r.disks[0].restart()
	r.disks[3].restart()
	r.restore(nil)
	if _, err := r.tryRecover(userapi.Recover{}); !errors.Is(err, rpc.ErrConflict) || !strings.Contains(err.Error(), "--lose-data") {
		t.Fatalf("it gave %v", err)
	}
	if state, err := r.tryRecover(userapi.Recover{LoseData: true}); !state.Done {
		t.Fatalf("it gave %+v, %v", state, err)
	}
	r.end(1)
	r.drain(0, 1)
	r.wantOn(archive, 3, 4)
	r.wantInHistory("segment kept", archive.String())
	if fill := r.start("three"); fill.Number != 3 {
		t.Fatalf("the next run is number %d", fill.Number)
	}
}

func TestARecoveryThatIsCutShortIsMadeAgain(t *testing.T) {
	r, backup := halfDone(t)
	story := r.story()
	r.restore(backup)
	for r.Recovered() == nil {
		_, _ = r.Recover("op", userapi.Recover{}, r.clock)
		r.pass(TickPeriod)
	}
	batches := Replace(r.stored, r.Recovered())
	for _, batch := range batches[:len(batches)-1] {
		batch.Apply(r.stored)
	}
	if r.restore(r.stored); r.Stale() == "" {
		t.Fatal("half a ledger is taken for a whole one")
	}
	if r.recover(); !reflect.DeepEqual(r.story(), story) {
		t.Fatalf("before: %+v\nafter:  %+v", story, r.story())
	}
}

func TestASegmentThatTheLedgerDoesNotKnowGoesOnlyOnceItsBlockIsArchived(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	abandoned, _ := r.perform(r.Lease("farm-0", r.clock), 2, 3)
	stranger := segment.ID{Kind: segment.Archive, Name: 1, Bytes: 1}
	r.write(stranger, []model.Part{{Fill: 9, IDs: span(0, 100)[0].IDs}}, 2, 3)
	r.pass(time.Minute)
	r.wantOn(abandoned.Segment, 2, 3)
	r.drain(0, 1)
	r.wantOn(abandoned.Segment)
	r.wantInHistory("segments deleted", abandoned.Segment.String())
	r.wantOn(stranger, 2, 3)
	r.wantInHistory("segment kept", stranger.String())
}

// Two racks with empty disks and one that is silent look like a new site, except to the readouts.
func TestAnEmptyLedgerWaitsForEveryStoreIfAReadoutKnowsOfARun(t *testing.T) {
	r := newRig(t, 2)
	for _, d := range r.disks {
		if d.silent = d.node.Rack == 2; !d.silent {
			d.wipe()
		}
	}
	r.restore(nil)
	if _, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1}, r.clock); err == nil {
		t.Fatal("the ledger takes blocks of a run that it lacks")
	}
	r.pass(time.Minute)
	r.wantAwaited("store-2", "store-5")
	r.disks[2].restart()
	r.disks[5].restart()
	r.pass(time.Second)
	if r.recover(); len(r.Runs()) != 1 {
		t.Errorf("the runs are %+v", r.Runs())
	}
}

func TestAnOldLedgerDoesNotTakeAWrittenOffRackForHeard(t *testing.T) {
	r := newRig(t, 2)
	backup := r.backup()
	r.disks[2].silent, r.disks[5].silent = true, true
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	for _, d := range r.disks {
		d.silent = d.node.Rack != 2
	}
	r.restore(backup)
	r.pass(time.Minute)
	r.stand("store-0", model.Absent)
	r.stand("store-3", model.Absent)
	r.elect()
	r.pass(time.Minute)
	r.wantAwaited("store-1", "store-4")
}

func TestASiteWhoseFirstCommitsAreAllLostStartsAfresh(t *testing.T) {
	r := newRig(t, 2)
	for _, d := range r.disks[1:] {
		d.wipe()
	}
	if r.restore(nil); r.Stale() == "" {
		t.Fatal("the ledger does not notice the mirror on store-0")
	}
	r.disks[0].wipe()
	r.pass(time.Second)
	r.recover()
}

func TestASiteStartsAfreshWithoutTheStoreThatHadItsOnlyMirror(t *testing.T) {
	r := newRig(t, 2)
	for _, d := range r.disks[1:] {
		d.wipe()
	}
	r.restore(nil)
	r.disks[0].silent = true
	r.elect()
	if state, err := r.tryRecover(userapi.Recover{}); state.Done || !slices.Equal(state.Awaited, []string{"store-0"}) {
		t.Fatalf("the recovery gives %+v, %v", state, err)
	}
	if state, err := r.tryRecover(userapi.Recover{LoseData: true}); !state.Done {
		t.Errorf("with data lost, it gives %+v, %v", state, err)
	}
}

func TestARunThatWasToldIsNeverLeftOutOfTheList(t *testing.T) {
	r, _ := archived(t)
	r.start("two")
	committed := r.backup() // the leader dies before it records that this has become safe
	r.pass(time.Second)
	for _, d := range r.disks {
		d.silent = true
	}
	r.Ledger, r.stored = nil, committed
	r.elect()
	r.mirrors.BeginEra()
	r.pass(2 * commitlog.Patience)
	var runs []model.RunInfo
	if _, refusal := r.answer(func() { runs = r.Runs() }); !errors.Is(refusal, rpc.ErrNotReady) {
		t.Errorf("%d runs are listed, with the refusal %v", len(runs), refusal)
	}
}

// Marks are seldom synced, so after a power cut only a mirror itself shows that it has later commits.
func TestARecoveryWaitsForAStoreThatFellSilentWithALaterMirror(t *testing.T) {
	r := newRig(t, 2)
	r.silence(2, 5)
	r.stand("store-1", model.Retired) // its mirror stays behind, and store-4 takes over
	r.pass(2 * time.Second)
	r.PutMenu("op", model.Menu{Version: "v2"}, r.clock)
	r.pass(2 * time.Second)
	r.disks[0].wipe()
	r.disks[3].wipe()
	for _, d := range []*disk{r.disks[1], r.disks[4]} {
		d.mirror.LosePower()
		d.restart()
	}
	r.restore(nil)
	r.silence(4)
	if state, err := r.tryRecover(userapi.Recover{}); state.Done || !slices.Contains(state.Awaited, "store-4") {
		t.Fatalf("the recovery gives %+v, %v", state, err)
	}
	r.disks[2].silent, r.disks[5].silent = false, false // their rack could have taken commits beside the wiped one
	if state, err := r.tryRecover(userapi.Recover{}); state.Done || !slices.Contains(state.Awaited, "store-4") {
		t.Fatalf("with only store-4 silent the recovery gives %+v, %v", state, err)
	}
	r.disks[4].silent = false
	if r.recover(); len(r.Menus()) != 2 {
		t.Errorf("the menus are %+v", r.Menus())
	}
}

// Tied to a store that has no mirror, it could not start afresh if the other store and control were then lost.
func TestARecoveredLedgerTiesNoStoreBeforeItsFirstSafeCommit(t *testing.T) {
	r := newRig(t, 2)
	for _, d := range r.disks {
		d.wipe()
		d.silent = d.node.Index > 1
	}
	r.config.Nodes = []site.Node{r.disks[0].node, r.disks[1].node}
	r.Ledger, r.stored = nil, map[string][]byte{}
	r.elect()
	r.call(r.disks[1]) // and no reply reaches it
	r.disks[1].silent = true
	r.pass(time.Second)
	r.disks[1].silent = false
	if r.restore(nil); r.Stale() == "" {
		t.Fatal("the ledger does not notice the mirror on store-0")
	}
	for i := 0; i < 100 && r.Recovered() == nil; i++ {
		_, err := r.Recover("op", userapi.Recover{}, r.clock)
		r.must(err)
		r.pass(TickPeriod)
	}
	r.Ledger, r.stored = nil, r.Recovered()
	r.elect()
	r.call(r.disks[0])
	if orders := r.call(r.disks[1]); orders.Ledger != "" {
		t.Error("store-1 is tied to a ledger of which it has no mirror")
	}
	r.recover()
}

func TestACommandThatAStaleLedgerTookIsRefusedWhenItIsRepeated(t *testing.T) {
	for name, command := range map[string]func(r *rig){
		"retire": func(r *rig) {
			_ = r.SetStanding("op", userapi.SetStanding{Node: "store-3", Standing: model.Retired}, r.clock)
		},
		"stop": func(r *rig) { _, _ = r.StopRun("op", 1, r.clock) },
		"menu": func(r *rig) { _, _ = r.SwitchMenu("op", "v1", r.clock) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			backup := r.backup()
			r.park(span(0, 100), 0, 1)
			r.pass(time.Second)
			r.Ledger, r.stored = nil, backup
			r.elect()
			if given, _ := r.answer(func() { command(r) }); given {
				t.Error("it is answered before the stores have been heard")
			}
			r.pass(time.Second)
			if _, refusal := r.answer(func() { command(r) }); !errors.Is(refusal, rpc.ErrConflict) {
				t.Errorf("the repeat gets %v", refusal)
			}
		})
	}
}

func TestNoChangeOfOrdersReachesTheNodesBeforeItIsOnTwoRacks(t *testing.T) {
	for name, change := range map[string]func(r *rig) error{
		"mask": func(r *rig) error {
			_, err := r.MaskBoards("op", userapi.MaskBoards{Boards: []int{0}, Masked: true}, 2, r.clock)
			return err
		},
		"menu": func(r *rig) error { _, err := r.SwitchMenu("op", "v2", r.clock); return err },
		"absent": func(r *rig) error {
			return r.SetStanding("op", userapi.SetStanding{Node: "readout-1", Standing: model.Absent}, r.clock)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.PutMenu("op", model.Menu{Version: "v2"}, r.clock)
			r.pass(time.Second)
			r.must(change(r))
			for _, d := range r.disks {
				d.silent = d.node.Rack != 0
			}
			if r.pass(time.Second); r.MayOrder() {
				t.Fatal("the orders go out with the change on one rack")
			}
			if r.pass(commitlog.Patience); !r.MayOrder() || len(r.Orders().Open[0].Masks) > 0 || r.Orders().Open[0].Menus[0].Menu == "v2" || len(r.Orders().Open[0].Menus) > 1 {
				t.Fatalf("once the mirrors have stalled, the orders go out (%v) with %+v", r.MayOrder(), r.Orders().Open[0].Schedule)
			}
			r.elect()
			for _, d := range r.disks {
				d.silent = false
			}
			if r.pass(TickPeriod); r.MayOrder() {
				t.Fatal("a new leader gives the orders before it has mirrored them")
			}
			if r.pass(time.Second); !r.MayOrder() {
				t.Fatal("the orders are still held back")
			}
		})
	}
}

func TestAnOldMirrorDoesNotExcuseTheStoresThatItHasAsSilent(t *testing.T) {
	r := newRig(t, 2)
	silence := func(racks ...int) {
		for _, d := range r.disks {
			d.silent = slices.Contains(racks, d.node.Rack)
		}
		r.pass(2 * tracker.SilentAfter)
	}
	silence(1)
	silence(2)
	r.PutMenu("op", model.Menu{Version: "late"}, r.clock)
	r.pass(time.Second)
	for _, d := range r.disks {
		d.silent = d.node.Rack != 2
	}
	r.restore(nil)
	if state, _ := r.tryRecover(userapi.Recover{}); state.Done || len(state.Awaited) != 4 {
		t.Fatalf("with two racks silent the recovery is at %+v", state)
	}
	silence(0)
	if r.recover(); len(r.Menus()) != 2 {
		t.Errorf("the menus are %+v", r.Menus())
	}
}
