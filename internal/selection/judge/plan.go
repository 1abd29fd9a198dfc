package judge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// mostPlans is how many menus a pool keeps ready. The beam and the backlog each use one or two at a time.
	mostPlans = 4
	// leastUnwanted is how many further menus it keeps ready, however many are wanted.
	leastUnwanted = 2
	// linger is how long a menu stays set up after it was last used or prepared.
	linger       = 30 * time.Second
	retirePeriod = 10 * time.Second
)

// CannotRunError says that this machine cannot run a menu at present. No event is to blame.
type CannotRunError struct {
	Menu  string // its version
	Cause error
}

func (e CannotRunError) Error() string { return e.Cause.Error() }
func (e CannotRunError) Unwrap() error { return e.Cause }

// plan is all that a pool keeps ready for one menu.
type plan struct {
	planKey
	menu       *menu.Menu
	crews      []*crew // one for each of the menu's releases
	seats      []seat  // by the menu's numbers of instances
	hints      []boundary.BoardRange
	evaluators chan *menu.Evaluator // those that no lane has; plans that differ only in payloads share them

	// The pool's lock guards these.
	checked  bool  // the machine has reproduced the samples and the fingerprints
	checkErr error // why it has not
	news     chan struct{}
	users    int
	told     bool // a caller has had its failure, so the next caller may try afresh
	usedAt   time.Time
}

type planKey struct {
	version   string
	boards    int
	examining bool
}

// seat says where an instance runs: in which of a plan's crews, and under which number.
type seat struct{ crew, number int }

// has reports whether the plan has passed its checks, and all its crews meet a condition.
func (pl *plan) has(condition func(*crew) bool) bool {
	return pl.checked && !slices.ContainsFunc(pl.crews, func(c *crew) bool { return c.life.Err() != nil || !condition(c) })
}

// cause says why the plan cannot run, or is nil.
func (pl *plan) cause() error {
	err := pl.checkErr
	for _, c := range pl.crews {
		if c.life.Err() != nil {
			err = context.Cause(c.life)
		}
	}
	return err
}

// failure is the cause, for a caller.
func (pl *plan) failure() error {
	err := pl.cause()
	if err == nil {
		return nil
	}
	pl.told = true
	return CannotRunError{pl.version, err}
}

func (pl *plan) evaluator() *menu.Evaluator {
	select {
	case ev := <-pl.evaluators:
		ev.Follow(pl.menu)
		return ev
	default:
		return menu.NewEvaluator(pl.menu)
	}
}

func (pl *plan) keep(ev *menu.Evaluator) {
	select {
	case pl.evaluators <- ev:
	default:
	}
}

// planFor returns a menu's plan with one more user, and begins to set the menu up if that is necessary.
func (p *Pool) planFor(m *menu.Menu, boards int, examining bool) (*plan, error) {
	if err := p.whyClosed(); err != nil {
		return nil, err
	}
	key := planKey{m.Version, boards, examining}
	var pl *plan
	p.retire(func(*plan) bool { return false })
	isIt := func(pl *plan) bool {
		return pl.planKey == key && !pl.told && (pl.menu == m || maps.Equal(pl.menu.Fingerprints, m.Fingerprints))
	}
	if at := slices.IndexFunc(p.plans, isIt); at >= 0 {
		pl = p.plans[at]
		p.plans = slices.Delete(p.plans, at, at+1)
	} else {
		pl = p.newPlan(key, m)
	}
	pl.users, pl.usedAt, p.plans = pl.users+1, time.Now(), append(p.plans, pl)
	unwanted := 0
	for _, pl := range p.plans {
		if !slices.Contains(p.wanted, pl.version) {
			unwanted++
		}
	}
	excess := min(len(p.plans)-mostPlans, unwanted-leastUnwanted)
	p.retire(func(pl *plan) bool {
		if slices.Contains(p.wanted, pl.version) {
			return false
		}
		excess--
		return excess >= 0
	})
	return pl, nil
}

// Want names the versions that must not be put away to make room for others, in place of those that it named before. Slow
// set-ups would otherwise push each other out, and none might end.
func (p *Pool) Want(versions []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wanted = versions
}

func (p *Pool) newPlan(key planKey, m *menu.Menu) *plan {
	pl := &plan{
		planKey: key, menu: m, seats: make([]seat, 2*len(m.Algorithms)),
		evaluators: make(chan *menu.Evaluator, p.config.Workers), news: make(chan struct{}),
	}
	if at := slices.IndexFunc(p.plans, func(other *plan) bool { return other.menu.SharesEvaluators(m) }); at >= 0 {
		pl.evaluators = p.plans[at].evaluators
	}
	described, numbers := m.DescribeInstances(), m.JudgingInstances()
	if key.examining {
		numbers = append(numbers, m.ExportedInstances()...)
	}
	for i, hash := range slices.Compact(slices.Clone(m.Release[:])) {
		own := slices.DeleteFunc(slices.Clone(numbers), func(number int) bool { return m.ReleaseOf(number) != hash })
		var instances []*boundary.Instance
		for _, number := range own {
			instances = append(instances, described[number])
		}
		var unsealed *menu.Menu
		if hash == "" && m.NeedsRelease() {
			unsealed = m
		}
		c := p.crewFor(p.config.Host.Get(hash, key.boards, instances), unsealed)
		for _, number := range own {
			pl.seats[number] = seat{i, c.engine.Number(described[number])}
		}
		pl.crews = append(pl.crews, c)
	}
	p.running.Go(func() { p.check(pl) })
	return pl
}

// check has the machine reproduce all that is recorded of a plan's algorithms, while the plan's workers start.
func (p *Pool) check(pl *plan) {
	pl.hints = pl.menu.PrefetchHints(pl.boards)
	err := Check(pl.crews[0].life, pl.menu)
	for _, c := range pl.crews {
		err = cmp.Or(err, c.engine.Reproduce(c.life))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	pl.checked, pl.checkErr = err == nil, err
	p.changed()
}

// changed follows any change in what a plan can do.
func (p *Pool) changed() {
	for _, pl := range p.plans {
		close(pl.news)
		pl.news = make(chan struct{})
	}
	for _, j := range slices.Clone(p.jobs) {
		p.settle(j)
	}
	p.assign()
}

// Prepare fetches a menu's releases, checks them and starts their workers, ahead of the menu's events. Other menus go on
// judging meanwhile. The work goes on if ctx ends. Prepare fails with a [CannotRunError] if the menu cannot run here.
func (p *Pool) Prepare(ctx context.Context, m *menu.Menu, boards int) error {
	if len(m.Lines) == 0 {
		return nil
	}
	p.config.Histograms.fillerOf(m) // so that the node asks for the menu's histograms now
	pl, err := p.awaitWorkers(ctx, m, boards)
	if err != nil {
		return err
	}
	for range cap(pl.evaluators) - len(pl.evaluators) { // a wide menu's evaluator takes a tenth of a second to make
		pl.keep(menu.NewEvaluator(pl.menu))
	}
	return nil
}

func (p *Pool) awaitWorkers(ctx context.Context, m *menu.Menu, boards int) (*plan, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	pl, err := p.planFor(m, boards, false)
	if err != nil {
		return nil, err
	}
	defer func() { pl.users, pl.usedAt = pl.users-1, time.Now() }()
	for pl.failure() == nil {
		if pl.has(func(c *crew) bool { return c.established }) {
			return pl, nil
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("menu %s is still being set up: %w", m.Version, ctx.Err())
		}
		news := pl.news
		p.mu.Unlock()
		select {
		case <-news:
		case <-ctx.Done():
		}
		p.mu.Lock()
	}
	return nil, pl.failure()
}

// SettingUp reports whether a batch under the menu of that version would now have to wait for a set-up.
func (p *Pool) SettingUp(version string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	staffed := func(c *crew) bool { return c.alive > 0 || time.Since(c.emptiedAt) < restartPause }
	return slices.ContainsFunc(p.plans, func(pl *plan) bool { return pl.version == version && pl.cause() == nil && !pl.has(staffed) })
}

// retirePlans ends the workers of menus that are no longer used, until the pool closes.
func (p *Pool) retirePlans() {
	for pace.Sleep(p.closed, retirePeriod) {
		p.mu.Lock()
		p.retire(func(pl *plan) bool { return time.Since(pl.usedAt) > linger })
		p.mu.Unlock()
		p.costs.report(p.config.Metrics, costPeriod)
	}
}

// retire drops the plans that have failed, and those that are due, oldest first. It keeps the menu that last judged, which
// the next fill will probably use.
func (p *Pool) retire(due func(*plan) bool) {
	p.plans = slices.DeleteFunc(p.plans, func(pl *plan) bool {
		if pl.users > 0 || !pl.told && (pl == p.latest || !due(pl)) {
			return false
		}
		for _, c := range pl.crews {
			if c.plans--; c.plans == 0 {
				c.end(context.Canceled)
			}
		}
		return true
	})
}
