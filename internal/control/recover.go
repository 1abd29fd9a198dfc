package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
)

func init() { rules = append(rules, staleLedger) }

func staleLedger(o *observation) {
	if o.ledger == nil || o.ledger.Stale() == "" {
		return
	}
	o.raise(api.Alarm{
		Name: "ledger_stale", Severity: api.Critical, Parties: api.Parties(api.PartyRole, "control"),
		Message: "Control's ledger is older than the stores: " + o.ledger.Stale() + ". Nothing is deleted, stage two waits, and no run starts",
		Action:  "Start every store, and run `kestrel recover`.",
	})
}

func (l *leader) recover(c caller, request api.Recover) (api.Recovery, error) {
	return onceCommitted(l, c, func(lg *ledger.Ledger, now time.Time) (api.Recovery, error) {
		return lg.Recover(c.who, request, now)
	})
}

func (l *leader) closeBlock(c caller, request api.CloseBlock) (api.None, error) {
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (api.None, error) {
		return api.None{}, lg.CloseBlock(c.who, request, now)
	})
}
