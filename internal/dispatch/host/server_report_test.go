package host

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site"
)

func TestOnlyANodeThatDispatchesWakesToReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readouts := []site.Node{{Role: site.Readout, Boards: 1}}
		s := &Server{node: New(time.Now(), Config{Self: readouts[0], Readouts: readouts, Dispatch: dispatch.Config{Timing: timing.For(1, 2*time.Second), Readouts: 1}})}
		woken := make(chan bool, 2)
		for range cap(woken) {
			go func() { woken <- s.awaitReport(t.Context()) }()
		}
		if time.Sleep(10 * ReportEvery); len(woken) > 0 {
			t.Fatal("a node that does not dispatch woke to report")
		}
		for !s.node.Dispatching() {
			time.Sleep(dispatch.TickEvery)
			s.act(func(n *Node, now time.Time) { n.Step(now) })
		}
		if time.Sleep(2 * ReportEvery); len(woken) != cap(woken) {
			t.Errorf("%d of a new dispatcher's %d reports went on", len(woken), cap(woken))
		}
	})
}
