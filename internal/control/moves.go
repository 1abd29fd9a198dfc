package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
)

// TryMove fails unless samples show that a stored menu saves about as much of a run's backlog as the menus that would decide
// it now. It returns the menus that it has covered. Like CheckForReaders, it is set by the program.
var TryMove = func(_ context.Context, _ *site.Site, _ ids.Run, _ string) (tried []string, _ error) { return nil, nil }

// trialTime leaves time to answer within the minute that the server gives a call.
const trialTime = 40 * time.Second

// tryMove returns the menus that the move's trial has covered. It fails if the move is not forced, and its trial fails or
// takes too long.
func (l *leader) tryMove(c caller, request userapi.MoveBacklog, version string) (tried []string, _ error) {
	if request.Force {
		return request.Tried, nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, trialTime)
	defer cancel()
	l.algorithms.trying.Lock()
	defer l.algorithms.trying.Unlock()
	tried, err := TryMove(ctx, l.site, request.Run, version)
	if err != nil {
		return nil, rpc.ErrConflict.With("%v", err)
	}
	return tried, nil
}

// checkCovered fails if a move from some menus would reach events of one that its trial has missed, as after a switch
// during the trial.
func checkCovered(lg *ledger.Ledger, run ids.Run, from, tried []string) error {
	for _, version := range lg.MenusToTry(run) {
		if len(tried) > 0 && slices.Contains(from, version) && !slices.Contains(tried, version) {
			return rpc.ErrConflict.With("nothing was moved, because menu %s came into force while the move was being tried; repeat the command if you still want it", version)
		}
	}
	return nil
}

func (l *leader) moveBacklog(c caller, request userapi.MoveBacklog) (userapi.Moved, error) {
	version, err := l.runnable(c, request.Menu, forBacklog(request.Run))
	if err != nil {
		return userapi.Moved{}, err
	}
	to, err := l.parseNamed(c, version)
	if err != nil {
		return userapi.Moved{}, err
	}
	edit, err := l.prepareEdit(c, request.Menu, request.Histograms)
	if err != nil {
		return userapi.Moved{}, err
	}
	tried, untried := l.tryMove(c, request, to.Version)
	l.algorithms.moving.Lock()
	defer l.algorithms.moving.Unlock()
	moved := userapi.Moved{To: to.Version, Left: map[string]string{}}
	versions, err := durably(l, c, func(lg *ledger.Ledger, _ time.Time) (versions []string, err error) {
		moved.Run, versions, err = lg.BacklogMenus(request.Run)
		return versions, err
	})
	if err != nil {
		return userapi.Moved{}, err
	}
	var deciding []model.Menu // for each of moved.From
	neverOff := to.OffLines()
	for _, version := range versions {
		if m, err := l.deciding(version, to); err != nil {
			moved.Left[version] = err.Error()
		} else {
			moved.From, deciding, neverOff = append(moved.From, version), append(deciding, toStore(m)), neverOff.Minus(m.OffLines())
		}
	}
	refused := rpc.ErrConflict.With("the backlog of run %d cannot move to menu %s", moved.Run, to.Version)
	if len(moved.From) == 0 {
		return userapi.Moved{}, refused.With("%v: %s", refused, strings.Join(slices.Sorted(maps.Values(moved.Left)), "; "))
	} else if !neverOff.Empty() {
		return userapi.Moved{}, refused.With("%v: its stage one has `enabled: false` for %s, and a move switches no line off; use `kestrel menu off`",
			refused, view.SomeOf(to.LineNames(neverOff)))
	}
	for i, m := range deciding {
		if m.Version != to.Version {
			moved.Variants = append(moved.Variants, userapi.Variant{From: moved.From[i], To: m.Version})
		}
	}
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.Moved, error) {
		// Only here, since a repeat gets its first reply whatever the sample now shows.
		if err := cmp.Or(untried, checkCovered(lg, moved.Run, moved.From, tried)); err != nil {
			return userapi.Moved{}, err
		}
		from := map[string][]string{}
		for i, m := range deciding {
			lg.PutMenu(c.who, m, now)
			from[m.Version] = append(from[m.Version], moved.From[i])
		}
		for _, version := range slices.Sorted(maps.Keys(from)) {
			lg.MoveBacklog(c.who, moved.Run, from[version], version, now)
		}
		return moved, edit(lg, now)
	})
}

// deciding is [menu.Menu.Deciding] for the events that a stored menu has parked.
func (l *leader) deciding(parked string, to *menu.Menu) (*menu.Menu, error) {
	from, err := l.parseStored(parked)
	if err != nil {
		return nil, err
	}
	return to.Deciding(from)
}

// successors gives, for each menu to which the one in force is moved, its version with just these lines off.
func (l *leader) successors(off parcel.Set) (map[string]model.Menu, error) {
	var versions []string
	l.apply(func(lg *ledger.Ledger, now time.Time) { versions = lg.MovedTo(now) })
	successors := map[string]model.Menu{}
	for _, version := range versions {
		m, err := l.parseStored(version)
		if err == nil {
			m, err = m.WithOff(off)
		}
		if err != nil {
			return nil, err
		}
		successors[version] = toStore(m)
	}
	return successors, nil
}
