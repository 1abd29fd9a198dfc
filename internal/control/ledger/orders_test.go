package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestTheSiteFileSaysWhoIsFirstInLine(t *testing.T) {
	r := newRig(t, 1)
	r.config.Nodes = append(r.config.Nodes, site.Node{Role: site.Readout, Index: 2, Host: "h", Dispatcher: true})
	before := r.Orders().Epoch()
	r.elect()
	if o := r.Orders(); !slices.Equal(o.Succession, []int{2, 0, 1}) || !o.Epoch().After(before) {
		t.Errorf("the order of succession is %v, in epoch %+v", o.Succession, o.Epoch())
	}
}

func TestAMaskIsRecordedAheadOfTheBeamAndOutlivesItsLeader(t *testing.T) {
	r := newRig(t, 1)
	_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Front: model.Front{NextID: 5000, BeamNs: 5e9, Rate: 1000}}, r.clock)
	r.must(err)
	for _, refused := range [][]int{{-1}, {4}, {0, 1, 2, 3}} {
		if _, err := r.MaskBoards("op", userapi.MaskBoards{Boards: refused, Masked: true}, 4, r.clock); err == nil {
			t.Errorf("boards %v of 4 were masked", refused)
		}
	}
	request := userapi.MaskBoards{Boards: []int{2}, Masked: true}
	mask, err := r.MaskBoards("op", request, 4, r.clock)
	r.must(err)
	r.elect()
	r.pass(time.Second)
	repeated, err := r.MaskBoards("op", request, 4, r.clock)
	r.must(err)
	want := []model.MaskChange{{FromID: mask.FromID, Boards: parcel.SetOf(2)}}
	if got := r.Orders().Open[0].Masks; mask.FromID < 5700 || mask.FromID > 5900 || repeated.FromID != mask.FromID || repeated.Run != mask.Run || repeated.Boards != mask.Boards || !slices.Equal(got, want) {
		t.Errorf("the mask was %+v, then %+v, and the orders have %v", mask, repeated, got)
	}
}

func TestAReadoutMovesToASpareAndBack(t *testing.T) {
	r := newRig(t, 1)
	listed, _ := r.ReadoutAt("readout-1")
	spare := listed
	spare.Host = "spare"
	r.must(r.Join(spare, r.clock))
	r.elect()
	if moved := r.Orders().Moved; !slices.Equal(moved, []site.Node{spare}) {
		t.Errorf("the orders have %v as moved", moved)
	}
	if !slices.ContainsFunc(r.Members(), func(m roster.Member) bool { return m.Node == spare }) {
		t.Errorf("the members %v lack the spare", r.Members())
	}
	if r.must(r.Join(listed, r.clock)); len(r.Orders().Moved) > 0 {
		t.Errorf("the orders still have %v as moved", r.Orders().Moved)
	}
}

func TestTheNextRunNeverStartsInThePast(t *testing.T) {
	r := newRig(t, 2)
	r.pass(20 * time.Second)
	_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Front: model.Front{BeamNs: 3e9, NextID: 300, Rate: 100}}, r.clock) // it awaits a readout
	r.must(err)
	if next, err := r.StartRun("op", userapi.StartRun{Token: "two", Next: true}, nil, r.clock); err != nil || !next.Start.After(r.clock) {
		t.Errorf("at %v the next run starts at %v (%v)", r.clock, next.Start, err)
	}
}

// The backup lacks no safe commit, so the ledger is not stale.
func TestARestoredLedgerReplacesOrdersThatWentOutInAStall(t *testing.T) {
	r := newRig(t, 1)
	r.silence(0, 1, 2, 3, 4, 5)
	backup := r.backup()
	r.stand("readout-1", model.Absent)
	if r.pass(commitlog.Patience); !r.MayOrder() {
		t.Fatal("the orders are held back")
	}
	obeyed := r.Orders().Epoch()
	for _, d := range r.disks {
		d.silent = false
	}
	if r.restore(backup); !r.MayOrder() || !r.Orders().Epoch().After(obeyed) {
		t.Errorf("nodes that have orders %+v would ignore %+v; stale: %q", obeyed, r.Orders().Epoch(), r.Stale())
	}
}

func TestAMenuNeverBeginsInThePast(t *testing.T) {
	for name, front := range map[string]*model.Front{"no report": nil, "no mark": {}, "old marks": {BeamNs: 3e9, NextID: 300, Rate: 100}} {
		for _, external := range []bool{false, true} {
			for _, number := range []uint32{1, 2} {
				r := newRig(t, 1)
				r.fills.Get(1).External = external
				if number == 2 {
					_, err := r.StartRun("op", userapi.StartRun{Token: "two", Next: true}, nil, r.clock)
					r.must(err)
				}
				r.PutMenu("op", model.Menu{Version: "v2"}, r.clock)
				r.pass(20 * time.Second)
				if front != nil {
					_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Front: *front}, r.clock)
					r.must(err)
				}
				_, err := r.SwitchMenu("op", "v2", r.clock)
				r.must(err)
				fill := r.Orders().Open[0]
				change := fill.Menus[len(fill.Menus)-1]
				wait := fill.Start.Add(time.Duration(change.FromBlock) * fill.Block).Sub(r.clock)
				if notice := r.members.Notice(); change.Menu != "v2" || wait < notice || wait > notice+fill.Block {
					t.Errorf("%s of run %d, external: %v: %+v begins in %v", name, number, external, change, wait)
				}
			}
		}
	}
}

func TestOrdersSupersedeThoseOfALostLedgerWhoseClockWasAhead(t *testing.T) {
	r := newRig(t, 2)
	held := r.Orders().Epoch()
	held.Version += uint64(time.Hour.Microseconds())
	beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, HeldVersion: held.Version}
	if r.Heard(&beat, r.clock); !r.Orders().Epoch().After(held) {
		t.Fatalf("a readout with orders %+v would ignore %+v", held, r.Orders().Epoch())
	}
	beat.HeldVersion = r.Orders().Version
	if r.Heard(&beat, r.clock); r.Orders().Version != beat.HeldVersion {
		t.Error("the version rises again once the readout has taken the orders")
	}
}
