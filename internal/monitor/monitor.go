// Package monitor tells the shift crew what the site is doing. From the nodes' heartbeats
// and snapshots of control's ledger it makes the status, raises the alarms and keeps the logbook.
//
// Its invariant is that monitoring cannot hold up the data. It never sees the ledger itself or holds its lock, and
// neither a heartbeat nor a commit waits for the alarm rules. One pass over a snapshot is called a *look*.
package monitor

import (
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/account"
	"valmont.example/kestrel/internal/monitor/costs"
	"valmont.example/kestrel/internal/monitor/linerates"
	"valmont.example/kestrel/internal/monitor/logbook"
	"valmont.example/kestrel/internal/monitor/stuck"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// unmaskLag is how long it takes for unmasked boards to show in the lines' rates.
const unmaskLag = 5 * time.Second

// Config is what a monitor needs.
type Config struct {
	Site   *site.Site
	Leader string // the control node that hosts it
	Log    *slog.Logger
	// SiteVersion must not wait. If it is nil, the site has the newest version.
	SiteVersion func() siteversion.Version
}

// Monitor watches the site for one term of control's leader. It is safe for concurrent use.
type Monitor struct {
	config Config
	boards *stuck.Checker // which has a lock of its own

	// looking is held for a whole look, so that looks are in order of time. It is taken before mu.
	looking sync.Mutex
	digests stuck.Digests
	last    model.Status
	rates   []model.LineRate
	roster  *roster
	logbook *logbook.Logbook
	memory
	waking   time.Time // until then, control is catching up after a time away
	unmasked time.Time // when boards were last put back
	loads    recentLoads

	prescalesAt prescalesAt
	buffer      slope
	stageTwo    progress
	hadTasks    time.Time // when stage two last had work, waiting or leased
	judging     costs.Meter
	causes      causes

	mu      sync.Mutex
	inbox   []health.Pulse // since the last look
	unsaved map[string][]byte
}

// Open resumes from the records that earlier leaders committed. get returns nil for a key with no record. If the
// records are unreadable the monitor starts afresh, since losing trends is better than having no leader.
func Open(c Config, get func(key string) ([]byte, error), now time.Time) (_ *Monitor, err error) {
	m := &Monitor{config: c, boards: stuck.NewChecker(health.Listen(len(c.Site.Nodes), now).LateAfter), roster: newRoster(len(c.Site.Nodes), now), unsaved: map[string][]byte{}}
	if m.logbook, err = logbook.Open(get, now); err == nil {
		err = m.recall(get)
	}
	if errors.Is(err, logbook.ErrUnreadable) {
		c.Log.Warn("trends and past alarms start afresh", "error", err)
		m.logbook, m.memory, err = logbook.New(now), memory{}, nil
	}
	return m, err
}

// Hear takes a node's heartbeat, which the caller must not change afterwards.
func (m *Monitor) Hear(beat nodeapi.Heartbeat, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inbox = append(m.inbox, health.Pulse{Heartbeat: &beat, At: now})
}

// Look makes a status from a new snapshot, and records it in the logbook. The snapshot must include the runs that it is
// asked for. Look must be called at least once a second. All callers that arrive during one look share the next.
func (m *Monitor) Look(snapshot func(runs []ids.Run) Snapshot) model.Status {
	asked := time.Now()
	m.looking.Lock()
	defer m.looking.Unlock()
	if !m.last.Time.After(asked) {
		m.look(snapshot(m.account.Followed()))
	}
	return m.last
}

func (m *Monitor) look(s Snapshot) {
	status := s.Status
	m.noticeAbsence(status.Time)
	m.followMenu(s.InForce)
	m.followRun(status.Run)
	reports, lacked := m.readInbox()
	m.run.lack(lacked)

	o := &observation{Status: &status, ledger: s, pulses: m.roster.pulses(s.Members, status.Time), waking: status.Time.Before(m.waking)}
	o.causes, o.logbook, o.account = &m.causes, m.logbook, &m.account
	if m.describe(o); len(o.spoilers.proven) > 0 {
		m.run.Lacked, lacked = nil, nil // they would blame sound boards
	}
	lost := m.countLosses(o, reports)
	if len(lacked) > 0 {
		lost = append(lost, logbook.Cost{Alarm: string(account.Incomplete), Lacked: lacked})
	}
	m.buffer.forecast(o)
	o.stageTwoIdle = m.stageTwo.idle(o)
	if o.Backlog.Segments > 0 || o.Backlog.Leases > 0 {
		m.hadTasks = o.Time
	}
	o.outOfTasks = o.Time.Sub(m.hadTasks) > betweenTasks
	if !m.last.Masked.Minus(o.Masked).Empty() {
		m.unmasked = o.Time
	}
	lacking := o.incompleteShare() >= incompleteCritical || o.Time.Sub(m.unmasked) < unmaskLag
	o.stuckBoards = m.contents.stuck(o.Masked)
	o.changes = m.changesIn(o)
	m.lines.Tick(o.Time, linerates.Conditions{Lacking: lacking, Impaired: len(o.stuckBoards) > 0 || !o.Masked.Empty()})
	m.rates = m.lines.Rates(o.Rates.Built, o.Rates.Saved)
	o.lines = m.rates
	o.Costs = m.judging.Look(o.Time)
	o.barrenOne, o.barrenTwo = m.lines.Barren()

	o.Alarms = alarms(o)
	m.logbook.Alarms(o.Alarms, o.Time, lost...)
	m.logbook.Sample(view.Trends(status), o.Time)
	m.keep(o)
	m.save()
	m.last = status
}

// readInbox enters the heartbeats that have come since the last look, and returns the losses that they report, and how
// many events have lacked each board.
func (m *Monitor) readInbox() (reports []account.Report, lacked map[int]int64) {
	lacked = map[int]int64{}
	m.mu.Lock()
	inbox := m.inbox
	m.inbox = nil
	m.mu.Unlock()
	for _, h := range inbox {
		before, fresh := m.roster.hear(*h.Heartbeat, h.At)
		if !fresh {
			continue
		}
		if len(h.Loads) > 0 {
			m.loads = append(m.loads, h)
		}
		m.run.hear(before, h.Metrics)
		m.lines.Hear(h.Metrics.Tallies)
		m.judging.Hear(h.Metrics.Tallies)
		m.contents.hear(h.Metrics.Tallies, m.config.Site.Boards())
		m.contents.hearRecords(h.Samples, &m.digests)
		for fill, loss := range h.Losses {
			reports = append(reports, account.Report{Fill: fill, BlockLoss: loss})
		}
		for board, events := range h.LackedBoards {
			lacked[board] += events
		}
	}
	return reports, lacked
}

// noticeAbsence records a period in which no control node was watching, because all were down, paused or without a
// quorum. Nodes are not blamed for their silence in that period.
func (m *Monitor) noticeAbsence(now time.Time) {
	if away := now.Sub(m.looked); !m.looked.IsZero() && away >= aliveFor {
		m.logbook.Resume(model.AlarmRecord{Ended: now.UTC(), Alarm: model.Alarm{
			Name: "control_away", Severity: model.Warning, Since: m.looked, Parties: model.Parties(model.PartyRole, site.Control),
			Message: "The control nodes were away for " + view.Span(away.Round(time.Second).Seconds()) + ", so stage two waited and no alarm was raised",
		}})
		m.roster.Began, m.waking, m.stageTwo = now, now.Add(2*m.roster.LateAfter), progress{}
	}
}

func (m *Monitor) followMenu(inForce model.Menu) {
	inForce.Version = conditions.Base(inForce.Version) // the farm counts under that
	if inForce.Version == "" || m.lines.Version() == inForce.Version {
		return
	}
	outline, err := menu.Outline(inForce.Version, inForce.Text)
	if err != nil {
		outline = &menu.Menu{Version: inForce.Version} // it was checked when put in force
	}
	if m.lines.Version() != "" { // and not only a new leader
		m.retryDeadLines()
	}
	m.lines.Follow(outline)
}

// retryDeadLines takes no line for dead until new events show it again. A new menu may have repaired a line, and so may
// work on the detector between two fills.
func (m *Monitor) retryDeadLines() {
	for _, line := range m.lines.Usual {
		if line.DeadAt > 0 {
			line.Stages[line.DeadAt-1].Since, line.DeadAt = 0, 0
		}
	}
}

// followRun resets the figures when a new run begins. If the crew acknowledged hot lines in the last run, their rates
// become the usual ones, and so does an acknowledged silence. If the beam's source has changed, all usual rates are forgotten.
func (m *Monitor) followRun(run *model.RunInfo) {
	if run == nil || run.Number == m.run.Number {
		return
	}
	if m.run.HotAcknowledged {
		m.lines.Relearn()
	}
	if m.run.SilenceAcknowledged {
		m.lines.AcceptSilence()
	}
	source := crc32.ChecksumIEEE(fmt.Append(nil, run.External, run.Scenario))
	if source != m.run.Source {
		m.lines.Forget()
		m.contents = nil
	}
	next := runFigures{Number: run.Number, Source: source}
	if run.OffsetNs == 0 {
		m.retryDeadLines()
	} else { // the fill goes on
		next.InputPerS = m.run.InputPerS
	}
	m.run = next
}

// save hands the logbook's changes on to Changes.
func (m *Monitor) save() {
	changes := m.logbook.Changes()
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.Copy(m.unsaved, changes)
}

// Changed reports whether Changes has anything to return.
func (m *Monitor) Changed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.unsaved) > 0
}

// Changes returns the records that the leader is to commit, all or none.
func (m *Monitor) Changes() (puts map[string][]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	puts, m.unsaved = m.unsaved, map[string][]byte{}
	return puts
}

// Past returns the trends and alarms of the last span.
func (m *Monitor) Past(span time.Duration, now time.Time) model.Past {
	m.looking.Lock()
	defer m.looking.Unlock()
	past := model.Past{Time: now, Span: span, Alarms: m.logbook.AlarmsSince(now.Add(-span))}
	past.Points, past.Step = m.logbook.Trends(span, now)
	past.Losses = m.account.Losses()
	return past
}

// Alarms returns all the alarms that the logbook has kept.
func (m *Monitor) Alarms() []model.AlarmRecord {
	m.looking.Lock()
	defer m.looking.Unlock()
	return m.logbook.AlarmsSince(time.Time{})
}

// Lines returns the rate of each line of the menu in force, as of the last look.
func (m *Monitor) Lines() []model.LineRate {
	m.looking.Lock()
	defer m.looking.Unlock()
	return m.rates
}

// Acknowledge records that someone has seen an alarm, or reports that none of that name is raised. It does nothing if it
// has succeeded for that command before, since the alarm may be worse by now. An empty command is never a repeat.
//
// usual, which needs [CanBecomeUsual], also has the next run take the change as usual.
// held says that the same person had acknowledged the alarm already, and idle is what held was at the command's first try.
func (m *Monitor) Acknowledge(command, name, who string, usual, held bool, now time.Time) (done, repeat, idle bool) {
	m.looking.Lock()
	defer m.looking.Unlock()
	if slices.Contains(m.acknowledged, command) {
		return true, true, slices.Contains(m.acknowledged, command+idleSuffix)
	} else if !m.logbook.Acknowledge(name, who, now) {
		return false, false, false
	}
	if usual && m.callMeant(name) {
		held = false
	}
	if command != "" {
		if m.acknowledged = append(m.acknowledged[max(len(m.acknowledged)+1-commandsKept, 0):], command); held {
			m.acknowledged = append(m.acknowledged, command+idleSuffix)
		}
		m.logbook.Keep(acknowledgedRecord, m.acknowledged)
	}
	if name == eventsLost {
		for _, r := range m.account.Runs {
			r.Noted = r.HasLost()
		}
		m.logbook.Keep(accountRecord, m.account)
	}
	m.save()
	return true, false, held
}
