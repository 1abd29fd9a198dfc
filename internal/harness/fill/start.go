package fill

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/menu"
)

// startOrResume starts the fill's run once every node is ready, unless this
// machine has been restarted in the middle of it.
func (f *fill) startOrResume(ctx context.Context) (run model.Run, leading string, err error) {
	sc, began := f.Layout.Scenario, time.Now()
	request := userapi.StartRun{Token: model.RehearsalToken + rand.Text(), Rate: sc.Rate, Block: sc.Block, Beam: sc.Beam, Faults: sc.BoardFaults()}
	err = f.RetryStart(ctx, f.screen, f.config.StartWait, func(ctx context.Context) error {
		status, err := f.status(ctx)
		if err != nil {
			return err
		}
		if run, leading, err = f.unfinished(ctx, status); err != nil || leading != "" {
			return err
		}
		if err := f.checkTurns(ctx); err != nil {
			return err
		}
		leading = f.Name()
		request.Partial = f.config.PartialAfter > 0 && time.Since(began) > f.config.PartialAfter
		request.All = !request.Partial
		run, err = f.startRun(ctx, status, request)
		return err
	})
	return run, leading, err
}

// checkTurns is ErrNotReady until every other machine has started its nodes for this turn of a series.
func (f *fill) checkTurns(ctx context.Context) error {
	if f.config.Turn == 0 {
		return nil
	}
	turns, err := readNotes[int](ctx, f.Machine, turnTopic)
	for _, name := range f.Hosts() {
		if err == nil && name != f.Name() && turns[name] != f.config.Turn {
			err = rpc.ErrNotReady.With("%s has yet to begin fill %d of the search", name, f.config.Turn)
		}
	}
	return err
}

// unfinished finds the run that this fill had begun before, and its lead.
func (f *fill) unfinished(ctx context.Context, status model.Status) (run model.Run, leading string, err error) {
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
		return run, f.Name(), err
	}
	return run, "", err
}

func (f *fill) startRun(ctx context.Context, status model.Status, request userapi.StartRun) (model.Run, error) {
	if status.Run != nil {
		if err := f.refuseRealRuns(ctx); err != nil {
			return model.Run{}, err
		}
	}
	if !f.asked {
		if err := f.tidy(ctx, status); err != nil {
			return model.Run{}, err
		}
	}
	if request.Partial && f.config.NewSite {
		if _, err := f.Control.Recover(ctx, userapi.Recover{NewSite: true}); err != nil {
			return model.Run{}, err
		}
	}
	for _, r := range f.config.Releases {
		if _, err := releasestore.PutOnSite(ctx, f.Control, f.Layout.Site, f.Credentials, r.Name, r.Local); err != nil {
			return model.Run{}, err
		}
	}
	stored, err := f.putMenu(ctx, 0, f.config.Menus...)
	if err == nil {
		err = f.Control.AwaitFarm(ctx, stored, func(p userapi.FarmProgress) { f.screen.Progress("starting", "%s", p.Summary) })
	}
	if err != nil {
		return model.Run{}, err
	}
	request.Menu, request.Histograms = stored.Version, stored.Histograms
	run, err := f.Control.StartRun(ctx, request)
	refusal, refused := errors.AsType[*rpc.Error](err)
	f.asked = errors.Is(err, rpc.ErrUnavailable) || refused && refusal.OutcomeUnknown
	return run, err
}

// tidy undoes what an earlier fill left in force, and is ErrNotReady until that
// fill's backlog is gone, which would otherwise count against this one.
func (f *fill) tidy(ctx context.Context, status model.Status) error {
	var err error
	if status.Backlog.Held {
		err = f.Control.HoldStageTwo(ctx, false)
	}
	for _, n := range status.Nodes {
		if n.Alive && n.Standing == model.Absent {
			err = errors.Join(err, f.Control.SetStanding(ctx, n.Name, model.Present))
		}
	}
	last := status.Run
	if err != nil || last == nil || last.Drained {
		return err
	}
	if !last.Ended && !last.Stop {
		if _, err := f.Control.StopRun(ctx, 0); err != nil {
			return err
		}
	}
	return rpc.ErrNotReady.With("run %d has yet to drain", last.Number)
}

// putMenu stores a variant of the scenario's menu, or one of those given. Variant 0 starts the run.
func (a *agent) putMenu(ctx context.Context, variant int, given ...[]byte) (model.Menu, error) {
	file := userapi.MenuFile{Name: "the scenario's menu", Text: launch.MenuText(a.Layout.Scenario, variant), Release: menu.BuiltIn}
	if len(given) > 0 { // their code has been chosen, so they name any release that they have
		file.Name, file.Text = "--menu", given[variant%len(given)]
	}
	return a.Control.PutMenuFile(ctx, file)
}
