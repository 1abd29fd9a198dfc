package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// A mover reports only what verify.Confirm has let stand. Its successor checks sizes, and might never find an altered file.
func TestALossThatAnOustedMoverHasConfirmedStopsFreeing(t *testing.T) {
	r, request := transferred(t)
	m := withMovers(r)
	m.report("mover-0")
	m.wantHolder("mover-1", 2*tracker.SilentAfter, "mover-1")
	m.copied("mover-1", cloudURL, 3)
	m.copied("mover-1", tapeURL, 3)
	if !m.report("mover-1").MayFree {
		t.Fatal("the successor may not free")
	}
	ousted := m.reports["mover-0"]
	ousted.Losses, ousted.Lost = map[string]string{tapeURL: "other bytes"}, []nodeapi.LostBlocks{{Run: request.Run, URL: tapeURL, Blocks: ids.Of(ids.One(1))}}
	if m.report("mover-0"); m.report("mover-1").MayFree {
		t.Error("the successor goes on freeing")
	}
}
