package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

const boardChanged, histogramChanged = "board_changed", "histogram_changed"

const ifDataIsBad = "If the data is bad, keep its blocks out of results with `kestrel block flag`. " +
	"If the change was meant, give `kestrel acknowledge --usual` with this alarm's name, and the next run takes it as usual."

// CheckContents holds the histograms that have alarms against their references. It must be called every [changes.Period],
// and calls must not overlap. counts is as histograms.Book.WithAlarms, and no look waits for it.
func (m *Monitor) CheckContents(counts func(run ids.Run, menu string) ([]model.Histogram, error), now time.Time) {
	at, taking := m.moment(now)
	if !taking {
		return
	}
	histograms, err := counts(at.Run, at.Menu)
	if err != nil {
		m.config.Log.Debug("cannot check the histograms", "error", err)
		return
	}
	m.looking.Lock()
	defer m.looking.Unlock()
	before := m.changes.Findings()
	record := m.changes.Check(histograms, at)
	if record == nil { // so the findings are the same
		return
	}
	m.keepChanges(record)
	m.noteNewChanges(before, m.changes.Findings())
}

// CheckBacklog comes before each CheckContents, with the counts that have arrived since the last call. It checks those that
// CheckContents does not, which are of other runs and menus.
func (m *Monitor) CheckBacklog(growth []changes.Growth, now time.Time) {
	at, taking := m.moment(now)
	m.looking.Lock()
	defer m.looking.Unlock()
	before := m.standingChanges(taking)
	if record := m.backlogChanges.Check(growth, &m.changes, at, now); record != nil {
		m.keepBacklogChanges(record)
		m.noteNewChanges(before, m.backlogChanges.Findings())
	}
}

// noteNewChanges has the crew acknowledge an alarm again if it names something more. before must be sorted.
func (m *Monitor) noteNewChanges(before, now []changes.Finding) {
	for _, f := range now {
		if _, known := slices.BinarySearchFunc(before, f, changes.Compare); !known && f.Board >= 0 {
			m.logbook.Unacknowledge(boardChanged)
		} else if !known {
			m.logbook.Unacknowledge(histogramChanged)
		}
	}
}

// keepBacklogChanges stores nothing before site version 4.
func (m *Monitor) keepBacklogChanges(record *changes.BacklogRecord) {
	if m.config.SiteVersion == nil || m.config.SiteVersion() >= siteversion.Fourth {
		m.logbook.Keep(backlogRecord, record)
	}
}

// keepChanges stores a record in the form that the site's version allows.
func (m *Monitor) keepChanges(record *changes.Record) {
	if m.config.SiteVersion != nil && m.config.SiteVersion() < siteversion.Fourth {
		record = record.ForThirdVersion()
	}
	m.logbook.Keep(changesRecord, record)
}

// CanBecomeUsual reports whether an alarm tells of a change that the crew may call meant.
func CanBecomeUsual(alarm string) bool { return alarm == boardChanged || alarm == histogramChanged }

// callMeant has the next run take an alarm's changes as usual, and reports whether that is news.
func (m *Monitor) callMeant(alarm string) bool {
	record := m.changes.CallMeant(alarm == boardChanged)
	if record != nil {
		m.keepChanges(record)
	}
	ofBacklog := m.backlogChanges.CallMeant(alarm == boardChanged)
	if ofBacklog != nil {
		m.keepBacklogChanges(ofBacklog)
	}
	return record != nil || ofBacklog != nil
}

// moment is as of the last look. It reports whether a run was taking beam then.
func (m *Monitor) moment(now time.Time) (at changes.Moment, taking bool) {
	m.looking.Lock()
	defer m.looking.Unlock()
	run := m.last.Run
	if run == nil || run.Ended || m.lines.Version() == "" {
		return at, false
	}
	at = changes.Moment{
		Time: now, Place: changes.Place{Run: run.Number, Block: run.Blocks}, Fill: run.Fill, Source: m.run.Source, Menu: m.lines.Version(),
		Excused: m.last.Masked.Union(parcel.SetOf(m.contents.stuck(m.last.Masked)...)),
	}
	return at, true
}

// standingChanges returns the backlog's findings, with the beam's if withBeam is set. They are sorted, and none is named twice.
func (m *Monitor) standingChanges(withBeam bool) []changes.Finding {
	findings := m.backlogChanges.Findings()
	if withBeam {
		findings = append(findings, m.changes.Findings()...)
		slices.SortStableFunc(findings, changes.Compare)
	}
	return slices.CompactFunc(findings, func(a, b changes.Finding) bool { return changes.Compare(a, b) == 0 })
}

// changesIn returns the findings that are of the newest fill or of a backlog. It leaves out the boards that other alarms tell of.
func (m *Monitor) changesIn(o *observation) []changes.Finding {
	return slices.DeleteFunc(m.standingChanges(o.running() && o.Run.Fill == m.changes.Fill), func(f changes.Finding) bool {
		return f.Board >= 0 && (o.Masked.Has(f.Board) || slices.Contains(o.stuckBoards, f.Board))
	})
}

func changeAlarms(o *observation) {
	var ofBoards, others []changes.Finding
	var boards []int
	var names []string
	for _, f := range o.changes {
		if f.Board >= 0 {
			ofBoards, boards = append(ofBoards, f), append(boards, f.Board)
		} else {
			others, names = append(others, f), append(names, f.Histogram)
		}
	}
	if boards = slices.Compact(boards); len(boards) > 0 {
		f, since := ofBoards[0], earliest(ofBoards)
		var which string
		if len(boards) > 1 {
			which = fmt.Sprint(" for board ", f.Board)
		}
		o.raise(model.Alarm{
			Name: boardChanged, Severity: model.Warning, Size: sizeOf(len(boards), f), Parties: boardParties(boards),
			Message: fmt.Sprintf("The data of %s has changed since about block %d of run %d: %s shows %s%s, %s%s",
				view.Boards(boards), since.Block, since.Run, f.Histogram, f.What, which, against(f),
				laterDates(ofBoards, func(f changes.Finding) string { return fmt.Sprint("board ", f.Board) })),
			Action: "Those events are judged as usual, and their blocks count as good. Check the high voltage, gain and thresholds there. " +
				ifDataIsBad,
		})
	}
	if len(others) > 0 {
		f, since := others[0], earliest(others)
		o.raise(model.Alarm{
			Name: histogramChanged, Severity: model.Warning, Size: sizeOf(len(others), f),
			Message: fmt.Sprintf("The contents of %s have changed since about block %d of run %d: %s shows %s, %s%s",
				someOf(names), since.Block, since.Run, f.Histogram, f.What, against(f),
				laterDates(others, func(f changes.Finding) string { return f.Histogram })),
			Action: "Look at the histogram in the control room, and call the expert of that detector or line. " +
				ifDataIsBad,
		})
	}
}

// sizeOf ranks an alarm's moments by how many things have changed, and then by how clearly the one that it describes has.
func sizeOf(changed int, described changes.Finding) float64 {
	return float64(changed) + 1 - 1/(1+described.Strength)
}

func bySince(a, b changes.Finding) int {
	return cmp.Or(cmp.Compare(a.Since.Run, b.Since.Run), cmp.Compare(a.Since.Block, b.Since.Block))
}

func earliest(findings []changes.Finding) changes.Place {
	return slices.MinFunc(findings, bySince).Since
}

// laterDates is a sentence that dates each thing whose change began after the first, or nothing.
func laterDates(findings []changes.Finding, nameOf func(changes.Finding) string) string {
	const mostDates = 8
	first, dated := earliest(findings), map[string]bool{}
	var places []changes.Place
	names := map[changes.Place][]string{}
	for _, f := range slices.SortedStableFunc(slices.Values(findings), bySince) {
		if name := nameOf(f); !dated[name] {
			if dated[name] = true; f.Since != first {
				places, names[f.Since] = append(places, f.Since), append(names[f.Since], name)
			}
		}
	}
	var dates []string
	for i, place := range slices.Compact(places) {
		if i == mostDates {
			dates = append(dates, "others later still")
			break
		}
		dates = append(dates, fmt.Sprintf("%s at about block %d of run %d", someOf(names[place]), place.Block, place.Run))
	}
	if len(dates) == 0 {
		return ""
	}
	return ". Some began later: " + strings.Join(dates, "; ")
}

func against(f changes.Finding) string {
	if f.Reference != 0 {
		return fmt.Sprint("compared with run ", f.Reference)
	}
	return "compared with the usual"
}
