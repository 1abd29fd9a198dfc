package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/harness/openbug"
)

// The dispatcher dies as soon as a slice with the change is built. Its builder hands that result over too late, or never.
func TestAChangeBeginsInOnePlaceThoughTheSuccessorHearsOfNoResult(t *testing.T) {
	for kind, c := range map[string]struct {
		order   func(*rig)
		changed func(built) bool
	}{
		"mask": {func(r *rig) { r.mask(true, 3) }, func(b built) bool { return !b.Setting.Masked.Empty() }},
		"menu": {func(r *rig) { r.switchMenu("b") }, func(b built) bool { return b.Setting.Menu == "b" }},
	} {
		for _, when := range []struct {
			// If the builder stops at once, the change is late only in the readouts' eyes, since they have told of later marks.
			buildsFor time.Duration
			cutOff    bool // from the readouts, once it has the change
		}{{0, false}, {0, true}, {2 * time.Second, false}, {2 * time.Second, true}} {
			r := newSite(t, 3, 2)
			r.startRun()
			r.run(1500 * ms)
			host := r.dispatchers()[0]
			for _, m := range r.machines {
				m.deaf = true
			}
			c.order(r)
			r.run(when.buildsFor)
			r.builder.cannot = "a"
			r.run(2600*ms - when.buildsFor/2)
			r.machines[0].deaf = false
			if r.run(50 * ms); when.cutOff {
				r.part(host, 0, 1, 2)
			}
			r.builder.cannot = ""
			for until := r.now.Add(100 * ms); len(r.ids(1, c.changed)) == 0 && r.now.Before(until); {
				r.run(dispatch.TickEvery)
			}
			before := r.ids(1, c.changed)
			r.kill(host)
			for _, m := range r.machines {
				m.deaf = false
			}
			r.run(2 * time.Second)
			r.finish(1)
			old, fresh := r.ids(1, func(b built) bool { return !c.changed(b) }), r.ids(1, c.changed)
			if len(before) == 0 && !when.cutOff || old.Span().End != fresh.Span().First {
				t.Errorf("%s, %+v: %v lack the change and %v have it, of which the first dispatcher gave out %v", kind, when, old, fresh, before)
			}
		}
	}
}

// The readout that was cut off knows only a bound. The successor goes by that, although the others know the place.
func TestOpenBugAReadoutThatMissedTheAnnouncementFlipsAChangeBack(t *testing.T) {
	changed := func(b built) bool { return b.Setting.Menu == "b" }
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1500 * ms)
	host := r.dispatchers()[0]
	for _, m := range r.machines {
		m.deaf = true
	}
	r.switchMenu("b")
	r.builder.cannot = "a"
	r.run(4 * time.Second)
	r.part(host, 2)
	r.machines[0].deaf = false
	r.run(time.Second)
	r.builder.cannot = ""
	for until := r.now.Add(5 * time.Second); len(r.ids(1, changed)) == 0 && r.now.Before(until); {
		r.run(dispatch.TickEvery)
	}
	r.kill(host)
	for _, m := range r.machines {
		m.deaf = false
	}
	r.run(2 * time.Second)
	r.finish(1)
	old, fresh := r.ids(1, func(b built) bool { return !changed(b) }), r.ids(1, changed)
	t.Logf("%v lack the change, and %v have it", old, fresh)
	openbug.Expect(t, old.Span().End > fresh.Span().First, "G9: a late change flips back if a readout has not heard where it began")
}
