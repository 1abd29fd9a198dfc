package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

func init() { rules = append(rules, staleLedger, foreignStores) }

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

func foreignStores(o *observation) {
	if o.ledger == nil {
		return
	}
	names := o.ledger.Foreign()
	o.raiseIf(len(names) > 0, api.Critical, "store_foreign",
		"These stores hold the data of another ledger, which is neither read nor checked: "+someOf(names),
		"Keep their disks. If they are this site's, stop it, move the folders of control and of the other stores aside, start it, and run `kestrel recover`.",
		api.Parties(api.PartyNode, names...)...)
}

// looksNew reports whether every readout has said that it knows of no run.
func (r *roster) looksNew(members []ledger.Member, now time.Time) bool {
	for i, p := range r.pulses(members, now) {
		if members[i].Node.Role == site.Readout && (!p.alive(now) || p.last.Metrics.Gauges["knows_no_run"] == 0) {
			return false
		}
	}
	return true
}

func (l *leader) recover(c caller, request api.Recover) (api.Recovery, error) {
	return onceCommitted(l, c, func(lg *ledger.Ledger, now time.Time) (api.Recovery, error) {
		if request.NewSite && !l.roster.looksNew(lg.Members(), now) {
			return api.Recovery{}, nil
		}
		return lg.Recover(c.who, request, now)
	})
}

func (l *leader) closeBlock(c caller, request api.CloseBlock) (api.None, error) {
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (api.None, error) {
		return api.None{}, lg.CloseBlock(c.who, request, now)
	})
}
