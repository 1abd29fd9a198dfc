package quorum

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

func TestOpenBugAMajorityStillWaitsForAMemberThatCountsAsDown(t *testing.T) {
	id, log := &identity{Cluster: 1, Members: map[string]uint64{"control-0": 1, "control-1": 2, "control-2": 3}}, position{Term: 2, Index: 9}
	reports := []report{{State: leaderless, Log: log, Term: 2, Identity: id}, {State: waiting, Log: log, Term: 2, Identity: id}, {State: silent}}
	var waits bool
	synctest.Test(t, func(t *testing.T) {
		m := &Member{refoundAfter: refoundAfter}
		m.dueToRefound(reports)
		time.Sleep(model.SilentAfter)
		waits = !m.dueToRefound(reports)
		if time.Sleep(time.Minute); !m.dueToRefound(reports) {
			t.Fatal("the majority never goes on")
		}
	})
	openbug.Expect(t, waits, "H9: a restart beside a dead control node leaves no leader for over 10 s")
}
