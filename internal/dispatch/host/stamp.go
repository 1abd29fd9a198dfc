package host

import (
	"math"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

const never = math.MaxUint64

// stamps is the schedule that a dispatcher really follows in a fill. Its invariant: once a slice has been stamped, the menu and the mask
// of every ID that the beam had reached by then are fixed. An order that comes late therefore begins at the beam's
// head, a retry or a spilled slice is stamped like its neighbours, and no change is ever seen to flip back.
type stamps struct {
	menus steps[string]
	masks steps[parcel.Set]
	// The stamps of the blocks below fixedBlock, and of the IDs below fixedID, no longer change.
	fixedBlock, fixedID uint64
	orders              model.Epoch // the last that were taken in
	// Control's ID for a mask is an estimate, so the mask also waits for the marks to reach the time of its command.
	marks   pastMarks
	floors  []uint64   // for each of the first changes of mask, the ID at that time
	lagging bool       // the marks have not reached the time of the next
	late    model.Late // what control must be told, so that a successor begins no change earlier

	missedMenus, missedMasks missedChanges
	toldBlocks, toldIDs      toldByKnown // by changes of menu, and of mask
	announcing               announcement
}

func newStamps() stamps {
	return stamps{
		missedMenus: missedChanges{}, missedMasks: missedChanges{},
		toldBlocks: toldByKnown{}, toldIDs: toldByKnown{}, announcing: announcement{block: never, id: never},
	}
}

// inherit records a guess at how far other dispatchers went without a change.
func (st *stamps) inherit(m wire.Missed) {
	st.learn(m, func(c *missedChange) { c.bound = max(c.bound, m.Until) })
}

// inheritPlaces records what a readout repeats of dispatchers' words. The furthest counts, since its dispatcher has gone past
// the others without the change.
func (st *stamps) inheritPlaces(p wire.Places) {
	for _, m := range p.Begun {
		st.learn(m, func(c *missedChange) {
			if m.Until >= c.heard.at {
				c.heard = placing{m.Until, true}
			}
		})
	}
	for _, m := range p.Held {
		st.learn(m, func(c *missedChange) {
			if m.Until > c.heard.at {
				c.heard = placing{m.Until, false}
			}
		})
	}
}

// learn edits what is known of the change that m is about. If that is news, the orders are then applied again.
func (st *stamps) learn(m wire.Missed, edit func(*missedChange)) {
	all := st.missedMasks
	if m.Menu {
		all = st.missedMenus
	}
	c := all[m.Change]
	if edit(&c); c != all[m.Change] {
		all[m.Change], st.orders = c, model.Epoch{}
	}
}

// said lists the late changes that this dispatcher has begun, or else those that it holds back.
func (st *stamps) said(begun bool) []wire.Missed {
	return append(st.missedMenus.said(true, begun), st.missedMasks.said(false, begun)...)
}

// followed takes in any new orders, and returns the schedule that a fill follows.
func (l *lead) followed(t *tracker) *stamps {
	t.stamps.marks.add(mark{t.vote.BeamNs, t.vote.NextID})
	if epoch := l.node.orders.Epoch(); epoch != t.stamps.orders || t.stamps.lagging {
		t.stamps.orders = epoch
		if t.stamps.follow(&t.ordered.Schedule); t.stamps.lagging && !t.vote.Ended {
			t.stamps.late.Masks = nil // it is not yet known where they begin
		}
	}
	return &t.stamps
}

func (s *session) followed() *stamps { return s.lead.followed(s.fill) }

// mayStamp reports whether a dispatcher knows enough to fix more stamps. A readout can tell how late a change came to an
// earlier dispatcher, or to its own feed, only once it has that change itself.
func (l *lead) mayStamp(now time.Time, t *tracker) bool {
	return (t.stamps.fixedBlock > 0 || t.inherited == l.node.orders.Epoch()) && (len(t.ordered.Masks) < 2 || !l.awaitsUnmask(now, t))
}

func (st *stamps) follow(ordered *model.Schedule) {
	st.fixedBlock, st.fixedID = st.missedMenus.open(st.fixedBlock), st.missedMasks.open(st.fixedID)
	st.followMenus(ordered)
	st.followMasks(ordered.Masks)
}

func (st *stamps) followMenus(ordered *model.Schedule) {
	var due, menus steps[string]
	var earliest uint64
	st.missedMenus.forgetAfter(ordered.MenuChanges())
	for _, change := range ordered.Menus {
		earliest = max(earliest, st.missedMenus.place(change.Number, changeOrder{change.Menu, change.Due()}, change.FromBlock, earliest, st.fixedBlock))
		due, menus = append(due, step[string]{change.FromBlock, change.Menu}), append(menus, step[string]{earliest, change.Menu})
	}
	menus[0].from = 0 // control drops the changes whose blocks are all closed
	st.menus = st.menus.splice(st.fixedBlock, menus)
	st.late.Menus = st.menus.delays(due)
	for i, delay := range st.late.Menus {
		st.late.Menus[i].Change = ordered.Menus[delay.Change].Number
	}
}

// followMasks applies the ordered changes of mask. A change that would begin before the beam time of its command is
// moved to that time.
func (st *stamps) followMasks(changes []model.MaskChange) {
	var due, masks steps[parcel.Set]
	var earliest uint64
	st.missedMasks.forgetAfter(len(changes))
	st.floors, st.lagging = st.floors[:min(len(st.floors), len(changes))], false
	for i, change := range changes {
		floor, reached := st.marks.idAt(change.EarliestNs())
		if i < len(st.floors) {
			floor = st.floors[i]
		} else if st.lagging = st.lagging || !reached; !st.lagging {
			st.floors = append(st.floors, floor)
		}
		earliest = max(earliest, st.missedMasks.place(i+1, changeOrder{from: change.FromID}, change.Begins(), max(earliest, floor), st.fixedID))
		due, masks = append(due, step[parcel.Set]{change.Begins(), change.Boards}), append(masks, step[parcel.Set]{earliest, change.Boards})
	}
	st.masks = st.masks.splice(st.fixedID, masks)
	st.late.Masks = st.masks.delays(due)
}

// stamp is the menu, the mask and the readouts to skip for a slice that begins at first.
func (s *session) stamp(block, first uint64) dispatch.Stamp {
	n, st := s.lead.node, s.followed()
	s.fix(st)
	stamp := dispatch.Stamp{Menu: st.menus[st.menus.after(block)-1].value}
	stamp.Masked, stamp.Until = st.masks.at(first)
	stamp.Until = min(stamp.Until, s.announcedUntil(block, first))
	for _, later := range st.masks[st.masks.after(first):] {
		stamp.Cover = stamp.Cover.Union(later.value)
	}
	masks := !stamp.Masked.Empty()
	for i, unasked := range s.unasked {
		if p := &s.lead.peers[i]; p.excused && !p.givenUp && !model.AllMasked(n.Readouts[i], stamp.Masked.Union(stamp.Cover)) {
			stamp.Until = first // it has been unmasked since it was last judged, and is about to be waited for again
		} else if first >= unasked || masks && model.AllMasked(n.Readouts[i], stamp.Masked) {
			stamp.Skip = append(stamp.Skip, i)
		} else {
			stamp.Until = min(stamp.Until, unasked)
		}
	}
	return s.skipVoid(stamp, first)
}

// noteUnasked works out what each readout can be asked for: one that has ended or is
// given up on still serves what it has, as long as it answers. Slices that would wait in vain are taken back.
func (s *session) noteUnasked() {
	l, recall := s.lead, false
	for i := range s.unasked {
		f, unasked := &s.fill.readouts[i], uint64(never)
		switch {
		case l.skipped(i) && (!l.peers[i].givenUp && !l.peers[i].excused || l.silent(s.now, i)):
			unasked = 0
		case f.relays:
			unasked = s.fill.late.End
		case l.skipped(i) || f.Ended:
			unasked = f.NextID
		}
		recall = recall || unasked < min(s.unasked[i], max(s.fill.vote.NextID, s.keptUntil))
		s.unasked[i] = unasked
	}
	// Only here, since a spilled slice would lack a readout if this changed before or after what that is asked for.
	s.dispatcher.DeferFrom, s.dispatcher.DeferBacklog = s.hopefulFrom(s.now)
	if recall {
		s.orders = s.dispatcher.Recall(s.orders)
	}
}

// firstUnreleased is the lowest ID that may yet be given out.
func (t *tracker) firstUnreleased() uint64 {
	if len(t.vote.Boundaries) == 0 {
		return 0
	}
	if first := t.vote.Boundaries[0]; len(t.released) == 0 || t.released[0].First > first {
		return first
	}
	return t.released[0].End
}

// notNeeded reports whether no slice will ask a readout for anything, as things stand.
func (s *session) notNeeded(readout int) bool {
	if s.fill == nil {
		return model.AllMasked(s.lead.node.Readouts[readout], s.lead.node.orders.Masked)
	}
	first := s.fill.firstUnreleased()
	masked, until := s.followed().masks.at(first)
	return first >= s.unasked[readout] || until == never && model.AllMasked(s.lead.node.Readouts[readout], masked)
}

// neededMenus returns the menus that a slice may still be stamped with, and the texts of the newest.
func (s *session) neededMenus() map[string][]byte {
	boundaries, first := s.fill.vote.Boundaries, s.fill.firstUnreleased()
	open := uint64(max(sort.Search(len(boundaries), func(i int) bool { return boundaries[i] > first }), 1) - 1)
	menus, needed := s.followed().menus, map[string][]byte{}
	var budget model.MenuBudget
	for _, step := range slices.Backward(menus[menus.after(open)-1:]) {
		menu, _ := menus.at(step.from) // a step has no block if the next begins at the same one
		if _, listed := needed[menu]; listed {
			continue
		}
		text := s.setup.Menus[menu]
		if ordered, carried := s.lead.node.orders.Menus[menu]; carried {
			text = ordered.Text
		}
		if needed[menu] = []byte{}; text != nil && budget.Admits(text) {
			needed[menu] = text
		}
	}
	return needed
}
