package ledger

// This file tells from the ledger's records whether some stores can be stopped without putting any data out of reach.
// It reads no page, manifest or segment.
//
// Every file was on two racks when its record was written. So the stores of one rack can stop unless a store of another
// rack has lost a copy, or may have, and repair has not yet made up for that. In their own rack, only a disk that has
// come from another matters.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
)

// Obstacle is a reason not to stop some nodes.
type Obstacle struct {
	Reason string
	// Passing means that control is only finding out how things stand, which takes seconds.
	Passing bool
}

// StopObstacles says why some nodes cannot be stopped together with those that are drained, as far as the ledger
// knows. The answer relies on no store that has not called since asked, because such a store may have just died.
func (up *upkeep) StopObstacles(names []string, asked, now time.Time) []Obstacle {
	if up.now = now; !up.commits.Established() {
		if err := up.answers.staleError(); err != nil {
			return []Obstacle{{Reason: err.Error()}}
		} else if reason, _ := up.answers.Unchecked(); reason != "" {
			return []Obstacle{{Reason: reason}}
		}
		return []Obstacle{{"control has a new leader, which has yet to hear from the stores", true}}
	}
	chosen, _ := up.members.named(names)
	var stopping []*store
	for _, m := range chosen {
		if st := m.store; st != nil && st.live && !st.Emptied {
			stopping = append(stopping, st)
		}
	}
	if len(stopping) == 0 {
		return nil
	}
	rack := stopping[0].Node.Rack
	var others, alsoStopping []*store
	for _, st := range up.members.stores {
		switch {
		case st.Node.Rack == rack:
		case slices.Contains(stopping, st) || st.Drain.InForce() && (st.excused || st.live && !st.Emptied):
			alsoStopping = append(alsoStopping, st)
		default:
			others = append(others, st)
		}
	}
	if len(alsoStopping) > 0 {
		return []Obstacle{{Reason: fmt.Sprintf("stores in two racks would be down, and some segments have both their copies there: %s is in rack %d, and %s in another "+
			"(which may be drained already); take one rack at a time", stopping[0].Node.Name(), rack, someStores(alsoStopping))}}
	}
	return slices.Concat(lastCopiesOn(stopping), up.uncheckedAmong(others, asked), up.movedInto(rack))
}

// movedInto names the stores that have brought copies from another rack, for which no ordinary record shows where the
// second copy is. It may be in this rack too.
func (up *upkeep) movedInto(rack int) []Obstacle {
	moved := map[int]bool{}
	for _, p := range up.pages.list {
		for i := 0; p.movedHolder && !p.destroyed && i < len(p.Holders); i++ {
			if int(p.Holders[i].Rack) != rack {
				moved[int(p.Holders[i].Store)] = true
			}
		}
	}
	for _, v := range up.volumes.due {
		for index, held := range v.Holdings {
			if held.Rack != rack && (v.manifest != nil || !up.segments.byID[v.Manifest].Gone) {
				moved[index] = true
			}
		}
	}
	stores := slices.DeleteFunc(slices.Clone(up.members.stores), func(st *store) bool {
		unswept := st.live && st.MovedAt != (mirrorwire.Position{}) && slices.Contains(up.head.Unswept, st.Node.Index)
		return st.Node.Rack != rack || !moved[st.Node.Index] && !unswept
	})
	if len(stores) == 0 {
		return nil
	}
	return []Obstacle{{Reason: fmt.Sprintf("some segments may have both their copies in rack %d since the move of %s; wait for the repair", rack, someStores(stores))}}
}

// lastCopiesOn looks at the segments that have ordinary records.
func lastCopiesOn(stopping []*store) (obstacles []Obstacle) {
	elsewhere := func(c replica) bool { return c.sound() && c.store.Node.Rack != stopping[0].Node.Rack }
	count := 0
	var holders []*store
	for _, st := range stopping {
		before := count
		for s := range st.held {
			if s.offer == nil && !s.Gone && !slices.ContainsFunc(s.copies, elsewhere) {
				count++
			}
		}
		if count > before {
			holders = append(holders, st)
		}
	}
	if count == 0 {
		return nil
	}
	return []Obstacle{{Reason: fmt.Sprintf("the only readable copy of %s is on %s; wait for the repair", english.Plural(count, "segment", ""), someStores(holders))}}
}

// uncheckedAmong covers the data that has no ordinary record: unclaimed results, paged segments and filed archives. It
// names the stores of other racks whose copies of such data cannot be relied on.
func (up *upkeep) uncheckedAmong(others []*store, asked time.Time) (obstacles []Obstacle) {
	lacking, unconfirmed := up.doubtsAboutIndexes()
	var lost, unchecked, unheard []*store
	for _, st := range others {
		switch {
		case lacking[st] || (!st.live || st.faulty) && st.paged > 0:
			lost = append(lost, st)
		case up.allClear.unheard(st) && slices.Contains(up.head.Unswept, st.Node.Index):
			unheard = append(unheard, st)
		case unconfirmed[st] || st.live && (!st.inventoried || st.heard.Before(asked)) || slices.Contains(up.head.Unswept, st.Node.Index):
			unchecked = append(unchecked, st)
		}
	}
	note := func(stores []*store, passing bool, format string) {
		if len(stores) > 0 {
			obstacles = append(obstacles, Obstacle{fmt.Sprintf(format, someStores(stores)), passing})
		}
	}
	note(lost, false, "repair has yet to replace older copies that were on %s; wait for it")
	note(unheard, true, "farm nodes may still be writing to %s, which control cannot hear")
	note(unchecked, true, "control has yet to check the copies on %s")
	return obstacles
}

// doubtsAboutIndexes returns the stores that lack copies which a page or manifest lists on them, and those that have yet
// to confirm a page.
func (up *upkeep) doubtsAboutIndexes() (lacking, unconfirmed map[*store]bool) {
	lacking, unconfirmed = map[*store]bool{}, map[*store]bool{}
	for _, p := range up.pages.list {
		if p.destroyed {
			continue
		}
		for st := range p.checks {
			if c := p.openCheck(st); c != nil {
				lacking[st] = lacking[st] || len(c.missing)+len(c.damaged) > 0
				unconfirmed[st] = unconfirmed[st] || c.unconfirmed
			}
		}
		for i := 0; p.movedHolder && i < len(p.Holders); i++ {
			st := up.members.storeAt(int(p.Holders[i].Store))
			lacking[st] = lacking[st] || int(p.Holders[i].Rack) != st.Node.Rack
		}
	}
	for _, v := range up.volumes.due {
		if v.manifest == nil && up.segments.byID[v.Manifest].Gone {
			continue // no wait would help
		}
		for index, held := range v.Holdings {
			st := up.members.storeAt(index)
			_, doubted := v.doubts[st]
			unconfirmed[st] = unconfirmed[st] || doubted
			lacking[st] = lacking[st] || !st.live || st.faulty || held.Rack != st.Node.Rack
		}
	}
	return lacking, unconfirmed
}

// someStores names the first few of some stores.
func someStores(stores []*store) string {
	const shown = 6
	text := strings.Join(namesOf(stores[:min(len(stores), shown)]), ", ")
	if len(stores) > shown {
		text += fmt.Sprintf(" and %d more", len(stores)-shown)
	}
	return text
}

// BufferWithout returns the buffer as the builders would find it without some stores, and without the drained ones.
func (up *upkeep) BufferWithout(names []string) model.Buffer {
	return up.members.bufferOf(func(st *store) bool {
		return st.takesWrites() && !st.Drain.InForce() && !slices.Contains(names, st.Node.Name())
	})
}

// ReadoutsHoldEvents reports whether some fill has events of which the readouts may have the only copy.
func (up *upkeep) ReadoutsHoldEvents() bool {
	return slices.ContainsFunc(up.fills.list, func(f *fill) bool { return !f.final() || !f.claimed.Covers(f.span()) })
}
