package monitor

import (
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

const endRecoveryHold = "Check `kestrel history` for commands that are missing, and give them again. Then give `kestrel stage2 resume --recovered`."

// recoveryHoldAlarm tells of the blocks that wait for an operator since a recovery, and how long the buffer lets them wait.
func recoveryHoldAlarm(o *observation) {
	if len(o.Backlog.HeldByRecovery) == 0 {
		return
	}
	outlook := "is not filling"
	if o.Buffer.Stopped {
		outlook = view.BufferOutlook(o.Buffer)
	} else if o.Buffer.FullInS > 0 {
		outlook = "at this pace " + view.BufferOutlook(o.Buffer)
	}
	o.raise(model.Alarm{
		Name: "recovery_hold", Severity: model.Warning, Parties: []model.Party{theHold}, Action: endRecoveryHold,
		Message: "A recovery may have lost confirmed commands and decisions, so stage two holds the earlier blocks of " + runsText(o.Backlog.HeldByRecovery) +
			". The buffer is " + view.Percent(o.Buffer.Fill) + " full, and " + outlook,
	})
}
