package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// finished has mover-0 report once that both destinations have this of run 1.
func (m moverRig) finished(has model.RunCopy) {
	m.Helper()
	has.Finished = true
	m.report("mover-0")
	m.reports["mover-0"].Copies = []nodeapi.CopyReport{{Run: 1, URL: tapeURL, RunCopy: has}, {Run: 1, URL: cloudURL, RunCopy: has}}
	m.reports["mover-0"].Marks = map[string]string{cloudURL: "first"}
	m.report("mover-0")
	if m.pass(time.Second); !m.Runs()[0].Transferred {
		m.Fatal("the run is not transferred")
	}
}

func TestCopiesCountOnlyForTheStorageAndTheColumnsThatTheyWereMadeFor(t *testing.T) {
	for name, change := range map[string]func(moverRig){
		"added again": func(m moverRig) {
			m.changePolicy(func(policy *site.Transfer) { policy.To = policy.To[:1] })
			m.report("mover-0")
			m.reports["mover-0"].Copies = nil // as in any new turn
			m.pass(time.Second)
			m.changePolicy(func(policy *site.Transfer) { policy.To = policy.To[:2] })
		},
		"other columns": func(m moverRig) {
			m.changePolicy(func(policy *site.Transfer) { policy.To[1].Columns = []string{"event"} })
		},
		"other storage": func(m moverRig) {
			m.changePolicy(func(*site.Transfer) {})
			m.reports["mover-0"].Marks, m.reports["mover-0"].Strange = nil, []string{cloudURL}
			if mark := m.report("mover-0").Marks[cloudURL]; mark != "first" || m.TransferStatus(m.clock).Destinations[1].Loss == "" {
				m.Errorf("the mark is %q, and the status %+v", mark, m.TransferStatus(m.clock))
			}
			_, err := m.TrustDestinations("op", m.clock, cloudURL)
			m.must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := transferred(t)
			m := withMovers(r)
			m.changePolicy(func(policy *site.Transfer) { policy.To[1].Format = "parquet" })
			m.finished(model.RunCopy{Complete: ids.Of(ids.Range{End: 3})})
			change(m)
			if orders := m.report("mover-0"); m.Runs()[0].Transferred || !orders.Runs[0].Copies[tapeURL].Finished || len(orders.Runs[0].Freeable) > 0 {
				t.Errorf("the orders are %+v", orders.Runs)
			}
		})
	}
}

func TestADamagedBlockThatReturnsIsCopiedAgain(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(span(0, 50), 0, 1)
	r.park(provisional(span(50, 100)), 0, 1)
	r.pass(10 * time.Second)
	r.drain(0, 2)
	m, archive := withMovers(r), r.blocks(1)[0].Archive.Segment
	holders := r.holders(archive)
	saved := r.disks[holders[0]].files[archive]
	for _, i := range holders {
		delete(r.disks[i].files, archive)
		r.disks[i].restart()
	}
	r.pass(2 * time.Second)
	m.finished(model.RunCopy{Damaged: ids.Of(ids.One(0))})

	r.disks[holders[0]].files[archive] = saved
	r.disks[holders[0]].restart()
	r.pass(2 * time.Second)
	if len(m.report("mover-0").Runs) == 0 || m.Runs()[0].Transferred {
		t.Error("the run counts as transferred")
	}
}

func TestOneDestinationsBacklogKeepsNoRunFromAnother(t *testing.T) {
	var needs [][]need
	for range 3 * maxRunsForMover {
		needs = append(needs, []need{{url: cloudURL, blocks: true}})
	}
	middle := len(needs) / 2
	needs[middle] = append(needs[middle], need{url: tapeURL, blocks: true})
	chosen := chooseRuns(needs)
	if !chosen[0] || !chosen[middle] || !chosen[len(needs)-2] || len(slices.DeleteFunc(chosen, func(is bool) bool { return !is })) != maxRunsForMover+1 {
		t.Error("the orders must have both ends of the backlog, and the one run that the other destination lacks")
	}
}

func TestADestinationsTroubleStandsUntilAMoverMakesProgressThere(t *testing.T) {
	r, _ := transferred(t)
	m := withMovers(r)
	m.reports["mover-0"].Troubles = map[string]string{tapeURL: "no space"}
	m.wantHolder("mover-0", time.Second, "mover-0")
	m.wantHolder("mover-1", 2*tracker.SilentAfter, "mover-1")
	before := m.TransferStatus(m.clock).Destinations[0].Trouble
	m.copied("mover-1", tapeURL, 1)
	if after := m.TransferStatus(m.clock).Destinations[0].Trouble; before == "" || after != "" {
		t.Errorf("the trouble is %q in the new turn, and %q after a block is copied", before, after)
	}
}

func TestOtherStorageIsAcceptedOnlyByItsURL(t *testing.T) {
	r, _ := transferred(t)
	m := withMovers(r)
	m.report("mover-0")
	m.reports["mover-0"].Marks = map[string]string{cloudURL: "first"}
	m.report("mover-0")
	m.reports["mover-0"].Marks, m.reports["mover-0"].Strange = nil, []string{cloudURL}
	m.report("mover-0")
	if urls, err := m.TrustDestinations("op", m.clock); err == nil || m.report("mover-0").Marks[cloudURL] != "first" {
		t.Errorf("a trust that names nothing gives %v and %v", urls, err)
	}
}
