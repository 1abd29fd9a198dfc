package monitor

import (
	"math"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/gaps"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// A board whose payload has never changed is stuck only if most boards' payloads do change,
// and the quietest of them has had this many hits. A sparse detector has many quiet boards.
const leastHitsOfQuietest = 50

// contents follows, for each board, how often its payload differs from one sample of events to the next.
type contents []boardContents

type boardContents struct {
	gaps.Series
	Stuck bool `json:"stuck,omitempty"`
}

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
			b, seen := &(*c)[board], max(samples-unseen[board], 0)
			changes := max(seen-unchanged[board], 0)
			if b.Stuck && changes > 0 {
				b.Resume()
				b.Stuck = false
			}
			b.Add(float64(seen), float64(changes)/2) // one hit in a quiet board causes two changes, which are not independent
		}
	}
}

// stuck lists the boards that are not masked and whose payload has stood still for longer than chance allows.
func (c contents) stuck(masked parcel.Set) (boards []int) {
	lively, quietest := 0, math.Inf(1)
	for _, b := range c {
		if b.Hits > 0 {
			lively, quietest = lively+1, min(quietest, b.Share())
		}
	}
	for board := range c {
		b := &c[board]
		b.Stuck = b.Overdue(0) || b.Hits == 0 && 2*lively > len(c) && b.Since*quietest > leastHitsOfQuietest
		if b.Stuck && !masked.Has(board) {
			boards = append(boards, board)
		}
	}
	return boards
}

func stuckBoardAlarm(o *observation) {
	if len(o.stuckBoards) > 0 && o.running() && o.Rates.Built > 0 {
		o.raise(model.Alarm{
			Name: "board_stuck", Severity: model.Warning, Losing: true, Size: float64(len(o.stuckBoards)), EventsPerS: o.Rates.Built, Parties: boardParties(o.stuckBoards),
			Message: "The fragments of " + view.Boards(o.stuckBoards) + " are well formed, but their data no longer changes, in " + view.Rate(o.Rates.Built) + " of events",
			Action:  "Those events count as whole. Check the detector's high voltage and front end there, or record the gap with `kestrel board mask`.",
		})
	}
}
