package follower

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// awayAfter is the gap between steps which shows that the process was paused. It is shorter than the notice with which
// a stop is announced.
const awayAfter = 250 * time.Millisecond

// absence makes a readout that was paused or restarted wait for the dispatcher's calls before it takes marks. Its
// boards have gone on writing meanwhile, perhaps far past a stop. If it took their marks first, the fill would get a tail
// of blocks that no other readout has, and all their events would be incomplete or dead time.
type absence struct {
	awake time.Time // the last sign that the process runs
	// The readout waits for this many more calls from an informed dispatcher, but not past the time in until.
	calls int
	until time.Time
	// told means that this process has had orders from control, or another node's call as dispatcher, since it last lost its place.
	// turnedAway is set by TurnedAway, in this process or in one that was still refused when it ended.
	told, turnedAway bool
}

// TurnedAway records that control refuses this process, as it does if another machine has the readout's place. The site
// is then running without it, and the fill on its disk may be long over. So it waits for news without a limit.
//
// What it was told before no longer counts, unless another node still calls it as the dispatcher. In that case it may have
// been given the place just before control went down, so that the refusal is the older news.
func (f *Follower) TurnedAway(now time.Time) {
	called := f.reached(now) && f.following.Candidate != wire.CandidateOf(f.Self)
	f.absence.turnedAway, f.absence.told = true, f.absence.told && called
	f.keepOusted()
}

// keepOusted has a refusal saved, since the next process may start before control does.
func (f *Follower) keepOusted() {
	if f.state.Ousted != f.absence.ousted() {
		f.state.Ousted = f.absence.ousted()
		f.edits++
	}
}

// Ousted reports whether another machine has the readout's place, as far as this process knows.
func (f *Follower) Ousted() bool { return f.absence.ousted() }

func (a *absence) ousted() bool { return a.turnedAway && !a.told }

// absenceAtStart is that of a new process. One that holds no fill may have replaced a machine that vanished, and is called
// only after the dispatcher's call to that machine has timed out. Its ring is as new as it is, so it can afford to wait longer.
func absenceAtStart(now time.Time, buffer time.Duration, state *State) absence {
	patience := patienceAfter(0, buffer)
	if len(state.Fills) == 0 {
		patience = buffer / 2
	}
	return absence{awake: now, calls: 1, until: now.Add(patience), turnedAway: state.Ousted}
}

// wake records that the process is running. After a pause, the first call may have been waiting in the socket all
// along, so it takes two calls to get fresh news.
func (f *Follower) wake(now time.Time) {
	if away := now.Sub(f.absence.awake); away > awayAfter {
		f.absence.calls, f.absence.until = 2, now.Add(patienceAfter(away, f.Buffer))
		for _, fill := range f.state.Fills {
			f.Buffers.NotePause(fill.Number, away)
		}
	}
	f.absence.awake = now
}

// patienceAfter is how long a readout waits for those calls. After a short absence its ring must not overflow meanwhile.
// After a long one the ring has overflowed already, and far more blocks may lie past a stop.
func patienceAfter(away, buffer time.Duration) time.Duration {
	return min(max(away/2, buffer/4), buffer)
}

// over reports whether the readout has heard enough, or has waited long enough.
func (a *absence) over(now time.Time) bool {
	return (a.calls == 0 || !now.Before(a.until)) && !a.ousted()
}
