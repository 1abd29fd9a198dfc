package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
)

func (r *rig) mask(board int, masked bool) model.Mask {
	mask, err := r.MaskBoards("op", userapi.MaskBoards{Boards: []int{board}, Masked: masked}, 4, r.clock)
	r.must(err)
	return mask
}

func (r *rig) beamTime() time.Duration { return r.clock.Sub(r.Orders().Open[0].Start) }

func (r *rig) report(report nodeapi.BlockReport) {
	report.Fill = 1
	_, err := r.ReportBlocks(report, r.clock)
	r.must(err)
}

// The rig's beam has 100 events a second.
func TestAMaskNeverBeginsInThePast(t *testing.T) {
	for name, learn := range map[string]func(*rig){
		"old marks": func(r *rig) { r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: 3e9, NextID: 300, Rate: 100}}) },
		"marks that stand still": func(r *rig) {
			r.cut(3, false)
			r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: 3e9, NextID: 300}})
		},
		"a new leader": func(r *rig) { r.cut(3, false); r.elect(); r.pass(time.Second) },
	} {
		r := newRig(t, 1)
		r.pass(20 * time.Second)
		learn(r)
		want := uint64(100 * (r.beamTime() + r.members.Notice()).Seconds())
		if mask := r.mask(2, true); mask.FromID+1 < want || mask.FromID > want+1 {
			t.Errorf("%s: the mask begins at ID %d, and the beam will be at %d", name, mask.FromID, want)
		}
	}
}

func TestAMaskWaitsBrieflyToHearWhereTheBeamIs(t *testing.T) {
	r := newRig(t, 1)
	r.pass(20 * time.Second)
	if err := r.AwaitFront(r.clock); !errors.Is(err, catalog.ErrAgain) {
		t.Errorf("with no report, it gets %v", err)
	}
	r.pass(timeline.FrontPatience)
	r.must(r.AwaitFront(r.clock)) // the readouts may be down
	r.pass(20 * time.Second)
	r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: int64(r.beamTime() - time.Second), NextID: 8e6}})
	r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: int64(r.beamTime()), NextID: 9e6}})
	if r.must(r.AwaitFront(r.clock)); r.mask(2, true).FromID < 9.5e6 {
		t.Error("the mask does not go by the newest rate")
	}
}

func TestAnUnconfirmedChangeHoldsBackNoOtherCommand(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"mask": func(r *rig) { r.mask(2, true) },
		"menu": func(r *rig) { _, err := r.SwitchMenu("op", "v2", r.clock); r.must(err) },
		"move": func(r *rig) { r.MoveBacklog("op", 1, []string{r.txn.Head.Menu}, "v2", r.clock) },
		"next": func(r *rig) {
			_, err := r.StartRun("op", userapi.StartRun{Token: "two", Next: true}, nil, r.clock)
			r.must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.PutMenu("op", model.Menu{Version: "v2"}, r.clock)
			r.pass(5 * time.Second)
			r.mask(1, true)
			r.pass(time.Second)
			confirmed := r.Orders().Open[0].Schedule
			change(r)
			wanted := r.Orders().Open[0].Schedule
			for _, d := range r.disks {
				d.silent = d.node.Rack != 0
			}
			r.pass(commitlog.Patience + time.Second)
			_, err := r.StopRun("op", 0, r.clock)
			r.must(err)
			for range 2 { // a new leader does the same
				r.pass(tracker.SilentAfter + commitlog.Patience + time.Second)
				if orders := r.OrdersFor(0); orders == nil || !orders.Open[0].Stop || !sameSchedule(orders.Open[0].Schedule, confirmed) {
					t.Fatalf("the orders are %+v; want the stop, and the schedule %+v", orders, confirmed)
				}
				r.elect()
			}
			for _, d := range r.disks {
				d.silent = false
			}
			if r.pass(2 * time.Second); !sameSchedule(r.OrdersFor(0).Open[0].Schedule, wanted) {
				t.Errorf("with the stores back, the schedule is %+v, and not %+v", r.Orders().Open[0].Schedule, wanted)
			}
		})
	}
}

func sameSchedule(a, b model.Schedule) bool {
	return slices.Equal(a.Menus, b.Menus) && slices.Equal(a.Masks, b.Masks)
}

func TestADispatchersReportPostponesTheOrderAndLeavesTheRecord(t *testing.T) {
	r := newRig(t, 1)
	r.PutMenu("op", model.Menu{Version: "v2"}, r.clock)
	r.pass(5 * time.Second)
	r.cut(3, false)
	first := r.mask(1, true).FromID
	_, err := r.SwitchMenu("op", "v2", r.clock)
	r.must(err)
	due := r.Orders().Open[0].Menus[1].FromBlock
	r.pass(5 * time.Second)
	second, entries := r.mask(2, true).FromID, r.HistoryLen()
	for range 2 {
		r.report(nodeapi.BlockReport{Late: model.Late{Menus: []model.Delay{{Due: due, Began: due + 2}}, Masks: []model.Delay{{Due: first, Began: first + 200}}}})
	}
	if got := r.Orders().Open[0].Menus[1].FromBlock; got != due+2 || r.HistoryLen() != entries {
		t.Errorf("the menu begins at block %d, and not %d; the history has %+v", got, due+2, r.History(entries))
	}
	if got := r.Orders().Open[0].Masks; got[0].Begins() != first+200 || got[1].Begins() != second {
		t.Errorf("the orders have the masks %+v", got)
	}
	want := []model.MaskChange{{FromID: first, GivenNs: 4.5e9, Boards: parcel.SetOf(1)}, {FromID: second, GivenNs: 9.5e9, Boards: parcel.SetOf(1, 2)}}
	if got := r.Runs()[0].Masks; !slices.Equal(got, want) {
		t.Errorf("the masks are %+v, and not %+v", got, want)
	}
}

// A backlog that is left for later is built by the orders alone.
func TestAMenuThatWasDueAtTheFirstBlockIsPostponedToo(t *testing.T) {
	r := newRig(t, 1)
	r.fills.Get(1).Schedule.Menus = []model.MenuChange{{Menu: "first"}, {Menu: "second", Number: 1}}
	for range 2 {
		r.report(nodeapi.BlockReport{Late: model.Late{Menus: []model.Delay{{Began: 2, Change: 1}}}})
	}
	if got := r.Orders().Open[0].Menus; len(got) != 2 || got[0].FromBlock != 0 || got[1].FromBlock != 2 || got[1].Due() != 0 {
		t.Errorf("the orders have the menus %+v", got)
	}
}

func TestAMaskAllowsForABeamThatComesBackFromADip(t *testing.T) {
	r := newRig(t, 1)
	r.pass(10 * time.Second)
	var nextID uint64
	second := func(events uint64) {
		r.pass(time.Second)
		nextID += events
		r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: int64(r.beamTime()), NextID: nextID}})
	}
	for _, events := range []uint64{1000, 1000, 10} {
		second(events)
	}
	if ahead := r.mask(1, true).FromID - nextID; ahead < 600 {
		t.Errorf("just after a dip, the mask is %d events ahead of the beam", ahead)
	}
	for range 100 {
		second(10)
	}
	if ahead := r.mask(2, true).FromID - nextID; ahead > 10 {
		t.Errorf("long after it, the mask is %d events ahead", ahead)
	}
}

func TestADispatcherMovesNoChangeThatBeganInAClosedBlock(t *testing.T) {
	r := newRig(t, 1)
	r.cut(3, false)
	f := r.fills.Get(1)
	open := f.BlockAt(2).First
	f.Schedule.Masks = []model.MaskChange{{FromID: open - 10, Boards: parcel.SetOf(1)}, {FromID: open + 10}}
	f.Schedule.Menus = []model.MenuChange{{Menu: "first"}, {FromBlock: 1, Menu: "second"}, {FromBlock: 2, Menu: "third"}}
	f.FirstOpen = 2
	r.schedules.NoteLate(f, nodeapi.BlockReport{Late: model.Late{
		Masks: []model.Delay{{Due: open - 10, Began: open - 7}, {Due: open + 10, Began: open + 13, Change: 1}},
		Menus: []model.Delay{{Due: 1, Began: 2}, {Due: 2, Began: 3}},
	}})
	if s := f.Schedule; s.Masks[0].Begins() != open-10 || s.Masks[1].Begins() != open+13 || s.Menus[1].FromBlock != 1 || s.Menus[2].FromBlock != 3 {
		t.Errorf("with the IDs below %d closed, the schedule is %+v", open, s)
	}
}

// The dispatcher may lack the second menu without knowing it, and a successor then needs the first.
func TestASwitchDropsAMenuOnlyOnceAClosedBlockHasShownTheNext(t *testing.T) {
	for _, c := range []struct {
		firstOpen  uint64
		lastClosed string // the menu of the block before that one
		oldest     string
	}{{3, "first", "first"}, {4, "first", "first"}, {4, "second", "second"}} {
		r := newRig(t, 1)
		r.cut(6, false)
		f := r.fills.Get(1)
		f.Schedule.Menus = []model.MenuChange{{Menu: "first"}, {FromBlock: 3, Menu: "second", Number: 1}}
		f.NoteMenu(c.firstOpen-1, c.lastClosed)
		f.FirstOpen = c.firstOpen
		if _, err := r.SwitchMenu("op", r.PutMenu("op", model.Menu{Version: "third", Text: []byte("third")}, r.clock).Version, r.clock); err != nil {
			t.Fatal(err)
		}
		if f.FirstOpen = 0; f.Schedule.Menus[0].Menu != c.oldest {
			t.Errorf("%+v: the schedule is %+v", c, f.Schedule.Menus)
		}
	}
}
