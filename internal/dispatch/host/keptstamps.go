package host

// The readouts can tell a successor only the latest point at which a late change of menu or mask may have begun. The slices
// that builders have kept show on which side of the change they lie. They will not be built again, so the successor stamps
// the IDs between them to match. Otherwise the change would flip back.

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// fixKeptStamps moves the changes to fit the slices that have been handed over. It cancels the attempts that still do not
// fit: those that came after their IDs' stamps were fixed, and those from orders that this node lacks.
func (s *session) fixKeptStamps() {
	if len(s.keptStamps) == 0 {
		return
	}
	slices.SortFunc(s.keptStamps, func(a, b wire.Kept) int { return cmp.Compare(a.Range.First, b.Range.First) })
	differs := func(k *wire.Kept) bool { return s.followed().differs(k) }
	for i := range s.keptStamps {
		if k := &s.keptStamps[i]; differs(k) {
			s.followed().fit(&s.fill.ordered.Schedule, k)
		}
	}
	if slices.ContainsFunc(s.keptStamps, func(k wire.Kept) bool { return differs(&k) }) {
		s.orders = s.dispatcher.RecallKept(differs, s.orders)
	}
	s.keptStamps = nil
}

// differs reports whether some of a slice's IDs would now get another menu or mask.
func (st *stamps) differs(k *wire.Kept) bool {
	menu, _ := st.menus.at(k.Block)
	masked, until := st.masks.at(k.Range.First)
	return menu != k.Setting.Menu || masked != k.Setting.Masked || until < k.Range.End
}

// fit moves the changes that are not yet fixed, so that a slice's IDs get its stamp. The orders are then applied again.
func (st *stamps) fit(ordered *model.Schedule, k *wire.Kept) {
	var menus []numberedStep[string]
	for _, change := range ordered.Menus {
		menus = append(menus, numberedStep[string]{change.Number, step[string]{change.FromBlock, change.Menu}})
	}
	masks := []numberedStep[parcel.Set]{{}}
	for i, change := range ordered.Masks {
		masks = append(masks, numberedStep[parcel.Set]{i + 1, step[parcel.Set]{change.Begins(), change.Boards}})
	}
	if k.Block >= st.fixedBlock {
		fitChanges(st.missedMenus, menus, ids.One(k.Block), k.Setting.Menu)
	}
	if k.Range.First >= st.fixedID {
		fitChanges(st.missedMasks, masks, k.Range, k.Setting.Masked)
	}
	st.orders = model.Epoch{}
}

// numberedStep is a change as it was ordered.
type numberedStep[T comparable] struct {
	number int
	step[T]
}

// fitChanges places changes so that some positions have a value. The first change holds from the start. Several may have
// that value, and it is taken for the next of them that was due, or else for the last that has begun. If none was due, it is
// taken for one that control has postponed, since the slice's dispatcher may have had the earlier orders.
func fitChanges[T comparable](all missedChanges, changes []numberedStep[T], positions ids.Range, value T) {
	placed := 0 // the change that is now placed at the first position
	for placed+1 < len(changes) && all[changes[placed+1].number].begins <= positions.First {
		placed++
	}
	shown := -1
	for i, change := range changes {
		if shown < 0 {
			change.from = all[change.number].order.from
		}
		if change.value == value && (i == 0 || change.from <= positions.First) && shown < placed {
			shown = i
		}
	}
	if shown < 0 {
		return
	}
	for _, change := range changes[min(placed, shown)+1 : shown+1] {
		c := all[change.number]
		c.begins, c.kept = positions.First, true
		all[change.number] = c
	}
	if shown+1 < len(changes) {
		c := all[changes[shown+1].number]
		c.until = max(c.until, positions.End)
		all[changes[shown+1].number] = c
	}
}
