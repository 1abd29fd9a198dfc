package control

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

const (
	bufferCritical = 0.85
	spillCritical  = 0.5
	troubleShown   = 15 * time.Second
	// stalledAfterS is how long a block may stay open with no work waiting for it.
	stalledAfterS = 30
)

func init() { rules = append(rules, lossAlarms, nodeAlarms, overloadAlarms, workAlarms) }

func (o *observation) raiseIf(applies bool, severity api.Severity, name, message, action string, parties ...api.Party) {
	if applies {
		o.raise(api.Alarm{Name: name, Severity: severity, Message: message, Action: action, Parties: parties})
	}
}

func lossAlarms(s *observation) {
	s.raiseIf(s.DeadTimeEvents > 0 || s.Rates.DeadTime > 0, api.Critical, "dead_time",
		fmt.Sprintf("%d events of this run are lost to dead time, and %.0f more each second", s.DeadTimeEvents, s.Rates.DeadTime),
		"Bring back any silent farm nodes and stores, or lower the rate. `kestrel blocks` shows the damaged blocks.")
	s.raiseIf(s.Storage.Gone > 0, api.Critical, "data_destroyed",
		fmt.Sprintf("%d segments have no readable copy left", s.Storage.Gone),
		"Keep the stores' disks as they are. `kestrel history` names the segments and their blocks.")
	s.raiseIf(s.Storage.Unreachable > 0, api.Critical, "data_unreachable",
		fmt.Sprintf("%d segments have no intact copy on a store that answers", s.Storage.Unreachable),
		"Bring the silent stores back. Only if their disks are destroyed, write them off with `kestrel node absent`.")
	s.raiseIf(len(s.Backlog.Awaited) > 0, api.Critical, "store_awaited",
		"Blocks stay open, since the only result on some events may be on "+someOf(s.Backlog.Awaited),
		"Bring those stores back, with room on their disks. Only if their disks are destroyed, write them off with `kestrel node absent`.")
	s.raiseIf(s.Storage.UnderReplicated > s.Storage.Unreachable, api.Warning, "under_replicated",
		fmt.Sprintf("%d segments are not on two racks", s.Storage.UnderReplicated-s.Storage.Unreachable),
		"Repair is automatic. Take no other store down until this clears; if it does not, check that another rack has room.")
}

func nodeAlarms(s *observation) {
	silent, answering := map[site.Role][]string{}, map[site.Role]int{}
	racks := map[int]bool{}
	var absent, unreached []string
	for _, n := range s.Nodes {
		switch {
		case n.Standing != api.Present:
			if n.Role == site.Readout {
				absent = append(absent, n.Name)
			}
		case !n.Alive && n.SilentS >= aliveFor.Seconds(): // a new leader has not heard everyone yet
			silent[n.Role] = append(silent[n.Role], n.Name)
		default:
			answering[n.Role]++
			if n.Metrics["uncalled_s"] >= aliveFor.Seconds() {
				unreached = append(unreached, n.Name)
			}
			if n.Role == site.Store {
				racks[n.Rack] = true
			}
		}
	}
	ofRole := func(role site.Role, critical bool, action string) {
		severity := api.Warning
		if critical {
			severity = api.Critical
		}
		s.raiseIf(len(silent[role]) > 0, severity, string(role)+"_silent", "No word from "+someOf(silent[role]), action, api.Parties(api.PartyNode, silent[role]...)...)
	}
	running := s.Run != nil && !s.Run.Ended
	ofRole(site.Readout, running, "No event can be built without it, and the other readouts spill to disk. Restart it, or go on without its boards with `kestrel node absent`.")
	s.raiseIf(running && len(unreached) > 0, api.Critical, "readout_unreached", "Running, but not reached by a dispatcher: "+someOf(unreached),
		"Events may wait for it, or be built without it. Restart any silent readout, and check the network between the readouts.")
	ofRole(site.Farm, running && answering[site.Farm] == 0, "Other farm nodes take over its work. Restart it, or take it off the list with `kestrel node retire`.")
	ofRole(site.Store, len(racks) < 2, "Writes need stores in two racks, and its copies are made again elsewhere. Restart it, or replace its disk.")
	ofRole(site.Control, false, "Restart it; an empty disk will do. Without a majority of control nodes the beam goes on, but stage two stops.")
	s.raiseIf(len(absent) > 0, api.Critical, "readout_absent", "Recorded as absent, so no event is whole: "+someOf(absent),
		"Once it is repaired, take it back with `kestrel node present`.")
}

func overloadAlarms(s *observation) {
	const relief = "Resume stage two if it is held, add farm nodes or stores, or switch to a tighter menu."
	fill := fmt.Sprintf("The buffer is %.0f%% full", 100*s.Buffer.Fill)
	if s.Buffer.FullInS > 0 {
		fill += fmt.Sprintf(", and at this pace fills in %.0f s", s.Buffer.FullInS)
	}
	critical := s.Buffer.Fill > bufferCritical
	s.raiseIf(critical, api.Critical, "buffer_full", fill, relief)
	s.raiseIf(!critical && s.Buffer.Fill > ledger.ShedAbove, api.Warning, "buffer_high", fill, relief)
	s.raiseIf(s.Level > 0, api.Warning, "prescaled",
		fmt.Sprintf("Low-priority streams are prescaled, at level %d of %d", s.Level, s.MaxLevel),
		"The level falls by itself as the buffer drains. Every drop is counted in `kestrel blocks`.")

	const slowFarm = "The farm is not keeping up. Look for silent readouts, farm nodes and stores, or lower the rate."
	spill := s.Metrics.Gauges["spill_fill"]
	s.raiseIf(spill > spillCritical, api.Critical, "spill_full",
		fmt.Sprintf("A readout's spill is %.0f%% full; beyond it is dead time", 100*spill), slowFarm)
	s.raiseIf(s.Rates.Spilled > 0, api.Warning, "spilling",
		fmt.Sprintf("Readouts are spilling %.0f events a second to disk", s.Rates.Spilled), slowFarm)
}

func workAlarms(s *observation) {
	trouble := s.ledger.Trouble()
	s.raiseIf(s.Backlog.Held, api.Warning, "stage2_held", "Stage two is held, so nothing leaves the buffer",
		"Resume it with `kestrel stage2 resume`.")
	s.raiseIf(s.Time.Sub(trouble.Time) < troubleShown, api.Warning, "task_failing",
		fmt.Sprintf("A stage-two task keeps failing, last on %s: %s", trouble.Node, trouble.Reason),
		"It is tried again by itself. Check that node's log, and that all farm nodes run the same program.")
	s.raiseIf(s.Backlog.OldestOpenS > stalledAfterS && s.Backlog.Segments == 0 && s.Backlog.Leases == 0, api.Warning, "block_stalled",
		fmt.Sprintf("A block has been open for %.0f s, and stage two has nothing to do", s.Backlog.OldestOpenS),
		"Some of its events are still in the readouts, or on stores that do not answer. Bring the silent nodes back.")
}
