package succession

import (
	"slices"
	"testing"
	"time"
)

func TestTheReadoutThatLimpsIsTheOneNamedAsSlow(t *testing.T) {
	const wait = 400 * ms
	others := func(r *rig) { r.run(wait) }
	itself := func(r *rig) { r.now = r.now.Add(wait) }
	for name, c := range map[string]struct {
		late  []int // readouts whose answers the dispatcher waits for
		times int
		wait  func(*rig)
		want  []int
	}{
		"one hiccup":               {[]int{2}, 1, others, nil},
		"a readout":                {[]int{2}, 3, others, []int{2}},
		"the dispatcher's link":    {[]int{1, 2}, 3, others, []int{0}},
		"the dispatcher's process": {[]int{2}, 3, itself, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3)
			r.run(time.Second)
			r.startRun()
			r.run(2 * time.Second)
			dispatcher := r.machines[0]
			for range c.times {
				calls := map[int]Call{}
				for _, to := range c.late {
					r.cut[[2]int{0, to}] = true
					calls[to], _, _ = dispatcher.CallFor(r.now, to)
				}
				c.wait(r)
				for _, to := range c.late {
					dispatcher.Hear(r.now, to, r.machines[to].Answer(r.now, calls[to]))
				}
				r.run(10 * ms)
			}
			if h := dispatcher.Health(r.now); !slices.Equal(h.Slow, c.want) || len(h.Awaited) > 0 {
				t.Errorf("%v are slow and %v awaited, want %v and none", h.Slow, h.Awaited, c.want)
			}
			clear(r.cut)
			if r.run(3 * time.Second); len(dispatcher.Health(r.now).Slow) > 0 {
				t.Error("it stays slow")
			}
		})
	}
}
