package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

func TestMadeUpRunsAndRealOnesShareNoPolicy(t *testing.T) {
	for _, rehearsal := range []bool{false, true} {
		for token, madeUp := range map[string]bool{"real": false, model.RehearsalToken + "1": true} {
			r, _ := transferred(t)
			m := withMovers(r)
			m.changePolicy(func(policy *site.Transfer) { policy.Rehearsal = rehearsal })
			m.fills.run(1).fill.Token = token
			if copies := len(m.report("mover-0").Runs) > 0; copies != (rehearsal == madeUp) {
				t.Errorf("a rehearsal's policy: %v; a made-up run: %v; the mover copies it: %v", rehearsal, madeUp, copies)
			}
		}
	}
}

func TestOpenBugARunThatAnEarlierVersionsFillBeganCountsAsReal(t *testing.T) {
	r, _ := transferred(t)
	m := withMovers(r)
	m.fills.run(1).fill.Token = "QEB5XWKZ3JHV7C2MTNRD4YAPLG" // as both `fill` and `run start` drew it
	openbug.Expect(t, len(m.report("mover-0").Runs) > 0, "L1: the site's policy copies a made-up run of an earlier version")
}
