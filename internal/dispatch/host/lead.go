package host

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/dispatch/marks"
	"valmont.example/kestrel/internal/dispatch/succession"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// witnessCount is how many readouts are asked for their marks as they come. An ID exists once two have marked it.
	witnessCount = 2
	// judgingSpacing, times the number of readouts, is the time between two looks at all of them.
	judgingSpacing = 100 * time.Microsecond
	// earlyBy is how far ahead of the clock a readout's marks must be to be suspected of a wrong time.
	earlyBy = 5 * time.Second
)

// lead is what a node knows while it dispatches. None of it needs to survive a restart.
type lead struct {
	node      *Node
	tenure    uint64     // the number of its first session
	peers     []peer     // by readout
	witnesses []int      // the first readouts in line whose marks are coming
	fills     []*tracker // of the open fills, and then of the late ones
	session   *session
	// judged and advanced are the times of the last calls of judge and advance.
	judged, advanced time.Time
	began            time.Time
	standing         wire.Standing // when it last judged
	// unsure means that another dispatcher may be running with more of the site, so this one must not declare a loss or
	// close a block. outnumberedAt is when it last heard fewer than half of the readouts.
	unsure        bool
	outnumberedAt time.Time
	informed      bool      // as in wire.Call
	delay         delay     // of this process itself
	news          uint64    // counts the times that all readouts were to be called at once
	reminded      time.Time // when control was last told of a forgotten end
	reported      time.Time // when control last took a report
}

// tracker follows one fill on all readouts.
type tracker struct {
	id      wire.FillID
	ordered *model.OpenFill
	// late is nil unless the fill has ended in the ledger.
	late *model.LateFill
	// ledgersMarks stands in for the marks of the readouts that only relay a late fill. It is nil unless the orders give its blocks.
	ledgersMarks *wire.FillProgress
	// stopSeen is when this dispatcher first reported on the fill's stop.
	stopSeen time.Time
	// someStillWait means that a readout with a say has not given up on the stopped fill's feeders (unfed.go).
	someStillWait bool
	dating
	vote     marks.Vote
	released ids.Set
	// stop is the earliest block at which a readout is known to end the fill, or 0.
	stop      uint64
	abandoned bool // as in wire.FillCall
	// polled means that all readouts have been asked for the first ID.
	polled bool
	// foundNs is how far the marks were when this dispatcher first heard of them.
	foundNs  int64
	readouts []follower
	ballots  []*marks.Ballot // scratch
	stamps   stamps
	// answered is the newest of this node's orders under which a readout has answered, and inherited the same as of the last call of inherit.
	answered, inherited model.Epoch
	rate                meter
	report              reporter
}

// follower is one readout's part in a fill.
type follower struct {
	marks.Ballot
	heard           bool
	synced, unsaved bool          // as in its wire.FillStatus
	missed          []wire.Missed // likewise
	placesSaved     bool          // likewise
	dropped         wire.Missed   // likewise
	unfed           bool          // likewise
	lacked          ids.Set       // likewise
	dropsAssumed    bool          // likewise
	elsewhere       ids.Set       // likewise
	outages         wire.Outages  // all that it has told of, since a restart or a spare may not know them
	relays          bool          // it has no marks of a late fill, and passes its grants on to a former holder
	unreported      unreportedDrops
	knownMasks      int           // how many changes of mask it is known to have
	hadMasks        []hadMask     // for each of those
	sent            knownChanges  // by its last call
	least           knownChanges  // by the first call since its last answer
	unanswered      bool          // there is such a call
	announced       uint64        // the last announcement that it is known to have
	dating                        // by its clock; zero until it has said
	answeredIn      time.Duration // how long that call took, by which the dating may be too early
	moved           time.Time     // when its marks were last seen to move, or to be as far as any
	markedAt        time.Time     // when this dispatcher first heard its newest mark
}

func newLead(n *Node, now time.Time) *lead {
	l := &lead{node: n, peers: make([]peer, len(n.Readouts)), news: 1, began: now}
	for i := range l.peers {
		l.peers[i].heard, l.peers[i].reached = now, now
	}
	l.session = newSession(l)
	l.tenure = l.session.number
	l.track(now)
	return l
}

// drained reports whether the fill has ended, and all of it is released.
func (t *tracker) drained() bool {
	all := ids.Range{End: t.vote.NextID}
	if t.vote.Ended {
		all.First = t.vote.Boundaries[0]
	}
	return t.vote.Ended && t.released.Covers(all)
}

// release adds IDs that are durable. The set may be in messages, so it is copied.
func (t *tracker) release(durable ids.Set) {
	if fresh := durable.Minus(t.released); len(fresh) > 0 {
		t.released = t.released.Clone()
		t.released.AddSet(fresh)
	}
}

// track keeps a tracker for each fill that the orders have open or late.
func (l *lead) track(now time.Time) {
	var fills []*tracker
	follow := func(ordered *model.OpenFill, late *model.LateFill) {
		id := wire.FillIDOf(&ordered.Fill)
		t := &tracker{id: id, dating: dating{ordered.StartOn(now), now}, vote: marks.Vote{Block: ordered.Block}, stamps: newStamps()}
		if i := slices.IndexFunc(l.fills, func(t *tracker) bool { return t.id == id && (t.late == nil) == (late == nil) }); i >= 0 {
			t = l.fills[i]
		} else {
			t.readouts = slices.Repeat([]follower{{moved: now}}, len(l.peers))
		}
		if t.ordered, t.late = ordered, late; late != nil {
			t.release(late.Built())
			t.ledgersMarks = marksOf(late)
		}
		l.mute(t)
		fills = append(fills, t)
	}
	orders := &l.node.orders
	for i := range orders.Open {
		follow(&orders.Open[i], nil)
	}
	for i := range orders.Late {
		follow(&orders.Late[i].OpenFill, &orders.Late[i])
	}
	l.fills = fills
	if s := l.session; s.fill != nil && !slices.Contains(fills, s.fill) {
		l.restartSession()
	}
}

func (l *lead) restartSession() {
	l.session.end()
	l.session = newSession(l)
}

func (l *lead) hear(now time.Time, readout int, status *wire.Status) {
	p := &l.peers[readout]
	if p.told.IsZero() { // the call was made before this node dispatched
		return
	}
	p.answered, p.heard, p.halted = now, now, false
	called := p.called
	l.endCall(now, p)
	for _, t := range l.fills {
		if slices.Contains(p.asked, t.id) && (t.late == nil || !l.node.orders.Epoch().After(status.Epoch)) {
			l.relayStop(t, t.observe(now, called, readout, status, p.brief))
			t.noteAnswer(readout)
			if epoch := l.node.orders.Epoch(); !epoch.After(status.Epoch) {
				t.answered = epoch
				t.noteKnownMasks(now, &t.readouts[readout])
			}
		}
	}
	// Counting takes a look at every readout, so it waits for the next step unless all witnesses have answered.
	if slices.Contains(l.witnesses, readout) && !slices.ContainsFunc(l.witnesses, func(i int) bool { return !l.peers[i].called.IsZero() }) {
		l.advance(now)
	}
}

// observe records what a readout's answer says about the fill. A readout that does not hold a late fill has nothing to
// add to it.
func (t *tracker) observe(now, called time.Time, readout int, status *wire.Status, brief bool) (stopBlock uint64) {
	s, f := wire.FillStatus{FillProgress: wire.FillProgress{Ended: t.late != nil}}, &t.readouts[readout]
	f.relays = false
	if i := slices.IndexFunc(status.Fills, func(s wire.FillStatus) bool { return s.FillID == t.id }); i >= 0 {
		s = status.Fills[i]
		if f.relays = t.late != nil && s.OnlyRelays(); !f.relays && !called.IsZero() {
			f.dating, f.answeredIn = dating{called.Add(-s.Clock.Beam), called.Add(-s.Clock.Age)}, now.Sub(called)
		} else if f.relays && t.ledgersMarks != nil {
			s.FillProgress = *t.ledgersMarks
		}
	}
	if !f.heard && f.Counts() {
		t.foundNs = max(t.foundNs, min(s.BeamNs, int64(now.Sub(t.start))))
	}
	if s.BeamNs != f.BeamNs {
		f.moved, f.markedAt = now, now
	}
	if t.release(s.Released); brief {
		s.Released = f.Released
	}
	f.FillProgress, f.heard, f.synced, f.unsaved = s.FillProgress, true, s.Synced, s.Unsaved
	f.missed, f.dropped, f.Early = s.Missed, s.Dropped, time.Duration(s.BeamNs) > now.Sub(t.start)+earlyBy
	f.dropsAssumed, f.placesSaved = s.DropsAssumed, s.PlacesSaved
	f.outages.Away.AddSet(s.Outages.Away)
	f.outages.Uncounted.AddSet(s.Outages.Uncounted)
	t.stamps.inheritPlaces(s.Places) // at once, since this answer may end the wait for an announcement
	f.elsewhere = s.Elsewhere
	f.unfed, f.lacked, f.Ended = s.Unfed, s.Lacked, s.Ended && (!s.Unfed || !t.someStillWait)
	return s.StopBlock
}

// inherit adopts the readouts' reports of changes that reached other dispatchers late. It ignores a report that goes
// beyond the vote and the clock, and that no other readout bears out, so that a wrong mark cannot postpone a change.
func (t *tracker) inherit(now time.Time) {
	for i := range t.readouts {
		for _, missed := range t.readouts[i].missed {
			missed.Until = min(missed.Until, t.mostMissed(&t.readouts[i], missed))
			reached := max(t.vote.NextID, t.released.Span().End)
			if missed.Menu {
				reached = uint64(max(len(t.vote.Boundaries), int(now.Sub(t.start)/t.vote.Block)+1))
			}
			if missed.Until > reached {
				missed.Until = t.seconded(i, missed)
			}
			if !t.readouts[i].Outvoted && missed.Until > 0 {
				t.stamps.inherit(missed)
			}
		}
	}
}

// seconded is how much of one readout's report the next that has such a report bears out, or 0.
func (t *tracker) seconded(readout int, missed wire.Missed) uint64 {
	for step := 1; step < len(t.readouts); step++ {
		f := &t.readouts[(readout+step)%len(t.readouts)]
		if at := slices.IndexFunc(f.missed, missed.SameChange); at >= 0 && !f.Outvoted {
			return min(missed.Until, f.missed[at].Until)
		}
	}
	return 0
}

func (l *lead) step(now time.Time) {
	n := l.node
	// A dispatcher that has only just begun judges at every step, so that it calls for builders as soon as it may.
	if now.Sub(l.began) < AnswerWithin || now.Sub(l.judged) >= time.Duration(len(l.peers))*judgingSpacing {
		l.judge(now)
	}
	if now.Sub(l.advanced) >= dispatch.TickEvery || len(l.witnesses) == 0 {
		l.advance(now)
	}
	l.chooseWitnesses(now)
	l.session.tick(now)
	if n.turn.SummonsDue(now) {
		n.out.Summon = l.session.missing()
	}
}

// judge looks at every readout, for this dispatcher's own standing, for those that hold up the rest, and for a stop.
func (l *lead) judge(now time.Time) {
	n := l.node
	l.judged = now
	n.turn.SetMeans(succession.Means{
		Readouts: l.hearsMost(now), Builders: l.session.staffed(now), ShortStaffed: l.session.shortStaffed(now), Pressed: l.session.pressed(),
	})
	if standing := n.turn.Claim(now).Standing; standing != l.standing {
		l.standing, n.out.CallAll = standing, true
	}
	l.judgePeers(now)
	l.informed = l.hasHeardAll(now)
	for _, t := range l.fills {
		l.setClock(now, t)
		l.endIfAbandoned(now, t)
	}
}

// advance counts the votes, and passes the outcome on.
func (l *lead) advance(now time.Time) {
	n := l.node
	l.advanced = now
	for _, t := range l.fills {
		if t.vote.BeamNs+int64(t.vote.Block) < t.foundNs { // a stage of catching up is no mark by which to place a mask
			t.stamps.marks = nil
		}
		if !l.count(now, t) {
			t.vote, t.report = marks.Vote{Block: t.vote.Block}, reporter{}
			if n.out.CallAll = true; t == l.session.fill {
				l.restartSession()
			}
		}
		if t.inherit(now); !l.awaitsPlaces(now, t) {
			t.inherited = t.answered
		}
		t.rate.observe(now, t.vote.NextID, t.vote.BeamNs)
	}
	due := l.due()
	if l.session.fill != nil && l.session.fill != due {
		n.out.CallAll = true
		l.restartSession()
	}
	l.session.follow(now, due)
}

// due returns the fill to give out now, or nil. A late fill is a backlog of mostly incomplete events, so it never holds
// up an open fill.
func (l *lead) due() *tracker {
	for _, t := range l.fills {
		if !t.drained() && (t.late == nil || len(l.node.orders.Open) == 0 && t.vote.NextID > t.late.Settled()) {
			return t
		}
	}
	return nil
}

// count advances a fill's vote. It reports false if the vote has gone further than the readouts' ends allow, and must
// start again. That happens when the only readout that had some marks is lost.
func (l *lead) count(now time.Time, t *tracker) (consistent bool) {
	t.ballots = t.ballots[:0]
	l.mute(t)
	l.noteUnfed(t)
	var furthestNs int64
	awaited, ended, stuckBefore := false, false, now.Add(-l.stuckAfter())
	for i := range t.readouts {
		f := &t.readouts[i]
		if f.Live = !f.Ended && !l.skipped(i); !f.Mute {
			awaited, ended = awaited || f.Live, ended || f.Ended
		}
		if f.Counts() {
			furthestNs = max(furthestNs, f.BeamNs)
		}
	}
	for i := range t.readouts {
		f := &t.readouts[i]
		if f.BeamNs == furthestNs && !ended || now.Before(t.start) {
			f.moved = now
		}
		f.Live = f.Live && !f.moved.Before(stuckBefore)
		if f.Live || f.NextID > 0 || f.BeamNs > 0 {
			t.ballots = append(t.ballots, &f.Ballot)
		}
	}
	if ended && !awaited {
		return t.vote.End(slices.DeleteFunc(t.ballots, func(b *marks.Ballot) bool { return !b.Ended || b.Mute }))
	}
	if (t.late != nil || t.stop == 0 && awaited) && t.vote.Ended && furthestNs > t.vote.BeamNs { // a readout has opened the fill again for its feeders
		return false
	}
	if t.vote.Count(t.ballots); !t.polled && len(t.vote.Boundaries) == 0 && furthestNs > 0 {
		t.polled, l.node.out.CallAll = true, true
	}
	return true
}

// mute takes the say from the readouts that are wholly masked or absent, unless that leaves none. In a late fill all
// have a say, since its IDs are those of a readout that was away.
func (l *lead) mute(t *tracker) {
	some := false
	for i := range t.readouts {
		t.readouts[i].Mute = t.late == nil && (l.masked(t, i) || l.absent(i))
		some = some || !t.readouts[i].Mute
	}
	for i := 0; !some && i < len(t.readouts); i++ {
		t.readouts[i].Mute = false
	}
}

// chooseWitnesses picks the readouts that are asked for their marks as they come.
func (l *lead) chooseWitnesses(now time.Time) {
	var before [witnessCount]int
	were := before[:copy(before[:], l.witnesses)]
	l.witnesses = l.witnesses[:0]
	t := l.session.fill
	if t == nil || t.vote.Ended || now.Before(t.start.Add(-2*l.node.calls.Every)) || !l.node.turn.Leading(now) && len(l.session.builders) == 0 {
		return
	}
	for _, i := range l.node.readouts {
		if len(l.witnesses) == witnessCount {
			return
		}
		if f := &t.readouts[i]; f.Counts() && !f.Ended && !l.skipped(i) && !l.stuck(now, t, i) {
			l.witnesses = append(l.witnesses, i)
			l.node.out.CallAll = l.node.out.CallAll || !slices.Contains(were, i)
		}
	}
}

// meter measures how fast IDs come. Marks that gain on the clock, as after a takeover or in a feeder's backlog, count
// for the beam time that they cover.
type meter struct {
	since  time.Time
	nextID uint64
	beamNs int64
	perS   float64
}

func (m *meter) observe(now time.Time, nextID uint64, beamNs int64) {
	const window = 500 * time.Millisecond
	switch took := now.Sub(m.since); {
	case m.nextID == 0 || nextID < m.nextID:
		m.since, m.nextID, m.beamNs = now, nextID, beamNs
	case took >= window:
		*m = meter{now, nextID, beamNs, float64(nextID-m.nextID) / max(took, time.Duration(beamNs-m.beamNs)).Seconds()}
	}
}
