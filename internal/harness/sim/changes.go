package sim

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// This file checks that a command never acts in the past, never flips back, is recorded as it happened, and holds back no stop.

const (
	// mostSkew is more than the machines' clocks differ by.
	mostSkew = 100 * time.Millisecond
	// stopWithin allows for a new leader's wait for silent stores, for stalled mirrors, the notice of a stop, and the rest of a block.
	stopWithin = ledger.SilentAfter + 7*time.Second
)

// move says that some of a run's backlog may be decided under a menu.
type move struct {
	run ids.Run
	to  string
}

// stamp is the part of a setting that commands choose.
type stamp struct {
	menu   string
	masked parcel.Set
}

func (s stamp) String() string { return fmt.Sprint(s.menu, s.masked) }

type sessionEvent struct {
	session uint64
	nodeapi.EventRef
}

func (c *checker) notPast(what string, begins time.Time, given time.Duration) {
	if early := epoch.Add(given).Sub(begins); early > mostSkew && !c.w.stepLooksLikeLag(begins) {
		c.w.failf("in the past: %s begins %v before its command", what, early)
	}
}

// menuOrdered records control's orders just after a change of menu.
func (c *checker) menuOrdered(orders *model.Orders) {
	for _, fill := range orders.Open {
		change := fill.Menus[len(fill.Menus)-1]
		if fill.StopAt == 0 || change.FromBlock < fill.StopAt || c.w.seen["clock stepped"] == 0 { // a later block has no event of the stopped run
			c.notPast("menu "+change.Menu, fill.Start.Add(time.Duration(change.FromBlock)*fill.Block), c.w.now)
		}
		c.watchChange(&fill, menuChange, change.Number, time.Duration(change.FromBlock)*fill.Block)
	}
}

// maskOrdered records control's orders just after a change of mask.
func (c *checker) maskOrdered(orders *model.Orders) {
	for _, fill := range orders.Open {
		from := fill.Masks[len(fill.Masks)-1].FromID
		if !fill.Stop && !c.w.isDark(fill.Number) { // or the IDs may have ended
			c.notPast("a mask", fill.Start.Add(time.Duration(c.schedule.TimeOf(from+1))), c.w.now)
		}
		c.watchChange(&fill, maskChange, len(fill.Masks), time.Duration(c.schedule.TimeOf(from)))
	}
}

// stamped checks that one dispatcher gives an event one mask, however often it gives it out.
func (c *checker) stamped(s *parcel.Sheet, session uint64) {
	if !slices.Contains(c.sessions[s.Fill], session) {
		c.sessions[s.Fill] = append(c.sessions[s.Fill], session)
	}
	c.eachEvent(s, func(id uint64, _ parcel.Verdict, _ *history) {
		at := sessionEvent{session, nodeapi.EventRef{Fill: s.Fill, ID: id}}
		if before, known := c.masksGiven[at]; s.Covered {
			return
		} else if known && before != s.Masked {
			c.w.failf("flips back: one dispatcher gave event %d of run %d the masks %v and %v", id, s.Fill, before, s.Masked)
		}
		c.masksGiven[at] = s.Masked
	})
}

// followed checks a drained fill's decisions against its record and its commands. Its setting must change no more often than
// was ordered. A late change whose place no readout has told a successor excuses the flips of its own kind.
func (c *checker) followed(fill model.RunInfo) {
	lone := len(c.sessions[fill.Fill]) == 1 || c.w.scripted
	if c.w.punctual && slices.ContainsFunc(fill.Masks, func(m model.MaskChange) bool { return m.BeganID != 0 }) {
		c.w.failf("late: run %d has the masks %+v", fill.Number, fill.Masks)
	}
	var spells []stamp
	for id := fill.IDs.First; id < fill.IDs.End; id++ {
		e := c.event(fill.Fill, id)
		if c.checkReported(fill.Fill, id, e); !e.decided || e.lost == allLost {
			continue
		}
		c.maskOnRecord(fill, id, e.setting.Masked)
		if slices.Contains(e.covered, e.setting.Masked) {
			continue
		}
		if now := (stamp{stageOneOf(e.setting.Menu), e.setting.Masked}); len(spells) == 0 || spells[len(spells)-1] != now {
			spells = append(spells, now)
		}
		c.moveOrdered(fill.Fill, id, e.setting.Menu)
	}
	excused := c.w.forgetsLateChanges || c.w.quorum.tampered // an old ledger's stop comes with its old schedule
	if changes := len(c.changes[fill.Fill]); len(spells) > changes+1 && (lone || !c.latenessExplains(fill.Fill, spells)) && !excused {
		c.w.failf("flips back: run %d had %d changes of menu or mask, and its events have in turn %v", fill.Number, changes, spells)
	} else if len(spells) > changes+1 {
		c.w.seen["late order and a second dispatcher"]++
	}
}

// maskOnRecord checks that the runs' record gives an event exactly the mask of its decision, whatever faults there were.
func (c *checker) maskOnRecord(fill model.RunInfo, id uint64, masked parcel.Set) {
	recorded := maskAt(fill.Masks, id)
	for _, exception := range fill.MaskExceptions {
		if exception.IDs.Has(id) {
			recorded = exception.Boards
		}
	}
	if recorded != masked {
		c.w.failf("not as recorded: event %d of run %d has the mask %v, and the record says %v: %+v, except %v", id, fill.Number, masked, recorded, fill.Masks, fill.MaskExceptions)
	}
	stillToCome := func(m model.MaskChange) bool { return m.Begins() > id }
	if masked != maskAt(fill.Masks, id) && !slices.ContainsFunc(fill.Masks, stillToCome) && !slices.ContainsFunc(c.masks[fill.Fill], stillToCome) {
		c.w.failf("flips back: event %d of run %d has the mask %v after the last change has begun: %+v", id, fill.Number, masked, fill.Masks)
	}
}

func maskAt(changes []model.MaskChange, id uint64) (masked parcel.Set) {
	for _, change := range changes {
		if change.Begins() <= id {
			masked = change.Boards
		}
	}
	return masked
}

// moveOrdered checks that an event has moved to another menu only if its own run's backlog was to. The move of
// a run includes the late runs that follow it with no other run between, and a tail that has taken some of its blocks.
func (c *checker) moveOrdered(fill ids.Fill, id uint64, menu string) {
	if !isMoved(menu) {
		return
	}
	c.w.seen["moved event"]++
	ordered, movedUntil := false, int64(0) // the beam time at which the last moved run was to end
	if !slices.ContainsFunc(c.told, func(r model.RunInfo) bool {
		if r.Fill != fill {
			return false
		}
		if ordered && !r.Late {
			movedUntil = r.OffsetNs
		}
		ordered = r.Late && (ordered || r.OffsetNs < movedUntil) || c.moves[move{r.Number, conditions.Base(menu)}]
		return ordered && r.IDs.Has(id)
	}) {
		c.w.failf("wrong move: event %d of fill %d is decided under %s, and the moves were %v", id, fill, menu, c.moves)
	}
}
