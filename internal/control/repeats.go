package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
)

// obey is like durably, for the step at which a command takes effect. A repeat of that command only gets its reply.
func obey[Reply any](l *leader, c caller, fn func(*ledger.Ledger, time.Time) (Reply, error)) (Reply, error) {
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (Reply, error) {
		return ledger.Once(lg, c.command, func() (Reply, error) { return fn(lg, now) })
	})
}

// hasObeyed reports whether an earlier try of a command has acted. A repeat can still fail in the checks before obey, if
// the site has moved on, and that must not pass for a refusal of the command.
func (l *leader) hasObeyed(c caller) (has bool) {
	if c.token != "" {
		l.apply(func(lg *ledger.Ledger, _ time.Time) { has = lg.HasObeyed(c.token) })
	}
	return has
}

// obeyMenu is obey for a command that returns a stored menu, of which only the version is remembered.
func obeyMenu(l *leader, c caller, fn func(*ledger.Ledger, time.Time) (model.Menu, error)) (model.Menu, error) {
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (m model.Menu, err error) {
		version, err := ledger.Once(lg, c.command, func() (_ string, err error) {
			m, err = fn(lg, now)
			return m.Version, err
		})
		if err != nil || m.Version == version {
			return m, err
		}
		return lg.Menu(version)
	})
}
