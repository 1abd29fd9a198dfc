package launch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// RetryStart calls try until the cluster is ready for it. A try is interrupted only if a node cannot start.
// Interrupting a slow try would only repeat it, or leave a run going that nobody knows of.
func (m *Machine) RetryStart(ctx context.Context, screen *Screen, wait time.Duration, try func(context.Context) error) error {
	trying, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		defer giveUp()
		for m.CheckStarts() == nil && pace.Sleep(trying, m.PollPeriod()) {
		}
	}()
	for deadline := time.Now().Add(wait); ; {
		err := try(trying)
		if !errors.Is(err, rpc.ErrUnavailable) && !errors.Is(err, rpc.ErrNotReady) && !errors.Is(err, rpc.ErrConflict) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the cluster was not ready within %v: %v", wait, err)
		}
		screen.Progress("starting", "%v", err)
		pace.Sleep(ctx, m.PollPeriod()/2)
		if err := errors.Join(m.CheckStarts(), ctx.Err()); err != nil {
			return err
		}
	}
}

// Hosts lists the cluster's machines.
func (m *Machine) Hosts() []string {
	var names []string
	for _, n := range m.Layout.Nodes {
		names = append(names, m.HostOf(n))
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Leads lists the machines that may lead a fill, in order of succession. The first readout's machine comes first, since
// a fill is meant to survive the loss of any other.
func (m *Machine) Leads() []string {
	var names []string
	for _, role := range []site.Role{site.Readout, site.Store, site.Control} {
		if name := m.HostOf(m.Layout.Of(role)[0]); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// PollPeriod keeps all hosts together to about 500 requests a second. They poll
// before and after the beam only.
func (m *Machine) PollPeriod() time.Duration {
	return max(200*time.Millisecond, time.Duration(len(m.Hosts()))*2*time.Millisecond)
}
