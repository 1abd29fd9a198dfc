package follower

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// told records how far a readout had reported its marks to dispatchers before one change of mask or menu was known.
//
// A dispatcher gives out only IDs that it has been told of, and any answer with marks also brings it newer orders. So
// these are the only IDs that can have been built without the change. The readout remembers them, because that
// dispatcher may die before it can tell control that the change began late.
type told struct {
	tenure uint64 // of the last dispatcher that asked
	// That dispatcher was told of everything before the position until, and those that asked before it of everything before earlier.
	until, earlier uint64
}

// toOthers is the end of what was reported to dispatchers other than the given one. That one knows for itself
// what it has given out.
func (t told) toOthers(tenure uint64) uint64 {
	if tenure == t.tenure {
		return t.earlier
	}
	return t.until
}

// toldByKnown has an entry for each number of changes that has been known.
type toldByKnown map[int]told

func (all toldByKnown) note(known int, tenure, until uint64) {
	all[known] = told{tenure, until, all[known].toOthers(tenure)}
}

// before is how far other dispatchers were told before a change was known, given its number from 1.
func (all toldByKnown) before(change int, tenure uint64) uint64 {
	for known := change - 1; known >= 0; known-- {
		if t, found := all[known]; found {
			return t.toOthers(tenure)
		}
	}
	return 0
}

// toldOfFill gives positions as IDs for the changes of mask, and as blocks for those of menu.
type toldOfFill struct {
	masks, menus toldByKnown
	// unsureIDs is from an earlier process's last saved release to its last saved mark. unsureBlocks is the same in blocks,
	// and includes the block that the mark is in or begins.
	unsureIDs, unsureBlocks ids.Range
	// That process may have told of marks that it never saved, but of none from the beam time unsavedUntil on. So
	// unsureIDs grows with the marks until then. lateMask is the change that its releases lacked.
	unsavedUntil time.Duration
	lateMask     int
	earlierDrops earlierDrops
	// recalled is the reports that it had saved, and recalledHeld the changes that a dispatcher was then holding back.
	recalled, recalledHeld []wire.Missed
}

// followMarks extends unsureIDs over what an earlier process may have told.
func (t *toldOfFill) followMarks(progress *wire.FillProgress) {
	if t.unsavedUntil > 0 {
		t.unsureIDs.End = max(t.unsureIDs.End, progress.NextID)
	}
	if time.Duration(progress.BeamNs) >= t.unsavedUntil {
		t.unsavedUntil = 0
	}
}

// lateUntil is how far a change came late, given how far dispatchers were told without it. If it was late for the
// releases that an earlier process saved, those that it did not save lacked it too.
func lateUntil(told uint64, unsure ids.Range) uint64 {
	if told == unsure.First {
		return max(told, unsure.End)
	}
	return told
}

// recallTold stands in for what an earlier process had told of a fill, once its buffer is open. The journal says how
// many changes were known when the released events were told of. Of a release that it does not cover, nothing is known.
func (f *Follower) recallTold(now time.Time, id wire.FillID) {
	saved, due := f.unrecalled[id]
	if !due {
		return
	}
	if own, open := f.Buffers.Progress(id.Number, 0, 1); open {
		delete(f.unrecalled, id)
		all := f.toldOf(id)
		kept := eventindex.Told{Masks: uint32(len(saved.Masks)), Menus: uint32(saved.MenuChanges()), Until: own.Released.Span().End}
		if told := f.Buffers.RecalledTold(id.Number); told != nil { // before site version 3, the saved orders are all that there is
			kept = eventindex.Told{Masks: max(kept.Masks, told.Masks), Menus: max(kept.Menus, told.Menus), Until: min(kept.Until, told.Until)}
		}
		all.unsureIDs = ids.Range{First: kept.Until, End: own.Load.Recalled}
		boundaries := f.Buffers.RecalledBoundaries(id.Number)
		blocks, _ := slices.BinarySearch(boundaries, all.unsureIDs.First)
		all.unsureBlocks = ids.Range{First: uint64(blocks), End: uint64(len(boundaries))}
		all.unsavedUntil = min(time.Duration(len(boundaries))*saved.Block, now.Sub(saved.StartOn(now))) // boundaries are saved at once
		all.earlierDrops = earlierDrops{knownMasks: int(kept.Masks), restart: now.Sub(saved.StartOn(now)), block: uint64(len(boundaries)) + 1}
		all.masks.note(int(kept.Masks), 0, all.unsureIDs.First)
		all.menus.note(int(kept.Menus), 0, all.unsureBlocks.First)
	}
}

func (f *Follower) toldOf(id wire.FillID) *toldOfFill {
	if f.told[id] == nil {
		maps.DeleteFunc(f.told, func(id wire.FillID, _ *toldOfFill) bool { return f.state.fill(id.Number) == nil })
		saved := f.state.fill(id.Number)
		f.told[id] = &toldOfFill{masks: toldByKnown{}, menus: toldByKnown{}, recalled: saved.Missed, recalledHeld: saved.Places.Held}
	}
	return f.told[id]
}

// noteTold records that a caller is told of a fill's progress, and returns the changes that other dispatchers have missed.
func (f *Follower) noteTold(about *wire.FillCall, standing wire.Standing, progress *wire.FillProgress) []wire.Missed {
	at := slices.IndexFunc(f.state.Orders.Open, func(o model.OpenFill) bool { return o.Number == about.Number })
	if at < 0 {
		return nil
	}
	open, all := &f.state.Orders.Open[at], f.toldOf(about.FillID)
	if standing > wire.Unstaffed { // one without builders gives out nothing, such as that of a readout which is cut off
		masks, menus := max(len(open.Masks), about.KnownMasks), max(open.MenuChanges(), about.KnownMenus)
		all.masks.note(masks, about.Tenure, progress.NextID)
		all.menus.note(menus, about.Tenure, blocksBegun(progress.BeamNs, open.Block))
		f.Buffers.KeepTold(about.Number, eventindex.Told{Masks: uint32(masks), Menus: uint32(menus), Until: progress.NextID})
	}
	all.followMarks(progress)
	f.boundEarlierDrops(about.Number, &all.earlierDrops, progress)
	for _, m := range about.Held {
		if m.Menu {
			all.menus.note(m.Change-1, about.Tenure, blocksBegun(progress.BeamNs, open.Block))
		} else {
			all.masks.note(m.Change-1, about.Tenure, progress.NextID)
		}
	}
	f.keepPlaces(about)
	missed := all.missedByOthers(open, about.Tenure, f.state.fill(about.Number).Places.Begun)
	f.keepMissed(open)
	return missed
}

// missedByOthers returns the changes that dispatchers other than the given one may have begun late. No report goes beyond
// the place where its change is known to have begun.
func (t *toldOfFill) missedByOthers(open *model.OpenFill, tenure uint64, begun []wire.Missed) (missed []wire.Missed) {
	report := func(m wire.Missed, ordered, due uint64, unsure ids.Range) {
		if saved, found := find(t.recalled, m); found {
			m.Until = max(m.Until, saved.Until)
		}
		if _, held := find(t.recalledHeld, m); held {
			m.Until = max(m.Until, unsure.End)
		}
		if place, found := find(begun, m); found && place.Until >= ordered { // or it was another change that had this number
			m.Until = min(m.Until, place.Until)
		}
		if m.Until > due {
			missed = append(missed, m)
		}
	}
	for i, change := range open.Masks {
		m, id := wire.Missed{Change: i + 1}, t.masks.before(i+1, tenure)
		if id > change.Begins() && id == t.unsureIDs.First && t.lateMask == 0 {
			t.lateMask = i + 1
		}
		if id > change.Begins() || t.lateMask == i+1 {
			m.Until = lateUntil(id, t.unsureIDs)
		}
		report(m, change.FromID, change.Begins(), t.unsureIDs)
	}
	for _, change := range open.Menus {
		m := wire.Missed{Menu: true, Change: change.Number}
		if block := t.menus.before(change.Number, tenure); block > change.FromBlock {
			m.Until = lateUntil(block, t.unsureBlocks)
		}
		report(m, change.Due(), change.FromBlock, t.unsureBlocks)
	}
	return missed
}

// blocksBegun is how many blocks have some beam time before a mark.
func blocksBegun(beamNs int64, block time.Duration) uint64 {
	return uint64((beamNs + int64(block) - 1) / int64(block))
}
