package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// checkMove refuses a readout at a new address while the one at the old address is still heard.
func (l *leader) checkMove(lg *ledger.Ledger, to site.Node, now time.Time) error {
	at, isReadout := lg.ReadoutAt(to.Name())
	if !isReadout || at.DataAddr() == to.DataAddr() {
		return nil
	}
	heard := l.roster.began
	if p := l.roster.pulses([]ledger.Member{{Node: at}}, now)[0]; p.last.Heartbeat != nil {
		heard = p.last.at
	}
	if now.Sub(heard) < l.roster.lateAfter {
		return api.ErrConflict.With("%s is running at %s; stop it there, and this one takes its place", at.Name(), at.DataAddr())
	}
	return nil
}
