package host

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

const (
	// A stuck readout is waited for until another's spill or memory is this full.
	spillPressed  = 0.8
	memoryPressed = 0.75
	// A spill that takes nothing counts as spillPressed once its readout's memory is this full.
	unspilledPressed = 0.55
	// endedWaitsFor is how long events that cannot be spilled wait for a silent readout at a fill's end, before its mask is
	// asked for. If no feeder is waited for, they are then built without it. After a forced stop, so are spilled events.
	endedWaitsFor = 30 * time.Second
	// mostUnnoticed is how long a stuck readout may go without an alarm, however large the buffer.
	mostUnnoticed = 2 * time.Second
)

// peer is what a dispatcher knows of a readout, whatever the fill.
type peer struct {
	answered time.Time // zero until it has
	heard    time.Time // that, or when its silence began to count
	reached  time.Time // when some builder last could, or none had said
	called   time.Time // of the call that it has not answered, or zero
	awayAt   time.Time // when it was last found to have been silent for long, or zero
	delay    delay
	// asked lists the fills that the last call to it named, and brief says whether that call was brief.
	asked []wire.FillID
	brief bool
	// told is the time of the last full call to the readout, which is one that was not brief. news is the value that
	// lead.news had then, so a difference means that the readout has missed some news.
	told time.Time
	news uint64
	// givenUp means that it was stuck until waiting would have lost events, and has not caught up since.
	givenUp bool
	// excused means that it is stuck and masked. It is waited for again as soon as it is unmasked.
	excused bool
	// maskAsked means that control has been told that it is dead, and has not answered yet.
	maskAsked bool
	// maskDue is when its silence began to call for a mask, or zero.
	maskDue time.Time
	// halted means that its machine answers and its process does not, so that it takes no marks.
	halted bool
	regard wire.Regard
}

// stuckAfter is how long a readout may stand still before it is said to hold up the rest.
func (l *lead) stuckAfter() time.Duration { return l.node.stuckAfter }

// grace is how long a stuck readout is waited for, however full the spills are.
func (l *lead) grace() time.Duration { return l.node.Dispatch.Timing.Buffer * 7 / 10 }

// silent reports whether a readout does not answer this dispatcher, or answers no builder. The builders get twice the
// time, since they dial less often.
func (l *lead) silent(now time.Time, readout int) bool {
	p := &l.peers[readout]
	return now.Sub(p.heard) > l.stuckAfter() || now.Sub(p.reached) > 2*l.stuckAfter()
}

// behind reports whether a readout's marks are far behind the fill's.
func (l *lead) behind(t *tracker, readout int) bool {
	return time.Duration(t.vote.BeamNs-t.readouts[readout].BeamNs) > l.stuckAfter()
}

// stuck reports whether a readout holds up a fill: it is silent, its marks stand still, or its
// event counter lags. Marks go on while there is no beam.
func (l *lead) stuck(now time.Time, t *tracker, readout int) bool {
	f := &t.readouts[readout]
	lags := f.Outvoted && float64(t.vote.NextID)-float64(f.NextID) > max(t.rate.perS, 1)*l.stuckAfter().Seconds()
	return l.silent(now, readout) || !f.Ended && (lags || now.Sub(f.moved) > l.stuckAfter())
}

// wrongHead detects a readout whose event counter has run ahead, so that its feeder is now refused for going back. If
// the readout's marks stand still at an ID beyond the end of their block, and all that it holds of use is released,
// wrongHead returns that ID. Otherwise it returns 0.
func (l *lead) wrongHead(now time.Time, t *tracker, readout int) uint64 {
	f, v := &t.readouts[readout], &t.vote
	next := f.BeamNs/int64(v.Block) + 1
	if f.Ended || now.Sub(f.moved) <= l.stuckAfter() || next < 1 || next >= int64(len(v.Boundaries)) || f.NextID <= v.Boundaries[next] ||
		!t.released.Covers(ids.Range{First: v.Boundaries[0], End: v.Boundaries[next]}) {
		return 0
	}
	return f.NextID
}

// skipped reports whether a readout is not waited for.
func (l *lead) skipped(readout int) bool {
	return l.peers[readout].givenUp || l.peers[readout].excused || l.absent(readout)
}

// absent reports whether the orders record a readout as absent. The readout may have been taken back since these orders
// were given. They therefore count only while control or the readout itself is in contact and would say so, or while no
// builder can reach the readout anyway.
func (l *lead) absent(readout int) bool {
	n, s := l.node, l.session
	if !slices.Contains(n.orders.Absent, readout) {
		return false
	}
	lately := n.stepped.Add(-2 * max(frontEvery, n.calls.Every))
	return l.reported.After(lately) || l.peers[readout].answered.After(lately) || s.said > 0 && s.reaching[readout] == 0
}

// watchAnew restarts the timers of the readouts' silence, which this process may itself have caused.
func (l *lead) watchAnew(now time.Time) {
	l.informed = false
	for i := range l.peers {
		if l.peers[i].called = (time.Time{}); l.peers[i].givenUp {
			continue
		}
		l.peers[i].heard, l.peers[i].reached = now, now
		for _, t := range l.fills {
			t.readouts[i].moved = now
		}
	}
}

// hasHeardAll reports whether each readout has answered since its silence last began to count, or is not expected to.
func (l *lead) hasHeardAll(now time.Time) bool {
	for i := range l.peers {
		if p := &l.peers[i]; p.answered.Before(p.heard) && !p.halted && !l.silent(now, i) && !l.skipped(i) {
			return false
		}
	}
	return true
}

// rejoined is called when a builder joins a dispatcher that had none. If the dispatcher heard no more than half of the
// readouts, it may have been cut off until now, so the other readouts get time to answer.
func (l *lead) rejoined(now time.Time) {
	if t := l.session.fill; t == nil || l.balance(now, t) > 0 {
		return
	}
	for i := range l.peers {
		if p := &l.peers[i]; !p.givenUp {
			p.heard = now
		}
	}
}

// judgePeers gives up on stuck readouts when waiting is about to lose events, and takes back those that have caught up.
func (l *lead) judgePeers(now time.Time) {
	t := l.session.fill
	current := t // a fill that has drained still waits for the readouts to sync its end
	if t == nil && len(l.fills) > 0 {
		current = l.fills[0]
	}
	outnumbered := current != nil && l.balance(now, current) < 0
	if l.unsure = outnumbered || !l.node.turn.Leading(now); outnumbered {
		l.outnumberedAt = now // when a cut heals, the rest do not all answer at once
	}
	spillFill, memoryFill := l.fullest(now, t, t.lackOfRoom)
	spillIfSilent := spillFill
	if t != nil && (!t.ordered.External || t.ordered.Forced) { // no feeder's events are waited for
		spillIfSilent, _ = l.fullest(now, t, t.pressureAtEnd(now))
	}
	sure := !l.unsure && now.Sub(l.outnumberedAt) > l.stuckAfter()
	// Whatever the spills hold, a readout that is back within half of the buffer's time must find its events waiting.
	graceAgo := now.Add(min(l.stuckAfter()-l.grace(), 0))
	for i := range l.peers {
		p := &l.peers[i]
		if s := l.session; s.reaching[i] > 0 || s.said == 0 && now.Sub(p.reached) <= 2*l.stuckAfter() {
			p.reached = now
		}
		if now.Sub(p.heard) > l.grace() {
			p.awayAt = now
		}
		stuck := current != nil && l.stuck(now, current, i)
		spillFill := spillFill
		if l.silent(now, i) {
			spillFill = spillIfSilent
		}
		if !l.silent(now, i) || !l.callsForMask(now, i, spillFill, memoryFill) {
			p.maskDue = time.Time{}
		} else if p.maskDue.IsZero() {
			p.maskDue = now
		}
		switch p.excused = stuck && l.masked(current, i); {
		case t == nil:
			p.givenUp = (p.givenUp || sure && l.forcedPast(now, i)) && l.silent(now, i)
		case !stuck:
			p.givenUp = p.givenUp && (l.behind(t, i) && !t.readouts[i].Ended || p.answered.IsZero())
		case p.excused && t.late != nil: // no later mask reaches an ended fill, so only this lets it go on
			p.givenUp = true
		case l.session.dispatcher.Carrying(l.session.beamTime(now)): // it is still sending fragments, and only its answers or its newest marks are late
		case l.servesBuilders(now, i):
		case !p.givenUp && !p.excused && len(l.session.builders) > 0:
			due := spillFill >= spillPressed || l.forcedPast(now, i)
			p.givenUp = sure && (memoryFill >= memoryPressed || due && l.stuck(graceAgo, t, i) && !l.awaitsMask(now, i))
		}
	}
	l.regardPeers(now, t, spillFill, memoryFill)
}

// forcedPast reports whether a forced stop has ended the open fill's wait for a readout. One that only restarts is still waited for.
func (l *lead) forcedPast(now time.Time, readout int) bool {
	open := l.node.orders.Open
	return len(open) > 0 && open[0].Forced && l.peers[readout].silence(now) >= endedWaitsFor
}

// servesBuilders reports whether a readout that seems stuck is only slow. Its answers may be queued behind fragments at a
// slow port, be it the readout's or this dispatcher's own. Or its marks may be late because it lacks processor time.
// Building without that readout would spoil events that the overload ladder can save.
func (l *lead) servesBuilders(now time.Time, readout int) bool {
	s, at := l.session, l.session.beamTime(now)
	onlyUnheard := l.silent(now, readout) && s.said > 0 && s.reaching[readout] == s.said
	return (onlyUnheard || s.dispatcher.Sends(at, readout)) && !s.dispatcher.WaitsInVainFor(at, readout)
}

// hopeful reports whether spilled events should still wait for a readout for which the live beam no longer waits.
// Spilled events hold nothing up, and building them without the readout would let a short delay spoil the whole spill.
// They wait however full the spills are, since the room that they take could go only to events that lack the readout too.
// This holds after a stop too, so the fill then ends only once the readout is back, masked or recorded as absent, or by force.
func (l *lead) hopeful(now time.Time, t *tracker, readout int) bool {
	return l.peers[readout].givenUp && !l.masked(t, readout) && !l.absent(readout) && !l.forcedPast(now, readout) && l.node.Dispatch.SpillBytes > 0
}

// fullest is how full the fullest spill and memory are among the readouts that are waiting. The tracker may be nil.
// A readout that has just come back does not count yet. It is full from its own absence, and others may be about to follow it.
func (l *lead) fullest(now time.Time, t *tracker, spillOf func(*follower) float64) (spill, memory float64) {
	for i := 0; t != nil && i < len(t.readouts); i++ {
		if now.Sub(l.peers[i].awayAt) < l.grace() {
			continue
		}
		if f := &t.readouts[i]; (spillOf(f) > spill || f.Load.MemoryFill > memory) && !l.stuck(now, t, i) && f.Counts() {
			spill, memory = max(spill, spillOf(f)), max(memory, f.Load.MemoryFill)
		}
	}
	return spill, memory
}

// lackOfRoom is how full a spill counts as. One that is absent, full or broken is no threat while the memory has room. Nor
// is any after a stop, if nothing presses on the memory: its feeders have then finished, or can be held back.
func (t *tracker) lackOfRoom(f *follower) float64 {
	if f.Load.SpillFill < 1 && (f.Load.MemoryFill > 0 || !t.waitsForFeeders()) {
		return f.Load.SpillFill
	}
	return min(spillPressed*f.Load.MemoryFill/unspilledPressed, 1)
}

// pressureAtEnd is lackOfRoom with a limit in time, since the memory of a readout that has ended the fill never fills.
func (t *tracker) pressureAtEnd(now time.Time) func(*follower) float64 {
	return func(f *follower) float64 {
		if f.Ended && f.Load.Age > endedWaitsFor && now.Sub(f.markedAt) >= endedWaitsFor {
			return f.Load.SpillFill
		}
		return t.lackOfRoom(f)
	}
}

// hearsMost reports whether at least half of the readouts that may be running have lately answered.
func (l *lead) hearsMost(now time.Time) bool {
	heard, unheard, lately := 0, 0, now.Add(-l.stuckAfter()/2)
	for i := range l.peers {
		if l.peers[i].answered.After(lately) {
			heard++
		} else if t := l.session.fill; !l.absent(i) && !l.down(i) && (t == nil || !l.masked(t, i)) {
			unheard++
		}
	}
	return heard > 0 && heard >= unheard
}

// balance is the readouts that answer, minus the silent ones that may still be running. If it is
// negative, this dispatcher may be partitioned off, and must not skip readouts or close blocks.
// A masked readout counts like any other unless control is heard, since its silence says as much about a partition.
func (l *lead) balance(now time.Time, t *tracker) (balance int) {
	for i := range l.peers {
		switch {
		case l.absent(i):
		case !l.silent(now.Add(l.stuckAfter()/2), i): // those that fall silent together are not called together
			balance++
		case !l.down(i) && (!l.masked(t, i) || !l.outlasted(i)):
			balance--
		}
	}
	return balance
}

// down reports whether a silent readout is really down, and not in a larger part of a partitioned site that might be
// running without this dispatcher. It is down if most of the farm works for this dispatcher and cannot reach it. It is
// also down if no builder here can reach it, and its own machine or control has answered since it fell silent.
func (l *lead) down(readout int) bool {
	s := l.session
	return 2*(s.said-s.reaching[readout]) > len(l.node.Farm) || s.said > 0 && s.reaching[readout] == 0 && (l.peers[readout].halted || l.outlasted(readout))
}

// outlasted reports whether control has answered since a readout fell silent.
func (l *lead) outlasted(readout int) bool {
	return l.reported.After(l.peers[readout].heard.Add(2 * l.node.calls.Every))
}

// masked reports whether all of a readout's boards are masked, or soon will be. For a late fill, the site's present mask counts too,
// unless the fill's backlog still waits for the readout.
func (l *lead) masked(t *tracker, readout int) bool {
	boards := l.node.Readouts[readout]
	return model.AllMasked(boards, t.ordered.LastMask()) || t.late != nil && model.AllMasked(boards, l.node.orders.Masked) && !l.owesBacklog(t, readout)
}

// owesBacklog reports whether a late fill has whole events that wait in the spills, and the readout may yet send its part.
// A later mask does not reach those events, so they would be incomplete without it.
func (l *lead) owesBacklog(t *tracker, readout int) bool {
	limit := cmp.Or(l.node.WriteOffAfter, site.DefaultWriteOffAfter)
	return t.late.Released < t.late.End && !t.released.Covers(ids.Range{First: t.late.Released, End: t.late.End}) &&
		(limit < 0 || l.peers[readout].silence(l.node.stepped) < limit)
}
