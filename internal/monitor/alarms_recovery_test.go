package monitor

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

func TestARecoverysHoldIsAnnouncedWithTheBuffersRemainingTime(t *testing.T) {
	r := newRig(t)
	ledger := &r.ledger.Status
	ledger.Buffer = model.Buffer{Bytes: 1e9, Fill: 0.03}
	ledger.Backlog = model.Backlog{HeldByRecovery: []ids.Run{1}, Segments: 1, Waiting: 1, OldestOpenS: 20}
	ledger.Conditions.Awaited = []model.PayloadRange{{Name: "alignment", Run: 1, State: model.Waiting, FallbackAt: time.Unix(1, 0)}} // no job is blamed
	r.pass(12, nil)
	r.shows(takingData+"; run 1 waits for alignment", view.Warning, "recovery_hold")
	r.says(r.last.Alarms[0].Message+r.last.Alarms[0].Action, "run 1", "is not filling", "kestrel stage2 resume --recovered")
	r.pass(12, func() { ledger.Buffer.Fill += 0.0001 })
	r.says(r.last.Alarms[0].Message, "parking stops in")
}

func TestCommitsThatMayBeLostAreAnnouncedAlthoughNothingIsHeld(t *testing.T) {
	r := newRig(t)
	r.ledger.Status.Backlog.MayLackCommits = true
	r.pass(12, nil)
	r.shows(takingData, view.Warning, "recovery_hold")
	r.says(r.last.Alarms[0].Message+r.last.Alarms[0].Action, "may have lost confirmed commands", "kestrel stage2 resume --recovered")
}
