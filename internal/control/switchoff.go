package control

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/control/failures"
	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// failurePeriod is short, since each hang until a line is off costs seconds of CPU.
const failurePeriod = 250 * time.Millisecond

// algorithms is what the leader knows of menus and their algorithms, beyond the ledger.
type algorithms struct {
	parsed  menu.Cache
	farm    farmMenus
	failing atomic.Pointer[[]failing]

	uploaded, fingerprinted lastMenu
}

func (a *algorithms) nowFailing() []failing {
	if list := a.failing.Load(); list != nil {
		return *list
	}
	return nil
}

// failing is an algorithm that keeps crashing or hanging, with the lines that it costs.
type failing struct {
	failures.Failing
	lines   []string
	inForce bool // its menu is
}

// watchAlgorithms switches off what it may of the lines whose algorithms keep failing.
func (l *leader) watchAlgorithms(ctx context.Context) {
	var meter failures.Meter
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
		var inForce api.Menu
		if l.apply(func(lg *ledger.Ledger, _ time.Time) { inForce, _ = lg.Menu("") }); inForce.Version != "" {
			l.algorithms.farm.ask(inForce.Version) // so that a node which joins with another program is named
		}
		var list []failing
		for _, f := range meter.Failing(len(farm)) {
			list = append(list, l.respondTo(ctx, f, f.Menu == inForce.Version))
		}
		l.algorithms.failing.Store(&list)
	}
}

func (l *leader) respondTo(ctx context.Context, f failures.Failing, inForce bool) failing {
	m, err := l.parseStored(f.Menu)
	if err != nil {
		return failing{Failing: f, inForce: inForce}
	}
	lines := m.LinesNeeding(f.Algorithm)
	if off := lines.Intersect(m.SwitchableLines()); inForce && !f.Unconfirmed && !off.Empty() {
		ctx, cancel := context.WithTimeout(ctx, api.MenuWait) // it is tried again
		defer cancel()
		if _, err := l.switchOff(caller{ctx, "control"}, m, m.OffLines().Union(off), f.Algorithm); err != nil {
			l.log.Warn("cannot switch off a failing algorithm's lines", "algorithm", f.Algorithm, "error", err)
		}
	}
	return failing{f, m.LineNames(lines), inForce}
}

func (l *leader) switchLines(c caller, request api.SwitchLines) (api.Menu, error) {
	m, err := l.parseStored("")
	if err != nil {
		return api.Menu{}, err
	}
	var lines parcel.Set
	names := m.LineNames(m.AllLines())
	for _, name := range request.Lines {
		if !slices.Contains(names, name) {
			return api.Menu{}, api.ErrNotFound.With("menu %s has no line %q; it has %s", m.Version, name, someOf(names))
		}
		lines = lines.Union(parcel.SetOf(slices.Index(names, name)))
	}
	if request.On {
		return l.switchOff(c, m, m.OffLines().Minus(lines), "")
	}
	return l.switchOff(c, m, m.OffLines().Union(lines), "")
}

// switchOff replaces the menu in force with its version that has just these lines off.
// That needs no algorithm which the first does not, so the farm is not asked.
func (l *leader) switchOff(c caller, from *menu.Menu, off parcel.Set, failing string) (api.Menu, error) {
	to, err := from.WithOff(off)
	if err == nil && len(to.Fingerprints) == 0 {
		to, err = l.withFingerprints(c.ctx, to)
	}
	if err != nil {
		return api.Menu{}, refusal(c.ctx, err)
	}
	var changes []string
	if lines := off.Minus(from.OffLines()); !lines.Empty() {
		changes = append(changes, "off: "+someOf(from.LineNames(lines)))
	}
	if lines := from.OffLines().Minus(off); !lines.Empty() {
		changes = append(changes, "on: "+someOf(from.LineNames(lines)))
	}
	if failing != "" {
		changes = append(changes, "algorithm "+failing+" keeps failing")
	}
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (api.Menu, error) {
		return lg.SwitchLines(c.who, from.Version, toStore(to), failing, strings.Join(changes, "; "), now)
	})
}
