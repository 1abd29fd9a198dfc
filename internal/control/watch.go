package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor"
	"valmont.example/kestrel/internal/proto/model"
)

// watchPeriod is how often the leader updates the status and the alarms when no user asks for them.
const watchPeriod = time.Second

// look has the monitor make a status, and asks for a commit if the monitor has records to store.
func (l *leader) look() model.Status {
	status := l.monitor.Look(l.snapshot)
	l.roster.noteWorking(status, time.Now(), loadLag(l.site.ReadoutBuffer))
	l.apply(func(lg *ledger.Ledger, _ time.Time) { lg.NotePrescalesAt(status.Buffer.PrescalesAt) })
	if l.monitor.Changed() {
		l.commitWanted.Ask()
	}
	return status
}

// snapshot copies what the monitor needs to know. It is the only part of a look that holds the ledger's lock.
func (l *leader) snapshot(runs []ids.Run) (s monitor.Snapshot) {
	var members []ledger.Member
	l.apply(func(lg *ledger.Ledger, now time.Time) {
		s.Status, members = lg.Status(now), lg.Members()
		s.Status.Masked, s.Status.AutoMask, s.Status.Parts = lg.Masked(), lg.AutoMasks(now), l.site.Parts
		if newest := s.Status.Run; newest != nil {
			s.Runs = append(lg.RunsBefore(newest.Number, runs), *newest)
		}
		s.FillRuns = lg.RunsOfLastFills(monitor.FillsShown)
		s.InForce, _ = lg.Menu("") // zero if there is none
		s.Trouble, s.Stale, s.Foreign = monitor.Trouble(lg.Trouble()), lg.Stale(), lg.Foreign()
		s.Status.Transfer = lg.TransferStatus(now)
		s.Contradiction = lg.Contradiction()
		s.LateRun, s.LostRunNews = lg.LateRun(now), lg.LostRunNews(now)
		s.Unchecked, s.UncheckedAction = lg.Unchecked()
	})
	var spares map[string][]string
	s.Misfits, spares = l.roster.recentMisfits(time.Now())
	for _, m := range members {
		s.Members = append(s.Members, monitor.Member{Node: m.Node, Entry: m.Entry, Standing: m.Standing, Drain: m.Drain, Segments: m.Segments, Spares: spares[m.Node.Name()]})
	}
	s.Failing = l.algorithms.nowFailing()
	s.Status.Conditions.NotTaken, _ = l.algorithms.payloadsNotTaken.Load().(string)
	s.MenuWarning, _ = l.algorithms.warning.Load().(string)
	return s
}
