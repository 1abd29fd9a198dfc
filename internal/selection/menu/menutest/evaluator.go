package menutest

import (
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/goworker"
	"valmont.example/kestrel/internal/selection/menu"
)

// NewEvaluator returns an evaluator that runs the menu's algorithms in the calling goroutine, for a detector with that many
// boards. It survives an algorithm's panic, but not its exit or hang.
func NewEvaluator(m *menu.Menu, boards int) *menu.Evaluator {
	type running struct {
		*goworker.Instance
		values []float64 // of its last run
	}
	ev, described, byKey := menu.NewEvaluator(m), m.DescribeInstances(), map[boundary.Key]*running{}
	for _, number := range m.AllInstances() {
		d := described[number]
		instance, err := goworker.NewInstance(d.Name, d.Version, d.Setup(boards))
		if err != nil {
			panic(err)
		}
		byKey[d.Key()] = &running{Instance: instance}
	}
	ev.Compute = func(number int, e *event.Event) boundary.Table {
		r := byKey[described[number].Key()]
		if !r.Ready() {
			if err := r.SetUp(); err != nil {
				panic(err)
			}
		}
		for i, need := range described[number].Needs {
			r.Give(i, byKey[need.Key()].Instance, byKey[need.Key()].values)
		}
		table := r.Run(e)
		r.values = table.Values
		return table
	}
	return ev
}
