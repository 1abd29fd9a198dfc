package monitor

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/account"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/monitor/linerates"
	"valmont.example/kestrel/internal/monitor/logbook"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// The monitor keeps these records in the logbook.
const accountRecord, lookedRecord, runRecord, linesRecord, boardsRecord = "account", "looked", "run", "lines", "boards"

const overflowsRecord, changesRecord, backlogRecord = "overflows", "changes", "backlog_changes"

// acknowledgedRecord has the tokens of the latest commandsKept acknowledgements. One that had nothing to do is listed
// again with idleSuffix.
const acknowledgedRecord, commandsKept, idleSuffix = "acknowledged", 256, " idle"

// learntEvery is how often the usual rates are stored while no line or board changes its state. With thousands of lines they are large.
const learntEvery = 30 * time.Second

// memory is the monitor's state that is stored for the next leader, besides the logbook's trends and alarms.
type memory struct {
	account        account.Account
	looked         time.Time // when a leader last looked, to within a second
	run            runFigures
	lines          linerates.Meter
	contents       contents
	overflows      overflows
	changes        changes.Watcher
	backlogChanges changes.Backlog

	acknowledged []string // the tokens of the commands

	learnt  time.Time // when lines and contents were last stored
	flagged string    // which lines and boards were flagged then
}

// runFigures is what the nodes have measured since the newest run began.
type runFigures struct {
	Number           ids.Run                `json:"run"`
	Source           uint32                 `json:"source"` // a hash of the beam's source: real boards, or one synthetic scenario
	WorstResidenceUs int64                  `json:"worst_residence_us"`
	DimuonMeV        telemetry.Distribution `json:"dimuon_mass_mev"`
	// InputPerS is the beam's rate when that was last known.
	InputPerS float64 `json:"input_per_s,omitempty"`
	// Lacked is how many events have lacked each board.
	Lacked              map[string]int64 `json:"lacked,omitempty"`
	HotAcknowledged     bool             `json:"hot_acknowledged,omitempty"`
	SilenceAcknowledged bool             `json:"silence_acknowledged,omitempty"`
}

// hear adds what a node's process has measured between two heartbeats.
func (f *runFigures) hear(before, now telemetry.Snapshot) {
	if d, ok := now.Histograms["residence_us"]; ok {
		f.WorstResidenceUs = max(f.WorstResidenceUs, d.Since(before.Histograms["residence_us"]).Max)
	}
	if d, earlier := now.Histograms["dimuon_mass_mev"], before.Histograms["dimuon_mass_mev"]; d.Count() > earlier.Count() {
		f.DimuonMeV = f.DimuonMeV.Plus(d.Since(earlier))
	}
}

// lack adds events that have lacked each board.
func (f *runFigures) lack(byBoard map[int]int64) {
	for board, events := range byBoard {
		if f.Lacked == nil {
			f.Lacked = map[string]int64{}
		}
		f.Lacked[strconv.Itoa(board)] += events
	}
}

func (m *memory) recall(get func(key string) ([]byte, error)) (err error) {
	for name, into := range map[string]any{
		accountRecord: &m.account, lookedRecord: &m.looked, runRecord: &m.run, linesRecord: &m.lines.Usual,
		boardsRecord: &m.contents, acknowledgedRecord: &m.acknowledged, overflowsRecord: &m.overflows, changesRecord: &m.changes.Record,
		backlogRecord: &m.backlogChanges.BacklogRecord,
	} {
		err = errors.Join(err, logbook.Recall(get, name, into))
	}
	return err
}

// keep hands the logbook those of the monitor's records that are due to be stored. The account is not among them, since
// it is stored whenever it changes.
func (m *Monitor) keep(o *observation) {
	var flagged []string
	for _, l := range o.lines {
		if l.State != "" || l.FellSilent {
			flagged = append(flagged, l.Name, string(l.State))
		}
		if l.FellSilent && o.running() {
			_, m.run.SilenceAcknowledged = m.logbook.Raised(lineFellSilent)
		}
		if l.State == model.LineHot && o.running() {
			_, m.run.HotAcknowledged = m.logbook.Raised(lineHot)
		}
	}
	if now := fmt.Sprint(flagged, o.stuckBoards); now != m.flagged || o.Time.Sub(m.learnt) >= learntEvery {
		m.flagged, m.learnt = now, o.Time
		m.logbook.Keep(linesRecord, m.lines.Usual)
		m.logbook.Keep(boardsRecord, m.contents)
	}
	if o.Time.Sub(m.looked).Abs() >= time.Second/2 {
		m.looked = o.Time
		m.logbook.Keep(lookedRecord, m.looked.UTC())
		m.logbook.Keep(runRecord, m.run)
		m.logbook.Keep(overflowsRecord, m.overflows)
	}
}
