package ledger

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

const tapeURL, cloudURL = "file:///tape", "s3://cloud/"

// moverRig is a site with two movers and two destinations, which frees blocks as soon as it may.
type moverRig struct {
	*rig
	reports map[string]*nodeapi.MoverReport
}

func withMovers(r *rig) moverRig {
	m := moverRig{r, map[string]*nodeapi.MoverReport{}}
	r.config.Transfer = site.Transfer{To: []site.Destination{{URL: tapeURL}, {URL: cloudURL}}, FreeAfter: new(time.Duration)}
	for i := range 2 {
		node := site.Node{Role: site.Mover, Index: i, Host: "h"}
		r.config.Nodes = append(r.config.Nodes, node)
		m.reports[node.Name()] = &nodeapi.MoverReport{Node: node.Name(), Boot: 1}
	}
	m.changePolicy(func(*site.Transfer) {})
	return m
}

// changePolicy restarts control and the movers with another site file.
func (m moverRig) changePolicy(change func(*site.Transfer)) {
	change(&m.config.Transfer)
	for _, report := range m.reports {
		report.Policy = nodeapi.SumOfPolicy(m.config.Transfer)
	}
	m.elect()
	m.pass(time.Second)
}

func (m moverRig) report(name string) nodeapi.MoverOrders {
	report := m.reports[name]
	report.Seq++
	orders, _ := m.MoverSync(*report, m.clock)
	report.Turn = orders.Turn
	return orders
}

// wantHolder has some movers report for a while, and checks which of them has the turn in the end.
func (m moverRig) wantHolder(want string, d time.Duration, reporting ...string) {
	m.Helper()
	var holders []string
	for range d / (500 * time.Millisecond) {
		m.pass(500 * time.Millisecond)
		holders = nil
		for _, name := range reporting {
			if m.report(name).Turn != 0 {
				holders = append(holders, name)
			}
		}
	}
	if strings.Join(holders, " and ") != want {
		m.Fatalf("%v have the turn, want %q", holders, want)
	}
}

func (m moverRig) copied(name, url string, blocks uint64) nodeapi.MoverOrders {
	has := model.RunCopy{Complete: ids.Of(ids.Range{End: blocks}), Finished: blocks == 3}
	m.reports[name].Copies = []nodeapi.CopyReport{{Run: 1, URL: url, RunCopy: has}}
	return m.report(name)
}

func (m moverRig) wantNotFreed(request userapi.Free, why string) {
	m.Helper()
	_, err := m.Free("mover", request, m.clock)
	for tries := 0; tries < 100 && (errors.Is(err, catalog.ErrAgain) || errors.Is(err, rpc.ErrNotReady)); tries++ {
		m.pass(TickPeriod)
		_, err = m.Free("mover", request, m.clock)
	}
	if err == nil || !strings.Contains(err.Error(), why) {
		m.Fatalf("freeing gives %v, want %q", err, why)
	}
}

func TestTheTurnPassesOnOnlyWhenItsHolderCannotUseIt(t *testing.T) {
	m := withMovers(newRig(t, 2))
	m.wantHolder("mover-0", time.Minute, "mover-0", "mover-1")

	m.elect() // a new leader hears the other mover first
	m.wantHolder("", 4*time.Second, "mover-1")
	m.pass(time.Minute) // and then nobody can reach it for a while
	m.wantHolder("mover-0", time.Second, "mover-1", "mover-0")

	m.wantHolder("mover-1", tracker.SilentAfter+time.Second, "mover-1")
	m.wantHolder("mover-1", time.Minute, "mover-0", "mover-1")

	before := m.reports["mover-1"].Turn
	m.reports["mover-1"].Boot++
	if m.wantHolder("mover-1", time.Second, "mover-0", "mover-1"); m.reports["mover-1"].Turn <= before {
		t.Error("a restarted mover goes on in its old turn")
	}

	m.reports["mover-1"].Stuck = true
	m.wantHolder("mover-0", time.Second, "mover-0", "mover-1")
	m.reports["mover-1"].Stuck = false
	m.stand("mover-0", model.Retired)
	m.wantHolder("mover-1", time.Second, "mover-0", "mover-1")

	m.reports["mover-1"].Policy++
	m.wantHolder("", time.Second, "mover-0", "mover-1")
	if status := m.TransferStatus(m.clock); status.Mover != "" || len(status.Outdated) != 1 {
		t.Errorf("the status is %+v", status)
	}
}

func TestAMoverFreesOnlyWhatEveryDestinationHasAndOnlyInItsTurn(t *testing.T) {
	r, request := transferred(t)
	m := withMovers(r)
	request.Turn = m.report("mover-0").Turn
	m.copied("mover-0", tapeURL, 3)
	m.wantNotFreed(request, "not yet at every destination")

	m.wantHolder("mover-1", 2*tracker.SilentAfter, "mover-1") // mover-0 is paused
	m.copied("mover-0", cloudURL, 3)
	if got := *m.Runs()[0].CopiedBlocks; got != 0 {
		t.Errorf("on the word of a mover whose turn has ended, %d blocks count as copied", got)
	}
	m.copied("mover-1", cloudURL, 3)
	m.wantNotFreed(request, "turn has ended")

	request.Turn = m.reports["mover-1"].Turn
	m.reports["mover-1"].Losses = map[string]string{cloudURL: "it has lost a file"}
	m.report("mover-1")
	m.reports["mover-1"].Losses = nil
	m.changePolicy(func(policy *site.Transfer) { policy.FreeAfter = new(10 * time.Minute) })
	if m.wantNotFreed(request, "has lost a file"); m.report("mover-1").MayFree {
		t.Error("the mover is told to free after a loss")
	}
	_, err := m.TrustDestinations("op", m.clock)
	m.must(err)
	m.wantNotFreed(request, "does not free block 0 of run 1 yet")

	m.pass(10 * time.Minute)
	m.tryFree(request, 10*time.Second)
	m.wantFreed(request)
	m.restore(nil)
	m.recover()
	if run := m.Runs()[0]; *run.CopiedBlocks != 3 || run.FreedBlocks != 3 || !run.Transferred || len(m.report("mover-1").Runs) > 0 {
		t.Errorf("after a recovery the run is %+v", run.RunTransfer)
	}
}

func TestAMoverNeverFreesADamagedBlockHoweverFullTheStoresAre(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(span(0, 50), 0, 1)
	r.park(provisional(span(50, 100)), 0, 1)
	r.pass(10 * time.Second)
	r.drain(0, 2)
	r.wantStates(model.Damaged)
	m := withMovers(r)
	m.changePolicy(func(policy *site.Transfer) { policy.FreeAbove = 0.01 })
	freed := model.Freed{URL: tapeURL + "/run-1", Segment: m.blocks(1)[0].Archive.Segment, SHA256: strings.Repeat("ab", 32)}
	request := userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{0: freed}, Turn: m.report("mover-0").Turn}
	m.copied("mover-0", tapeURL, 1) // a faulty mover calls it complete
	m.copied("mover-0", cloudURL, 1)
	m.wantNotFreed(request, "only an operator may free it")
	if request.Turn = 0; !m.tryFree(request, 10*time.Second) || m.Runs()[0].FreedBlocks != 1 {
		t.Error("an operator cannot free it")
	}
}

func TestADestinationIsAsFarBehindAsItsOldestWaitingBlock(t *testing.T) {
	m := withMovers(newRig(t, 2))
	m.report("mover-0")
	for block := range uint64(3) {
		m.cut(block+1, false)
		m.park(span(100*block, 100*block+100), 0, 1)
		m.drain(0, 2)
		m.TransferStatus(m.clock)
		m.pass(time.Minute)
	}
	closed := m.blocks(1)
	m.copied("mover-0", tapeURL, 2)
	for i, oldest := range []int{2, 0} {
		got := m.TransferStatus(m.clock).Destinations[i]
		if want := m.clock.Sub(closed[oldest].Closed).Seconds(); got.BehindS != want || got.WaitingBlocks != uint64(3-oldest) {
			t.Errorf("%+v, want %v s behind", got, want)
		}
	}
}

func TestBlocksThatAnEarlierVersionFreedAreNotShownAsKept(t *testing.T) {
	r, request := transferred(t)
	r.tryFree(request, 10*time.Second)
	r.flush()
	maps.DeleteFunc(r.stored, func(key string, _ []byte) bool { return strings.HasPrefix(key, catalog.TransferPrefix) })
	if r.elect(); !r.Runs()[0].FreedUncounted {
		t.Errorf("the run is %+v", r.Runs()[0].RunTransfer)
	}
}
