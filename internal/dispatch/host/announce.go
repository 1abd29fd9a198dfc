package host

// A readout knows only how far it had told of its marks before a change of menu or mask was known, and a successor begins
// the change there. If this dispatcher begins it sooner, the readouts must hear of that before any slice has the change.
// A result that the successor does not know of in time would otherwise lie among events that lack the change.

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// announcement is the changes whose places this dispatcher has fixed, and not every readout has yet heard of.
type announcement struct {
	number uint64 // counts the announcements
	// No slice is given out from this block or this ID on. Each is never if it holds nothing back.
	block, id uint64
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
}

// noteAnswer is called once a readout's answer to its last call has been observed.
func (t *tracker) noteAnswer(readout int) {
	f, st := &t.readouts[readout], &t.stamps
	f.announced = f.sent.announcement
	blocks := uint64((time.Duration(f.BeamNs) + t.vote.Block - 1) / t.vote.Block)
	st.toldBlocks[f.sent.menus] = max(st.toldBlocks[f.sent.menus], blocks)
	st.toldIDs[f.sent.masks] = max(st.toldIDs[f.sent.masks], f.NextID)
}

// fix fixes the stamps up to the beam's head, and announces the changes in there that came late.
func (s *session) fix(st *stamps) {
	blocks, nextID := uint64(len(s.fill.vote.Boundaries)), s.fill.vote.NextID
	block := st.missedMenus.fix(st.fixedBlock, blocks, st.toldBlocks)
	id := st.missedMasks.fix(st.fixedID, nextID, st.toldIDs)
	st.fixedBlock, st.fixedID = blocks, nextID
	if a := st.announcing; min(block, id) != never && s.fill.late == nil {
		st.announcing = announcement{a.number + 1, min(a.block, block), min(a.id, id)}
		s.lead.node.out.CallAll = true
	}
}

// announcedUntil returns the end of the IDs that may be given out from first on, which is in the given block. It waits for
// the readouts that the events need anyway, so it costs them one call at most.
func (s *session) announcedUntil(block, first uint64) uint64 {
	l, a := s.lead, &s.fill.stamps.announcing
	if min(a.block, a.id) == never {
		return never
	}
	for i := range s.fill.readouts {
		if f := &s.fill.readouts[i]; f.announced == a.number || f.Mute || l.skipped(i) || l.silent(s.now, i) {
			continue
		} else if block >= a.block {
			return first
		}
		return a.id
	}
	a.block, a.id = never, never
	return never
}
