package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestARecoveryListsAsLostOnlyTheRunsThatANodeNames(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	r.restore(nil)
	beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, Knows: model.Epoch{Fill: 500, StartNs: r.clock.UnixNano()}}
	r.needsLoseData("run 500", func() { r.Heard(&beat, r.clock) })
	r.elect()
	if runs := r.Runs(); len(runs) != 2 || runs[1].Number != 500 || !runs[1].Lost || !r.fills.IsSkipped(499) {
		t.Errorf("there are %d runs, want run 1 and the lost run 500", len(runs))
	}
}
