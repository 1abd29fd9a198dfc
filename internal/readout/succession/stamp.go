package succession

import (
	"math"
	"slices"
	"sort"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/dispatch"
)

const never = math.MaxUint64

func (s *session) ordered() *api.OpenRun { return s.lead.node.ordered(s.run.id.Number) }

// stamp is the menu, the mask and the readouts to skip for a slice that begins at first.
func (s *session) stamp(block, first uint64) dispatch.Stamp {
	n := s.lead.node
	stamp := dispatch.Stamp{Menu: s.menuOf(block)}
	s.menus[block] = stamp.Menu // orders that come late take effect at the next boundary
	stamp.Levels = n.state.Orders.Menus[stamp.Menu].Levels
	stamp.Masked, stamp.Until = s.ordered().MaskAt(first)
	masks := !stamp.Masked.Empty()
	for i, unasked := range s.unasked {
		if first >= unasked || masks && api.AllMasked(n.Readouts[i], stamp.Masked) {
			stamp.Skip = append(stamp.Skip, i)
		} else {
			stamp.Until = min(stamp.Until, unasked)
		}
	}
	return stamp
}

// noteUnasked works out what each readout can be asked for: one that has ended or is
// given up on still serves what it has, as long as it answers. Slices that would wait in vain are taken back.
func (s *session) noteUnasked() {
	l, recall := s.lead, false
	for i := range s.unasked {
		f, unasked := &s.run.readouts[i], uint64(never)
		switch {
		case l.skipped(i) && (!l.peers[i].givenUp || l.silent(s.now, i)):
			unasked = 0
		case l.skipped(i) || f.Ended:
			unasked = f.NextID
		}
		recall = recall || unasked < min(s.unasked[i], s.run.vote.nextID)
		s.unasked[i] = unasked
	}
	if recall {
		s.orders = s.dispatcher.Recall(s.orders)
	}
}

// firstUnreleased is the lowest ID that may yet be given out.
func (s *session) firstUnreleased() uint64 {
	t := s.run
	if len(t.vote.boundaries) == 0 {
		return 0
	}
	if first := t.vote.boundaries[0]; len(t.released) == 0 || t.released[0].First > first {
		return first
	}
	return t.released[0].End
}

// notNeeded reports whether no slice will ask a readout for anything, as things stand.
func (s *session) notNeeded(readout int) bool {
	if s.run == nil {
		return api.AllMasked(s.lead.node.Readouts[readout], s.lead.node.state.Orders.Masked)
	}
	first := s.firstUnreleased()
	masked, until := s.ordered().MaskAt(first)
	return first >= s.unasked[readout] || until == never && api.AllMasked(s.lead.node.Readouts[readout], masked)
}

// menuOf is a block's menu. One that no builder could run gives way to the next that was ordered.
func (s *session) menuOf(block uint64) string {
	if menu, begun := s.menus[block]; begun && !s.dropped[menu] {
		return menu
	}
	changes := s.ordered().Menus
	at := s.ordered().MenuAt(block)
	for at < len(changes)-1 && s.dropped[changes[at].Menu] {
		at++
	}
	return changes[at].Menu
}

// neededMenus is the texts of the menus that a slice may yet be stamped with.
func (s *session) neededMenus() map[string][]byte {
	boundaries, first := s.run.vote.boundaries, s.firstUnreleased()
	open := uint64(max(sort.Search(len(boundaries), func(i int) bool { return boundaries[i] > first }), 1) - 1)
	changes, needed := s.ordered().Menus, map[string][]byte{}
	last := changes[len(changes)-1].Menu
	delete(s.dropped, last)
	need := func(menu string) {
		if menu != last && s.blocksAll(menu, last) {
			s.dropped[menu] = true
		}
		if text, ordered := s.lead.node.state.Orders.Menus[menu]; ordered {
			needed[menu] = text.Text
		} else {
			needed[menu] = s.setup.Menus[menu]
		}
		if s.dropped[menu] {
			delete(needed, menu)
		}
	}
	for block, menu := range s.menus {
		if block < open {
			delete(s.menus, block)
		} else {
			need(menu)
		}
	}
	for _, change := range changes[s.ordered().MenuAt(open):] {
		need(change.Menu)
	}
	return needed
}

// blocksAll reports whether an earlier menu helps to leave every builder without work. A builder
// works only if it can run all that are needed.
func (s *session) blocksAll(menu, last string) (blocks bool) {
	for _, b := range s.builders {
		var refused []string
		if obstacles := s.obstacles[b]; obstacles != nil {
			refused = obstacles.Menus
		}
		if slices.Contains(refused, menu) {
			blocks = true
		} else if !slices.Contains(refused, last) {
			return false
		}
	}
	return blocks
}
