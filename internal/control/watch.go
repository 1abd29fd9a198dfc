package control

import (
	"errors"
	"maps"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/linerates"
	"valmont.example/kestrel/internal/control/logbook"
	"valmont.example/kestrel/internal/control/view"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// watchPeriod is how often the leader looks at the site when nobody asks.
const watchPeriod = time.Second

// watch is what the leader remembers from one look at the site to the next.
type watch struct {
	// looking is held for a whole look, so that looks are in order of time. It is
	// taken before the ledger's lock, and that before mu.
	looking  sync.Mutex
	last     api.Status
	buffer   slope
	stageTwo progress
	causes   causes

	mu      sync.Mutex
	logbook *logbook.Logbook
	lines   linerates.Meter
	rates   api.Rates // at the last look
}

// openLogbook starts afresh if the records are unreadable: they are not worth a leader.
func (s *server) openLogbook(get func(key string) ([]byte, error)) (*logbook.Logbook, error) {
	log, err := logbook.Open(get, time.Now())
	if errors.Is(err, logbook.ErrUnreadable) {
		s.log.Warn("trends and past alarms start afresh", "error", err)
		return logbook.New(time.Now()), nil
	}
	return log, err
}

func (w *watch) addChanges(puts map[string][]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.Copy(puts, w.logbook.Changes())
}

func (w *watch) hear(beat api.Heartbeat) {
	if len(beat.Metrics.Tallies) > 0 {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.lines.Hear(beat.Metrics.Tallies)
	}
}

// look makes a status, and enters it in the logbook.
func (l *leader) look() api.Status {
	w, asked := &l.watch, time.Now()
	w.looking.Lock()
	defer w.looking.Unlock()
	if !w.last.Time.After(asked) { // so all who wait for one look share the next
		w.last = l.lookAfresh()
	}
	return w.last
}

func (l *leader) lookAfresh() (status api.Status) {
	w := &l.watch
	var members []ledger.Member
	var inForce api.Menu
	l.apply(func(lg *ledger.Ledger, now time.Time) {
		status, members = lg.Status(now), lg.Members()
		status.Masked = lg.Masked()
		inForce, _ = lg.Menu("") // zero if there is none
	})
	o := &observation{Status: &status, causes: &w.causes, pulses: l.roster.pulses(members, status.Time)}
	o.inForce, o.failing = inForce, l.algorithms.nowFailing()
	l.describe(o, members, inForce)
	w.buffer.forecast(&status.Buffer, status.Time)
	o.stageTwoIdle = w.stageTwo.idle(o)
	w.followMenu(inForce)

	l.apply(func(lg *ledger.Ledger, _ time.Time) {
		o.ledger = lg
		if w.enter(o) {
			signal(l.commitWanted)
		}
	})
	return status
}

func (w *watch) followMenu(inForce api.Menu) {
	if w.lines.Version() == inForce.Version { // only a look changes it
		return
	}
	var names []string
	if parsed, err := menu.Parse(inForce.Name, inForce.Text); err == nil { // it was checked when put in force
		for _, line := range parsed.Lines {
			names = append(names, line.Name)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lines.Follow(inForce.Version, names)
}

// enter finishes the status from what the logbook knows, and reports whether that has changed.
func (w *watch) enter(o *observation) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	o.lines, w.rates = &w.lines, o.Rates
	w.lines.Tick(o.Time, !o.EarlyPrescales)
	o.countLosses(w.logbook)
	o.Alarms = alarms(o)
	w.logbook.Alarms(o.Alarms, o.Time)
	w.logbook.Sample(view.Trends(*o.Status), o.Time)
	return w.logbook.Changed()
}
