package host

import (
	"reflect"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAnOrderThatComesLateBeginsAtTheHeadAndIsReported(t *testing.T) {
	one, two := parcel.SetOf(1), parcel.SetOf(1, 2)
	ordered := model.Schedule{Menus: []model.MenuChange{{Menu: "a"}}, Masks: []model.MaskChange{{FromID: 100, Boards: one}}}
	st := newStamps()
	st.follow(&ordered)
	st.fixedBlock, st.fixedID = 5, 450
	ordered.Menus = append(ordered.Menus, model.MenuChange{FromBlock: 3, Menu: "b", Number: 1}, model.MenuChange{FromBlock: 9, Menu: "c", Number: 2})
	ordered.Masks = append(ordered.Masks, model.MaskChange{FromID: 100, Boards: two}, model.MaskChange{FromID: 800})
	check := func(want model.Late) {
		t.Helper()
		st.follow(&ordered)
		menus, masks := steps[string]{{0, "a"}, {5, "b"}, {9, "c"}}, steps[parcel.Set]{{100, one}, {450, two}, {800, ""}}
		if !slices.Equal(st.menus, menus) || !slices.Equal(st.masks, masks) || !reflect.DeepEqual(st.late, want) {
			t.Errorf("it follows %v and %v, and reports %+v", st.menus, st.masks, st.late)
		}
	}
	late := model.Late{Menus: []model.Delay{{Due: 3, Began: 5, Change: 1}}, Masks: []model.Delay{{Due: 100, Began: 450, Change: 1}}}
	check(late)
	st.fixedBlock, st.fixedID = 7, 700
	check(late)
	ordered.Menus[1].FromBlock, ordered.Masks[1].BeganID = 5, 450 // control has recorded it
	check(model.Late{})
}

func TestAChangeThatHasBegunStaysWhenAnotherDispatcherHasItRecordedAsLate(t *testing.T) {
	one := parcel.SetOf(1)
	ordered := model.Schedule{
		Menus: []model.MenuChange{{Menu: "a"}, {FromBlock: 3, Menu: "b", Number: 1}},
		Masks: []model.MaskChange{{FromID: 100, Boards: one}},
	}
	st := newStamps()
	st.follow(&ordered)
	st.fixedBlock, st.fixedID = 4, 110
	ordered.Menus[1].FromBlock, ordered.Masks[0].BeganID = 5, 120
	st.follow(&ordered)
	if !slices.Equal(st.menus, steps[string]{{0, "a"}, {3, "b"}}) || !slices.Equal(st.masks, steps[parcel.Set]{{100, one}}) {
		t.Errorf("it follows %v and %v", st.menus, st.masks)
	}
}

func TestAMaskWaitsForTheMarksToReachItsCommand(t *testing.T) {
	ordered := model.Schedule{Menus: []model.MenuChange{{Menu: "a"}}, Masks: []model.MaskChange{{FromID: 100, GivenNs: 2.78e9, Boards: parcel.SetOf(1)}}}
	st := newStamps()
	for _, c := range []struct {
		mark   mark
		begins uint64
	}{{mark{1e9, 50}, 100}, {mark{2e9, 200}, 200}, {mark{4e9, 600}, 400}, {mark{5e9, 900}, 400}} {
		st.marks.add(c.mark)
		if st.follow(&ordered); st.masks[0].from != c.begins {
			t.Errorf("with the marks at %+v, the masks are %v", c.mark, st.masks)
		}
		st.fixedID = c.mark.nextID
	}
	if want := []model.Delay{{Due: 100, Began: 400}}; !slices.Equal(st.late.Masks, want) {
		t.Errorf("it reports %+v", st.late)
	}
}

// The beam has come back since control guessed the mask's ID, so only the time of the command holds the mask back.
func TestAMaskSparesTheEventsJustBeforeItsCommand(t *testing.T) {
	const command, eventsBefore = 3.09e9, 1000
	for name, given := range map[string]int64{"they came in a burst between two marks": command, "the leader's clock is a little slow": command - int64(model.ClockTolerance)} {
		st := newStamps()
		st.marks = pastMarks{{2.9e9, 10}, {3e9, 500}, {3.1e9, eventsBefore}, {3.2e9, 1100}, {3.3e9, 1200}, {3.4e9, 1300}}
		if st.followMasks([]model.MaskChange{{FromID: 20, GivenNs: given, Boards: parcel.SetOf(1)}}); st.masks[0].from < eventsBefore {
			t.Errorf("%s: the mask begins at ID %d", name, st.masks[0].from)
		}
	}
}
