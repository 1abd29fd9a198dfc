package stagetwo

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/pace"
)

// forgetfulLedger has ended lease 2.
type forgetfulLedger struct {
	Ledger
	calls chan []nodeapi.Renewal
}

func (forgetfulLedger) RenewPeriod() time.Duration { return time.Millisecond }

func (l forgetfulLedger) Renew(ctx context.Context, renewals []nodeapi.Renewal) ([]uint64, error) {
	select {
	case l.calls <- renewals:
	case <-ctx.Done():
	}
	return []uint64{2}, nil
}

func TestANodeRenewsAllItsLeasesInOneCall(t *testing.T) {
	control := forgetfulLedger{calls: make(chan []nodeapi.Renewal)}
	renewals := &Renewals{Control: control, Clock: pace.System}
	var lost [4]atomic.Bool
	for lease := range uint64(len(lost)) {
		drop := renewals.hold(func() nodeapi.Renewal { return nodeapi.Renewal{Lease: lease} }, func(error) { lost[lease].Store(true) })
		if lease == 0 {
			drop()
		}
	}
	go renewals.Run(t.Context())
	<-control.calls
	if call := <-control.calls; !slices.Equal(call, []nodeapi.Renewal{{Lease: 1}, {Lease: 2}, {Lease: 3}}) {
		t.Errorf("one call renews %v", call)
	}
	for lease := range lost {
		if lost[lease].Load() != (lease == 2) {
			t.Errorf("lease %d is lost: %v", lease, lost[lease].Load())
		}
	}
}
