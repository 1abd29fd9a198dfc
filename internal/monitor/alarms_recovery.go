package monitor

import (
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

const endRecoveryHold = "Check `kestrel history` for commands that are missing, and give them again. Then give `kestrel stage2 resume --recovered`."

// recoveryHoldAlarm says that commits may be lost, until an operator has checked. It tells of any blocks that wait for that,
// and how long the buffer lets them wait.
func recoveryHoldAlarm(o *observation) {
	alarm := model.Alarm{
		Name: "recovery_hold", Severity: model.Warning, Parties: []model.Party{theHold}, Action: endRecoveryHold,
		Message: "A recovery may have lost confirmed commands and decisions",
	}
	if len(o.Backlog.HeldByRecovery) > 0 {
		alarm.Message += ", so " + heldByRecoveryText(o)
	} else if !o.Backlog.MayLackCommits {
		return
	}
	o.raise(alarm)
}

func heldByRecoveryText(o *observation) string {
	outlook := "is not filling"
	if o.Buffer.Stopped {
		outlook = view.BufferOutlook(o.Buffer)
	} else if o.Buffer.FullInS > 0 {
		outlook = "at this pace " + view.BufferOutlook(o.Buffer)
	}
	return "stage two holds the earlier blocks of " + runsText(o.Backlog.HeldByRecovery) + ". The buffer is " + view.Percent(o.Buffer.Fill) + " full, and " + outlook
}
