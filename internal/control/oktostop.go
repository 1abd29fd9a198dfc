package control

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// stopQuestion asks whether the site can spare some nodes. Nodes that are drained count as stopped already, since
// whoever drained them may stop them at any moment. The ledger answers for the data, and this file for the beam.
type stopQuestion struct {
	rollCall
	status model.Status
	// processors is how many this machine has.
	processors int

	members   []ledger.Member
	chosen    map[string]bool
	obstacles []ledger.Obstacle
	// fleeting means that an obstacle may be gone in seconds, as one that rests on an estimate of the load.
	fleeting bool
}

func newStopQuestion(roll rollCall, members []ledger.Member, chosen ...string) *stopQuestion {
	q := &stopQuestion{rollCall: rollCall{viewOf(roll.View, members), roll.countsUntil, roll.readoutBuffer}, processors: runtime.NumCPU(), members: members, chosen: map[string]bool{}}
	for _, name := range chosen {
		q.chosen[name] = true
	}
	return q
}

// mayStop is the answer of ok-to-stop.
func mayStop(roll rollCall, status model.Status, lg *ledger.Ledger, nodes userapi.NodeSelection, now time.Time) (v userapi.StopVerdict, _ error) {
	members := lg.Members()
	chosen, err := roll.choose(members, nodes)
	if err != nil {
		return v, err
	}
	v.Nodes = namesOf(chosen)
	q := newStopQuestion(roll, members, v.Nodes...)
	q.status = status
	v.DrainedUntil = slices.MinFunc(chosen, func(a, b ledger.Member) int { return a.Drain.Until.Compare(b.Drain.Until) }).Drain.Until
	v.Duties = append(q.offices(chosen), lg.Duties(v.Nodes)...)
	v.ReadoutsLeft = namesWhere(q.members, func(m ledger.Member) bool {
		return m.Node.Role == site.Readout && nodes.Rack != nil && m.Node.Rack == *nodes.Rack && !q.chosen[m.Node.Name()]
	})

	q.obstacles = lg.StopObstacles(v.Nodes, q.Asked, now)
	q.checkControl()
	if orders := lg.Orders(); len(orders.Open) > 0 || lg.ReadoutsHoldEvents() {
		q.checkReadouts(orders, lg.HoldsUnmaskedEvents)
		q.checkFarm()
		q.checkUnheard(lg.UsedUnheard)
		q.checkStores(lg.BufferWithout(v.Nodes))
	}
	v.OK, v.Passing = len(q.obstacles) == 0, len(q.obstacles) > 0
	for _, o := range q.obstacles {
		v.Obstacles, v.Passing = append(v.Obstacles, o.Reason), v.Passing && o.Passing
	}
	return v, nil
}

func (q *stopQuestion) object(passing bool, format string, args ...any) {
	q.obstacles = append(q.obstacles, ledger.Obstacle{Reason: fmt.Sprintf(format, args...), Passing: passing})
}

// headcount is the nodes of one role.
type headcount struct {
	all, chosen int // chosen counts only the nodes that run
	// working is those that are in use and known to work, and left is those of them that are not chosen.
	working, left []ledger.Member
	// measured is working, and those that have stopped so lately that the estimate of the load may still count on them.
	measured []ledger.Member
	// doubtful is those that would be left too, and may yet turn out to work.
	doubtful []ledger.Member
	// unfit says of each node that is present, and is neither chosen nor left, why it is not counted on.
	unfit []string
}

func (q *stopQuestion) count(role site.Role) (h headcount) {
	for _, m := range q.members {
		if m.Node.Role != role {
			continue
		}
		chosen, verdict := q.chosen[m.Node.Name()], q.Works(m.Node.Name())
		works := m.InUse() && verdict.Answer() == health.Yes
		if works || q.Now.Before(q.countsUntil[m.Node.Name()]) {
			h.measured = append(h.measured, m)
		}
		if h.all++; m.Standing != model.Present {
			continue
		}
		if chosen && q.answered(m) {
			h.chosen++
		}
		switch {
		case works && chosen:
			h.working = append(h.working, m)
		case works:
			h.working, h.left = append(h.working, m), append(h.left, m)
		case chosen:
		case !m.InUse():
			h.unfit = append(h.unfit, m.Node.Name()+" (drained)")
		default:
			if h.unfit = append(h.unfit, fmt.Sprintf("%s (%v)", m.Node.Name(), verdict)); !verdict.Has(health.Silent | health.Refusing | health.BadDisk) {
				h.doubtful = append(h.doubtful, m)
			}
		}
	}
	return h
}

// advice ends a refusal with the nodes that are not counted on.
func (h headcount) advice() string {
	if len(h.unfit) == 0 {
		return ""
	}
	return "; first look at " + view.SomeOf(h.unfit)
}

// offices names the chosen nodes that lead control or dispatch the beam.
func (q *stopQuestion) offices(chosen []ledger.Member) (duties []string) {
	for _, m := range chosen {
		switch p, runs := q.Heard(m.Node.Name()); {
		case m.Node.Name() == q.status.Leader:
			duties = append(duties, m.Node.Name()+" leads control")
		case runs && m.Node.Role == site.Farm && p.Metrics.Gauges["dispatching"] > 0:
			duties = append(duties, m.Node.Name()+" is the dispatcher")
		}
	}
	return duties
}

func (q *stopQuestion) checkControl() {
	h := q.count(site.Control)
	if majority := h.all/2 + 1; h.chosen > 0 && len(h.left) < majority {
		q.object(len(h.left)+len(h.doubtful) >= majority, "control would have %d of its %d nodes, and it needs %d", len(h.left), h.all, majority)
	} else if h.chosen > 0 && !slices.ContainsFunc(h.left, func(m ledger.Member) bool { return len(q.reachedBy(m, h.left)) >= majority }) {
		q.object(true, "the control nodes that are left cannot reach each other; look at the network between %s", view.SomeOf(namesOf(h.left)))
	}
}

// reachedBy leaves out the members that do not answer a node.
func (q *stopQuestion) reachedBy(from ledger.Member, members []ledger.Member) []ledger.Member {
	p := q.Pulses[from.Node.Name()]
	return slices.DeleteFunc(slices.Clone(members), func(m ledger.Member) bool { return p.Misses(m.Node) })
}

func (q *stopQuestion) checkReadouts(orders *model.Orders, holdsUnmaskedEvents func(site.Node) bool) {
	q.checkMaskedReadouts(orders, holdsUnmaskedEvents)
	needed := namesWhere(q.members, func(m ledger.Member) bool { return q.isChosenReadout(m) && !model.AllMasked(m.Node, orders.Masked) })
	if len(needed) > 0 {
		q.object(len(orders.Open) == 0, "the boards of %s are in use, and no other node can take their events; end the fill, or go on without them with `kestrel board mask`", view.SomeOf(needed))
	}
}

func (q *stopQuestion) isChosenReadout(m ledger.Member) bool {
	return m.Node.Role == site.Readout && q.isChosen(m) && m.Standing == model.Present
}

func (q *stopQuestion) checkMaskedReadouts(orders *model.Orders, holdsUnmaskedEvents func(site.Node) bool) {
	holding := namesWhere(q.members, func(m ledger.Member) bool {
		return q.isChosenReadout(m) && model.AllMasked(m.Node, orders.Masked) && q.answered(m) && holdsUnmaskedEvents(m.Node)
	})
	if len(holding) > 0 {
		q.fleeting = true
		q.object(true, "events from before the mask still wait on %s, and would lose those boards; wait until the farm has taken them", view.SomeOf(holding))
	}
}

func (q *stopQuestion) checkFarm() {
	if h := q.count(site.Farm); h.chosen > 0 && q.checkSomeFarm(h) {
		q.checkLoad(model.FarmResource, "farm nodes", h)
	}
}

// checkSomeFarm reports whether a farm node would be left, and objects if not.
func (q *stopQuestion) checkSomeFarm(h headcount) bool {
	if len(h.left) == 0 {
		q.object(len(h.doubtful) > 0, "no farm node would be left to take the beam%s", h.advice())
	}
	return len(h.left) > 0
}

// checkUnheard covers the chosen nodes that have not answered. They may be cut off from control alone.
func (q *stopQuestion) checkUnheard(inUse func(name string) bool) {
	needed := map[site.Role]bool{site.Farm: len(q.count(site.Farm).left) == 0, site.Store: racksOf(q.count(site.Store).left) < 2}
	unheard := namesWhere(q.members, func(m ledger.Member) bool {
		return needed[m.Node.Role] && q.chosen[m.Node.Name()] && !q.answered(m) && m.Standing == model.Present && inUse(m.Node.Name())
	})
	if len(unheard) > 0 {
		q.object(true, "the beam may depend on %s, which control does not hear; look at the network between them", view.SomeOf(unheard))
	}
}

// checkStores takes the buffer as it would be without the chosen stores and the drained ones. That it is as full already is
// no excuse, since builders fall back on a drained store.
func (q *stopQuestion) checkStores(then model.Buffer) {
	mark := cmp.Or(q.status.Buffer.PrescalesAt, model.PrescalesBeginAtPercent/100.0)
	switch h := q.count(site.Store); {
	case h.chosen == 0, !q.checkTwoRacks(h):
	case then.Fill >= min(mark, model.WritersWaitAt):
		q.object(false, "the buffer on the stores that are left is %.0f%% full, and prescales begin at %.0f%%", 100*then.Fill, 100*mark)
	default:
		q.checkLoad(model.StoresResource, "stores", h)
	}
}

// checkTwoRacks reports whether the farm could write to the stores that are left, and objects if not. Farm nodes that are
// not ready count too, since all are so while a readout restarts. One that is cut off already has nothing to lose.
func (q *stopQuestion) checkTwoRacks(h headcount) bool {
	if racksOf(h.left) < 2 {
		q.object(racksOf(slices.Concat(h.left, h.doubtful)) >= 2, "the stores that are left could not take the beam on two racks%s", h.advice())
		return false
	}
	left, farm := nodesOf(h.left), q.count(site.Farm)
	cutOff := namesWhere(slices.Concat(farm.left, farm.doubtful), func(m ledger.Member) bool {
		name := m.Node.Name()
		return !health.TwoRacks(left, func(store site.Node) bool { return !q.Pulses[name].Misses(store) }) && !q.Works(name).Has(health.CutOff)
	})
	if len(cutOff) > 0 {
		q.object(true, "%s could not reach the stores that are left in two racks; look at the network between them", view.SomeOf(cutOff))
	}
	return len(cutOff) == 0
}

func racksOf(members []ledger.Member) int {
	racks := map[int]bool{}
	for _, m := range members {
		racks[m.Node.Rack] = true
	}
	return len(racks)
}
