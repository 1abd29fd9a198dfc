package ledger

import (
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

func TestMadeUpRunsAndRealOnesShareNoPolicy(t *testing.T) {
	for _, rehearsal := range []bool{false, true} {
		for token, madeUp := range map[string]bool{"real": false, model.RehearsalToken + "1": true} {
			r, _ := transferred(t)
			m := withMovers(r)
			m.changePolicy(func(policy *site.Transfer) { policy.Rehearsal = rehearsal })
			m.fills.Run(1).OwnFill.Token = token
			if copies := len(m.report("mover-0").Runs) > 0; copies != (rehearsal == madeUp) {
				t.Errorf("a rehearsal's policy: %v; a made-up run: %v; the mover copies it: %v", rehearsal, madeUp, copies)
			}
		}
	}
}

func TestASyntheticRunOfSiteVersionOneWaitsForTheOperatorsWord(t *testing.T) {
	for name, c := range map[string]struct {
		upgrade         string
		external        bool
		fromRun         uint32
		copies, doubted bool
	}{
		"an old synthetic run":           {upgrade: "site version 2", doubted: true},
		"one that the operator wants":    {upgrade: "site version 2", fromRun: 1, copies: true},
		"one that the operator does not": {upgrade: "site version 2", fromRun: 2},
		"an old run of real boards":      {upgrade: "site version 2", external: true, copies: true},
		"a run of site version 2":        {upgrade: "site version 3", copies: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, request := transferred(t)
			r.history.Record("op", "upgrade finish", c.upgrade)
			r.pass(time.Second)
			m := withMovers(r)
			m.changePolicy(func(policy *site.Transfer) { policy.FromRun = c.fromRun })
			m.fills.Run(1).OwnFill.External = c.external
			orders, trouble := m.report("mover-0"), m.TransferStatus(m.clock).FreeingTrouble
			if len(orders.Runs) > 0 != c.copies || orders.MayFree == c.doubted || strings.Contains(trouble, "from_run") != c.doubted {
				t.Errorf("the orders are %+v, and the trouble is %q", orders, trouble)
			}
			if c.doubted { // the policy of an interrupted fill has copied that fill's run
				m.copied("mover-0", cloudURL, 3)
				request.Turn = m.copied("mover-0", tapeURL, 3).Turn
				m.wantNotFreed(request, "from_run")
			}
		})
	}
}
