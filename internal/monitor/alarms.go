package monitor

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

const troubleShown = 15 * time.Second

var someOf = view.SomeOf

func criticalIf(critical bool) model.Severity {
	if critical {
		return model.Critical
	}
	return model.Warning
}

// inMaintenance reports whether a node is expected to be down.
func inMaintenance(n model.NodeStatus) bool { return n.Drain.InForce() && !n.Drain.WasDown }

func silenceAlarms(o *observation) {
	answers := func(n model.NodeStatus) bool { return !o.silent(n) }
	ofRole := func(role site.Role, critical bool, action string) {
		names := o.nodes(role, func(n model.NodeStatus) bool { return o.silent(n) && (!inMaintenance(n) || critical && o.running()) })
		o.raiseIf(len(names) > 0, criticalIf(critical), string(role)+"_silent", "No word from "+someOf(names), action, model.Parties(model.PartyNode, names...)...)
	}
	if len(o.nodes(site.Readout, func(n model.NodeStatus) bool { return o.silent(n) && !o.allMasked(n) })) > 0 {
		ofRole(site.Readout, o.running(), "No event is whole without it. Restart it, or go on without its boards with `kestrel board mask`.")
	} else {
		ofRole(site.Readout, false, "Its boards are masked, so events are saved without them. Restart it before you unmask them.")
	}
	if len(o.nodes(site.Farm, answers)) == 0 {
		ofRole(site.Farm, o.running(), "No event is built or judged while every farm node is silent. Bring them back.")
	} else {
		ofRole(site.Farm, false, "Other farm nodes take over its work. Restart it, or take it off the list with `kestrel node retire`.")
	}
	o.raiseIf(o.running() && len(o.nodes(site.Farm, anyNode)) == 0, model.Critical, "farm_empty", "Every farm node is retired or absent, so no event is built",
		"Take some back with `kestrel node present`.", model.Parties(model.PartyRole, site.Farm)...)
	ofRole(site.Store, o.racks(answers) < 2, "Writes need stores in two racks, and its copies are made again elsewhere. Restart it, or replace its disk.")
	ofRole(site.Control, false, "Restart it; an empty disk will do. Without a majority of control nodes the beam goes on, but stage two stops.")
}

func storageAlarms(o *observation) {
	silentStores := model.Parties(model.PartyNode, o.nodes(site.Store, o.late)...)
	loss := o.Storage.Loss()
	if slices.ContainsFunc(o.ledger.FillRuns, func(r model.RunInfo) bool { return len(r.LostInRecovery.Blocks) > 0 }) {
		loss += "; a recovery has lost records, so some may instead have been freed to a destination"
	}
	o.raiseIf(o.Storage.Gone > 0, model.Critical, "data_destroyed",
		loss,
		"Keep the stores' disks as they are. `kestrel history` names the segments and their blocks.")
	o.raiseIf(o.Storage.GoneFreed > 0, model.Warning, "decisions_off_site",
		o.Storage.FreedLoss(),
		"Keep that destination, from which readers now get them. `kestrel history` names the blocks.")
	// The ledger takes control's own absence for the stores' silence, until they call again, so no alarm begins
	// meanwhile. One that was raised must go on, since its end tells the crew that another rack may be taken down.
	credible := func(name string) bool {
		if !o.waking || o.ledger.Unchecked != "" {
			return true
		}
		raised, _ := o.logbook.Raised(name)
		return raised
	}
	o.raiseIf(o.Storage.Unreachable > 0 && credible("data_unreachable"), model.Critical, "data_unreachable",
		view.Counted(o.Storage.Unreachable, "segment has", "segments have")+" no intact copy on a store that answers",
		"Bring the silent stores back. Only if their disks are destroyed, write them off with `kestrel node absent`.", silentStores...)
	message := "The only result on some events may be on a store that is silent or full, and their blocks wait for it: " + someOf(o.Backlog.Awaited)
	action := "Bring those stores back, with room on their disks. Only if their disks are destroyed, write them off with `kestrel node absent`."
	if o.ledger.Unchecked != "" {
		message, action = "Nothing can be read or started: "+o.ledger.Unchecked, o.ledger.UncheckedAction
	}
	o.raiseIf(len(o.Backlog.Awaited) > 0 && credible("store_awaited"), model.Critical, "store_awaited", message, action, model.Parties(model.PartyNode, o.Backlog.Awaited...)...)
	action = "Repair is automatic. Take no other store down until this clears; if it does not, check that another rack has room."
	if len(o.nodes(site.Store, inMaintenance)) > 0 {
		action = "Repair waits for the drained stores until their drain ends. Take no store of another rack down. If they will not come back, give `kestrel node resume --force`."
	}
	message = "Control has yet to confirm that everything is on two racks"
	if short := o.Storage.KnownShort(); short > 0 {
		message = view.Counted(short, "segment is", "segments are") + " not on two racks"
	}
	o.raiseIf(o.Storage.UnderReplicated > 0 && o.Run != nil && credible("under_replicated"), model.Warning, "under_replicated", message, action, silentStores...)
}

func taskAlarms(o *observation) {
	trouble := o.ledger.Trouble
	o.raiseIf(o.Time.Sub(trouble.Time) < troubleShown, model.Warning, "task_failing",
		fmt.Sprintf("A stage-two task keeps failing, last on %s: %s", trouble.Node, trouble.Reason),
		"It is tried again by itself. Check that node's log, and that all farm nodes run the same program.", first(o.faultyStores(), model.Parties(model.PartyNode, trouble.Node))...)
}
