package main

import (
	"github.com/ebitengine/purego"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// beside runs the evaluator in the algorithms' process. With foreign set, each run of an algorithm also makes one real
// call into a C library without cgo, which is what calling a C algorithm would add.
func beside(foreign bool) func([]event.Event, bool, []parcel.Outcome) {
	m := *readMenu()
	m.Algorithms = append([]trigger.Spec(nil), m.Algorithms...)
	for i, spec := range m.Algorithms {
		if !foreign {
			break
		}
		nothing := must(purego.Dlsym(must(purego.Dlopen(*library, purego.RTLD_NOW)), "nothing"))
		m.Algorithms[i].New = func(s trigger.Setup) trigger.Algorithm {
			algorithm := spec.New(s)
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
				purego.SyscallN(nothing, 1, 2, 3)
				algorithm.Run(in, out)
			})
		}
	}
	ev := menu.NewEvaluator(&m, boards)
	return func(events []event.Event, full bool, outcomes []parcel.Outcome) {
		for i := range events {
			ev.Prefetch(&events[(i+1)%len(events)], events[(i+2)%len(events)].Offsets)
			outcomes[i] = judgeOne(ev, &events[i], full).Outcome()
		}
	}
}
