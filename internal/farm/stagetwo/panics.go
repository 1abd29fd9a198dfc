package stagetwo

import (
	"slices"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/judge"
)

// panics finds the algorithms that have done nothing but panic in a task. The node's machine may be to blame for that,
// so it needs a second node's word, as a crash does. An algorithm that has judged any of the task's events needs none.
type panics struct {
	judge.Runs
	// examples has each algorithm's first panic, and those on events that an earlier lease reported.
	examples []judge.Judged
}

func (p *panics) note(j judge.Judged, task *api.Task) {
	reported := func(c api.Crash) bool { return c.EventRef == refOf(j) }
	if j.Panicked&^p.Panicked != 0 || j.Panicked != 0 && slices.ContainsFunc(task.Crashes, reported) {
		p.examples = append(p.examples, j)
	}
	p.Returned, p.Panicked = p.Returned|j.Returned, p.Panicked|j.Panicked
}

// doubted lists the events to be reported.
func (p *panics) doubted() (events []api.EventRef) {
	for _, j := range p.examples {
		if j.Panicked&^p.Returned != 0 {
			events = append(events, refOf(j))
		}
	}
	return events
}

func refOf(j judge.Judged) api.EventRef { return api.EventRef{Run: j.Run, ID: j.First} }
