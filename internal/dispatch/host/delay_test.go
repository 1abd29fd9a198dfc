package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

func TestTheReadoutThatLimpsIsTheOneNamedAsSlow(t *testing.T) {
	const wait = 400 * ms
	others := func(r *rig) { r.run(wait) }
	itself := func(r *rig) { r.now = r.now.Add(wait) }
	for name, c := range map[string]struct {
		late  []int // readouts whose answers the dispatcher waits for
		times int
		wait  func(*rig)
		want  []string
	}{
		"one hiccup":               {[]int{2}, 1, others, nil},
		"a readout":                {[]int{2}, 3, others, []string{"readout-2"}},
		"the dispatcher's process": {[]int{2}, 3, itself, []string{"readout-0"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3)
			r.run(time.Second)
			r.startRun()
			r.run(2 * time.Second)
			dispatcher := r.machines[0]
			for range c.times {
				calls := map[int]wire.Call{}
				for _, to := range c.late {
					r.cut[[2]int{0, to}] = true
					calls[to], _, _ = dispatcher.CallFor(r.now, to)
				}
				c.wait(r)
				for _, to := range c.late {
					dispatcher.Hear(r.now, to, new(r.answer(r.machines[to], new(calls[to]))))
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

func TestADispatcherWhoseLinkIsSlowNamesItselfIfNoOtherIsQuicker(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	for _, m := range r.machines {
		m.delay = 200 * ms
	}
	r.run(5 * time.Second)
	if r.wantDispatchers(3); !slices.Equal(r.machines[3].Health(r.now).Slow, []string{"farm-0"}) {
		t.Errorf("the dispatcher says %+v", r.machines[3].Health(r.now))
	}
}

func TestADispatcherThatLimpsNamesItselfBeforeItIsReplaced(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(time.Second)
	for range 6 { // no single stall is long enough to count as a pause
		r.now = r.now.Add(100 * ms)
		r.run(10 * ms)
	}
	if h := r.machines[3].Health(r.now); !slices.Equal(h.Slow, []string{"farm-0"}) {
		t.Errorf("the dispatcher says %+v", h)
	}
}
