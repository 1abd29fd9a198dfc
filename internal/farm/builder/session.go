package builder

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// A dispatcher is left if it does not answer a ping within pongWithin.
	pongWithin = 500 * time.Millisecond
	// maxWriting bounds the parcels that wait for their stores.
	maxWriting = 256
)

// Session is what a builder tells one dispatcher, and when. It is a state machine with no I/O and no clock.
type Session struct {
	timing timing.Timing
	link   Link

	open                 []openAttempt   // oldest first
	offered              int             // the last credit sent
	told                 *wire.Obstacles // the last sent
	toldAt               time.Duration
	spoke, heard, pinged time.Duration
	charged              time.Duration // when the busy time was last shared out
	busy                 time.Duration // since the last report
}

// Link is a session's view of its node and its connection.
type Link struct {
	// Able reports whether the node can run the menus and reach the readouts.
	Able        func() bool
	Obstacles   func() wire.Obstacles
	BufferFill  func() float64
	BufferBytes func() int64          // may be nil
	Laggards    func() []wire.Laggard // may be nil
	Hinder      func(wire.Obstacles)
	Send        func(wire.Report)
	Ping        func()
	Close       func()
	// Builders is the size of the farm.
	Builders int
	// Last is shared by all of the node's sessions.
	Last *LastSlice
}

type openAttempt struct {
	*Attempt
	stage wire.Stage
	since time.Duration
	busy  time.Duration
	// inSteps means that it is built in several steps. It is a copy, because a running attempt may change its setting.
	inSteps bool
}

// NewSession starts a session. Tick must be called three times in each Timing.NoteEvery.
func NewSession(now time.Duration, timing timing.Timing, link Link) *Session {
	return &Session{timing: timing, link: link, heard: now}
}

// Heard records a word from the dispatcher.
func (s *Session) Heard(now time.Duration) { s.heard = now }

// Open adds an attempt.
func (s *Session) Open(now time.Duration, a *Attempt) {
	if len(s.open) == 0 {
		s.spoke = now
	}
	s.charge(now)
	s.link.Last.note(now, a)
	s.open = append(s.open, openAttempt{Attempt: a, since: now, inSteps: a.Setting.AllowsPartly()})
}

// Enter records an attempt's next stage. The dispatcher is told if that is the end, or frees credit that it is short of.
func (s *Session) Enter(now time.Duration, a *Attempt, stage wire.Stage) {
	i := slices.IndexFunc(s.open, func(o openAttempt) bool { return o.Attempt == a })
	s.charge(now)
	s.open[i].stage, s.open[i].since = stage, now
	switch {
	case stage == Ended:
		a.Result.Busy = s.open[i].busy
		s.link.Last.noteResult(a.Result)
		s.open = slices.Delete(s.open, i, i+1)
		s.Report(now, a.Result)
	case stage == wire.Writing && len(s.open) >= s.offered:
		s.Report(now)
	}
}

// charge shares the time since its last call among the attempts that were fetching or judging.
func (s *Session) charge(now time.Duration) {
	var building time.Duration
	for _, o := range s.open {
		if o.stage != wire.Writing {
			building++
		}
	}
	for i := range s.open {
		if o := &s.open[i]; o.stage != wire.Writing {
			o.busy += (now - s.charged) / building
		}
	}
	if building > 0 {
		s.busy += now - s.charged
	}
	s.charged = now
}

// credit is how many attempts the builder will have open. It is none while a
// readout cannot be reached or the stores do not answer, so that work goes to those who can do it.
func (s *Session) credit(now time.Duration) int {
	if !s.link.Able() {
		return 0
	}
	waiting, second := 0, 0
	for _, o := range s.open {
		if o.inSteps { // it waits for the readouts more than once, and one more slice fills the gaps
			second = 1
		}
		if o.stage == wire.Writing {
			if waiting++; now-o.since > s.timing.SlowWrite() {
				return 0
			}
		}
	}
	return timing.Depth + second + min(waiting, maxWriting)
}

// Report sends the credit, the attempts' progress and any results.
func (s *Session) Report(now time.Duration, results ...wire.Result) {
	s.send(now, wire.Report{Results: results})
}

// Describe answers a setup with a report that has the costs of its menus.
func (s *Session) Describe(now time.Duration, menus []wire.MenuCosts) {
	report := wire.Report{Menus: menus}
	s.link.Last.describe(&report, now-s.timing.Buffer)
	s.send(now, report)
}

func (s *Session) send(now time.Duration, r wire.Report) {
	s.charge(now)
	r.Credit, r.BufferFill, r.Busy, s.busy = s.credit(now), s.link.BufferFill(), s.busy, 0
	if s.link.BufferBytes != nil && len(r.Results) > 0 {
		r.BufferBytes = s.link.BufferBytes()
	}
	if s.link.Laggards != nil {
		r.Laggards = s.link.Laggards()
	}
	for _, o := range s.open {
		r.Progress = append(r.Progress, wire.Progress{Attempt: o.Assign.Attempt, Stage: o.stage, Bytes: o.Job.Progress.Load(), Judged: o.Judged.Load()})
	}
	s.offered, s.spoke = r.Credit, now
	s.link.Send(r)
}

// Tick speaks when silence would be taken for a hang, or when the builder
// becomes able or unable to work, and leaves a dispatcher that is gone.
func (s *Session) Tick(now time.Duration) {
	if o := s.link.Obstacles(); s.mustTell(now, o) {
		s.told, s.toldAt = new(o), now
		s.link.Hinder(o)
	}
	if len(s.open) > 0 && now-s.spoke > s.timing.NoteEvery() || (s.credit(now) == 0) != (s.offered == 0) {
		s.Report(now)
	}
	switch unanswered := s.pinged > s.heard; {
	case unanswered && now-s.pinged > pongWithin:
		s.link.Close()
	case !unanswered && now-s.heard > timing.PingAfter(s.link.Builders):
		s.pinged = now
		s.link.Ping()
	}
}

// mustTell reports whether the dispatcher must hear of the builder's obstacles now. A builder that is still opening
// hundreds of links tells of its progress only once a second, since a whole rack may be doing the same.
func (s *Session) mustTell(now time.Duration, o wire.Obstacles) bool {
	const manyLinks = 8
	if s.told == nil || !slices.Equal(o.Menus, s.told.Menus) {
		return true
	}
	opening := len(o.Unreached) > manyLinks && len(o.Unreached) < len(s.told.Unreached) && s.offered == 0
	return !slices.Equal(o.Unreached, s.told.Unreached) && (!opening || now-s.toldAt >= time.Second)
}
