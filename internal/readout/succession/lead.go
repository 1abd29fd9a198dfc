package succession

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

// stopNotice is how far ahead of the beam a stop is set, so that all readouts hear of it in time.
const stopNotice = 300 * time.Millisecond

// lead is what a readout knows while it dispatches. None of it needs to last.
type lead struct {
	node    *Node
	peers   []peer     // by readout, this one included
	runs    []*tracker // those of the node's state
	session *session
	// staffed is when it last had a builder, or no need of one.
	staffed       time.Time
	outnumberedAt time.Time
	news          uint64    // counts the times that all readouts were to be called at once
	reminded      time.Time // when control was last told of a forgotten end
	reported      time.Time // when control last took a report
}

// tracker follows one run on all readouts.
type tracker struct {
	node     *Node
	id       RunID
	start    time.Time // on the monotonic clock
	vote     vote
	released ids.Set
	// proposed is the stop that this dispatcher has chosen. Until it is due, it holds here only once
	// another readout has it, so that a successor cannot choose a later one than this readout will end at.
	proposed uint64
	recorded uint64 // how many blocks the ledger is known to have
	readouts []follower
	ballots  []*ballot // scratch
	rate     meter
	report   reporter
}

// follower is one readout's part in a run.
type follower struct {
	ballot
	heard           bool
	synced, unsaved bool      // as in its RunStatus
	moved           time.Time // when its marks were last seen to move, or to be as far as any
}

func newLead(n *Node, now time.Time) *lead {
	l := &lead{node: n, staffed: now, peers: make([]peer, len(n.Readouts))}
	for i := range l.peers {
		if l.peers[i].heard, l.peers[i].reached = now, now; n.before(i, n.Self) {
			l.peers[i].heard = n.ledAt
		}
	}
	l.session = newSession(l)
	l.track(now)
	return l
}

func (t *tracker) run() *Run { return t.node.state.run(t.id.Number) }

// drained reports whether the run has ended, and all of it is released.
func (t *tracker) drained() bool {
	all := ids.Range{End: t.vote.nextID}
	if t.vote.ended {
		all.First = t.vote.boundaries[0]
	}
	return t.vote.ended && t.released.Covers(all)
}

// release adds IDs that are durable. The set may be in messages, so it is copied.
func (t *tracker) release(durable ids.Set) {
	if fresh := durable.Minus(t.released); len(fresh) > 0 {
		t.released = t.released.Clone()
		t.released.AddSet(fresh)
	}
}

func (l *lead) tracker(id RunID) *tracker {
	if i := slices.IndexFunc(l.runs, func(t *tracker) bool { return t.id == id }); i >= 0 {
		return l.runs[i]
	}
	return nil
}

// track keeps a tracker for each open run.
func (l *lead) track(now time.Time) {
	n := l.node
	if slices.EqualFunc(l.runs, n.state.Runs, func(t *tracker, r Run) bool { return t.id == r.id() }) {
		return
	}
	var runs []*tracker
	for _, r := range n.state.Runs {
		t := l.tracker(r.id())
		if t == nil {
			t = &tracker{node: n, id: r.id(), start: r.StartOn(now), vote: vote{block: r.Block}, readouts: make([]follower, len(l.peers))}
			for i := range t.readouts {
				t.readouts[i].moved = now
			}
		}
		runs = append(runs, t)
	}
	l.runs = runs
	if s := l.session; s.run != nil && !slices.Contains(runs, s.run) {
		l.restartSession()
	}
}

func (l *lead) restartSession() {
	l.session.end()
	l.session = newSession(l)
}

func (l *lead) hear(now time.Time, readout int, status Status) {
	p := &l.peers[readout]
	if p.answered.IsZero() && l.node.state.Orders.Epoch().After(status.Epoch) {
		l.node.out.CallAll = true
	}
	p.answered, p.heard, p.epoch = now, now, status.Epoch
	l.endCall(now, p)
	for _, t := range l.runs {
		s := RunStatus{RunID: t.id}
		if i := slices.IndexFunc(status.Runs, func(s RunStatus) bool { return s.RunID == t.id }); i >= 0 {
			s = status.Runs[i]
		}
		l.observe(now, t, readout, s)
	}
	// Counting takes a look at every readout, so those far down the line wait for the next step.
	if l.node.place(readout) < nextInLine || readout == l.witness(now) {
		l.advance(now)
	}
}

func (l *lead) observe(now time.Time, t *tracker, readout int, s RunStatus) {
	f := &t.readouts[readout]
	if s.BeamNs != f.BeamNs {
		f.moved = now
	}
	f.Progress, f.heard, f.synced, f.unsaved = s.Progress, true, s.Synced, s.Unsaved
	t.release(s.Released)
	l.node.stopAt(t.id.Number, s.StopBlock)
}

func (l *lead) step(now time.Time) {
	if s := l.session; len(s.builders) > 0 || s.run == nil || len(s.run.vote.boundaries) == 0 {
		l.staffed = now
	}
	l.judgePeers(now)
	l.advance(now)
	l.session.tick(now)
	for _, t := range l.runs {
		l.node.Buffers.Free(t.id.Number, t.released, l.session.givenUp(t))
	}
}

// advance takes this readout's own progress, counts the votes, and passes the outcome on.
func (l *lead) advance(now time.Time) {
	n := l.node
	l.peers[n.Self].answered, l.peers[n.Self].heard = now, now
	for _, t := range l.runs {
		l.observe(now, t, n.Self, n.statusOf(t.id.Number, t.vote.wanted(), manyBoundaries))
		n.reopenAt(t.id.Number, l.wrongHead(now, t, n.Self))
		l.chooseStop(now, t)
		if !l.count(now, t) {
			t.vote, t.report = vote{block: t.vote.block}, reporter{}
			if n.out.CallAll = true; t == l.session.run {
				l.restartSession()
			}
		}
		t.rate.observe(now, t.vote.nextID)
	}
	var due *tracker // runs are given out in turn, and the next waits in the readouts' memory
	if i := slices.IndexFunc(l.runs, func(t *tracker) bool { return !t.drained() }); i >= 0 {
		due = l.runs[i]
	}
	if l.session.run != nil && l.session.run != due {
		n.out.CallAll = true
		l.restartSession()
	}
	l.session.follow(now, due)
}

// count moves a run's vote on. It reports false if the vote has gone too far,
// as when this readout heard late of a stop, and must be held again.
func (l *lead) count(now time.Time, t *tracker) (consistent bool) {
	t.ballots = t.ballots[:0]
	var furthestNs int64
	awaited, ended, kept := false, false, t.keptStop()
	for i := range t.readouts {
		f := &t.readouts[i]
		furthestNs, awaited, ended = max(furthestNs, f.BeamNs), awaited || !f.Ended && !l.skipped(i), ended || f.Ended
	}
	for i := range t.readouts {
		f := &t.readouts[i]
		if f.BeamNs == furthestNs && !ended {
			f.moved = now
		}
		f.live = !f.Ended && !l.skipped(i) && now.Sub(f.moved) <= l.stuckAfter()
		if f.live || f.NextID > 0 || f.BeamNs > 0 {
			t.ballots = append(t.ballots, &f.ballot)
		}
	}
	if ended && !awaited {
		return t.vote.end(slices.DeleteFunc(t.ballots, func(b *ballot) bool { return !b.Ended }), kept)
	}
	stop := cmp.Or(kept, t.run().StopBlock)
	t.vote.count(t.ballots, stop)
	return t.vote.ended || stop == 0 || t.vote.beamNs <= int64(stop)*int64(t.vote.block)
}

// keptStop is the stop of a generated run, control's or a dispatcher's, at which some readout has ended, or else 0. What was
// generated past it is no part of the run, unless some is released or in the ledger's blocks. Real boards' events always are.
func (t *tracker) keptStop() uint64 {
	if t.run().External {
		return 0
	}
	for _, stop := range [...]uint64{t.node.ordered(t.id.Number).StopBlock, t.run().StopBlock} {
		if stop != 0 && stop >= t.recorded && slices.ContainsFunc(t.readouts, func(f follower) bool {
			return f.Ended && !f.outvoted && f.BeamNs == int64(stop)*int64(t.vote.block) && f.NextID >= t.released.Span().End
		}) {
			return stop
		}
	}
	return 0
}

// chooseStop turns control's order to stop, or the feeders' end, into a block that no readout has reached.
// It first hears the others, since an earlier dispatcher may have chosen one. Of two
// halves that are cut apart, the one that is earlier in line chooses.
func (l *lead) chooseStop(now time.Time, t *tracker) {
	asked := l.node.ordered(t.id.Number)
	if t.run().StopBlock != 0 || !asked.Stop && !l.abandoned(now, t) {
		return
	}
	balance, alone := l.balance(now, t), true
	reached := time.Duration(asked.BlocksAtStop) * asked.Block
	if !asked.External {
		reached = max(reached, now.Sub(t.start))
	}
	for i := range t.readouts {
		silent := l.silent(now, i)
		if balance < 0 || !silent && !t.readouts[i].heard || silent && balance == 0 && l.node.before(i, l.node.Self) && !l.skipped(i) {
			return
		}
		reached, alone = max(reached, time.Duration(t.readouts[i].BeamNs)), alone && (silent || i == l.node.Self)
	}
	if t.proposed == 0 {
		if t.proposed = asked.StopBlock; reached >= time.Duration(asked.StopBlock)*asked.Block {
			t.proposed = uint64((reached+stopNotice)/asked.Block) + 1
		}
		l.node.out.CallAll = true
	}
	if alone || reached+callEvery >= time.Duration(t.proposed)*asked.Block {
		l.node.stopAt(asked.Number, t.proposed)
	}
}

// abandoned reports whether half of the feeders have ended a run, and the rest stand still.
// Their last words may have been lost as they closed their connections.
func (l *lead) abandoned(now time.Time, t *tracker) bool {
	ended := 0
	for i := range t.readouts {
		if f := &t.readouts[i]; f.Ended {
			ended++
		} else if now.Sub(f.moved) <= l.stuckAfter() {
			return false
		}
	}
	return 2*ended >= len(t.readouts) && ended < len(t.readouts)
}

// ordered is control's word on an open run.
func (n *Node) ordered(run uint32) *api.OpenRun {
	open := n.state.Orders.Open
	return &open[slices.IndexFunc(open, func(r api.OpenRun) bool { return r.Number == run })]
}

// meter measures how fast IDs come.
type meter struct {
	since  time.Time
	nextID uint64
	perS   float64
}

func (m *meter) observe(now time.Time, nextID uint64) {
	const window = 500 * time.Millisecond
	switch took := now.Sub(m.since); {
	case m.nextID == 0 || nextID < m.nextID:
		m.since, m.nextID = now, nextID
	case took >= window:
		*m = meter{now, nextID, float64(nextID-m.nextID) / took.Seconds()}
	}
}
