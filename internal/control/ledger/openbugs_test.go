package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// The mover was paused, and its successor has meanwhile made the file again.
func TestOpenBugAnOustedMoversFailedLookCountsAsALoss(t *testing.T) {
	r, request := transferred(t)
	m := withMovers(r)
	m.report("mover-0")
	m.wantHolder("mover-1", 2*tracker.SilentAfter, "mover-1")
	m.copied("mover-1", cloudURL, 3)
	m.copied("mover-1", tapeURL, 3)
	ousted := m.reports["mover-0"]
	ousted.Losses, ousted.Lost = map[string]string{tapeURL: "another size"}, []nodeapi.LostBlocks{{Run: request.Run, URL: tapeURL, Blocks: ids.Of(ids.One(1))}}
	m.report("mover-0")
	trusted, err := m.TrustDestinations("op", m.clock)
	openbug.Expect(t, err == nil && len(trusted) > 0, "one look from an earlier turn stops all freeing until an operator trusts the destination again")
}
