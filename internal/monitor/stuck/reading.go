package stuck

import (
	"maps"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	// longestBridge is the most beam time without samples for which the samples on either side still vouch. It covers what
	// farm nodes take with them when they die.
	longestBridge = 2 * time.Second
	// horizon is the most beam time for which a block stays unchecked because a board may turn out to be stuck. A board that
	// is too quiet to show that so soon holds up no block, and is flagged afterwards.
	horizon = 30 * time.Second
)

// reading is one step in the check of a fill.
type reading struct {
	model.BoardFindings
	block  time.Duration
	boards []Board
	// from has, for each board, the first block that is to be flagged if the board is stuck.
	from []uint64
	// found has, for each stuck board, the step of beam time in which it was found stuck.
	found []int64
}

// read takes the check of a fill through its next blocks. boards has their usual rates of change, which it updates.
func read(state model.FillToCheck, boards []Board, blocks []block) model.BoardFindings {
	if boards == nil {
		boards = make([]Board, state.Boards)
	}
	r := reading{BoardFindings: model.BoardFindings{BoardCheck: state.BoardCheck, Fill: state.Fill}, block: state.Block, boards: boards}
	r.restore()
	for _, b := range blocks {
		switch {
		case len(b) > 0:
			r.readBlock(b)
		case !state.Barren.Has(r.Read) || r.Blind > 0:
			r.passBlindBlock(state.Barren.Has(r.Read))
		}
		r.Read++
		r.Checked = max(r.Checked, r.Read-min(r.Read, uint64(horizon/r.block)+1))
	}
	if r.Finished = state.Last && r.Read >= state.Built; r.Finished {
		for board, b := range boards {
			if b.Stuck {
				r.flag(board, r.Read, false, true)
			}
		}
	}
	r.store()
	return r.BoardFindings
}

func (r *reading) restore() {
	r.from, r.found = slices.Repeat([]uint64{r.Live}, len(r.boards)), make([]int64, len(r.boards))
	for i := range r.boards {
		r.boards[i].Since, r.boards[i].Stuck = 0, false
	}
	for _, s := range r.Still {
		r.from[s.Board], r.found[s.Board] = s.From, s.Found
		r.boards[s.Board].Since, r.boards[s.Board].Stuck = s.Samples, s.Stuck
	}
}

func (r *reading) store() {
	r.Still = nil
	for board, b := range r.boards {
		if b.Since == 0 && !b.Stuck {
			r.Live = max(r.Live, r.from[board])
		}
	}
	for board, b := range r.boards {
		if b.Since > 0 || b.Stuck || r.from[board] != r.Live {
			r.Still = append(r.Still, model.StillBoard{Board: board, From: r.from[board], Samples: b.Since, Stuck: b.Stuck, Found: r.found[board]})
		}
	}
}

// passBlindBlock takes a block without samples. A barren one had nothing to sample, and ends a blind period.
func (r *reading) passBlindBlock(barren bool) {
	if barren {
		r.Blind = 0
	} else if r.Blind++; time.Duration(r.Blind)*r.block > longestBridge {
		r.Unwatched.Add(ids.Range{First: r.Read + 1 - r.Blind, End: r.Read + 1})
	}
}

func (r *reading) readBlock(b block) {
	seen := make([]int64, len(r.boards))
	for _, at := range slices.Sorted(maps.Keys(b)) {
		for board := range r.boards {
			seen[board] += r.readStep(b[at], board)
		}
		rule := RuleFor(r.boards)
		for board := range r.boards {
			if state := &r.boards[board]; state.Stuck || rule.Stuck(*state, 0) {
				r.flag(board, r.Read+1, !state.Stuck, false)
				if !state.Stuck {
					state.Stuck, r.found[board] = true, at
				}
			}
		}
	}
	checked, rule := r.Read+1, RuleFor(r.boards)
	for board, state := range r.boards {
		if rule.Stuck(state, float64(seen[board])*max(float64(horizon)/float64(r.block), 1)) {
			checked = min(checked, r.from[board])
		}
	}
	r.Blind, r.Checked = 0, max(r.Checked, checked)
}

// readStep takes a board's samples of one step, and returns their number.
func (r *reading) readStep(s *step, board int) int64 {
	state := &r.boards[board]
	if s.masked.Has(board) { // it is no part of the detector, and starts afresh when it is put back
		if state.Stuck {
			r.flag(board, r.Read, false, true)
		}
		state.Since, state.Stuck, r.from[board] = 0, false, r.Read+1
		return 0
	}
	// A node that was drained or paused compares with an event from before the board stuck, and so sees a change.
	earliest := int64(math.MinInt64)
	if state.Stuck {
		earliest = r.found[board]
	} else {
		r.from[board] = min(r.from[board], r.Read) // its mask may have been lifted within this block
	}
	samples, changes, live := s.of(board, earliest)
	if changes > 0 && state.Stuck {
		r.flag(board, r.Read+1, false, true)
		r.from[board] = r.Read
	}
	state.Add(samples, changes)
	r.from[board] = max(r.from[board], live)
	return samples
}

// flag finds a board stuck in the blocks before end that are not yet flagged.
func (r *reading) flag(board int, end uint64, begins, ends bool) {
	found := model.StuckBlocks{Blocks: ids.Range{First: r.from[board], End: max(r.from[board], end)}, Begins: begins, Ends: ends}
	if r.from[board] = found.Blocks.End; found.Blocks.Empty() && !ends {
		return
	}
	// Boards that fail together share their findings, and so their entries in the history.
	for i, earlier := range slices.Backward(r.Stuck) {
		if earlier.Boards.Has(board) {
			break
		} else if found.Boards = earlier.Boards; found == earlier {
			r.Stuck[i].Boards = earlier.Boards.Union(parcel.SetOf(board))
			return
		}
	}
	found.Boards = parcel.SetOf(board)
	r.Stuck = append(r.Stuck, found)
}
