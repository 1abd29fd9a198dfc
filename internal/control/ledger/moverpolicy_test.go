package ledger

import (
	"testing"
	"time"
)

func TestAMoverWithAnOutdatedPolicyFreesNothing(t *testing.T) {
	r, request := transferred(t)
	m := withMovers(r)
	m.report("mover-0")
	m.copied("mover-0", cloudURL, 3)
	request.Turn = m.copied("mover-0", tapeURL, 3).Turn
	m.pass(time.Second)

	m.config.Transfer.To = m.config.Transfer.To[1:]
	m.elect()
	m.wantNotFreed(request, "which policy")
	m.report("mover-0")
	m.wantNotFreed(request, "turn has ended")
}
