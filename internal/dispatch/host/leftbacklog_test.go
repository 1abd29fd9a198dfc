package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	readout "valmont.example/kestrel/internal/readout/follower"
)

func TestABacklogThatEveryReadoutOnlyRelaysIsBuiltInTheLedgersBlocks(t *testing.T) {
	r := returnToABusyFarm(t, 3)
	if !r.startsWithin(30 * time.Second) {
		t.Fatal("the next fill does not start")
	}
	r.builder.held = false
	r.run(3 * time.Second)
	backlog, away := r.ledger.Runs()[0].IDs, true
	for i, m := range r.machines { // each becomes a spare that has never had the first fill
		former := m.Self
		former.Host = "former"
		r.ledger.LeaveBacklog(former, r.now)
		r.kill(i)
		m.disk.Fills = slices.DeleteFunc(slices.Clone(m.disk.Fills), func(f readout.Fill) bool { return f.Number == 1 })
		delete(m.fills, 1)
		r.start(i)
		m.relays = func(late *model.LateFill) wire.FillStatus {
			s := wire.RelayedFill(wire.FillIDOf(&late.Fill))
			if away {
				s.Elsewhere = ids.Of(backlog)
			}
			return s
		}
	}
	r.stopRun()
	r.run(5 * time.Second)
	r.elect()
	if r.run(10 * time.Second); r.ids(1, all).Covers(backlog) || r.ledger.Orders().Finished(1) {
		t.Fatal("the backlog does not wait for the former holders")
	}
	away = false
	if r.run(5 * time.Second); !slices.Equal(r.ids(1, all), ids.Of(backlog)) {
		t.Errorf("of %v, %v are built", backlog, r.ids(1, all))
	}
	r.wantAllWhole(1)
	for _, b := range r.built {
		if span := b.Range; b.fill == 1 && (b.Block != (span.First-firstID)/1000 || b.Block != (span.End-1-firstID)/1000) {
			t.Errorf("%v are built in block %d", span, b.Block)
		}
	}
}

func TestAReadoutCountsAsHaltedOnlyIfItsMachineAnswersAndItHadSpilledNothing(t *testing.T) {
	r := newSite(t, 5, 1)
	r.startRun()
	r.machines[1].spillFill = 0.01
	r.run(time.Second)
	r.kill(0)
	r.kill(1)
	r.part(2, 3, 4, 5)
	r.run(time.Second)
	if h := r.machines[5].Health(r.now); !slices.Equal(h.Halted, []int{0}) {
		t.Errorf("the dispatcher says %+v", h)
	}
}
