package quorum

// A majority that has no leader waits for the other members, because they are usually just restarting too. That is no reason to
// wait for a member that was already down while the quorum worked. Such a member is *absent*. Absence shortens only
// the waits: which log a majority may go on from does not depend on it (founder.go).

import (
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// absentTimeout is how long a survey waits for an absent member. A later answer still ends its absence.
	absentTimeout = 300 * time.Millisecond
	// refoundBesideAbsent replaces refoundAfter if every silent member is absent.
	refoundBesideAbsent = 2 * time.Second
)

// attendance is whether one other member answers this one's questions.
type attendance struct {
	mu               sync.Mutex
	answered, absent bool
	// missedSince is when the first question was put that it has failed to answer beside a working quorum.
	missedSince time.Time
}

// note takes the outcome of a question that was put at a given time.
func (a *attendance) note(asked time.Time, answered, inQuorum bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch a.answered = answered; {
	case answered || !inQuorum:
		a.missedSince, a.absent = time.Time{}, a.absent && !answered
	case a.missedSince.IsZero():
		a.missedSince = asked
	case time.Since(a.missedSince) >= model.SilentAfter:
		a.absent = true
	}
}

func (a *attendance) read() (answered, absent bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.answered, a.absent
}

// absentees has a bit for each member that this one has found absent.
func (m *Member) absentees() (bits uint) {
	for i := range m.seats {
		if _, absent := m.seats[i].attendance.read(); absent {
			bits |= 1 << i
		}
	}
	return bits
}

// absent reports whether a member has been found absent, by this one or by any that has reported.
func (m *Member) absent(member int, reports []report) bool {
	answered, absent := m.seats[member].attendance.read()
	return absent || !answered && slices.ContainsFunc(reports, func(r report) bool { return r.Absent&(1<<member) != 0 })
}

// waitForOthers is how long a majority waits for the members whose logs it does not know.
func (m *Member) waitForOthers(reports []report) time.Duration {
	wait := m.refoundAfter
	for i, r := range reports {
		if r.State == silent && m.absent(i, reports) {
			wait = min(wait, refoundBesideAbsent)
		} else if r.logUnknown() {
			return m.refoundAfter
		}
	}
	return wait
}
