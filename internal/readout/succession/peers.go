package succession

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

const (
	// A stuck readout is waited for until another's spill or memory is this full.
	spillPressed  = 0.8
	memoryPressed = 0.75
	// What has been spilled by then goes on waiting, unless a spill gets this full.
	spillNeeded = 0.95
	// mostUnnoticed is how long a stuck readout may go without an alarm, however large the buffer.
	mostUnnoticed = 2 * time.Second
)

// peer is what a dispatcher knows of a readout, whatever the run.
type peer struct {
	answered time.Time // zero until it has
	heard    time.Time // that, or when its silence began to count
	reached  time.Time // when some builder last could, or none had said
	called   time.Time // of the call that it has not answered, or zero
	delay    delay
	epoch    api.Epoch
	// told is its last call that was not brief, and news the lead's count then.
	told time.Time
	news uint64
	// givenUp means that it was stuck until waiting would have lost events, and has not caught up since.
	givenUp bool
	regard  Regard
}

// stuckAfter is how long a readout may stand still before it is said to hold up the rest.
func (l *lead) stuckAfter() time.Duration {
	return max(min(l.node.Dispatch.Timing.Buffer/2, mostUnnoticed), l.node.slowPeriod()*5/2)
}

// silent reports whether a readout does not answer this one, or any builder. Builders get longer, since they dial less often.
func (l *lead) silent(now time.Time, readout int) bool {
	p := &l.peers[readout]
	return now.Sub(p.heard) > l.stuckAfter() || now.Sub(p.reached) > 2*l.stuckAfter()
}

// behind reports whether a readout's marks are far behind the run's.
func (l *lead) behind(t *tracker, readout int) bool {
	return time.Duration(t.vote.beamNs-t.readouts[readout].BeamNs) > l.stuckAfter()
}

// stuck reports whether a readout holds up a run: it is silent, its marks stand still, or its
// event counter lags. Marks go on while there is no beam.
func (l *lead) stuck(now time.Time, t *tracker, readout int) bool {
	f := &t.readouts[readout]
	lags := f.outvoted && float64(t.vote.nextID)-float64(f.NextID) > max(t.rate.perS, 1)*l.stuckAfter().Seconds()
	return l.silent(now, readout) || !f.Ended && (lags || now.Sub(f.moved) > l.stuckAfter())
}

// wrongHead is the ID at which a readout's marks stand still, if that lies beyond the end of their block, or else 0.
// Its counter has then run ahead, and its feeder is refused for going back. All that it holds of use is released.
func (l *lead) wrongHead(now time.Time, t *tracker, readout int) uint64 {
	f, v := &t.readouts[readout], &t.vote
	next := f.BeamNs/int64(v.block) + 1
	if f.Ended || now.Sub(f.moved) <= l.stuckAfter() || next < 1 || next >= int64(len(v.boundaries)) || f.NextID <= v.boundaries[next] ||
		!t.released.Covers(ids.Range{First: v.boundaries[0], End: v.boundaries[next]}) {
		return 0
	}
	return f.NextID
}

// skipped reports whether a readout is not waited for.
func (l *lead) skipped(readout int) bool {
	return l.peers[readout].givenUp || l.absent(readout)
}

// absent reports whether a readout is recorded as absent. It may have been taken back since these orders, so they
// count only while control or the readout itself is there to say so, or no builder can reach it anyway.
func (l *lead) absent(readout int) bool {
	n, s := l.node, l.session
	if !slices.Contains(n.state.Orders.Absent, readout) {
		return false
	}
	lately := n.stepped.Add(-2 * max(frontEvery, n.slowPeriod()))
	return l.reported.After(lately) || l.peers[readout].answered.After(lately) || s.said > 0 && s.reaching[readout] == 0
}

// watchAnew forgets the others' silence, which this readout may itself have caused.
func (l *lead) watchAnew(now time.Time) {
	for i := range l.peers {
		if l.peers[i].called = (time.Time{}); l.peers[i].givenUp {
			continue
		}
		l.peers[i].heard, l.peers[i].reached = now, now
		for _, t := range l.runs {
			t.readouts[i].moved = now
		}
	}
}

// rejoined is for when a builder comes to a dispatcher that had none. It may have
// been cut off, so those later in line get time to answer. Those before it have lost that builder too.
func (l *lead) rejoined(now time.Time) {
	for i := range l.peers {
		if p := &l.peers[i]; !l.node.before(i, l.node.Self) && !p.givenUp {
			p.heard = now
		}
	}
}

// judgePeers gives up on stuck readouts when waiting is about to lose events, and takes back those that have caught up.
func (l *lead) judgePeers(now time.Time) {
	t := l.session.run
	if t != nil && l.outnumbered(now, t) {
		l.outnumberedAt = now // when a cut heals, the rest do not all answer at once
	}
	spillFill, memoryFill := l.fills(now, l.runs)
	sure := now.Sub(l.outnumberedAt) > l.stuckAfter()
	// Whatever the spills hold, a readout that is back within half of the buffer's time must find its events waiting.
	graceAgo := now.Add(min(l.stuckAfter()-l.node.Dispatch.Timing.Buffer*7/10, 0))
	for i := range l.peers {
		p := &l.peers[i]
		if s := l.session; s.reaching[i] > 0 || s.said == 0 && now.Sub(p.reached) <= 2*l.stuckAfter() {
			p.reached = now
		}
		switch {
		case t == nil:
			p.givenUp = p.givenUp && l.silent(now, i)
		case !l.stuck(now, t, i):
			p.givenUp = p.givenUp && (l.behind(t, i) && !t.readouts[i].Ended || p.answered.IsZero())
		case !p.givenUp && len(l.session.builders) > 0:
			p.givenUp = l.masked(t, i) || sure && (memoryFill >= memoryPressed || spillFill >= spillPressed && l.stuck(graceAgo, t, i))
		}
	}
	l.regardPeers(now, t, spillFill, memoryFill)
}

// hopeful reports whether spilled events should still wait for a readout that the live beam no longer does.
// They press on nothing, and to build them without it would make a moment's delay cost the whole spill.
func (l *lead) hopeful(now time.Time, t *tracker) bool {
	for i, p := range l.peers {
		if p.givenUp && !l.masked(t, i) && !l.absent(i) {
			spillFill, _ := l.fills(now, l.runs)
			return spillFill < spillNeeded && !t.vote.ended
		}
	}
	return false
}

// fills is the highest of the readouts that are waiting, in these runs.
func (l *lead) fills(now time.Time, runs []*tracker) (spill, memory float64) {
	for _, t := range runs {
		for i := range t.readouts {
			if load := t.readouts[i].Load; !l.stuck(now, t, i) && !t.readouts[i].outvoted {
				spill, memory = max(spill, load.SpillFill), max(memory, load.MemoryFill)
			}
		}
	}
	return spill, memory
}

// outnumbered reports whether this readout hears fewer than half of those that count. It is then
// likely the one that is cut off, and must not decide what is lost or where the run ends: the rest may be going on.
func (l *lead) outnumbered(now time.Time, t *tracker) bool { return l.balance(now, t) < 0 }

// balance is by how many the readouts that are heard outnumber those that are not, and may be running.
func (l *lead) balance(now time.Time, t *tracker) (balance int) {
	for i := range l.peers {
		switch {
		case l.absent(i) || l.masked(t, i):
		case !l.silent(now.Add(l.stuckAfter()/2), i): // those that fall silent together are not called together
			balance++
		case !l.down(i):
			balance--
		}
	}
	return balance
}

// down reports whether a silent readout is in no larger part of the site, which might be going on without this one.
// Either most of the farm works for this one and cannot reach it, or no builder here can and control has answered since.
func (l *lead) down(readout int) bool {
	s, silentSince := l.session, l.peers[readout].heard.Add(l.node.slowPeriod()+callEvery)
	return 2*(s.said-s.reaching[readout]) > l.node.Farm || s.said > 0 && s.reaching[readout] == 0 && l.reported.After(silentSince)
}

// masked reports whether all of a readout's boards are masked, or soon will be.
func (l *lead) masked(t *tracker, readout int) bool {
	return api.AllMasked(l.node.Readouts[readout], l.node.ordered(t.id.Number).LastMask())
}

// witness is the readout that is asked for its marks as they come, to second this one's:
// the first in line whose marks are coming, or -1.
func (l *lead) witness(now time.Time) int {
	if t := l.session.run; t != nil && !t.vote.ended && now.After(t.start.Add(-2*callEvery)) {
		for _, i := range l.node.line {
			if i != l.node.Self && !l.skipped(i) && !l.stuck(now, t, i) && !t.readouts[i].Ended {
				return i
			}
		}
	}
	return -1
}

// Health is what a readout has to tell control's alarms.
type Health struct {
	Dispatching bool
	// Uncalled is how long no dispatcher has called, unless this readout is one.
	Uncalled time.Duration
	// Unsaved means that its state cannot be written, and OrdersRefused that control's are of an older run.
	Unsaved, OrdersRefused bool
	// KnowsNoRun means that its orders, if it has any, are from before the site's first run.
	KnowsNoRun bool

	// The rest comes from a dispatcher. Events wait for the Awaited readouts, and are built without the Skipped.
	Awaited, Skipped, OutOfStep, Slow []int
	// Rate is the beam's, in events a second.
	Rate float64
}

// Health tells how this readout and, if it dispatches, the others are doing.
func (n *Node) Health(now time.Time) Health {
	h := Health{Dispatching: n.lead != nil, Unsaved: n.unsaved, OrdersRefused: n.refused, KnowsNoRun: n.state.Orders.Run == nil}
	l := n.lead
	if l == nil {
		h.Uncalled = now.Sub(n.calledAt)
		return h
	}
	t := l.session.run
	if t == nil {
		return h
	}
	h.Rate, h.Slow = t.rate.perS, l.slow(now)
	for i := range l.peers {
		switch f := &t.readouts[i]; {
		case l.skipped(i) || f.Ended && l.behind(t, i):
			if !l.masked(t, i) {
				h.Skipped = append(h.Skipped, i)
			}
		case l.stuck(now, t, i):
			h.Awaited = append(h.Awaited, i)
		case f.outvoted:
			h.OutOfStep = append(h.OutOfStep, i)
		}
	}
	return h
}
