package readout

import (
	"context"
	"math"
	"net"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/proto/link"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/hold"
	"valmont.example/kestrel/internal/readout/plan"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/node"
)

// A dispatcher acts on the view that it last adopted. However long the next one
// takes to sync and arrive, it must stop short of the block that the next one changes.
func TestAnOldViewStopsAtTheBlockThatANewerPlanChanges(t *testing.T) {
	self := site.Node{Role: site.Readout}
	a, err := newAgreement(node.Env{Site: &site.Site{Nodes: []site.Node{self}}, Node: self, Dir: t.TempDir()}, &intake{})
	if err != nil {
		t.Fatal(err)
	}
	run := api.Run{Number: 1, Start: time.Now(), Block: time.Hour}
	order := func(menu string) {
		a.obey(api.Orders{Run: &run, Menu: menu})
		for call, due := a.keeper.CallControl(); due; call, due = a.keeper.CallControl() {
			a.update(func(k *plan.Keeper, _ time.Time) { k.HearControl(call, api.PlanCopy{}) })
		}
	}
	order("first")
	old := a.view()
	if limit := a.blockLimit(old); limit != math.MaxUint64 {
		t.Fatalf("the limit is %d before any change", limit)
	}
	order("second")
	if stale, fresh := a.blockLimit(old), a.blockLimit(a.view()); stale != 1 || fresh != math.MaxUint64 {
		t.Errorf("the limit is %d under the old plan and %d under the new", stale, fresh)
	}
}

// A dispatcher cannot unlearn a mark, and would wait forever for events past the end.
func TestAHeadThatWillMoveBackIsKeptFromTheDispatcher(t *testing.T) {
	a := &agreement{edited: plan.Plan{Run: api.Run{Number: 1, Block: time.Second}, StopBlock: 2}}
	for head, want := range map[hold.Head]bool{
		{BeamNs: 2e9}:              false,
		{BeamNs: 2e9 + 1}:          true,
		{BeamNs: 3e9, Ended: true}: false,
	} {
		if got := a.overran(1, head); got != want {
			t.Errorf("%+v: overran is %v", head, got)
		}
	}
}

// Its answers, which bring no takeover, must not make the dispatcher call again at once.
func TestAnAbsentBlankReadoutIsCalledAtTheUsualPace(t *testing.T) {
	key := make([]byte, 32)
	listener, err := link.Listen("127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	var caller sync.WaitGroup
	defer caller.Wait()
	defer func() { _ = listener.Close() }()
	self := site.Node{Role: site.Readout, Host: "127.0.0.1"}
	peer := site.Node{Role: site.Readout, Index: 1, Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).Port}
	a, err := newAgreement(node.Env{Site: &site.Site{Nodes: []site.Node{self, peer}}, Node: self, Dir: t.TempDir(), Credentials: &credentials.Set{DataKey: key}}, &intake{})
	if err != nil {
		t.Fatal(err)
	}
	a.obey(api.Orders{Absent: []int{1}})
	call, _ := a.keeper.CallControl()
	if a.update(func(k *plan.Keeper, _ time.Time) { k.HearControl(call, api.PlanCopy{}) }); !a.view().leading {
		t.Fatal("readout 0 does not lead")
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	caller.Go(func() { _ = a.call(ctx, peer) })
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	in, began := wire.NewReader(conn), time.Now()
	if _, err := in.Expect(wire.KindHello); err != nil {
		t.Fatal(err)
	}
	for range 6 {
		call, err := wire.ReadJSON[plan.Sync](in, wire.KindSync)
		if err == nil {
			err = wire.Send(conn, wire.JSON(wire.KindStatus, plan.Status{Promised: call.Term, Blank: true}), callTimeout)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took < 2*stepEvery {
		t.Errorf("six calls in %v", took)
	}
}
