package drive

import (
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// A step is a fault that is planned for a beam time.
type step struct {
	number     int // its place in the plan, from 1
	do         record.Action
	nodes      []record.Node
	then       []record.Node // hit as well, in a step of two parts
	at, length time.Duration
	old        time.Duration // the age of the disk that comes back, if any does
	wait       time.Duration // how long the operator leaves a lost ledger as it is
	// lasting faults are undone only when the run has drained.
	lasting bool
	// dispatcher says that the step hits whichever node dispatches at the time, if that is known.
	dispatcher bool
}

// A Drill is the rarest fault of a check.
type Drill string

// The drills.
const (
	KillAll     Drill = "kill-all"
	WipeDisks   Drill = "wipe"
	LoseReadout Drill = "readout-gone"
	Succession  Drill = "succession"
	LoseLedger  Drill = "ledger"
	ShortFarm   Drill = "short-farm"
	AllClear    Drill = "all-clear"
	PowerCut    Drill = "power-cut"
	StaleClear  Drill = "stale-all-clear"
	OldOrders   Drill = "old-orders"
	Reconnect   Drill = "reconnect"
	Commands    Drill = "commands"
	LateRun     Drill = "late-run"
	BadInput    Drill = "bad-input"
	Recovery    Drill = "recovery"
	Tail        Drill = "tail"
	LateResults Drill = "late-results"
	Majority    Drill = "majority"
)

// overloads reports whether the drill takes the site past its limit.
func (d Drill) overloads() bool { return d == ShortFarm || d == Recovery }

// Drills is in the order in which seeds pick them.
var Drills = []Drill{KillAll, WipeDisks, LoseReadout, Succession, LoseLedger, ShortFarm, AllClear, PowerCut, StaleClear, OldOrders, Reconnect, Commands, LateRun, BadInput, Recovery, Tail, LateResults, Majority}

// A planner draws faults that stay within the promises: data is destroyed in one rack of stores between two
// all-clears, and at most one readout is absent. No node is planned two faults at once.
type planner struct {
	draw  *rand.Rand
	nodes []record.Node
	span  time.Duration
	cuts  bool
	steps []step
}

// plan draws the faults and the operators' commands of a check.
func plan(seed uint64, drill Drill, cuts bool, nodes []record.Node, span time.Duration) []step {
	p := planner{draw: rand.New(rand.NewPCG(seed, 1)), nodes: nodes, span: span, cuts: cuts}
	lostRack, lostMember := p.draw.IntN(racks), p.some("control", 1)
	p.addDrill(drill, lostRack, lostMember)
	p.add(record.SwitchMenu, nil)
	if p.draw.IntN(2) == 0 && drill != LateResults { // a freed block takes no late result
		p.add(record.Free, nil).lasting = true
	}
	faults := []func(){
		func() { p.add(p.halt(), p.some("farm", 1+p.draw.IntN(len(p.role("farm"))))) },
		func() { p.add(p.halt(), p.some("store", 1+p.draw.IntN(3))) },
		func() { p.add(p.halt(), p.rack(p.draw.IntN(racks))) },
		func() { p.add(p.halt(), p.some("control", 1+p.draw.IntN(3))) },
		func() { p.add(p.halt(), p.readout()) },
		func() { p.add(p.halt(), p.some("readout", 1+p.draw.IntN(2))) },
		func() { p.add(p.halt(), p.role("farm")[:1]).dispatcher = true },
		func() { p.add(record.Unplug, p.readout()) },
		func() { p.add(record.Wipe, p.some("farm", 2)) },
		func() { p.add(record.Wipe, p.readout()) },
		func() { p.add(record.Wipe, lostMember) },
		func() { p.add(record.FullDisk, p.some("store", 1+p.draw.IntN(3))) },
	}
	if cuts {
		how := func() record.Action { return []record.Action{record.Cut, record.CutOneWay}[p.draw.IntN(2)] }
		faults = append(faults,
			func() { p.add(how(), p.readout()) },
			func() { p.add(how(), slices.Concat(p.readout(), p.some("farm", 1), p.some("control", 1))) },
			func() { p.add(how(), slices.Concat(p.rack(p.draw.IntN(racks)), p.some("control", 1))) },
			func() { p.add(how(), p.some("control", 1+p.draw.IntN(3))) },
			func() { p.add(how(), p.role("farm")[:1]).dispatcher = true },
			func() { p.add(how(), p.some("farm", 1)) })
	}
	if drill != AllClear && drill != StaleClear {
		faults = append(faults,
			func() { p.add(record.Wipe, p.rack(lostRack)) },
			func() { p.add(record.Corrupt, p.rack(lostRack)) },
			func() { p.add(record.Retire, p.some("store", 1)) })
	}
	switch drill {
	case Commands:
		p.span = span * 2 / 3 // no other fault excuses a late stop
	case LateResults:
		faults = faults[:1] // only farm nodes fail, since two racks have old disks already
	case Recovery:
		faults = []func(){func() {}} // nothing else excuses a loss once the farm is back
	}
	commands := []record.Action{
		record.SwitchMenu, record.MoveBacklog, record.HoldStage2, record.MaskBoard, record.MaskBoard, record.NextRun, record.NextRun, record.Scrub, record.Recover,
	}
	for range int(span / (1500 * time.Millisecond)) {
		faults[p.draw.IntN(len(faults))]()
		last := p.steps[len(p.steps)-1]
		// Half of the commands are given in the middle of a fault.
		if s := p.add(commands[p.draw.IntN(len(commands))], nil); p.draw.IntN(2) == 0 && len(last.nodes) > 0 {
			s.at = min(last.at+p.between(0, last.length+1), span-time.Millisecond)
		}
	}
	if drill == Recovery { // its small buffer would fill
		p.steps = slices.DeleteFunc(p.steps, func(s step) bool { return s.do == record.HoldStage2 })
	}
	// An operator who has masked a lost readout does not unmask one of its boards.
	if slices.ContainsFunc(p.steps, func(s step) bool { return s.do == record.MaskDead || s.do == record.StrandMasked }) {
		p.steps = slices.DeleteFunc(p.steps, func(s step) bool { return s.do == record.MaskBoard })
	}
	slices.SortStableFunc(p.steps, func(a, b step) int { return int(a.at - b.at) })
	for i := range p.steps {
		p.steps[i].number = i + 1
	}
	return p.steps
}

func (p *planner) addDrill(drill Drill, lostRack int, lostMember []record.Node) {
	coin := p.draw.IntN(2) == 0
	switch drill {
	case KillAll:
		p.add(record.Kill, p.nodes)
	case WipeDisks:
		for _, nodes := range [][]record.Node{p.rack(lostRack), lostMember, p.readout()} {
			if s := p.add(record.Wipe, nodes); coin {
				s.do, s.old = record.Rollback, p.age(s)
			}
		}
	case LoseReadout:
		s := p.add([]record.Action{record.Absent, record.MaskDead}[p.draw.IntN(2)], p.readout())
		s.length, s.lasting = s.length+2*time.Second, coin
	case Succession:
		for i := range 3 {
			p.add(p.halt(), p.role("readout")[i%2:][:1])
			p.add(p.halt(), p.some("farm", 1)).dispatcher = true
		}
		p.add(p.halt(), p.role("farm"))
		p.add(record.Kill, p.role("control"))
	case LoseLedger:
		s := p.add(record.LoseLedger, p.role("control"))
		if s.then = p.rack(lostRack); coin {
			s.old = p.age(s)
		}
	case ShortFarm:
		farm := p.role("farm")
		p.steps = append(p.steps,
			step{do: record.Kill, nodes: farm[(len(farm)+1)/3:], at: p.span / 10, length: p.span * 7 / 10},
			step{do: p.halt(), nodes: farm[:1], dispatcher: true, at: p.between(p.span*4/10, p.span*7/10), length: p.between(0, time.Second)})
	case Recovery:
		farm := p.role("farm")
		p.steps = append(p.steps, step{do: record.Kill, nodes: farm[(len(farm)+1)/3:], at: p.span / 20, length: p.span / 2})
	case Commands:
		p.addCommands()
	case LateRun:
		do := []record.Action{record.StrandAbsent, record.StrandMasked}[p.draw.IntN(2)]
		p.steps = append(p.steps, step{do: do, nodes: p.readout(), at: p.between(p.span*6/10, p.span*9/10), length: p.between(0, time.Second), lasting: true})
	case Tail:
		p.addTail(coin)
	case LateResults:
		old := slices.Concat(p.rack(lostRack), p.rack((lostRack+1)%racks))
		p.steps = append(p.steps, step{do: record.HideResults, nodes: p.nodes, then: old, at: p.between(p.span/4, p.span/2), length: p.between(time.Second, 3*time.Second), lasting: true})
	case Majority:
		p.addMajority(lostMember[0], coin)
	case BadInput:
		for _, n := range p.role("readout") {
			p.steps = append(p.steps, step{do: record.BadInput, nodes: []record.Node{n}, length: p.span * 2 / 3})
		}
	case AllClear:
		p.addAllClear(lostRack, coin)
	case StaleClear:
		at := p.addAllClear(lostRack, coin).at
		s := step{do: record.LoseLedger, nodes: p.role("control"), at: max(0, at+p.between(-2*time.Second, time.Second)), length: p.between(0, time.Second)}
		if s.wait = p.between(2*time.Second, 6*time.Second); p.draw.IntN(3) > 0 {
			s.old = p.age(&s)
		}
		p.steps = append(p.steps, s)
	case OldOrders:
		p.addOldOrders(coin)
	case Reconnect:
		for _, n := range p.role("readout") {
			p.steps = append(p.steps, step{do: record.Unplug, nodes: []record.Node{n}, length: p.span * 2 / 3})
		}
	case PowerCut:
		if s := p.add(record.PowerCut, p.nodes); coin {
			s.at = p.span - s.length/2 // the operator's stop is waiting when the power returns
		}
	}
}

// addTail keeps the stop from a readout, whose boards go on. In half of the plans the dispatcher also fails during the stop.
func (p *planner) addTail(coin bool) {
	away := step{do: record.Pause, nodes: p.readout(), at: p.span - p.between(100*time.Millisecond, time.Second), length: p.between(4*time.Second, 7*time.Second)}
	if p.cuts {
		away.do = record.Cut
	}
	p.steps = append(p.steps, away)
	if coin {
		p.steps = append(p.steps, step{do: p.halt(), nodes: p.some("farm", 1), dispatcher: true, at: p.span + p.between(0, time.Second), length: p.between(0, 2*time.Second)})
	}
}

// addCommands gives a command every half second. The stop then comes while two racks stand still, and a menu and a run wait for them.
func (p *planner) addCommands() {
	commands := []record.Action{record.NextRun, record.SwitchMenu, record.MaskBoard}
	for at := time.Duration(0); at < p.span*3/4; at += p.between(0, time.Second) {
		p.steps = append(p.steps, step{do: commands[p.draw.IntN(len(commands))], at: at, length: p.between(0, time.Second)})
	}
	p.steps = append(p.steps,
		step{do: record.Pause, nodes: slices.Concat(p.rack(0), p.rack(1)), at: p.span - time.Second, length: 10 * time.Second},
		step{do: record.SwitchMenu, at: p.span - time.Second/2},
		step{do: record.NextRun, at: p.span - time.Second/2})
}

func (p *planner) addAllClear(lostRack int, retire bool) *step {
	s := p.add(record.ScrubAndWipe, p.rack(lostRack))
	if s.then = p.rack((lostRack + 1) % racks); retire {
		s.do, s.nodes = record.RetireAndWipe, s.nodes[:1]
	}
	return s
}

// addOldOrders has the last readout go and return. Then, with control down, the first in line get back the disks
// that they had in its absence.
func (p *planner) addOldOrders(coin bool) {
	readouts, tenth := p.role("readout"), p.span/10
	gone := step{do: record.Absent, nodes: readouts[len(readouts)-1:], at: tenth, length: 2 * tenth}
	if coin {
		gone.do = record.MaskDead
	}
	at := p.between(6*tenth, 7*tenth)
	p.steps = append(p.steps, gone,
		step{do: record.Kill, nodes: p.role("control"), at: at - tenth/10, length: 3 * tenth},
		step{do: record.Kill, nodes: p.some("farm", 1+p.draw.IntN(len(p.role("farm")))), at: at, length: p.between(0, tenth)},
		step{do: record.Rollback, nodes: readouts[:1+p.draw.IntN(2)], at: at, length: p.between(0, tenth), old: at - 28*tenth/10})
}

// add plans a fault at a time when its nodes have no other fault. If there is no such time, the step that it returns is
// not added to the plan.
func (p *planner) add(do record.Action, nodes []record.Node) *step {
	// Long runs have faults that outlast the 5 s after which a node counts as silent.
	longest := min(max(4*time.Second, p.span/7), 12*time.Second)
	for range 10 {
		s := step{do: do, nodes: nodes, at: p.between(0, p.span), length: p.between(100*time.Millisecond, longest)}
		if !slices.ContainsFunc(p.steps, s.collides) {
			p.steps = append(p.steps, s)
			return &p.steps[len(p.steps)-1]
		}
	}
	return &step{}
}

// age draws how old a disk is: from just before the step to before the run.
func (p *planner) age(s *step) time.Duration { return p.between(time.Millisecond, s.at+time.Second) }

func (s step) collides(earlier step) bool {
	const margin = 200 * time.Millisecond
	// The end of an absence waits for control, so its time is not known.
	over := earlier.do != record.Absent && earlier.do != record.MaskDead && !earlier.lasting && earlier.at+earlier.length+margin < s.at
	if over || s.at+s.length+margin < earlier.at {
		return false
	}
	return slices.ContainsFunc(s.nodes, func(n record.Node) bool { return slices.Contains(earlier.nodes, n) })
}

func (p *planner) between(low, high time.Duration) time.Duration {
	return (low + time.Duration(p.draw.Int64N(int64(high-low)))).Truncate(time.Millisecond)
}

func (p *planner) halt() record.Action {
	return []record.Action{record.Kill, record.Pause}[p.draw.IntN(2)]
}

func (p *planner) role(role string) []record.Node { return withRole(p.nodes, role) }

func withRole(nodes []record.Node, role string) []record.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n record.Node) bool { return n.Role != role })
}

func (p *planner) some(role string, count int) []record.Node {
	nodes := p.role(role)
	p.draw.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(count, len(nodes))]
}

// readout favours readout 0, which is the first readout to dispatch.
func (p *planner) readout() []record.Node {
	if p.draw.IntN(3) == 0 {
		return p.role("readout")[:1]
	}
	return p.some("readout", 1)
}

func (p *planner) rack(rack int) []record.Node {
	return slices.DeleteFunc(p.role("store"), func(n record.Node) bool { return n.Rack != rack })
}
