package control

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

func (l *leader) moveBacklog(c caller, request api.MoveBacklog) (api.Moved, error) {
	version, err := l.runnable(c, request.Menu)
	if err != nil {
		return api.Moved{}, err
	}
	to, err := l.parseStored(version)
	if err != nil {
		return api.Moved{}, err
	}
	moved := api.Moved{To: to.Version, Left: map[string]string{}}
	versions, err := durably(l, c, func(lg *ledger.Ledger, _ time.Time) (versions []string, err error) {
		moved.Run, versions, err = lg.BacklogMenus(request.Run)
		return versions, err
	})
	if err != nil {
		return api.Moved{}, err
	}
	for _, version := range versions {
		if err := l.checkStageOne(version, to); err != nil {
			moved.Left[version] = err.Error()
		} else {
			moved.From = append(moved.From, version)
		}
	}
	if len(moved.From) == 0 {
		return api.Moved{}, api.ErrConflict.With("the backlog of run %d cannot move to menu %s: %s",
			moved.Run, to.Version, strings.Join(slices.Sorted(maps.Values(moved.Left)), "; "))
	}
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (api.Moved, error) {
		lg.MoveBacklog(c.who, moved.Run, moved.From, moved.To, now)
		return moved, nil
	})
}

func (l *leader) checkStageOne(version string, to *menu.Menu) error {
	from, err := l.parseStored(version)
	if err != nil {
		return err
	}
	switch changes := menu.DiffStageOne(from, to); len(changes) {
	case 0:
		return nil
	case 1:
		return fmt.Errorf("its stage one is not that of %s: %.500s", version, changes[0])
	default:
		return fmt.Errorf("its stage one is not that of %s: %.500s, and `menu diff` shows %d more", version, changes[0], len(changes)-1)
	}
}
