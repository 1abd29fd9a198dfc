package succession

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/dispatch"
)

// Output is what a Node wants sent.
type Output struct {
	// Messages are for builders, in order.
	Messages []Message
	// CallAll means that there is news for the other readouts, or a question.
	CallAll bool
	// Counts is of events of Run.
	dispatch.Counts
	Run uint32
	// Reopen, unless nil, asks for a run to be taken afresh, as on a spare, if its head is still there.
	Reopen *WrongHead
}

// WrongHead is where a readout's marks have stopped, after its event counter ran ahead.
type WrongHead struct {
	Run    uint32
	NextID uint64
}

// Message is a Setup, or else the end of the connection, or else an Order.
type Message struct {
	dispatch.Order
	Setup *wire.Setup
	Close bool
}

// Output returns what has become due since it was last called. It is valid until the next call of any method.
func (n *Node) Output() Output {
	out := n.out
	if n.lead != nil && n.lead.session.run != nil {
		s := n.lead.session
		out.Run, out.Counts, s.dispatcher.Counts = s.run.id.Number, s.dispatcher.Counts, dispatch.Counts{}
	}
	if out.CallAll && n.lead != nil {
		n.lead.news++
	}
	n.out = Output{Messages: out.Messages[:0]}
	return out
}

// session runs a dispatch.Dispatcher for one run. It begins before the run, so that
// builders are connected in time. Its connections end with it, so no result can be
// taken for an attempt of another session.
type session struct {
	lead       *lead
	number     uint64
	run        *tracker // nil until there is one
	now        time.Time
	dispatcher *dispatch.Dispatcher
	builders   []*dispatch.Builder
	obstacles  map[*dispatch.Builder]*wire.Obstacles // of each builder; nil until it has said
	said       int                                   // how many have
	reaching   []int                                 // by readout: how many of those can reach it
	setup      *wire.Setup
	orders     []dispatch.Order
	// menus is the menu of each block that has begun to be given out and is not all released.
	menus map[uint64]string
	// dropped is the menus that no builder could run, and that control has since replaced.
	dropped map[string]bool
	// unasked is, by readout, the first ID that it cannot be asked for.
	unasked []uint64
}

func newSession(l *lead) *session {
	n := l.node
	n.sessions++
	s := &session{
		lead: l, number: n.Boot + n.sessions, setup: &wire.Setup{}, unasked: slices.Repeat([]uint64{never}, len(n.Readouts)),
		obstacles: map[*dispatch.Builder]*wire.Obstacles{}, reaching: make([]int, len(n.Readouts)),
		menus: map[uint64]string{}, dropped: map[string]bool{},
	}
	config := n.Dispatch
	config.Stamp = s.stamp
	s.dispatcher = dispatch.New(config)
	return s
}

func (s *session) send(m Message) { s.lead.node.out.Messages = append(s.lead.node.out.Messages, m) }

func (s *session) end() {
	for _, b := range s.builders {
		s.send(Message{Order: dispatch.Order{To: b}, Close: true})
	}
}

// givenUp is the IDs of a run that are named as dead time, and not yet recorded.
func (s *session) givenUp(t *tracker) ids.Set {
	if t != s.run {
		return nil
	}
	return s.dispatcher.GivenUp()
}

// beamTime is the dispatcher's clock.
func (s *session) beamTime(now time.Time) time.Duration {
	if s.now = now; s.run == nil {
		return 0
	}
	return now.Sub(s.run.start)
}

// follow tells the dispatcher how far the beam has got.
func (s *session) follow(now time.Time, run *tracker) {
	s.run = run
	at, d := s.beamTime(now), s.dispatcher
	if run != nil {
		d.Release(at, run.released)
		d.Mark(min(at, time.Duration(run.vote.beamNs)), run.vote.nextID, run.vote.boundaries[d.Blocks():], run.vote.ended)
		s.noteUnasked()
	}
	s.revise()
	s.assign(now)
}

// assign sends every order that has become due.
func (s *session) assign(now time.Time) {
	if s.run != nil {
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
	if s.run == nil {
		return
	}
	s.run.release(d.Released())
	outnumbered := s.lead.outnumbered(now, s.run)
	for i := range s.run.readouts {
		load := s.run.readouts[i].Load
		if outnumbered || s.lead.skipped(i) || s.lead.silent(now, i) || s.run.readouts[i].outvoted { // what it holds is of other collisions
			load = dispatch.Load{}
		}
		d.Load(at, i, load)
	}
	d.DeferBacklog = s.lead.hopeful(now, s.run)
	if d.NextRun = nil; s.run != s.lead.runs[len(s.lead.runs)-1] {
		spill, memory := s.lead.fills(now, s.lead.runs[len(s.lead.runs)-1:])
		d.NextRun = &dispatch.Load{SpillFill: spill, MemoryFill: memory}
	}
	s.orders = d.Tick(at, s.orders)
	n.out.CallAll = d.ReleaseOverdue(at) || n.out.CallAll
	s.assign(now)
}

// revise sends the builders a new Setup, ahead of any slice that depends on it.
func (s *session) revise() {
	orders := &s.lead.node.state.Orders
	setup := wire.Setup{Session: s.number, Stores: orders.Stores, Moved: orders.Moved}
	if s.run != nil {
		setup.Run, setup.Menus = s.run.id.Number, s.neededMenus()
		if run := s.lead.node.state.run(setup.Run); run != nil {
			setup.Cabling = run.Detector.Cabling
		}
	}
	for i := range s.unasked {
		if s.lead.skipped(i) || s.notNeeded(i) {
			setup.Skipped = append(setup.Skipped, i)
		}
	}
	old := s.setup
	sameKey := func(_, _ []byte) bool { return true }
	if setup.Session == old.Session && setup.Run == old.Run && maps.EqualFunc(setup.Menus, old.Menus, sameKey) &&
		slices.Equal(setup.Stores, old.Stores) && slices.Equal(setup.Moved, old.Moved) && slices.Equal(setup.Skipped, old.Skipped) {
		return
	}
	s.setup = new(setup)
	for _, b := range s.builders {
		s.send(Message{Order: dispatch.Order{To: b}, Setup: s.setup})
	}
}

// Join adds a builder. It returns nil unless this readout dispatches.
func (n *Node) Join(now time.Time, name string, sliceBytes int) *dispatch.Builder {
	if n.lead == nil {
		return nil
	}
	s := n.lead.session
	if len(s.builders) == 0 {
		n.lead.rejoined(now)
	}
	s.revise()
	b := s.dispatcher.Join(name, sliceBytes)
	s.builders, s.obstacles[b] = append(s.builders, b), nil
	s.send(Message{Order: dispatch.Order{To: b}, Setup: s.setup})
	return b
}

// sessionOf is the session that a builder belongs to, or nil if that has ended.
func (n *Node) sessionOf(b *dispatch.Builder) *session {
	if n.lead != nil {
		if _, joined := n.lead.session.obstacles[b]; joined {
			return n.lead.session
		}
	}
	return nil
}

// Report takes a builder's report.
func (n *Node) Report(now time.Time, b *dispatch.Builder, report wire.Report) {
	if s := n.sessionOf(b); s != nil {
		s.dispatcher.Report(s.beamTime(now), b, report)
		s.assign(now)
	}
}

// Hinder takes a builder's word on what keeps it from working.
func (n *Node) Hinder(b *dispatch.Builder, obstacles wire.Obstacles) {
	if s := n.sessionOf(b); s != nil {
		s.setObstacles(b, &obstacles)
	}
}

func (s *session) setObstacles(b *dispatch.Builder, obstacles *wire.Obstacles) {
	s.countReach(s.obstacles[b], -1)
	s.countReach(obstacles, 1)
	s.obstacles[b] = obstacles
}

func (s *session) countReach(obstacles *wire.Obstacles, by int) {
	if obstacles == nil {
		return
	}
	s.said += by
	for i := range s.reaching {
		if !slices.Contains(obstacles.Unreached, i) {
			s.reaching[i] += by
		}
	}
}

// Leave removes a builder whose connection has ended.
func (n *Node) Leave(now time.Time, b *dispatch.Builder) {
	if s := n.sessionOf(b); s != nil {
		s.dispatcher.Leave(b)
		s.setObstacles(b, nil)
		delete(s.obstacles, b)
		s.builders = slices.DeleteFunc(s.builders, func(other *dispatch.Builder) bool { return other == b })
		s.assign(now)
	}
}

// Ladder is where the dispatcher stands on the overload ladder, or the zero value if this readout is none.
func (n *Node) Ladder() (rung dispatch.Rung) {
	if n.lead != nil {
		rung = n.lead.session.dispatcher.Ladder()
	}
	return rung
}

// SlowBuilders names the farm nodes that this readout's dispatcher finds slow.
func (n *Node) SlowBuilders() []string {
	if n.lead == nil {
		return nil
	}
	return n.lead.session.dispatcher.Slow()
}
