package control

// This file answers whether a menu can run. Starts, switches and moves ask runnable, and differ only in their use. A payload
// makes new versions of menus that run already, so it asks only for runnable's last step, awaitTrials.

import (
	"context"
	"errors"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site/profile"
)

// use says which events a menu is to decide, and so with which payloads it must run.
type use struct {
	run     ids.Run
	backlog bool
	// blockEvents is the most events in a block of the run that is to start, and 0 for any other use.
	blockEvents float64
}

// inForce is the use of a menu for the coming blocks. chosen is the number of the run that is to start with it, if its caller
// chooses one.
func inForce(chosen ids.Run) use { return use{run: chosen} }

// forBacklog is the use of a menu for a run's parked events.
func forBacklog(run ids.Run) use { return use{run: run, backlog: true} }

// runnable checks that control and the farm can run a stored menu in both stages, and returns the version to use. That is the
// menu's own version with stage one's payloads, unless an earlier version of Kestrel stored it with the old rules for failing
// algorithms. It is then stored again under the present rules.
func (l *leader) runnable(c caller, version string, u use) (string, error) {
	m, err := l.parseNamed(c, version)
	if err != nil {
		return "", err
	}
	if err := l.refuseLoose(version); err != nil {
		return "", err
	}
	if m.KeepsSummaries() {
		if err := m.FitsBlocks(l.blockEventsIn(u)); err != nil {
			return "", rpc.ErrConflict.With("%v", err)
		}
	}
	if m.Rules == 1 {
		renewed, err := l.storeMenu(c, userapi.MenuFile{Name: m.Name, Text: m.Text, Release: menu.BuiltIn}, func(*menu.Menu) error { return nil })
		if err != nil {
			return "", err
		}
		return l.runnable(c, renewed.Version, u)
	}
	if err := l.completeMenu(c, m); err != nil {
		return "", err
	}
	if version = m.Version; len(m.Releases()) > 0 {
		version = l.versionFor(m.Version, u)
		if err = l.checkSetUp(c.ctx, version); err == nil { // by when even a new leader has heard the farm
			err = l.checkRoom(version, u.sharesMemoryWith)
		}
	} else {
		err = l.askFarm(c.ctx, version, len(m.Algorithms) > 0)
	}
	if err != nil {
		return version, err
	}
	return version, l.checkStageTwo(c.ctx, version, u)
}

// blockEventsIn returns the most events in any block that a use can reach.
func (l *leader) blockEventsIn(u use) (most float64) {
	if u.blockEvents > 0 {
		return u.blockEvents
	}
	l.apply(func(lg *ledger.Ledger, _ time.Time) {
		for _, r := range lg.Runs() {
			if !r.Ended || u.backlog && !r.Drained && (u.run == 0 || u.run == r.Number) {
				most = max(most, l.blockEvents(r.Rate, r.Beam, r.Block, r.External))
			}
		}
	})
	return most
}

// blockEvents returns the most events in a block of a run. Boards may send all that the readouts have memory for, whatever
// rate the run names.
func (l *leader) blockEvents(rate float64, beam []profile.Phase, block time.Duration, external bool) float64 {
	if rate *= profile.Peak(beam); external {
		rate = max(rate, l.site.PeakRate)
	}
	return rate * block.Seconds()
}

// completeMenu checks a stored menu's algorithms on control, and stores any fingerprints that it lacked.
func (l *leader) completeMenu(c caller, m *menu.Menu) error {
	completed, err := l.readmitMenu(c.ctx, m)
	if completed != nil {
		_, err = durably(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
			return rpc.None{}, lg.CompleteMenu(c.who, m.Version, completed, now)
		})
		l.algorithms.farm.askAfresh(m.Version)
	}
	return err
}

// versionFor returns a stored menu's version with the payloads that stage one has in that use.
func (l *leader) versionFor(menu string, u use) (version string) {
	l.apply(func(lg *ledger.Ledger, now time.Time) {
		if u.backlog {
			version = lg.WithParkedPayloads(menu, u.run)
		} else {
			version = lg.WithPayloadsFor(menu, u.run, now)
		}
	})
	return version
}

// awaitStageTwo has the farm try a version with the payloads that stage two would get unasked.
func (l *leader) awaitStageTwo(ctx context.Context, version string, u use, wait time.Duration) (userapi.FarmProgress, error) {
	var trial []string
	l.apply(func(lg *ledger.Ledger, now time.Time) {
		if u.backlog {
			trial = lg.BacklogTrial(version, u.run, now)
		} else {
			trial = lg.StageTwoTrial(version, u.run, now)
		}
	})
	if len(trial) == 0 {
		return userapi.FarmProgress{Enough: true}, nil
	}
	return l.awaitTrials(ctx, [][]string{trial}, wait)
}

// checkStageTwo fails unless that trial has passed.
func (l *leader) checkStageTwo(ctx context.Context, version string, u use) error {
	progress, err := l.awaitStageTwo(ctx, version, u, firstAnswerWait)
	if errors.Is(err, rpc.ErrConflict) {
		var sets conditions.Sets
		l.apply(func(lg *ledger.Ledger, _ time.Time) { sets, _ = lg.PayloadsOf(progress.Version) })
		return rpc.ErrConflict.With("stage two would give menu %s the payloads %v, with which it cannot run on %s. "+
			"First give the run payloads that the menu can use, or hold it with `kestrel stage2 hold --run N` until it has them",
			conditions.Base(version), sets[1], describeRefusals(progress.Refusals))
	} else if err == nil && !progress.Enough {
		return rpc.ErrNotReady.With("%s. They carry on, so try again", progress.Summary)
	}
	return err
}

// awaitTrials returns the progress of the first trial that has yet to pass, or else of the last. A trial passes if enough of
// the farm sets up any one of its versions.
func (l *leader) awaitTrials(ctx context.Context, trials [][]string, wait time.Duration) (progress userapi.FarmProgress, err error) {
	for _, versions := range trials {
		for _, version := range versions {
			if progress, err = l.awaitSetUp(ctx, version, wait); !errors.Is(err, rpc.ErrConflict) {
				break
			}
		}
		if err != nil || !progress.Enough {
			break
		}
	}
	return progress, err
}
