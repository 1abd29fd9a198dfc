package builder

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// A builder takes a menu's slices only once the menu's algorithms are set up here. Control has the farm set a menu up
// before it takes effect, so only a node that starts late has to wait, while the other nodes take the slices.

const (
	// preparingWait is how long a setup waits for its menus to be set up, before the builder says that it lacks them.
	preparingWait = 300 * time.Millisecond
	// preparingPause follows a set-up that has failed.
	preparingPause = 5 * time.Second
)

// Prepare sets up a menu's algorithms for stage one, as [judge.Pool.Prepare] does.
func (b *Builder) Prepare(ctx context.Context, m *menu.Menu, boards int) error {
	return b.pool.Prepare(ctx, m, boards)
}

// Want is [judge.Pool.Want] for stage one.
func (b *Builder) Want(versions []string) { b.pool.Want(versions) }

// preparer sets up a few menus at a time. A readout's spill can need hundreds, and each may start processes of its own.
type preparer struct {
	prepare func(ctx context.Context, m *menu.Menu, boards int) error
	turns   chan struct{}
	// settingUp reports whether a menu that has been prepared is being set up again, as after damage to its release.
	settingUp func(version string) bool
	stopped   atomic.Bool // the node is ending, so a set-up that fails is no news
}

func newPreparer(prepare func(context.Context, *menu.Menu, int) error) *preparer {
	const atOnce = 2
	return &preparer{prepare: prepare, turns: make(chan struct{}, atOnce), settingUp: func(string) bool { return false }}
}

func (p *preparer) inTurn(ctx context.Context, m *menu.Menu, boards int) error {
	p.turns <- struct{}{}
	defer func() { <-p.turns }()
	return p.prepare(ctx, m, boards)
}

// keepPreparing tries to set a menu up, until that succeeds or no setup needs the menu.
func (b *Builder) keepPreparing(ctx context.Context, m *menu.Menu, known *knownMenu) {
	for failures := 0; ; failures++ {
		err := b.preparer.inTurn(ctx, m, known.boards)
		if err == nil {
			close(known.prepared)
		}
		if err == nil || b.preparer.stopped.Load() {
			return
		}
		if failures == 0 {
			b.Log.Error("refusing work: this node cannot run the menu", "menu", m.Version, "error", err)
			unbuildable := b.Metrics.Gauge(telemetry.Labelled(model.MenuUnbuildable, m.Version))
			unbuildable.Set(1)
			defer unbuildable.Set(0)
		}
		if !pace.Sleep(ctx, preparingPause) {
			return
		}
		if needed := b.menus.Load(); needed == nil || (*needed)[m.Version] != known {
			return
		}
	}
}

// awaitPrepared waits for at most preparingWait.
func (s *setup) awaitPrepared() {
	timeout := time.After(preparingWait)
	for _, known := range s.menus {
		select {
		case <-known.prepared:
		case <-timeout:
			return
		}
	}
}

// ready reports whether a menu, which may be nil, is set up.
func (m *knownMenu) ready() bool {
	if m == nil {
		return false
	}
	select {
	case <-m.prepared:
		return true
	default:
		return false
	}
}

// lackingMenus lists the setup's menus that this node cannot run, or has yet to set up.
func (c *connection) lackingMenus() []string {
	lacking := slices.Clone(c.refused)
	if c.setup != nil {
		for version, known := range c.setup.menus {
			if !known.ready() || c.preparer.settingUp(version) {
				lacking = append(lacking, version)
			}
		}
	}
	slices.Sort(lacking)
	return lacking
}
