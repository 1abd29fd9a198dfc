package host

import (
	"context"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/site"
)

func TestALifelineTellsAFirewallFromADeadProcess(t *testing.T) {
	for end, firewall := range map[error]bool{io.EOF: false, syscall.ECONNRESET: true} {
		synctest.Test(t, func(t *testing.T) {
			near, far := io.Pipe()
			to := site.Node{Host: "readout"}
			l := newLifeline(t.Context(), to, func(context.Context) (io.Reader, error) { return near, nil })
			synctest.Wait()
			if !l.belies(to, syscall.ECONNREFUSED) || l.belies(to, context.DeadlineExceeded) || l.belies(site.Node{Host: "spare"}, syscall.ECONNREFUSED) {
				t.Error("while it is open, it must belie just that readout's refusals")
			}
			far.CloseWithError(end)
			if synctest.Wait(); l.belies(to, syscall.ECONNREFUSED) != firewall {
				t.Errorf("after %v, a firewall is suspected: %v", end, !firewall)
			}
		})
	}
}

func TestAStopWaitsForAReadoutBehindAFirewallThatRejects(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1200 * ms)
	r.rejects = true
	r.isolate(2, true)
	r.run(time.Second)
	r.stopRun()
	r.run(4 * time.Second)
	r.isolate(2, false)
	if span, end := r.finish(1), r.machines[2].fills[1].NextID; end != span.End {
		t.Errorf("the readout ended at %d, and the fill has %v", end, span)
	}
	r.wantAllWhole(1)
}
