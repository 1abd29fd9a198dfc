package stagetwo

import (
	"context"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/util/pace"
)

// Renewals keeps all of a node's leases alive, with one call to control in each period. Its exported fields must be set
// before Run is called.
type Renewals struct {
	Control Ledger
	Clock   pace.Clock

	mu   sync.Mutex
	held []*heldLease
}

type heldLease struct {
	report func() nodeapi.Renewal
	lose   context.CancelCauseFunc
}

// hold has a lease renewed until drop is called. If control says that the lease has ended, lose is called.
func (rs *Renewals) hold(report func() nodeapi.Renewal, lose context.CancelCauseFunc) (drop func()) {
	lease := &heldLease{report, lose}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.held = append(rs.held, lease)
	return func() {
		rs.mu.Lock()
		defer rs.mu.Unlock()
		rs.held = slices.DeleteFunc(rs.held, func(other *heldLease) bool { return other == lease })
	}
}

// Run renews leases until ctx ends.
func (rs *Renewals) Run(ctx context.Context) {
	for rs.Clock.Wait(ctx, rs.Control.RenewPeriod(), nil) {
		rs.mu.Lock()
		held := slices.Clone(rs.held)
		rs.mu.Unlock()
		if len(held) > 0 {
			rs.renew(ctx, held)
		}
	}
}

func (rs *Renewals) renew(ctx context.Context, held []*heldLease) {
	renewals := make([]nodeapi.Renewal, len(held))
	for i, lease := range held {
		renewals[i] = lease.report()
	}
	// While control is out of reach the work goes on, since only the commit needs a live lease.
	lost, _ := rs.Control.Renew(ctx, renewals)
	for i, lease := range held {
		if slices.Contains(lost, renewals[i].Lease) {
			lease.lose(rpc.ErrLeaseLost)
		}
	}
}
