package host

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/dispatch/boardwatch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// session runs a dispatch.Dispatcher for one fill. It begins before the fill, so that
// builders are connected in time. Its connections end with it, so a result of
// another session's attempt counts only by way of a handover.
type session struct {
	lead       *lead
	number     uint64
	fill       *tracker // nil until there is one
	now        time.Time
	dispatcher *dispatch.Dispatcher
	builders   []*dispatch.Builder
	obstacles  map[*dispatch.Builder]*wire.Obstacles // of each builder; nil until it has said
	said       int                                   // how many have
	reaching   []int                                 // by readout: how many of those can reach it
	names      map[*dispatch.Builder]string
	joined     map[string]int // how many of the builders have each name
	spoke      map[*dispatch.Builder]time.Time
	own        *dispatch.Builder // that of the hosting node itself, or nil
	spoken     time.Time         // when any other builder last spoke
	setup      *wire.Setup
	orders     []dispatch.Order
	dated      bool   // the dispatcher knows when the oldest events in memory came
	recalled   uint64 // the fill's leastRecalled when it was dated
	// unasked holds, for each readout, the first ID that it cannot be asked for.
	unasked []uint64
	boards  boardwatch.Watch
	// unheardServed has the readouts that do not answer this dispatcher, each with the time when a slice was last built with it.
	unheardServed map[int]time.Time

	roll       rollCall
	keptUntil  uint64      // the end of the adopted attempts' IDs, which the marks may not have reached
	keptStamps []wire.Kept // the slices that have been handed over, until the stamps have been fitted to them
}

func newSession(l *lead) *session {
	n := l.node
	n.sessions++
	s := &session{
		lead: l, number: n.Boot + n.sessions, setup: &wire.Setup{}, unasked: slices.Repeat([]uint64{never}, len(n.Readouts)),
		obstacles: map[*dispatch.Builder]*wire.Obstacles{}, reaching: make([]int, len(n.Readouts)),
		names: map[*dispatch.Builder]string{}, joined: map[string]int{}, spoke: map[*dispatch.Builder]time.Time{}, unheardServed: map[int]time.Time{},
	}
	config := n.Dispatch
	config.Stamp = s.stamp
	s.dispatcher = dispatch.New(config)
	return s
}

func (s *session) end() {
	for _, b := range s.builders {
		s.send(Message{Order: dispatch.Order{To: b}, Close: true})
	}
}

// givenUp is the IDs of a fill that are named as dead time, and not yet recorded.
func (s *session) givenUp(t *tracker) ids.Set {
	if t != s.fill {
		return nil
	}
	return s.dispatcher.GivenUp()
}

// beamTime is the dispatcher's clock.
func (s *session) beamTime(now time.Time) time.Duration {
	if s.now = now; s.fill == nil {
		return 0
	}
	return now.Sub(s.fill.start)
}

// follow tells the dispatcher how far the beam has got.
func (s *session) follow(now time.Time, fill *tracker) {
	s.fill = fill
	at, d := s.beamTime(now), s.dispatcher
	if fill != nil {
		d.Release(at, fill.released)
		s.doubtForgotten()
		s.dateOldest(at)
		d.Mark(min(at, time.Duration(fill.vote.BeamNs)), fill.vote.NextID, fill.vote.Boundaries[d.Blocks():], fill.vote.Ended)
		s.noteUnasked()
		s.withholdUnfed()
		d.OnlySpilled = s.onlySpilled()
	}
	s.revise()
	s.assign(now)
}

// onlySpilled reports whether the fill's beam is over, and every readout that is waited for has spilled what it holds.
func (s *session) onlySpilled() bool {
	t := s.fill
	if !t.ordered.Stop && !t.vote.Ended {
		return false
	}
	for i := range t.readouts {
		if f := &t.readouts[i]; !f.Mute && !s.lead.skipped(i) && f.Load.Age > 0 {
			return false
		}
	}
	return true
}

// dateOldest tells a dispatcher that starts in the middle of a fill when the oldest events in the readouts' memory came.
// It would otherwise date them from the fill's start, and treat the live beam as backlog.
func (s *session) dateOldest(at time.Duration) {
	v := &s.fill.vote
	if s.dated || len(v.Boundaries) == 0 {
		return
	}
	var fronts []*follower // the readouts have heard of releases at different times, so each gives another point
	for i := range s.fill.readouts {
		if f := &s.fill.readouts[i]; f.NextID > 0 && f.Counts() && !s.lead.behind(s.fill, i) && f.Load.Oldest <= v.NextID {
			fronts, s.dated = append(fronts, f), true
		}
	}
	slices.SortStableFunc(fronts, func(a, b *follower) int { return cmp.Compare(a.Load.Oldest, b.Load.Oldest) })
	var came time.Duration
	for _, f := range fronts {
		came = max(came, min(at-f.Load.Age, time.Duration(min(f.BeamNs, v.BeamNs))))
		s.dispatcher.Mark(came, f.Load.Oldest, v.Boundaries[s.dispatcher.Blocks():], false)
	}
}

// assign sends every order that has become due.
func (s *session) assign(now time.Time) {
	if s.fill != nil && !s.callsRoll(now) && s.lead.allKnowOfEnd(s.fill) && s.lead.mayStamp(now, s.fill) {
		s.lead.postponeUnmasks(now, s.fill)
		s.fixKeptStamps()
		s.orders = s.dispatcher.Assign(s.beamTime(now), s.orders)
	}
	for _, o := range s.orders {
		s.send(Message{Order: o})
	}
	s.orders = s.orders[:0]
}

// tick runs the dispatcher's timers.
func (s *session) tick(now time.Time) {
	n, d, at := s.lead.node, s.dispatcher, s.beamTime(now)
	if s.fill == nil {
		return
	}
	s.fill.release(d.Released())
	for i := range s.fill.readouts {
		load := s.fill.readouts[i].Load
		if s.lead.unsure || s.lead.skipped(i) || s.lead.silent(now, i) || !s.fill.readouts[i].Counts() { // no event needs what it holds
			load = dispatch.Load{}
		}
		d.Load(at, i, load)
	}
	d.LookAhead = s.suspectsBoards()
	s.orders = d.Tick(at, s.orders)
	n.out.CallAll = d.ReleaseOverdue(at) || n.out.CallAll
	s.assign(now)
}

// hopefulFrom returns the ID from which spilled events wait for readouts, if any do. Such a readout still serves what it has
// while it answers, and its place can follow its feeder to another machine only once that is built.
func (s *session) hopefulFrom(now time.Time) (from uint64, waits bool) {
	from = never
	for i, unasked := range s.unasked {
		if s.lead.hopeful(now, s.fill, i) {
			from, waits = min(from, unasked), true
		}
	}
	return from, waits
}

// suspectsBoards reports whether a board was sick in slices that are well behind the beam. A farm that is short could take
// many seconds to find out whether it still is, and every event until its mask would be incomplete.
func (s *session) suspectsBoards() bool {
	next, behind := s.fill.vote.NextID, uint64(s.fill.rate.perS*s.lead.node.Dispatch.Timing.Park.Seconds())
	return !s.fill.ordered.Stop && s.boards.Suspects(next-min(behind, next))
}

// revise sends the builders a new Setup, ahead of any slice that depends on it.
func (s *session) revise() {
	orders := &s.lead.node.orders
	setup := wire.Setup{Session: s.number, Stores: orders.Stores, Ledger: orders.Ledger, Epoch: orders.Epoch(), Moved: orders.Moved}
	if s.fill != nil {
		setup.Fill, setup.Menus, setup.Cabling = s.fill.id.Number, s.neededMenus(), s.fill.ordered.Detector.Cabling
	}
	if setup.Keeps = s.lead.node.keeps; setup.Keeps && s.fill != nil {
		setup.StartNs = s.fill.id.StartNs
	}
	for i := range s.unasked {
		if s.lead.skipped(i) || s.notNeeded(i) {
			setup.Skipped = append(setup.Skipped, i)
		}
	}
	setup.Watched = s.lead.watched(s.fill)
	old := s.setup
	sameKey := func(_, _ []byte) bool { return true }
	if setup.Session == old.Session && setup.Fill == old.Fill && setup.Keeps == old.Keeps && setup.Watched == old.Watched && maps.EqualFunc(setup.Menus, old.Menus, sameKey) &&
		setup.Ledger == old.Ledger && slices.Equal(setup.Stores, old.Stores) && slices.Equal(setup.Moved, old.Moved) && slices.Equal(setup.Skipped, old.Skipped) {
		return
	}
	s.setup = new(setup)
	for _, b := range s.builders {
		s.send(Message{Order: dispatch.Order{To: b}, Setup: s.setup})
	}
}

// pressed reports whether the oldest events in most readouts' memories have used up a quarter of their time.
func (s *session) pressed() bool {
	old := 0
	for i := 0; s.fill != nil && i < len(s.fill.readouts); i++ {
		if s.fill.readouts[i].Load.Age > s.lead.node.Dispatch.Timing.Park {
			old++
		}
	}
	return 2*old > len(s.unasked)
}
