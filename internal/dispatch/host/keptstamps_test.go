package host

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// One dispatcher has had control postpone a change, and died. The next had the old orders, and began the change where it was
// first ordered. The third has the new orders, and is handed a slice of the second.
func TestAKeptSliceBeginsAChangeBeforeThePlaceToWhichTheOrdersHavePostponedIt(t *testing.T) {
	first := model.MenuChange{Menu: "a"}
	for kind, c := range map[string]struct {
		ordered model.Schedule
		changed parcel.Setting
	}{
		"menu": {model.Schedule{Menus: []model.MenuChange{first, {Number: 1, Menu: "b", DueBlock: 2, FromBlock: 3}}}, parcel.Setting{Menu: "b"}},
		"mask": {
			model.Schedule{Menus: []model.MenuChange{first}, Masks: []model.MaskChange{{FromID: 200, NotBefore: 300, Boards: parcel.SetOf(3)}}},
			parcel.Setting{Menu: "a", Masked: parcel.SetOf(3)},
		},
	} {
		slice := func(block, from uint64) *wire.Kept {
			return &wire.Kept{Assign: wire.Assign{Block: block, Range: ids.Range{First: from, End: from + 10}, Setting: c.changed}}
		}
		for kept, fits := range map[*wire.Kept]bool{slice(2, 220): true, slice(1, 120): false} {
			st := newStamps()
			st.follow(&c.ordered)
			st.fit(&c.ordered, kept)
			st.follow(&c.ordered)
			if st.differs(kept) == fits || st.differs(slice(2, 290)) == fits {
				t.Errorf("%s: after a slice of block %d with the change, the menus are %v and the masks %v", kind, kept.Block, st.menus, st.masks)
			}
		}
	}
}
