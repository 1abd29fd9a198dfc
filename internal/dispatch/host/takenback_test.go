package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// The dispatcher gets the switch to b in time, and gets the one that takes it back three blocks late. It dies while those blocks wait.
func TestASuccessorKeepsToAMenuThatWasTakenBackLate(t *testing.T) {
	for _, second := range []string{"a", "c"} {
		for _, controlHears := range []bool{false, true} {
			r := newSite(t, 3, 2)
			r.startRun()
			r.run(500 * ms)
			host := r.dispatchers()[0]
			r.switchMenu("b")
			r.run(100 * ms)
			for _, m := range r.machines {
				m.deaf = true
			}
			r.switchMenu(second)
			if menus := r.ledger.Orders().Open[0].Menus; menus[len(menus)-1].FromBlock != 2 {
				t.Fatalf("the switches are not both for block 2: %+v", menus)
			}
			r.run(3900 * ms)
			r.builder.cannot = "b"
			r.run(200 * ms)
			r.machines[0].deaf, r.machines[host].deaf = false, !controlHears
			r.run(time.Second)
			r.kill(host)
			for _, m := range r.machines {
				m.deaf = false
			}
			r.builder.cannot = ""
			r.run(2 * time.Second)
			r.finish(1)
			var menus []string
			for _, b := range r.built {
				menus = append(menus, make([]string, max(int(b.Block)+1-len(menus), 0))...)
				if menus[b.Block] != "" && menus[b.Block] != b.Setting.Menu {
					t.Fatalf("second switch to %s, control hears %v: block %d has the menus %s and %s", second, controlHears, b.Block, menus[b.Block], b.Setting.Menu)
				}
				menus[b.Block] = b.Setting.Menu
			}
			if want := []string{"a", "a", "b", "b", "b", second}; !slices.Equal(menus[:len(want)], want) {
				t.Errorf("second switch to %s, control hears %v: the blocks have the menus %v", second, controlHears, menus)
			}
		}
	}
}

func TestAMenuThatIsTakenBackInTimeReachesNoBuilder(t *testing.T) {
	r := newRig(t, 1)
	r.startRun()
	r.run(1100 * ms)
	r.switchMenu("b")
	r.switchMenu("c")
	r.run(100 * ms)
	if menus := r.builder.setup.Menus; menus["b"] != nil || menus["c"] == nil {
		t.Errorf("the builder is to load %q", menus)
	}
	if named := r.ledger.Orders().NamedMenus(); !slices.Equal(named, []string{"c", "a", "b"}) {
		t.Errorf("the texts travel in the order %v", named)
	}
	r.run(2 * time.Second)
	r.finish(1)
	if under := r.ids(1, func(b built) bool { return b.Setting.Menu == "b" }); len(under) > 0 {
		t.Errorf("%v have menu b", under)
	}
}

// If control postponed the first change to where the second began, a successor would lift the first from the events in between.
func TestEachOfTwoLateChangesIsReportedWhereItBegan(t *testing.T) {
	menus := []model.MenuChange{{Menu: "a", Number: 4}, {FromBlock: 3, Menu: "b", Number: 5}, {FromBlock: 3, Menu: "c", Number: 6}}
	masks := []model.MaskChange{{FromID: 300, Boards: parcel.SetOf(1)}, {FromID: 400, Boards: parcel.SetOf(1, 2)}}
	st := newStamps()
	for known, fixed := range []uint64{5, 7, 9} {
		st.follow(&model.Schedule{Menus: menus[:known+1], Masks: masks[:known]})
		st.fixedBlock, st.fixedID = fixed, 100*fixed
	}
	if !slices.Equal(st.late.Menus, []model.Delay{{Due: 3, Began: 5, Change: 5}, {Due: 3, Began: 7, Change: 6}}) ||
		!slices.Equal(st.late.Masks, []model.Delay{{Due: 300, Began: 500}, {Due: 400, Began: 700, Change: 1}}) {
		t.Errorf("it follows %v and %v, and reports %+v", st.menus, st.masks, st.late)
	}
}
