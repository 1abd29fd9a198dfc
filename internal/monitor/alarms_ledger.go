package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/proto/model"
)

func staleLedger(o *observation) {
	if o.ledger.Stale == "" {
		return
	}
	o.raise(model.Alarm{
		Name: "ledger_stale", Severity: model.Critical, Parties: model.Parties(model.PartyRole, "control"),
		Message: "Control's ledger is older than the stores: " + o.ledger.Stale + ". Nothing is deleted, stage two waits, and no run starts",
		Action:  "Start every store, and run `kestrel recover`.",
	})
}

func inconsistentLedger(o *observation) {
	if o.ledger.Contradiction == "" {
		return
	}
	o.raise(model.Alarm{
		Name: "ledger_inconsistent", Severity: model.Critical, Parties: model.Parties(model.PartyRole, "control"),
		Message: "Control's leader found on loading that " + o.ledger.Contradiction + ". Data taking goes on",
		Action:  "Run `kestrel audit` on the runs concerned, and free none of their blocks until it passes. Report this message to Kestrel's maintainers.",
	})
}

func foreignStores(o *observation) {
	names := o.ledger.Foreign
	o.raiseIf(len(names) > 0, model.Critical, "store_foreign",
		"These stores hold the data of another ledger, which is neither read nor checked: "+someOf(names),
		"Keep their disks. If they are this site's, stop it, move the folders of control and of the other stores aside, start it, and run `kestrel recover`.",
		model.Parties(model.PartyNode, names...)...)
}

// mismatchAlarm names the nodes whose release, cabling, rack or address is not what control believes.
func mismatchAlarm(o *observation) {
	var names []string
	var cause string
	for _, m := range o.ledger.Misfits {
		if !slices.Contains(o.ledger.Foreign, m.Name) {
			names, cause = append(names, m.Name), cmp.Or(cause, m.Cause)
		}
	}
	o.raiseIf(len(names) > 0, model.Critical, "node_mismatch", "Control and "+someOf(names)+" disagree: "+cause,
		"Give those nodes the right program and site file, restart them, and run each node only once.",
		model.Parties(model.PartyNode, names...)...)
}

// misreadMenuAlarm is raised while the menu in force is one that an earlier release accepted, and that this one would
// refuse.
func misreadMenuAlarm(o *observation) {
	if o.ledger.MenuWarning == "" {
		return
	}
	o.raise(model.Alarm{
		Name: "menu_misread", Severity: model.Warning, Parties: model.Parties(model.PartyMenu, o.Menu),
		Message: "The " + o.ledger.MenuWarning,
		Action:  "Have its author mend a copy from `kestrel menu show`, and switch to that.",
	})
}

// lateRunAlarm announces the newest run that control has opened by itself.
func lateRunAlarm(o *observation) {
	run := o.ledger.LateRun
	if run == nil {
		return
	}
	message := fmt.Sprintf("Events from ID %d on came after the end of the fill of run %d, and are decided in run %d", run.IDs.First, run.Fill, run.Number)
	if run.Totals.DeadTime+run.Totals.Incomplete > 0 {
		message += fmt.Sprintf(": %d are incomplete, and %d dead time", run.Totals.Incomplete, run.Totals.DeadTime)
	}
	o.raise(model.Alarm{
		Name: "late_run", Severity: model.Warning, Parties: model.Parties(model.PartyRole, "readout"),
		Message: message,
		Action:  fmt.Sprintf("A readout missed the stop, or returned with an old disk. Read and transfer them with `--run %d`.", run.Number),
	})
}

// lostRunAlarm announces the runs that a recovery has given up, and the stores that turn out to have their events.
func lostRunAlarm(o *observation) {
	const named = 3
	news := o.ledger.LostRunNews
	if len(news) == 0 {
		return
	}
	message := "A recovery has lost records: " + strings.Join(news[:min(len(news), named)], "; ")
	if len(news) > named {
		message += fmt.Sprintf("; and %d more in the history", len(news)-named)
	}
	o.raise(model.Alarm{
		Name: "run_lost", Severity: model.Warning, Parties: model.Parties(model.PartyRole, "control"),
		Message: message,
		Action:  "Tell the physicists which runs `kestrel run list` shows as lost or partly lost.",
	})
}
