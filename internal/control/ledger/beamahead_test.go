package ledger

import (
	"errors"
	"testing"
	"time"
)

func TestAMaskDoesNotWaitForTheBeamOfAFillThatIsStopping(t *testing.T) {
	r := newRig(t, 2)
	r.pass(5 * time.Second)
	if err := r.AwaitFront(r.clock); !errors.Is(err, ErrAgain) {
		t.Fatalf("with no report of the beam, it gave %v", err)
	}
	_, err := r.StopRun("op", 1, r.clock)
	r.must(err)
	r.pass(TickPeriod)
	r.elect()
	r.must(r.AwaitFront(r.clock))
}
