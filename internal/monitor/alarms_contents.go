package monitor

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/stuck"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/telemetry"
)

// contents follows, for each board, how often its payload changes in the samples, in the order in which they are heard.
type contents []stuck.Board

func (c *contents) hear(tallies map[string]telemetry.Tally, boards int) {
	for _, samples := range tallies[model.TallySamples].All {
		if len(*c) != boards {
			*c = make(contents, boards)
		}
		byBoard := func(name string) []int64 {
			counts := make([]int64, boards)
			for board, n := range tallies[name].All {
				if board >= 0 && board < boards {
					counts[board] = n
				}
			}
			return counts
		}
		unseen, unchanged := byBoard(model.TallyUnseen), byBoard(model.TallyUnchanged)
		for board := range *c {
			seen := max(samples-unseen[board], 0)
			(*c)[board].Add(seen, max(seen-unchanged[board], 0))
		}
	}
}

// hearRecords takes what the tallies lack: the samples that a farm node had nothing near to compare with, and the boards
// that it has seen change outside its samples.
func (c contents) hearRecords(report nodeapi.SampleReport, digests *stuck.Digests) {
	for _, r := range report.Records {
		digests.Hear(r, c)
		for board := range r.Quiet.All() {
			if board < len(c) {
				c[board].NoteQuiet()
			}
		}
	}
}

// stuck lists the boards that are not masked and whose payload has stood still for longer than chance allows.
func (c contents) stuck(masked parcel.Set) (boards []int) {
	rule := stuck.RuleFor(c)
	for board := range c {
		if c[board].Stuck = rule.Stuck(c[board], 0); c[board].Stuck && !masked.Has(board) {
			boards = append(boards, board)
		}
	}
	return boards
}

// HearSamples takes a heartbeat's samples of the boards, as stuck.Checker.Hear does.
func (m *Monitor) HearSamples(beat *nodeapi.Heartbeat, now time.Time) (next uint64, needsReceipt bool) {
	return m.boards.Hear(beat, now)
}

// CheckBoards finds the blocks in which boards were stuck, as stuck.Checker.Check does. snapshot is as for Look.
func (m *Monitor) CheckBoards(fills []model.FillToCheck, farm []string, snapshot func(runs []ids.Run) Snapshot, now time.Time) []model.BoardFindings {
	return m.boards.Check(fills, farm, func() []stuck.Board {
		m.Look(snapshot) // which forgets the rates of another detector
		m.looking.Lock()
		defer m.looking.Unlock()
		return slices.Clone(m.contents)
	}, now)
}

func stuckBoardAlarm(o *observation) {
	if len(o.stuckBoards) > 0 && o.running() && o.Rates.Built > 0 {
		o.raise(model.Alarm{
			Name: "board_stuck", Severity: model.Warning, Losing: true, Size: float64(len(o.stuckBoards)), EventsPerS: o.Rates.Built, Parties: boardParties(o.stuckBoards),
			Message: "The fragments of " + view.Boards(o.stuckBoards) + " are well formed, but their data no longer changes, in " + view.Rate(o.Rates.Built) + " of events",
			Action:  "Those events count as whole. Check the detector's high voltage and front end there, or go on without it with `kestrel board mask`.",
		})
	}
}
