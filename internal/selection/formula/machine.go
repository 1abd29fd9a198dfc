package formula

import (
	"math"
	"slices"

	"valmont.example/kestrel/trigger"
)

// Machine evaluates formulas on one event after another, in one goroutine. What they
// share is worked out once for each event, and once warm it allocates nothing.
type Machine struct {
	tableOf func(algorithm string) *trigger.Table
	shared  map[identity]*Program
	serial  uint64
	steps   int // of the innermost formula about the event that is being worked out
}

// NewMachine takes the source of the algorithms' tables. Each must stay in its
// place, and be filled before a program that names it is run.
func NewMachine(tableOf func(algorithm string) *trigger.Table) *Machine {
	return &Machine{tableOf: tableOf, shared: map[identity]*Program{}, serial: 1}
}

// Next forgets all results, as the tables have changed.
func (m *Machine) Next() { m.serial++ }

// Program is a formula bound to a machine.
type Program struct {
	// compute gives a number or a condition, or else sets rows.
	compute func(candidate []float64) float64
	machine *Machine
	direct  bool   // it is not remembered
	serial  uint64 // of the event that result and cost are about
	result  float64
	cost    int

	*Formula
	inputs []*Program

	table *trigger.Table // of a list
	rows  []int32        // its members
	legs  [][2]int32     // for pairs: each one's rows in the tables of the two inputs
}

// identity is the key by which equal programs are shared.
type identity struct {
	op, leaf string
	column   int
	inputs   [4]*Program
}

// Compile binds a formula to the machine.
func (m *Machine) Compile(f *Formula) *Program {
	key := identity{op: f.op, column: f.column}
	for i, arg := range f.args {
		key.inputs[i] = m.Compile(arg)
	}
	if len(f.args) == 0 {
		key.leaf = f.text
	}
	// A list that depends on a candidate is not shared, because it may be needed for another candidate while its rows
	// are still being read.
	if p := m.shared[key]; p != nil && (!f.free || f.kind != List) {
		return p
	}
	p := &Program{Formula: f, machine: m, direct: f.free || f.op == constant, inputs: slices.Clone(key.inputs[:len(f.args)])}
	p.compute, m.shared[key] = p.computation(), p
	return p
}

// Holds evaluates a condition. ok is false if it ran out of steps.
func (p *Program) Holds() (holds, ok bool) {
	p.machine.steps = 0
	holds = p.run(nil) != 0
	return holds, p.machine.steps <= MaxSteps
}

// Steps is the number of steps that the last call of Holds was charged.
func (p *Program) Steps() int { return p.machine.steps }

// run evaluates the program, or returns its remembered result. It charges a remembered result's steps again, so that
// whether a formula runs out of steps does not depend on which other lines have seen the event. A part of a cut that is
// about the whole event is not charged for each candidate, but has its own limit on steps.
func (p *Program) run(candidate []float64) float64 {
	switch m := p.machine; {
	case p.direct:
		return p.compute(candidate)
	case p.serial != m.serial:
		outer := m.steps
		m.steps = 0
		p.result = p.compute(nil)
		p.serial, p.cost, m.steps = m.serial, min(m.steps, MaxSteps+1), outer
	}
	if candidate == nil || p.cost > MaxSteps {
		p.machine.steps += p.cost
	}
	return p.result
}

// spend reports whether there are steps left.
func (m *Machine) spend(steps int) bool {
	m.steps += steps
	return m.steps <= MaxSteps
}

func (p *Program) computation() func([]float64) float64 {
	switch p.op {
	case constant:
		value := p.value
		return func([]float64) float64 { return value }
	case column:
		at := p.column
		return func(candidate []float64) float64 { return candidate[at] }
	case algorithm:
		p.table = p.machine.tableOf(p.text)
		return p.everyRow
	case "filter":
		p.table = p.inputs[0].table
		return p.filter()
	case "cone":
		p.table = p.inputs[0].table
		return p.cone()
	case "pairs":
		p.table = &trigger.Table{Width: len(p.shape.columns)}
		return p.pairs()
	case "count":
		list := p.inputs[0]
		return func(c []float64) float64 { return float64(len(list.members(c))) }
	case "sum":
		return p.fold(0, operators["+"].of)
	case "highest":
		return p.fold(math.Inf(-1), functions["max"].of)
	case "lowest":
		return p.fold(math.Inf(1), functions["min"].of)
	}
	x, y := p.inputs[0], p.inputs[len(p.inputs)-1]
	s, _ := signatureOf(p.op)
	switch of := s.of; {
	case p.op == "and":
		return func(c []float64) float64 { return truth(x.run(c) != 0 && y.run(c) != 0) }
	case p.op == "or":
		return func(c []float64) float64 { return truth(x.run(c) != 0 || y.run(c) != 0) }
	case len(p.inputs) == 1:
		return func(c []float64) float64 { return of(x.run(c), 0) }
	case y.op == constant:
		value := y.value
		return func(c []float64) float64 { return of(x.run(c), value) }
	default:
		return func(c []float64) float64 { return of(x.run(c), y.run(c)) }
	}
}

func (p *Program) members(candidate []float64) []int32 {
	p.run(candidate)
	return p.rows
}

func (p *Program) everyRow([]float64) float64 {
	p.rows = p.rows[:0]
	for row := range p.table.Len() {
		p.rows = append(p.rows, int32(row))
	}
	return 0
}

func (p *Program) filter() func([]float64) float64 {
	list, condition, steps := p.inputs[0], p.inputs[1], p.args[1].terms
	return func(candidate []float64) float64 {
		p.rows = p.rows[:0]
		for _, row := range list.members(candidate) {
			if !p.machine.spend(steps) {
				break
			}
			if condition.run(p.table.Row(int(row))) != 0 {
				p.rows = append(p.rows, row)
			}
		}
		return 0
	}
}

func (p *Program) fold(empty float64, with func(x, y float64) float64) func([]float64) float64 {
	list, each := p.inputs[0], p.inputs[1]
	return func(candidate []float64) float64 {
		total := empty
		for _, row := range list.members(candidate) {
			if !p.machine.spend(each.terms) {
				break
			}
			total = with(total, each.run(list.table.Row(int(row))))
		}
		return total
	}
}
