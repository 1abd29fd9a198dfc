package control

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

const troubleShown = 15 * time.Second

func init() { rules = append(rules, storageAlarms, silenceAlarms, taskAlarms) }

func (o *observation) raiseIf(applies bool, severity api.Severity, name, message, action string, parties ...api.Party) {
	if applies {
		o.raise(api.Alarm{Name: name, Severity: severity, Message: message, Action: action, Parties: parties})
	}
}

func criticalIf(critical bool) api.Severity {
	if critical {
		return api.Critical
	}
	return api.Warning
}

// nodes names the present nodes of a role that are wanted.
func (o *observation) nodes(role site.Role, want func(api.NodeStatus) bool) (names []string) {
	for _, n := range o.Nodes {
		if n.Role == role && n.Standing == api.Present && want(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func anyNode(api.NodeStatus) bool { return true }

// silent is false for a node that a new leader has yet to hear.
func silent(n api.NodeStatus) bool { return !n.Alive && n.SilentS >= aliveFor.Seconds() }

// racks counts those with a present store that is wanted.
func (o *observation) racks(want func(api.NodeStatus) bool) int {
	racks := map[int]bool{}
	for _, n := range o.Nodes {
		if n.Role == site.Store && n.Standing == api.Present && want(n) {
			racks[n.Rack] = true
		}
	}
	return len(racks)
}

func silenceAlarms(o *observation) {
	answers := func(n api.NodeStatus) bool { return !silent(n) }
	ofRole := func(role site.Role, critical bool, action string) {
		names := o.nodes(role, silent)
		o.raiseIf(len(names) > 0, criticalIf(critical), string(role)+"_silent", "No word from "+someOf(names), action, api.Parties(api.PartyNode, names...)...)
	}
	ofRole(site.Readout, o.running(), "No event is whole without it. Restart it, or go on without its boards with `kestrel node absent`.")
	ofRole(site.Farm, o.running() && len(o.nodes(site.Farm, answers)) == 0, "Other farm nodes take over its work. Restart it, or take it off the list with `kestrel node retire`.")
	o.raiseIf(o.running() && len(o.nodes(site.Farm, anyNode)) == 0, api.Critical, "farm_empty", "Every farm node is retired or absent, so no event is built",
		"Take some back with `kestrel node present`.", api.Parties(api.PartyRole, site.Farm)...)
	ofRole(site.Store, o.racks(answers) < 2, "Writes need stores in two racks, and its copies are made again elsewhere. Restart it, or replace its disk.")
	ofRole(site.Control, false, "Restart it; an empty disk will do. Without a majority of control nodes the beam goes on, but stage two stops.")
}

func storageAlarms(o *observation) {
	silentStores := api.Parties(api.PartyNode, o.nodes(site.Store, o.late)...)
	o.raiseIf(o.Storage.Gone > 0, api.Critical, "data_destroyed",
		o.Storage.Loss(),
		"Keep the stores' disks as they are. `kestrel history` names the segments and their blocks.")
	o.raiseIf(o.Storage.Unreachable > 0, api.Critical, "data_unreachable",
		fmt.Sprintf("%d segments have no intact copy on a store that answers", o.Storage.Unreachable),
		"Bring the silent stores back. Only if their disks are destroyed, write them off with `kestrel node absent`.", silentStores...)
	message := "The only result on some events may be on a store that is silent or full, and their blocks wait for it: " + someOf(o.Backlog.Awaited)
	action := "Bring those stores back, with room on their disks. Only if their disks are destroyed, write them off with `kestrel node absent`."
	if len(o.Backlog.Awaited) > 0 && o.ledger != nil {
		if unchecked, instead := o.ledger.Unchecked(); unchecked != "" {
			message, action = "Nothing can be read or started: "+unchecked, instead
		}
	}
	o.raiseIf(len(o.Backlog.Awaited) > 0, api.Critical, "store_awaited", message, action, api.Parties(api.PartyNode, o.Backlog.Awaited...)...)
	o.raiseIf(o.Storage.UnderReplicated > 0 && o.Run != nil, api.Warning, "under_replicated",
		fmt.Sprintf("%d segments are not on two racks", o.Storage.UnderReplicated),
		"Repair is automatic. Take no other store down until this clears; if it does not, check that another rack has room.", silentStores...)
}

func taskAlarms(o *observation) {
	trouble := o.ledger.Trouble()
	o.raiseIf(o.Time.Sub(trouble.Time) < troubleShown, api.Warning, "task_failing",
		fmt.Sprintf("A stage-two task keeps failing, last on %s: %s", trouble.Node, trouble.Reason),
		"It is tried again by itself. Check that node's log, and that all farm nodes run the same program.", first(o.faultyStores(), api.Parties(api.PartyNode, trouble.Node))...)
}
