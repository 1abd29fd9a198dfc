package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// SwitchLines puts in force a menu that is from with other lines off, unless from is no
// longer in force. failing is the algorithm that is the cause, if one is.
func (l *Ledger) SwitchLines(who, from string, to api.Menu, failing, detail string, now time.Time) (api.Menu, error) {
	l.now = now
	switch l.head.Menu {
	case to.Version:
		return l.menu(to.Version), nil
	case from:
	default:
		return api.Menu{}, api.ErrConflict.With("menu %s has been replaced meanwhile", from)
	}
	if len(to.Off) > 0 {
		to.Failing = l.menu(from).Failing
	}
	if failing != "" && !slices.Contains(to.Failing, failing) {
		to.Failing = append(slices.Clip(to.Failing), failing)
	}
	l.record(who, "lines switch", detail)
	return l.SwitchMenu(who, l.PutMenu(who, to, now).Version, now)
}
