package host

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestWordThatAnotherDispatcherMissedAMaskMovesItOnlyUntilItHasBegun(t *testing.T) {
	for stamped, begins := range map[uint64]uint64{20: 42, 29: 42, 41: 29} {
		ordered := &model.Schedule{Menus: []model.MenuChange{{Menu: "a"}}, Masks: []model.MaskChange{{FromID: 29, Boards: parcel.SetOf(1)}}}
		st := newStamps()
		st.marks.add(mark{1, 0})
		st.follow(ordered)
		st.fixedID = stamped
		st.inherit(wire.Missed{Change: 1, Until: 42})
		st.follow(ordered)
		for id := range uint64(60) {
			if masked, _ := st.masks.at(id); masked.Has(1) != (id >= begins) {
				t.Errorf("with the IDs below %d stamped, ID %d has the mask %v", stamped, id, masked)
			}
		}
	}
}

// The readout's own process dispatches meanwhile, and is told of its marks without the orders.
func TestAReadoutThatWasCutOffMakesNoPunctualChangeLate(t *testing.T) {
	r := newSite(t, 3, 2)
	r.startRun()
	r.run(1500 * ms)
	r.isolate(2, true)
	r.mask(true, 4, 5)
	r.switchMenu("b")
	ordered, entries := r.ledger.Orders().Open[0].Schedule, r.ledger.HistoryLen()
	r.run(5 * time.Second)
	r.isolate(2, false)
	r.run(time.Second)
	r.kill(r.dispatchers()[0])
	r.run(2 * time.Second)
	if got := r.ledger.Orders().Open[0].Schedule; !reflect.DeepEqual(got, ordered) {
		t.Errorf("the schedule went from %+v to %+v, with the history %+v", ordered, got, r.ledger.History(entries))
	}
}

func TestALateMenuStaysWhereItBeganThoughItsDispatcherNeverTellsControl(t *testing.T) {
	for _, hostHears := range []bool{false, true} {
		r := newSite(t, 3, 2)
		r.startRun()
		r.run(1500 * ms)
		host, deafen := r.dispatchers()[0], func(deaf bool) {
			for _, m := range r.machines {
				m.deaf = deaf
			}
		}
		deafen(true)
		r.switchMenu("b")
		r.run(3 * time.Second)
		if hostHears { // from a readout
			r.machines[0].deaf = false
			r.run(time.Second)
		}
		r.kill(host)
		deafen(false)
		r.run(2 * time.Second)
		began := r.ledger.Orders().Open[0].Menus[1].FromBlock
		span, boundary := r.finish(1), firstID+1000*began
		old, fresh := r.ids(1, func(b built) bool { return b.Setting.Menu == "a" }), r.ids(1, func(b built) bool { return b.Setting.Menu == "b" })
		if began != 5 || old.Span().End != boundary || fresh.Span() != (ids.Range{First: boundary, End: span.End}) {
			t.Errorf("host hears: %v: %v have the old menu and %v the new, which is recorded from block %d", hostHears, old, fresh, began)
		}
	}
}

// A mask is due at ID 100, and one readout's bound is 180.
func TestASuccessorObeysTheFurthestWordOfADispatcher(t *testing.T) {
	at := func(id uint64) []wire.Missed { return []wire.Missed{{Change: 1, Until: id}} }
	for name, c := range map[string]struct {
		words  []wire.Places
		begins uint64
	}{
		"none":                        {nil, 180},
		"it began when it was due":    {[]wire.Places{{Begun: at(100)}}, 100},
		"it was held, and then began": {[]wire.Places{{Held: at(120)}, {Begun: at(120)}}, 120},
		"another began it later":      {[]wire.Places{{Begun: at(120)}, {Begun: at(140)}}, 140},
		"another went on without it":  {[]wire.Places{{Begun: at(120)}, {Held: at(140)}}, 180},
		"it was held past the bound":  {[]wire.Places{{Held: at(190)}}, 190},
		"it was another change":       {[]wire.Places{{Begun: at(60)}}, 180},
	} {
		for range 2 {
			st := newStamps()
			st.marks.add(mark{1, 0})
			st.inherit(at(180)[0])
			for _, places := range c.words {
				st.inheritPlaces(places)
			}
			st.followMasks([]model.MaskChange{{FromID: 100, Boards: parcel.SetOf(1)}})
			if _, begins := st.masks.at(0); begins != c.begins {
				t.Errorf("%s: after %+v the mask begins at %d", name, c.words, begins)
			}
			slices.Reverse(c.words)
		}
	}
}
