package builder

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// TickEvery is how often a session's Tick must be called.
	TickEvery = timing.PulseEvery / 2
	// A dispatcher is left if it does not answer a ping within pongWithin.
	pongWithin = 500 * time.Millisecond
	// maxWriting bounds the parcels that wait for their stores.
	maxWriting = 256
)

// Session is a builder's attempts, and what it tells one dispatcher after another of them. It is a state machine with no
// I/O and no clock.
type Session struct {
	timing  timing.Timing
	open    []openAttempt    // oldest first
	durable []durableAttempt // likewise
	charged time.Duration    // when the busy time was last shared out
	// These are as in the last setup, on any connection.
	fill  wire.FillID
	keeps bool
	exchange
}

// exchange is the part of a Session that begins anew with each connection.
type exchange struct {
	link                  Link
	connected, handedOver bool
	offered               int             // the last credit sent
	told                  *wire.Obstacles // the last sent
	toldAt                time.Duration
	spoke, heard, pinged  time.Duration
	pulsed                time.Duration // its last report, be it only of progress
	busy                  time.Duration // since the last report
	toldFill              float64       // the buffer's, as last sent with its size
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
	HandOver    func(wire.Handover)
	Ping        func()
	Close       func()
	// Builders is the size of the farm.
	Builders int
	// Last is the same for all of the node's connections.
	Last *LastSlice
}

type openAttempt struct {
	*Attempt
	// given is a copy of its assignment, because a running attempt may change its setting.
	given  wire.Assign
	fill   wire.FillID
	opened time.Duration
	stage  wire.Stage
	since  time.Duration
	busy   time.Duration
	// An orphan is an attempt that no dispatcher has known of since the time orphaned.
	orphan   bool
	orphaned time.Duration
}

// NewSession starts a session on its first connection. Tick must be called each TickEvery.
func NewSession(now time.Duration, timing timing.Timing, link Link) *Session {
	s := &Session{timing: timing}
	s.Connect(now, link)
	return s
}

// Connect begins a connection. Disconnect must have ended the last.
func (s *Session) Connect(now time.Duration, link Link) {
	s.charge(now)
	s.exchange = exchange{link: link, connected: true, heard: now}
}

// Heard records a word from the dispatcher.
func (s *Session) Heard(now time.Duration) { s.heard = now }

// Open adds an attempt.
func (s *Session) Open(now time.Duration, a *Attempt) {
	if len(s.open) == 0 {
		s.spoke, s.pulsed = now, now
	}
	s.charge(now)
	s.link.Last.note(now, a)
	s.forgetDurable(now - s.timing.Park/2) // this dispatcher lives, and has had the time to release them
	o := openAttempt{Attempt: a, given: a.Assign, fill: s.fill, opened: now, since: now}
	o.given.Release = wire.Release{}
	s.open = append(s.open, o)
}

// Cancel stops the attempt that the dispatcher calls by a number, if that is still open.
func (s *Session) Cancel(number uint64) {
	if i := slices.IndexFunc(s.open, func(o openAttempt) bool { return !o.orphan && o.given.Attempt == number }); i >= 0 {
		s.open[i].Cancel()
	}
}

// Enter records an attempt's next stage. The dispatcher is told if that is the end, or frees credit that it is short of.
func (s *Session) Enter(now time.Duration, a *Attempt, stage wire.Stage) {
	i := slices.IndexFunc(s.open, func(o openAttempt) bool { return o.Attempt == a })
	if i < 0 { // it has been abandoned
		return
	}
	s.charge(now)
	s.open[i].stage, s.open[i].since = stage, now
	switch o := s.open[i]; {
	case stage == Ended:
		a.Result.Attempt, a.Result.Busy = o.given.Attempt, o.busy
		s.link.Last.noteResult(a.Result)
		if s.open = slices.Delete(s.open, i, i+1); !o.orphan {
			s.Report(now, a.Result)
		}
		if o.Attempt = nil; a.Result.Ending == wire.Durable { // without its memory
			s.durable = append(s.durable, durableAttempt{o, now})
		}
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
		if o.given.Setting.AllowsPartly() { // it waits for the readouts more than once, and one more slice fills the gaps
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
	s.toldFill = 0
	s.link.Last.describe(&report, now-s.timing.Buffer)
	s.send(now, report)
}

func (s *Session) send(now time.Duration, r wire.Report) {
	if !s.connected {
		return
	}
	if s.spoke = now; s.link.Laggards != nil {
		r.Laggards = s.link.Laggards()
	}
	s.pulse(now, r)
}

// pulse sends a report with the credit and the attempts' progress.
func (s *Session) pulse(now time.Duration, r wire.Report) {
	s.charge(now)
	r.Credit, r.BufferFill, r.Busy, s.busy = s.credit(now), s.link.BufferFill(), s.busy, 0
	if s.link.BufferBytes != nil && (len(r.Results) > 0 || s.fillIsNews(r.BufferFill)) {
		r.BufferBytes, s.toldFill = s.link.BufferBytes(), r.BufferFill
	}
	for _, o := range s.open {
		if !o.orphan {
			r.Progress = append(r.Progress, wire.Progress{Attempt: o.given.Attempt, Stage: o.stage, Bytes: o.Job.Progress.Load(), Judged: o.Judged.Load()})
		}
	}
	s.offered, s.pulsed = r.Credit, now
	s.link.Send(r)
}

// Tick speaks when silence would be taken for a hang, or when the builder
// becomes able or unable to work, and leaves a dispatcher that is gone.
func (s *Session) Tick(now time.Duration) {
	s.dropOrphans(now, func(o *openAttempt) bool { return now-o.orphaned >= s.timing.KeptFor() })
	if !s.connected {
		return
	}
	if o := s.link.Obstacles(); s.mustTell(now, o) {
		s.told, s.toldAt = new(o), now
		s.link.Hinder(o)
	}
	if len(s.open) > 0 && now-s.spoke > s.timing.NoteEvery() || (s.credit(now) == 0) != (s.offered == 0) {
		s.Report(now)
	} else if len(s.open) > 0 && now-s.pulsed > timing.PulseEvery-TickEvery/4 { // ticks are not exact
		s.pulse(now, wire.Report{})
	} else if s.offered > 0 && s.link.BufferBytes != nil && s.fillIsNews(s.link.BufferFill()) {
		s.pulse(now, wire.Report{})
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
