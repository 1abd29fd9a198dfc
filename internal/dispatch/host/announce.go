package host

// By itself, a readout knows only a bound on where a late change of menu or mask began. So a dispatcher gives out nothing from
// such a change's ordered place on until the readouts have heard where it begins, or that it is held back. They save that
// word, and a successor obeys it (journal/bugs/a-late-result-flipped-a-change-back.md).

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// announcement is what this dispatcher has said of late changes, and not every readout has yet heard.
type announcement struct {
	number uint64 // counts the announcements
	// No slice is given out from this block or this ID on. Each is never if it holds nothing back.
	block, id uint64
	since     time.Time
}

// knownChanges is what a call has brought a readout.
type knownChanges struct {
	menus, masks int    // how many changes the dispatcher had
	announcement uint64 // the last that it was told of
}

// toldByKnown is how far the readouts have told of their marks, by the number of changes that the dispatcher had when it asked.
type toldByKnown map[int]uint64

// without is how far they have told while the dispatcher lacked a change.
func (all toldByKnown) without(change int) (until uint64) {
	for known, told := range all {
		if known < change {
			until = max(until, told)
		}
	}
	return until
}

// noteCall records what a call tells a readout.
func (t *tracker) noteCall(readout int, about *wire.FillCall, brief bool) {
	f := &t.readouts[readout]
	if f.sent = (knownChanges{about.KnownMenus, about.KnownMasks, f.announced}); !brief {
		f.sent.announcement = t.stamps.announcing.number
	}
	if !f.unanswered {
		f.least, f.unanswered = f.sent, true
	}
}

// noteAnswer is called once a readout's answer to its last call has been observed. It may also have answered earlier
// calls, whose answers were lost.
func (t *tracker) noteAnswer(readout int) {
	f, st := &t.readouts[readout], &t.stamps
	f.announced, f.unanswered = f.sent.announcement, false
	blocks := uint64((time.Duration(f.BeamNs) + t.vote.Block - 1) / t.vote.Block)
	st.toldBlocks[f.least.menus] = max(st.toldBlocks[f.least.menus], blocks)
	st.toldIDs[f.least.masks] = max(st.toldIDs[f.least.masks], f.NextID)
}

// toldWithout is how far the readouts may have told while the dispatcher lacked a change. There is no saying that of a
// readout which has not answered since.
func (t *tracker) toldWithout(menu bool, change int) uint64 {
	for i := range t.readouts {
		if f := &t.readouts[i]; f.unanswered && (menu && f.least.menus < change || !menu && f.least.masks < change) {
			return never
		}
	}
	if menu {
		return t.stamps.toldBlocks.without(change)
	}
	return t.stamps.toldIDs.without(change)
}

// fix fixes the stamps up to the beam's head, and announces the changes in there that came late.
func (s *session) fix(st *stamps) {
	blocks, nextID := uint64(len(s.fill.vote.Boundaries)), s.fill.vote.NextID
	block := st.missedMenus.fix(st.fixedBlock, blocks, func(change int) uint64 { return s.fill.toldWithout(true, change) })
	id := st.missedMasks.fix(st.fixedID, nextID, func(change int) uint64 { return s.fill.toldWithout(false, change) })
	st.fixedBlock, st.fixedID = blocks, nextID
	if a := st.announcing; min(block, id) != never && s.fill.late == nil {
		st.announcing = announcement{a.number + 1, min(a.block, block), min(a.id, id), s.now}
		s.lead.node.out.CallAll = true
	}
}

// announcedUntil returns the end of the IDs that may be given out from first on, which is in the given block.
func (s *session) announcedUntil(block, first uint64) uint64 {
	a := &s.fill.stamps.announcing
	if min(a.block, a.id) == never {
		return never
	}
	if s.announced(a) {
		a.block, a.id = never, never
		s.fill.stamps.missedMenus.noteHeard()
		s.fill.stamps.missedMasks.noteHeard()
	} else if block >= a.block {
		return first
	}
	return a.id
}

// announced reports whether the readouts that the events need have heard an announcement and saved it.
// The disks get no longer than a readout has to answer, so they cannot hold up a mask that is to stop a loss.
func (s *session) announced(a *announcement) (some bool) {
	for i := range s.fill.readouts {
		if s.fill.readouts[i].announced == a.number && !s.lead.awaitsWrite(s.now, s.fill, i) {
			some = true
		} else if s.lead.waitsFor(s.now, s.fill, i) {
			return false
		}
	}
	return some
}

// awaitsWrite reports whether a readout still has time to save the last announcement, and is not known to have done so.
func (l *lead) awaitsWrite(now time.Time, t *tracker, readout int) bool {
	a, f := &t.stamps.announcing, &t.readouts[readout]
	return min(a.block, a.id) != never && now.Sub(a.since) < l.node.calls.Silence && (f.announced != a.number || !f.placesSaved)
}

// awaitsPlaces reports whether a dispatcher that has stamped nothing has yet to hear a readout that may know where a change began.
func (l *lead) awaitsPlaces(now time.Time, t *tracker) bool {
	if t.stamps.fixedBlock > 0 || len(t.ordered.Masks)+t.ordered.MenuChanges() == 0 {
		return false
	}
	for i := range t.readouts {
		if !t.readouts[i].heard && l.waitsFor(now, t, i) {
			return true
		}
	}
	return false
}

// waitsFor reports whether a readout's answer is worth a wait. The events need that readout anyway, so it costs them one call at most.
func (l *lead) waitsFor(now time.Time, t *tracker, readout int) bool {
	return !t.readouts[readout].Mute && !l.skipped(readout) && !l.silent(now, readout)
}
