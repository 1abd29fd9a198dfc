package fill

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/internal/util/pace"
)

// startOrResume starts the fill's run once every node is ready, unless this
// machine has been restarted in the middle of it.
func (f *fill) startOrResume(ctx context.Context) (run api.Run, leading string, err error) {
	sc, began := f.site.Scenario, time.Now()
	request := api.StartRun{Token: rand.Text(), Rate: sc.Rate, Block: sc.Block, Beam: sc.Beam, Faults: sc.BoardFaults()}
	err = f.retryStart(ctx, f.screen, f.config.StartWait, func(ctx context.Context) error {
		status, err := f.status(ctx)
		if err != nil {
			return err
		}
		if run, leading, err = f.unfinished(ctx, status); err != nil || leading != "" {
			return err
		}
		leading = f.name()
		request.Partial = f.config.PartialAfter > 0 && time.Since(began) > f.config.PartialAfter
		run, err = f.startRun(ctx, status, request)
		return err
	})
	return run, leading, err
}

// retryStart calls try until the cluster is ready for it. Only a node that cannot start cuts a try
// short: a slow one would be begun again in vain, or leave a run going that nobody knows of.
func (h *host) retryStart(ctx context.Context, screen *screen, wait time.Duration, try func(context.Context) error) error {
	trying, giveUp := context.WithCancel(ctx)
	defer giveUp()
	go func() {
		defer giveUp()
		for h.checkStarts() == nil && pace.Sleep(trying, h.pollPeriod()) {
		}
	}()
	for deadline := time.Now().Add(wait); ; {
		err := try(trying)
		if !errors.Is(err, api.ErrUnavailable) && !errors.Is(err, api.ErrNotReady) && !errors.Is(err, api.ErrConflict) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the cluster was not ready within %v: %v", wait, err)
		}
		screen.progress("starting", "%v", err)
		pace.Sleep(ctx, h.pollPeriod()/2)
		if err := errors.Join(h.checkStarts(), ctx.Err()); err != nil {
			return err
		}
	}
}

// unfinished finds the run that this fill had begun before, and its lead.
func (f *fill) unfinished(ctx context.Context, status api.Status) (run api.Run, leading string, err error) {
	if f.Site == nil || status.Run == nil {
		return run, "", nil
	}
	run = status.Run.Run
	b, err := f.readBulletin(ctx)
	if b != nil && b.Run.Number == run.Number {
		if b.Fill == f.fill && b.Verdict == nil {
			return run, b.Lead, nil
		}
		return run, "", nil
	}
	if m, found := f.recall(); found && m.Run.Start.Equal(run.Start) && !status.Run.Drained {
		return run, f.name(), err
	}
	return run, "", err
}

func (f *fill) startRun(ctx context.Context, status api.Status, request api.StartRun) (api.Run, error) {
	if !f.asked {
		if err := f.tidy(ctx, status); err != nil {
			return api.Run{}, err
		}
	}
	if request.Partial {
		if _, err := f.control.Recover(ctx, api.Recover{NewSite: true}); err != nil {
			return api.Run{}, err
		}
	}
	stored, err := f.putMenu(ctx, 0, f.config.Menus...)
	if err != nil {
		return api.Run{}, err
	}
	request.Menu = stored.Version
	run, err := f.control.StartRun(ctx, request)
	f.asked = errors.Is(err, api.ErrUnavailable)
	return run, err
}

// tidy undoes what an earlier fill left in force, and is ErrNotReady until that
// fill's backlog is gone, which would otherwise count against this one.
func (f *fill) tidy(ctx context.Context, status api.Status) error {
	var err error
	if status.Backlog.Held {
		err = f.control.HoldStageTwo(ctx, false)
	}
	for _, n := range status.Nodes {
		if n.Alive && n.Standing == api.Absent {
			err = errors.Join(err, f.control.SetStanding(ctx, n.Name, api.Present))
		}
	}
	last := status.Run
	if err != nil || last == nil || last.Drained {
		return err
	}
	if !last.Ended && !last.Stop {
		if _, err := f.control.StopRun(ctx, last.Number); err != nil {
			return err
		}
	}
	return api.ErrNotReady.With("run %d has yet to drain", last.Number)
}

// putMenu stores a variant of the scenario's menu, or one of those given. Variant 0 starts the run.
func (h *host) putMenu(ctx context.Context, variant int, given ...[]byte) (api.Menu, error) {
	if len(given) > 0 {
		return h.control.PutMenu(ctx, "--menu", given[variant%len(given)])
	}
	return h.control.PutMenu(ctx, "the scenario's menu", menuText(h.site.Scenario, variant))
}

func menuText(sc scenario.Scenario, variant int) []byte {
	switch {
	case !sc.Menu.None:
		return reco.ReferenceMenu(variant, sc.Bad.Traps())
	case variant == 0:
		return menu.None
	}
	return fmt.Appendf(nil, "name: none-%d\n", variant)
}
