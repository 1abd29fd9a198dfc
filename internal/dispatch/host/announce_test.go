package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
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

// The readout that was cut off knows only a bound. The successor must go by the others, which know the place.
func TestAReadoutThatMissedTheAnnouncementFlipsNoChangeBack(t *testing.T) {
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
	if old.Span().End != fresh.Span().First {
		t.Errorf("%v lack the change, and %v have it", old, fresh)
	}
}

// lateMask has a mask reach the dispatcher late, while its builders are stalled. They can go on when it returns.
func lateMask(t *testing.T) (r *rig, host int) {
	r = newSite(t, 3, 2)
	r.startRun()
	r.run(1500 * ms)
	host = r.dispatchers()[0]
	for _, m := range r.machines {
		m.deaf = true
	}
	r.mask(true, 3)
	r.builder.cannot = "a"
	r.run(2600 * ms)
	r.machines[0].deaf = false
	r.run(50 * ms)
	r.builder.cannot = ""
	return r, host
}

func isMasked(b built) bool { return !b.Setting.Masked.Empty() }

func TestALateMaskStaysThoughAllReadoutsRestartAsSoonAsItHasBegun(t *testing.T) {
	for _, slowFor := range []time.Duration{0, 100 * ms} {
		r, host := lateMask(t)
		for began := r.now; len(r.ids(1, isMasked)) == 0 && r.now.Sub(began) < time.Second; r.run(dispatch.TickEvery) {
			for _, m := range r.machines[:3] {
				m.diskHangs = r.now.Sub(began) < slowFor
			}
		}
		before := r.ids(1, isMasked)
		r.kill(host)
		for i, m := range r.machines[:3] {
			r.kill(i)
			m.diskHangs = false
			r.start(i)
		}
		for _, m := range r.machines {
			m.deaf = false
		}
		r.run(2 * time.Second)
		r.finish(1)
		old, fresh := r.ids(1, func(b built) bool { return !isMasked(b) }), r.ids(1, isMasked)
		if len(before) == 0 || old.Span().End != fresh.Span().First {
			t.Errorf("disks slow for %v: %v lack the mask and %v have it, of which the first dispatcher gave out %v", slowFor, old, fresh, before)
		}
	}
}

func TestALateMaskWaitsForTheSlowestDiskThatIsInTime(t *testing.T) {
	r, _ := lateMask(t)
	r.machines[2].diskHangs = true
	if r.run(150 * ms); len(r.ids(1, isMasked)) > 0 {
		t.Error("a slice has the mask, while a readout that is in time has yet to save its place")
	}
	r.machines[2].diskHangs = false
	if r.run(40 * ms); len(r.ids(1, isMasked)) == 0 {
		t.Error("no slice has the mask, though all readouts have saved its place")
	}
}

func TestALateMaskStaysThoughTheFastestDiskIsLostAndAllReadoutsRestart(t *testing.T) {
	r, host := lateMask(t)
	old := r.machines[0].disk
	for began := r.now; len(r.ids(1, isMasked)) == 0 && r.now.Sub(began) < time.Second; r.run(dispatch.TickEvery) {
		for _, m := range r.machines[1:3] {
			m.diskHangs = r.now.Sub(began) < 150*ms
		}
	}
	before := r.ids(1, isMasked)
	r.kill(host)
	r.machines[0].disk = old
	for i, m := range r.machines[:3] {
		r.kill(i)
		m.diskHangs, m.writing = false, false
		r.start(i)
	}
	for _, m := range r.machines {
		m.deaf = false
	}
	r.run(2 * time.Second)
	r.finish(1)
	lacking, fresh := r.ids(1, func(b built) bool { return !isMasked(b) }), r.ids(1, isMasked)
	if len(before) == 0 || lacking.Span().End != fresh.Span().First {
		t.Errorf("%v lack the mask and %v have it, of which the first dispatcher gave out %v", lacking, fresh, before)
	}
}

func TestHungDisksHoldUpALateMaskOnlyForAMoment(t *testing.T) {
	r, _ := lateMask(t)
	for _, m := range r.machines[:3] {
		m.diskHangs = true
	}
	if r.run(350 * ms); len(r.ids(1, isMasked)) == 0 {
		t.Error("no slice has the mask")
	}
}

func TestNoSliceGoesOutPastAPostponedChangeUntilItIsAnnounced(t *testing.T) {
	all, told := missedChanges{1: {bound: 150}}, func(int) uint64 { return 0 }
	all.place(1, changeOrder{from: 100}, 100, 0, 0)
	var fixed uint64
	for _, c := range []struct {
		to, wait uint64
		says     placing
	}{{100, never, placing{}}, {110, 100, placing{110, false}}, {150, never, placing{150, false}}, {160, 100, placing{150, true}}, {170, never, placing{150, true}}} {
		if wait := all.fix(fixed, c.to, told); wait != c.wait || all[1].said != c.says {
			t.Errorf("with the stamps fixed up to %d, slices wait from %d and the readouts hear %+v", c.to, wait, all[1].said)
		}
		fixed = c.to
	}
}

// The readout's answer was lost, so the dispatcher cannot know what bound it would give a successor.
func TestAChangeIsAnnouncedIfAReadoutHasNotAnsweredSinceItCame(t *testing.T) {
	fill := &tracker{readouts: make([]follower, 1), stamps: newStamps()}
	fill.vote.Block = time.Second
	fill.noteCall(0, &wire.FillCall{}, true)
	fill.noteCall(0, &wire.FillCall{KnownMasks: 1}, true)
	if told := fill.toldWithout(false, 1); told != never {
		t.Errorf("before its answer, it is taken to have told up to %d", told)
	}
	fill.readouts[0].NextID = 70
	if fill.noteAnswer(0); fill.toldWithout(false, 1) != 70 {
		t.Errorf("after its answer, it is taken to have told up to %d", fill.toldWithout(false, 1))
	}
}

// The first dispatcher fixes a late change's place while it is cut off. Its successor gets the change later, and gives out slices
// past that place without it. Those may yet be stored, so the first must keep to them when it returns.
func TestADispatcherThatReturnsYieldsToItsSuccessorsPlace(t *testing.T) {
	for kind, c := range map[string]struct {
		order   func(*rig)
		changed func(built) bool
	}{
		"mask": {func(r *rig) { r.mask(true, 3) }, isMasked},
		"menu": {func(r *rig) { r.switchMenu("b") }, func(b built) bool { return b.Setting.Menu == "b" }},
	} {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(1500 * ms)
		first := r.dispatchers()[0]
		for _, m := range r.machines {
			m.deaf = true
		}
		c.order(r)
		r.run(3400 * ms) // a block begins while the builder is stalled
		r.builder.cannot = "a"
		r.run(200 * ms)
		r.part(first, 0, 1, 2)
		r.machines[first].deaf, r.builder.cannot, r.builder.held = false, "", true
		r.run(20 * ms)
		r.machines[first].deaf = true
		r.run(1500 * ms)
		successor := r.builder.at
		r.machines[successor].deaf = false
		r.run(time.Second)
		var lacking ids.Set
		for _, a := range r.builder.open {
			if !c.changed(built{Assign: a}) {
				lacking.Add(a.Range)
			}
		}
		r.kill(successor)
		clear(r.cut)
		r.builder.held = false
		r.run(time.Second)
		for _, m := range r.machines {
			m.deaf = false
		}
		r.wantDispatchers(first)
		r.finish(1)
		if fresh := r.ids(1, c.changed); len(fresh) != 1 || fresh.Span().First < lacking.Span().End {
			t.Errorf("%s: the successor gave out %v without the change, and %v have it", kind, lacking, fresh)
		}
	}
}

// fixedAt100 has a mask, due at ID 100, with its stamps fixed up to 120. The readouts have told up to told without it.
func fixedAt100(told uint64) (*stamps, func(to uint64) (wait uint64)) {
	st := new(newStamps())
	fix := func(to uint64) uint64 {
		st.follow(&model.Schedule{Menus: []model.MenuChange{{Menu: "a"}}, Masks: []model.MaskChange{{FromID: 100, Boards: parcel.SetOf(1)}}})
		from := st.fixedID
		st.fixedID = to
		return st.missedMasks.fix(from, to, func(int) uint64 { return told })
	}
	st.marks.add(mark{int64(time.Second), 50})
	fix(120)
	return st, fix
}

func beginsAt(id uint64) wire.Places {
	return wire.Places{Begun: []wire.Missed{{Change: 1, Until: id}}}
}

// The change came in time, so slices have it already.
func TestAChangeThatSlicesHaveYieldsToNoWord(t *testing.T) {
	st, fix := fixedAt100(0)
	st.inheritPlaces(beginsAt(150))
	fix(160)
	if fix(170); st.missedMasks[1].begins != 100 {
		t.Errorf("the masks are %v", st.masks)
	}
}

// Perhaps only one readout has the successor's word.
func TestAChangeThatHasYieldedIsAnnouncedAgain(t *testing.T) {
	st, fix := fixedAt100(120)
	st.inheritPlaces(beginsAt(150))
	if wait := fix(160); wait != 100 || !slices.Equal(st.said(true), beginsAt(150).Begun) {
		t.Errorf("slices wait from %d, and the readouts hear %+v", wait, st.said(true))
	}
}

// A builder can ask for a slice before the votes are next counted.
func TestAReadoutsWordCountsAsSoonAsItsAnswerDoes(t *testing.T) {
	fill := &tracker{readouts: make([]follower, 1), stamps: newStamps()}
	fill.observe(time.Now(), time.Time{}, 0, &wire.Status{Fills: []wire.FillStatus{{Places: beginsAt(150)}}}, false)
	if heard := fill.stamps.missedMasks[1].heard; heard != (placing{150, true}) {
		t.Errorf("the dispatcher has heard %+v", heard)
	}
}
