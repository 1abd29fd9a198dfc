package control

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor"
	"valmont.example/kestrel/internal/monitor/failures"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

// failurePeriod is how often the leader looks for failing algorithms. It is short, because each hang costs seconds of
// processor time until the line is off.
const failurePeriod = 250 * time.Millisecond

// algorithms is what the leader knows of menus and their algorithms, beyond the ledger.
type algorithms struct {
	parsed  menu.Cache
	farm    farmMenus
	failing atomic.Pointer[[]monitor.Failing]

	// moving is held by a move and by a switch of lines, since each is worked out from what the other has done.
	moving sync.Mutex
	// trying is held by the trial of a move, which takes much of the machine.
	trying sync.Mutex

	warning atomic.Value // the Warning of the menu in force

	uploaded, fingerprinted lastMenu

	trial            payloadTrial
	payloadsNotTaken atomic.Value // why stage one cannot take its newest payloads, or ""
}

func (a *algorithms) nowFailing() []monitor.Failing {
	if list := a.failing.Load(); list != nil {
		return *list
	}
	return nil
}

// watchAlgorithms finds the algorithms that keep failing, and switches off those of their lines that the menu allows to
// be switched off.
func (l *leader) watchAlgorithms(ctx context.Context) {
	var meter failures.Meter
	var warnedOf string // a version
	for ticks := time.Tick(failurePeriod); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			meter.Tick(now)
		}
		farm, _ := l.farmAtWork()
		for _, beat := range farm {
			meter.Hear(beat.Node.Name(), beat.Boot, beat.Metrics.Counters)
		}
		var inForce model.Menu
		var movedTo []string
		var coming [2]ledger.Judging
		l.apply(func(lg *ledger.Ledger, now time.Time) {
			inForce, _ = lg.Menu("")
			movedTo, coming = lg.MovedTo(now), lg.ComingJudging(now)
		})
		if inForce.Version != "" {
			l.algorithms.farm.askInForce(inForce.Version) // so that a node which joins with another program is named
		}
		inForce.Version = conditions.Base(inForce.Version) // failures are counted under that
		if inForce.Version != warnedOf {
			warnedOf = inForce.Version
			l.algorithms.warning.Store(l.warningOf(warnedOf))
		}
		var list []monitor.Failing
		for _, f := range meter.Failing(len(farm), l.witnesses) {
			confirms := func(version string) bool { return meter.Confirms(version, f.Algorithm, len(farm), l.witnesses(f.Menu)) }
			lines := l.respondTo(ctx, f, inForce.Version, coming, confirms)
			list = append(list, monitor.Failing{Failing: f, Lines: lines, InForce: f.Menu == inForce.Version || slices.Contains(movedTo, f.Menu)})
		}
		l.algorithms.failing.Store(&list)
	}
}

func (l *leader) witnesses(version string) (nodes int) {
	l.apply(func(lg *ledger.Ledger, now time.Time) { nodes = lg.Witnesses(version, now) })
	return nodes
}

// warningOf returns a stored menu's warning. It is also empty for a menu that this program cannot run, since other
// alarms report that.
func (l *leader) warningOf(version string) string {
	m, err := l.parseStored(version)
	if err != nil {
		return ""
	}
	return m.Warning()
}

// wouldGoOnFailing reports whether an algorithm of a stored menu has failed with the very code and payloads that would judge
// the coming block. Only then does it help to switch its lines off. confirms answers for a result of [menu.Menu.VersionFor].
func wouldGoOnFailing(m *menu.Menu, algorithm string, coming [2]ledger.Judging, confirms func(version string) bool) bool {
	for i, with := range coming {
		if next := m.WithPayloads(with.Payloads); with.Menu == m.Version && next.Runs(i+1, algorithm) && confirms(next.VersionFor(i+1, algorithm)) {
			return true
		}
	}
	return false
}

// respondTo returns a failing algorithm's lines, and switches them off in the menu current if they would go on failing.
func (l *leader) respondTo(ctx context.Context, f failures.Failing, current string, coming [2]ledger.Judging, confirms func(version string) bool) []string {
	m, err := l.parseStored(f.Menu)
	if err != nil {
		return nil
	}
	lines := m.LinesNeeding(f.Algorithm)
	if off := lines.Intersect(m.SwitchableLines()); !f.Unconfirmed && !off.Empty() && wouldGoOnFailing(m, f.Algorithm, coming, confirms) {
		ctx, cancel := context.WithTimeout(ctx, userapi.MenuWait) // the next tick tries again
		defer cancel()
		from, err := l.parseStored(current)
		if err == nil {
			_, err = l.switchOff(caller{ctx: ctx, who: "control"}, from, from.OffLines().Union(off), f.Algorithm)
		}
		if err != nil {
			l.log.Warn("cannot switch off a failing algorithm's lines", "algorithm", f.Algorithm, "error", err)
		}
	}
	return m.LineNames(lines)
}

func (l *leader) switchLines(c caller, request userapi.SwitchLines) (model.Menu, error) {
	m, err := l.parseNamed(c, "")
	if err != nil {
		return model.Menu{}, err
	}
	var lines parcel.Set
	names := m.LineNames(m.AllLines())
	for _, name := range request.Lines {
		if !slices.Contains(names, name) {
			return model.Menu{}, rpc.ErrNotFound.With("menu %s has no line %q; it has %s", m.Version, name, view.SomeOf(names))
		}
		lines = lines.Union(parcel.SetOf(slices.Index(names, name)))
	}
	if request.On {
		return l.switchOff(c, m, m.OffLines().Minus(lines), "")
	}
	return l.switchOff(c, m, m.OffLines().Union(lines), "")
}

// switchOff replaces the menu in force with a version that has exactly the given lines off, and does the same for any
// menu to which it is moved. The new versions need no further algorithms, so the farm is not asked to try them.
func (l *leader) switchOff(c caller, from *menu.Menu, off parcel.Set, failing string) (model.Menu, error) {
	to, err := from.WithOff(off)
	if err == nil && len(to.Fingerprints) == 0 {
		var fingerprints map[string]string
		if fingerprints, err = judge.Fingerprints(c.ctx, to); err == nil {
			to, err = l.withFingerprints(c.ctx, to, fingerprints)
		}
	}
	if err != nil {
		return model.Menu{}, refusal(c.ctx, err)
	}
	l.algorithms.moving.Lock()
	defer l.algorithms.moving.Unlock()
	successors, err := l.successors(off)
	if err != nil {
		return model.Menu{}, refusal(c.ctx, err)
	}
	var changes []string
	if lines := off.Minus(from.OffLines()); !lines.Empty() {
		changes = append(changes, "off: "+view.SomeOf(from.LineNames(lines)))
	}
	if lines := from.OffLines().Minus(off); !lines.Empty() {
		changes = append(changes, "on: "+view.SomeOf(from.LineNames(lines)))
	}
	if failing != "" {
		changes = append(changes, "algorithm "+failing+" keeps failing")
	}
	return obeyMenu(l, c, func(lg *ledger.Ledger, now time.Time) (model.Menu, error) {
		if err := lg.AwaitClock(now); err != nil {
			return model.Menu{}, err
		}
		return lg.SwitchLines(c.who, from.Version, toStore(to), successors, failing, strings.Join(changes, "; "), now)
	})
}
