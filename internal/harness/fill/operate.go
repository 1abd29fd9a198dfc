package fill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

// holdStageTwo applies the plan's holds. They may overlap, so at each edge it
// sets what should be in force then.
func (l *lead) holdStageTwo(ctx context.Context) {
	type edge struct {
		at   time.Duration
		hold fault.Fault
	}
	holds := l.plan.Of(scenario.HoldStage2)
	var edges []edge
	for _, hold := range holds {
		if edges = append(edges, edge{hold.At, hold}); hold.For > 0 {
			edges = append(edges, edge{hold.At + hold.For, hold})
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	missed := holds.Where(func(h fault.Fault) bool { return h.Missed(l.run.Start) }) // before this machine led
	for _, e := range edges {
		if !fault.SleepUntil(ctx, l.run.Start.Add(e.at)) {
			return
		}
		err := insist(ctx, func() error {
			now := max(e.at, time.Since(l.run.Start))
			return l.Control.HoldStageTwo(ctx, slices.ContainsFunc(holds, func(h fault.Fault) bool { return h.InForce(now) }))
		})
		switch record, begun := l.recorded(e.hold); {
		case begun && e.at > e.hold.At && record.UndoneS == 0:
			record.UndoneS = fault.Since(l.run.Start)
			l.record(record)
		case !begun && !slices.ContainsFunc(missed, func(h fault.Fault) bool { return h.Number == e.hold.Number }):
			l.record(l.applied(e.hold, err))
		}
	}
}

// switchMenus puts each of the plan's menus in force as soon as control can.
func (l *lead) switchMenus(ctx context.Context) {
	late := time.Now().After(l.beamEnd()) // this machine has taken over
	for i, step := range l.plan.Of(scenario.SwitchMenu) {
		if _, done := l.recorded(step); done || late && step.Missed(l.run.Start) || !fault.SleepUntil(ctx, l.run.Start.Add(step.At)) {
			continue
		}
		var stored model.Menu
		err := insist(ctx, func() (err error) {
			if stored, err = l.putMenu(ctx, i+1, l.config.Menus...); err == nil {
				err = l.Control.AwaitFarm(ctx, stored, func(userapi.FarmProgress) {})
			}
			if err == nil {
				_, err = l.Control.SwitchToStored(ctx, stored)
			}
			return err
		})
		record := l.applied(step, err)
		record.Detail = stored.Version
		l.record(record)
	}
}

func (l *lead) recorded(step fault.Fault) (fault.Applied, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, record := range l.seen.Faults {
		if record.Number == step.Number {
			return record, true
		}
	}
	return fault.Applied{}, false
}

func (l *lead) applied(step fault.Fault, err error) fault.Applied {
	record := fault.Applied{Number: step.Number, TimeS: fault.Since(l.run.Start), Action: step.Do, Nodes: []string{}}
	if err != nil {
		record.Error = err.Error()
	}
	return record
}

// insist repeats a call for as long as control is down.
func insist(ctx context.Context, call func() error) error {
	for {
		if err := call(); !errors.Is(err, rpc.ErrUnavailable) || ctx.Err() != nil {
			return err
		}
	}
}

// writeOffHalted does as an operator would once the beam has ended: it records
// as absent the readouts and stores that the scenario has halted for good,
// and the stores that are awaited while their disks are full for good.
func (l *lead) writeOffHalted(ctx context.Context, status model.Status) {
	now := time.Since(l.run.Start)
	for _, f := range l.plan {
		switch {
		case !f.Permanent() || !f.InForce(now):
		case f.Halts():
			l.writeOff(ctx, f.Nodes)
		case f.Do == scenario.FillDisk:
			l.writeOff(ctx, slices.DeleteFunc(slices.Clone(f.Nodes), func(n site.Node) bool { return !slices.Contains(status.Backlog.Awaited, n.Name()) }))
		}
	}
}

// writeOffSilent is the last resort of a wait that has stalled. It records as
// absent the nodes whose machines have gone, and reports whether there were any.
// Stores in more than one rack are waited for: writing them off would lose data.
func (l *lead) writeOffSilent(ctx context.Context, status model.Status) bool {
	var silent []site.Node
	racks := map[int]bool{}
	for _, state := range status.Nodes {
		if n, listed := l.Layout.Find(state.Name); listed && !state.Alive && l.HostOf(n) != l.Name() {
			if silent = append(silent, n); n.Role == site.Store {
				racks[n.Rack] = true
			}
		}
	}
	return len(racks) <= 1 && l.writeOff(ctx, silent)
}

func (l *lead) writeOff(ctx context.Context, nodes []site.Node) (recorded bool) {
	for _, n := range nodes {
		if n.Role != site.Readout && n.Role != site.Store || slices.Contains(l.absent, n) {
			continue
		}
		if l.Control.ChangeStanding(ctx, userapi.SetStanding{Node: n.Name(), Standing: model.Absent, LoseData: true}) != nil {
			break // the wait calls again, or gives up
		}
		l.screen.Say("Recorded %s as absent.", n.Name())
		l.absent, recorded = append(l.absent, n), true
	}
	return recorded
}
