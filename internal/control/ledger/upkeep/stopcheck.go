package upkeep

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
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Obstacle is a reason not to stop some nodes.
type Obstacle struct {
	Reason string
	// Passing means that control is only finding out how things stand, which takes seconds.
	Passing bool
}

// StopObstacles says why some nodes cannot be stopped together with those that are drained, as far as the ledger
// knows. The answer relies on no store that has not called since asked, because such a store may have just died.
func (up *Upkeep) StopObstacles(names []string, asked, now time.Time) []Obstacle {
	if up.Now = now; !up.commits.Established() {
		if err := up.answers.StaleError(); err != nil {
			return []Obstacle{{Reason: err.Error()}}
		} else if reason, _ := up.answers.Unchecked(); reason != "" {
			return []Obstacle{{Reason: reason}}
		}
		return []Obstacle{{"control has a new leader, which has yet to hear from the stores", true}}
	}
	chosen, _ := up.members.Named(names)
	var stopping []*tracker.Store
	for _, m := range chosen {
		if st := m.Store; st != nil && st.Live && !st.Emptied {
			stopping = append(stopping, st)
		}
	}
	if len(stopping) == 0 {
		return nil
	}
	rack := stopping[0].Node.Rack
	var others, alsoStopping []*tracker.Store
	for _, st := range up.members.Stores {
		switch {
		case st.Node.Rack == rack:
		case slices.Contains(stopping, st) || st.Drain.InForce() && (st.Excused || st.Live && !st.Emptied):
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
func (up *Upkeep) movedInto(rack int) []Obstacle {
	moved := map[int]bool{}
	for _, p := range up.pages.List {
		for i := 0; p.MovedHolder && !p.Destroyed && i < len(p.Holders); i++ {
			if int(p.Holders[i].Rack) != rack {
				moved[int(p.Holders[i].Store)] = true
			}
		}
	}
	for _, v := range up.volumes.Due {
		for index, held := range v.Holdings {
			if held.Rack != rack && (v.Content != nil || !up.segments.ByID[v.Manifest].Gone) {
				moved[index] = true
			}
		}
	}
	stores := slices.DeleteFunc(slices.Clone(up.members.Stores), func(st *tracker.Store) bool {
		unswept := st.Live && st.MovedAt != (mirrorwire.Position{}) && slices.Contains(up.Head.Unswept, st.Node.Index)
		return st.Node.Rack != rack || !moved[st.Node.Index] && !unswept
	})
	if len(stores) == 0 {
		return nil
	}
	return []Obstacle{{Reason: fmt.Sprintf("some segments may have both their copies in rack %d since the move of %s; wait for the repair", rack, someStores(stores))}}
}

// lastCopiesOn looks at the segments that have ordinary records.
func lastCopiesOn(stopping []*tracker.Store) (obstacles []Obstacle) {
	elsewhere := func(c tracker.Copy) bool { return c.Sound() && c.Store.Node.Rack != stopping[0].Node.Rack }
	count := 0
	var holders []*tracker.Store
	for _, st := range stopping {
		before := count
		for s := range st.Held {
			if s.Offer == nil && !s.Gone && !slices.ContainsFunc(s.Copies, elsewhere) {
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
func (up *Upkeep) uncheckedAmong(others []*tracker.Store, asked time.Time) (obstacles []Obstacle) {
	lacking, unconfirmed := up.doubtsAboutIndexes()
	var lost, unchecked, unheard []*tracker.Store
	for _, st := range others {
		switch {
		case lacking[st] || (!st.Live || st.Faulty) && st.Paged > 0:
			lost = append(lost, st)
		case up.allClear.unheard(st) && slices.Contains(up.Head.Unswept, st.Node.Index):
			unheard = append(unheard, st)
		case unconfirmed[st] || st.Live && (!st.Inventoried || st.Heard.Before(asked)) || slices.Contains(up.Head.Unswept, st.Node.Index):
			unchecked = append(unchecked, st)
		}
	}
	note := func(stores []*tracker.Store, passing bool, format string) {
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
func (up *Upkeep) doubtsAboutIndexes() (lacking, unconfirmed map[*tracker.Store]bool) {
	lacking, unconfirmed = map[*tracker.Store]bool{}, map[*tracker.Store]bool{}
	for _, p := range up.pages.List {
		if p.Destroyed {
			continue
		}
		for st := range p.Checks {
			if c := p.OpenCheck(st); c != nil {
				lacking[st] = lacking[st] || len(c.Missing)+len(c.Damaged) > 0
				unconfirmed[st] = unconfirmed[st] || c.Unconfirmed
			}
		}
		for i := 0; p.MovedHolder && i < len(p.Holders); i++ {
			st := up.members.StoreAt(int(p.Holders[i].Store))
			lacking[st] = lacking[st] || int(p.Holders[i].Rack) != st.Node.Rack
		}
	}
	for _, v := range up.volumes.Due {
		if v.Content == nil && up.segments.ByID[v.Manifest].Gone {
			continue // no wait would help
		}
		for index, held := range v.Holdings {
			st := up.members.StoreAt(index)
			_, doubted := v.Doubts[st]
			unconfirmed[st] = unconfirmed[st] || doubted
			lacking[st] = lacking[st] || !st.Live || st.Faulty || held.Rack != st.Node.Rack
		}
	}
	return lacking, unconfirmed
}

// someStores names the first few of some stores.
func someStores(stores []*tracker.Store) string {
	const shown = 6
	text := strings.Join(tracker.NamesOf(stores[:min(len(stores), shown)]), ", ")
	if len(stores) > shown {
		text += fmt.Sprintf(" and %d more", len(stores)-shown)
	}
	return text
}

// BufferWithout returns the buffer as the builders would find it without some stores, and without the drained ones.
func (up *Upkeep) BufferWithout(names []string) model.Buffer {
	return up.members.BufferOf(func(st *tracker.Store) bool {
		return st.TakesWrites() && !st.Drain.InForce() && !slices.Contains(names, st.Node.Name())
	})
}

// HoldsUnmaskedEvents reports whether a readout may have the only fragments of events that come before the mask of all its
// boards. Those events would be decided without its boards if it stopped.
func (up *Upkeep) HoldsUnmaskedEvents(readout site.Node) bool {
	return slices.ContainsFunc(up.fills.List, func(f *timeline.Fill) bool {
		seen := ids.Of(f.Span(), f.Claimed.Span()).Span()
		if !f.Ended {
			seen.End = max(seen.End, f.Front.NextID)
		}
		for _, change := range slices.Backward(f.Schedule.Masks) {
			if !model.AllMasked(readout, change.Boards) {
				break
			}
			seen.End = min(seen.End, change.Begins())
		}
		return seen.First < seen.End && !f.Claimed.Covers(seen)
	})
}

// ReadoutsHoldEvents reports whether some fill has events of which the readouts may have the only copy.
func (up *Upkeep) ReadoutsHoldEvents() bool {
	return slices.ContainsFunc(up.fills.List, func(f *timeline.Fill) bool { return !f.Final() || !f.Claimed.Covers(f.Span()) })
}
