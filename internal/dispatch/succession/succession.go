// Package succession decides when a node dispatches.
//
// Invariant: two dispatchers at once cost only work, since the result that wins has the last word on its
// slice. So there is no consensus, and nothing here is kept on a disk. The rules only have to make one
// dispatcher likely, and to replace a bad one quickly:
//
//   - Control publishes a line: two farm nodes, called hosts, and then the readouts.
//   - Every call to a readout carries the caller's wire.Claim. The readout follows the best claim
//     that it hears, and names that dispatcher in its answers.
//   - A node in line that does not dispatch watches those answers. It takes over when they have
//     named no dispatcher that satisfies it for a while. The later its place, the longer it waits.
//   - A dispatcher yields when the answers name a better one. While it has builders, they must do so for a while.
//
// A dispatcher that works is not replaced by one that is merely earlier in line, since every handover costs
// residence. The exceptions are that a host takes the duty back from a readout that has the farm, and that a watcher takes
// it from a dispatcher that cannot reach a readout, much of the farm or control, if the watcher can.
//
// The package has no I/O and no clock.
package succession

import (
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// trial is how long a challenger has to win the builders over from the dispatcher that it challenges.
	trial = 500 * time.Millisecond
	// After a challenge, a node rests before it makes another. The rest doubles with each challenge, and goes back to
	// firstRest after a long time without one.
	firstRest, longestRest = 5 * time.Second, 5 * time.Minute
	// summonAgainAfter is how long a dispatcher stays without builders before it calls for them again.
	summonAgainAfter = time.Second
)

// Means is what a dispatcher has to work with.
type Means struct {
	// Readouts means that most of the readouts that may be running have lately answered it.
	Readouts bool
	// Builders means that builders have lately spoken to it.
	Builders bool
	// ShortStaffed is as wire.Lacks.Farm.
	ShortStaffed bool
	// Pressed means that events have waited for so long that beam may soon be lost.
	Pressed bool
}

// Turn is one node's part in the succession. It is not safe for concurrent use.
type Turn struct {
	calls    timing.Calls
	readouts int
	self     wire.Candidate
	place    int // -1 if the node is not in line
	lag      lag
	reach    reach

	dispatching bool
	followed    bool // some readout has said so since the node began to dispatch
	means       Means
	// rival is the best other dispatcher that the readouts name, and rivalAt its last known call.
	rival   wire.Claim
	rivalAt time.Time
	// rivalSince is when this node first heard of that rival.
	rivalSince time.Time
	// satisfiedAt is the last sign of a dispatcher that this node need not replace.
	satisfiedAt time.Time
	signs       signs
	// unrivalled is when this node last dispatched with no better claim in sight.
	unrivalled time.Time
	// backAt is when it last woke from a pause that was long enough for it to be replaced.
	backAt time.Time

	// A challenge is a takeover from a dispatcher that has readouts and builders.
	challengedAt time.Time
	rest         time.Duration
	summonedAt   time.Time
}

// New returns the Turn of a node that is not yet in line, on a site with the given number of readouts.
func New(now time.Time, self wire.Candidate, readouts int, calls timing.Calls, patience time.Duration) *Turn {
	return &Turn{
		calls: calls, readouts: readouts, self: self, place: -1, satisfiedAt: now, lag: newLag(now, readouts, patience),
		reach: reach{readoutsLevel: now, controlLevel: now, asked: map[string]time.Time{}},
	}
}

// SetPlace sets the node's place in line, or -1 if it has none. A node that has just become first in line starts to
// dispatch without waiting. If that was needless, the readouts' first answers make it yield.
func (t *Turn) SetPlace(now time.Time, place int) {
	if t.place < 0 {
		t.satisfiedAt = now
	}
	if place == 0 && t.place != 0 && !t.rivalLives(now) {
		t.satisfiedAt = now.Add(-t.calls.Silence)
	}
	t.place = place
}

// WatchAnew makes the node wait in full again before it takes over.
func (t *Turn) WatchAnew(now time.Time) { t.satisfiedAt = now }

// Place is the node's place in line, or -1.
func (t *Turn) Place() int { return t.place }

// Watches reports whether the node calls all the readouts while it does not dispatch.
func (t *Turn) Watches() bool { return t.place >= 0 && t.place < timing.Watchers }

// Dispatching reports whether the node calls the readouts as a dispatcher, and takes builders.
func (t *Turn) Dispatching() bool { return t.dispatching }

// Leading reports whether the node dispatches, some readout follows it, and it knows of none that follows a better claim.
// One that dispatches without leading only stands by for builders, and decides no loss.
func (t *Turn) Leading(now time.Time) bool { return t.dispatching && t.followed && !t.outranked(now) }

// Slow reports whether the node has lately failed to keep up. It is replaced only if that lasts.
func (t *Turn) Slow(now time.Time) bool { return t.lag.slow(now) }

// Rival is the other dispatcher that the readouts follow, if they have lately heard from one.
func (t *Turn) Rival(now time.Time) (rival wire.Candidate, lives bool) {
	return t.rival.Candidate, t.rivalLives(now)
}

// Claim is what the node says of itself in a call.
func (t *Turn) Claim(now time.Time) wire.Claim {
	claim := wire.Claim{Candidate: t.self, Place: max(t.place, 0)}
	switch {
	case !t.dispatching:
		claim.Standing = wire.Watching
	case !t.means.Readouts:
		claim.Standing = wire.Stranded
	case !t.means.Builders:
		claim.Standing = wire.Unstaffed
	case t.lag.behind(t.means.Pressed), t.justBack(now):
		claim.Standing = wire.Behind
	default:
		claim.Standing = wire.Sound
	}
	if claim.Standing >= wire.Behind {
		claim.Lacks = t.reach.own
		claim.Lacks.Farm = t.means.ShortStaffed
	}
	return claim
}

// justBack reports whether the node has only now woken from such a pause. The readouts must not prefer it to a successor
// before it has heard of one.
func (t *Turn) justBack(now time.Time) bool {
	return t.lag.lost(now) >= t.calls.Silence || now.Sub(t.backAt) < t.calls.Every
}

// Step must be called when it is due, with the time until the next call. If the process was held up for long enough to
// make the other nodes seem silent, Step returns for how long. Otherwise it returns 0.
func (t *Turn) Step(now time.Time, next time.Duration) (heldUp time.Duration) {
	if lost := t.lag.step(now, next); lost > t.calls.Silence-t.calls.Every {
		t.satisfiedAt = t.satisfiedAt.Add(min(lost, now.Sub(t.satisfiedAt)))
		if heldUp = lost; lost >= t.calls.Silence {
			t.backAt = now
		}
		if !t.summonedAt.IsZero() { // its builders may have gone to a successor, of which it has yet to hear
			t.summonedAt = now
		}
	}
	t.decide(now)
	return heldUp
}

// Queued records how long a builder's message waited in this process before it was handled.
func (t *Turn) Queued(waited time.Duration) {
	t.lag.backlogged = t.lag.backlogged || waited > stepSlack
}

// SetMeans records what the node has to work with while it dispatches.
func (t *Turn) SetMeans(means Means) { t.means = means }

// Hear records a readout's answer to a call, and how long the answer took. It reports whether the other readouts should
// be asked at once.
func (t *Turn) Hear(now time.Time, readout int, status *wire.Status, took time.Duration) (ask bool) {
	t.lag.hear(readout, took)
	switch claim, calledAt := status.Following, now.Add(-status.Quiet); {
	case claim.Standing == wire.Watching:
	case claim.Candidate == t.self:
		t.followed = t.followed || !status.Left
	case status.Left:
		ask = t.isRival(claim) && t.hearHangUp(now, readout, calledAt)
	case !t.isRival(claim) || calledAt.Add(-took).After(t.signs.staleUntil):
		t.hearOf(now, claim, calledAt)
	}
	t.decide(now)
	return ask
}

func (t *Turn) isRival(claim wire.Claim) bool {
	return t.rival.Standing != wire.Watching && claim.Candidate == t.rival.Candidate
}

// hearOf records a readout's report of another dispatcher, which last called that readout at calledAt.
func (t *Turn) hearOf(now time.Time, claim wire.Claim, calledAt time.Time) {
	same := t.isRival(claim)
	if now.Sub(calledAt) >= t.calls.Silence || same && calledAt.Before(t.rivalAt) || !same && t.rivalLives(now) && !claim.Outranks(t.rival) {
		return
	}
	if !same {
		t.signs.staleUntil, t.rivalSince = time.Time{}, now
	}
	t.rival, t.rivalAt = claim, calledAt
	// A dispatcher that is new and earlier in line gets one more wait in which to find its builders.
	if (t.satisfied(now) || !same && claim.Place < t.place) && calledAt.After(t.satisfiedAt) {
		t.satisfiedAt = calledAt
	}
}

func (t *Turn) rivalLives(now time.Time) bool {
	return t.rival.Standing != wire.Watching && now.Sub(t.rivalAt) < t.calls.Silence
}

// rivalWorks reports whether the readouts follow another dispatcher that has builders.
func (t *Turn) rivalWorks(now time.Time) bool {
	return t.rivalLives(now) && t.rival.Standing >= wire.Behind
}

func (t *Turn) outranked(now time.Time) bool {
	return t.rivalLives(now) && t.rival.Outranks(t.Claim(now))
}

// satisfied reports whether the rival is one that this node should leave alone.
func (t *Turn) satisfied(now time.Time) bool {
	if t.rival.Standing < wire.Behind {
		return !t.Watches() && t.rival.Place < t.place
	}
	// While part of the farm is away a readout outranks a host, which would only lose the duty again. Builders that are merely
	// cut off from the readout cannot work until it is masked or absent. Another readout then watches, and they ask that one.
	outranks := t.self.Farm && !t.rival.Farm && !t.rival.Lacks.Farm
	// A readout that seems quicker than a slow host only has less to do, and would slow the beam's own path if it took over.
	slow := t.rival.Standing == wire.Behind && (t.self.Farm || !t.rival.Farm)
	replaceable := slow || outranks || t.reach.wider(now)
	return !replaceable || !t.mayChallenge(now)
}

func (t *Turn) mayChallenge(now time.Time) bool {
	return t.Watches() && t.lag.ample(now) && now.Sub(t.challengedAt) >= t.rest && !t.reach.narrower(t.rival.Lacks)
}

// patience returns how long the node waits for a satisfactory dispatcher before it takes over. Each node ahead of it in
// line adds to the wait, except the dispatcher that is to be replaced.
func (t *Turn) patience(now time.Time) time.Duration {
	ahead := t.place
	if t.rival.Standing != wire.Watching && t.rival.Place < t.place {
		ahead--
	}
	if t.rivalLives(now) { // the watchers learn at different times that it has become unfit, up to a call's period apart
		return t.calls.Silence + time.Duration(ahead)*(t.calls.Stagger+t.calls.Every)
	}
	wait := t.calls.Silence + time.Duration(ahead)*t.calls.Stagger
	if !t.Watches() {
		wait += t.calls.Headstart
	}
	return wait
}

func (t *Turn) onTrial(now time.Time) bool { return now.Sub(t.challengedAt) < trial }

// holdsOn reports whether a dispatcher should wait before it yields to a better claim. A host that returns from a pause
// or a cut makes its old claim, until it finds that its builders have gone.
func (t *Turn) holdsOn(now time.Time) bool {
	return t.means.Readouts && t.means.Builders && now.Sub(t.unrivalled) < t.calls.Silence+t.calls.Every
}

// decide begins or ends dispatching.
func (t *Turn) decide(now time.Time) {
	var lacks wire.Lacks
	if !t.dispatching && t.Watches() && t.rivalWorks(now) {
		lacks = t.rival.Lacks
	}
	t.reach.compare(now, lacks)
	switch {
	case t.place < 0:
		t.dispatching = false
	case t.dispatching:
		if !t.outranked(now) {
			t.unrivalled = now
		} else if (t.rivalWorks(now) || !t.Watches()) && !t.onTrial(now) && !t.holdsOn(now) {
			t.dispatching, t.satisfiedAt = false, t.rivalAt
		}
	case now.Sub(t.satisfiedAt) < t.patience(now):
	case !t.rivalWorks(now):
		if last := t.rivalAt.Add(t.calls.Every); !t.rivalLives(now) && last.After(t.signs.staleUntil) { // a watcher does not see every call
			t.signs.staleUntil = last
		}
		t.begin()
	case !t.satisfied(now):
		t.challenge(now)
	}
}

func (t *Turn) challenge(now time.Time) {
	if now.Sub(t.challengedAt) > 2*longestRest {
		t.rest = 0
	}
	t.challengedAt, t.rest = now, min(max(2*t.rest, firstRest), longestRest)
	t.begin()
}

func (t *Turn) begin() {
	t.dispatching, t.followed, t.means, t.summonedAt = true, false, Means{}, time.Time{}
}

// SummonsDue reports whether the farm nodes must now be told to bring their builders here. It returns true once for
// each summons. Without a summons, builders would stay with a hung dispatcher until they timed out, and with a slow one
// for ever.
func (t *Turn) SummonsDue(now time.Time) bool {
	due := t.dispatching && t.means.Readouts && (!t.rivalWorks(now) && !t.rivalIsStarting(now) || t.onTrial(now)) &&
		(t.summonedAt.IsZero() || !t.means.Builders && now.Sub(t.summonedAt) >= summonAgainAfter)
	if due || t.means.Builders && !t.summonedAt.IsZero() { // builders that leave have most likely gone to a successor
		t.summonedAt = now
	}
	return due
}

// rivalIsStarting reports whether a node earlier in line has only just taken over too. A summons from this one would take
// the builders away from it, and cost a second handover.
func (t *Turn) rivalIsStarting(now time.Time) bool {
	return t.outranked(now) && t.rival.Place < t.place && now.Sub(t.rivalSince) < t.calls.Silence
}
