package stuck

import (
	"maps"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/gaps"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

const (
	// horizon is the most beam time for which a block stays unchecked because a quiet board may turn out to be stuck. A board that
	// is known to be too quiet to show that so soon holds up no block, and is flagged afterwards.
	horizon = 30 * time.Second
	// grace is the least beam time in which a board may show its first change, however busy the others are.
	grace = 10 * time.Second
	// leastStill is the fewest samples that show a board which has never changed to be stuck. With fewer it is only unchecked.
	leastStill = 100
	// A board with fewer hits than littleKnown has no usual rate by which to judge a standstill.
	littleKnown = 10
	// With fewHits in at least leastStill samples, it is at least known not to be busy.
	fewHits = 2
)

// memory is what the check of a fill keeps from one reading to the next, and a new leader learns afresh.
type memory struct {
	boards  []Board // with their usual rates of change
	digests []digest
	wakings []waking
	blind   blindness
}

func remember(boards []Board) memory {
	return memory{boards: boards, digests: make([]digest, len(boards)), wakings: make([]waking, len(boards))}
}

// waking is a standstill of a board whose usual rate was not known. It is judged by the changes that follow it.
type waking struct {
	blocks ids.Range
	step   int64       // in which it ended
	after  gaps.Series // whose Since is the standstill's length
	quiet  bool        // the board was so before, and its blocks do not wait to see whether it still is
}

// reading is one step in the check of a fill.
type reading struct {
	model.BoardFindings
	*memory
	block time.Duration
	// from has, for each board, the first block that is to be flagged if the board is stuck.
	from []uint64
	// found has, for each stuck board, the step of beam time in which it was found stuck.
	found []int64
	// seen counts each board's samples in the last block that had any, whose last step is now.
	seen []int64
	now  int64
}

// read takes the check of a fill through its next blocks.
func read(state model.FillToCheck, m *memory, blocks []block) model.BoardFindings {
	r := reading{memory: m, block: state.Block}
	r.BoardFindings = model.BoardFindings{BoardCheck: state.BoardCheck, Fill: state.Fill, Again: state.Again, Events: map[uint64]model.BlockEvents{}}
	r.restore()
	for _, b := range blocks {
		events, built := state.Events[r.Read]
		if events.Filed = events.Filed || !built; built {
			r.Events[r.Read] = events
		}
		r.noteBlindness(b, events)
		r.readBlock(b)
		r.Read++
		r.Checked = max(r.Checked, r.vouched())
	}
	if r.Finished = state.Last && r.Read >= state.Built; r.Finished {
		rule := RuleFor(r.boards)
		for board := range r.boards {
			r.settle(board, r.Read, rule)
		}
	}
	r.store()
	return r.BoardFindings
}

// vouched returns the first block that has yet to be judged. It alone lets a block be good: in every earlier one, each board
// has been seen live, is known to be quiet, is masked or is flagged, or else the block is among the Unwatched.
func (r *reading) vouched() uint64 {
	rule, oldest := RuleFor(r.boards), r.Read-min(r.Read, uint64(horizon/r.block)+1)
	first := r.Read
	if r.blind.lasted > 0 {
		first = r.blind.from
	}
	for board, state := range r.boards {
		from := r.from[board]
		switch {
		case r.unproven(board, rule):
			first = min(first, from)
		case state.busy() && state.Since > 0:
			first = min(first, max(from, min(from+1, oldest)))
		case r.seen == nil || rule.Stuck(state, float64(r.seen[board])*max(float64(horizon)/float64(r.block), 1)):
			first = min(first, max(from, oldest))
		}
		if w := r.wakings[board]; !w.blocks.Empty() && !w.quiet && r.now < w.step+2 {
			first = min(first, max(w.blocks.First, oldest))
		}
	}
	return first
}

// unproven reports whether nothing has shown a board to be either live or stuck. One that is absent makes its events
// incomplete, and needs no such proof.
func (r *reading) unproven(board int, rule Rule) bool {
	state := r.boards[board]
	return state.Hits == 0 && !state.Stuck && (state.Since > 0 || rule.lively == 0)
}

// settle judges a board's present standstill, in the blocks before end, without waiting for more samples.
func (r *reading) settle(board int, end uint64, rule Rule) {
	switch state := r.boards[board]; {
	case state.Stuck:
		r.flag(board, end, false, true)
	case r.unproven(board, rule) && state.Since >= leastStill:
		r.flag(board, end, true, true)
	case r.unproven(board, rule):
		r.Unwatched.Add(ids.Range{First: r.from[board], End: end})
	case state.missed() && r.Again: // no earlier block shows when the standstill began
		r.Unwatched.Add(ids.Range{First: r.from[board], End: end})
	case state.missed():
		r.Unwatched.Add(ids.Range{First: r.from[board] + 1, End: end})
	}
}

func (r *reading) restore() {
	r.from, r.found = slices.Repeat([]uint64{r.Live}, len(r.boards)), make([]int64, len(r.boards))
	for i := range r.boards {
		r.boards[i].Since, r.boards[i].Stuck = 0, false
	}
	if r.blind.lasted == 0 && r.Blind > 0 {
		r.blind = blindness{r.Read - r.Blind, r.Read - 1, time.Duration(r.Blind) * r.block}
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

func (r *reading) readBlock(b block) {
	if len(b) == 0 {
		for board, state := range r.boards {
			if state.Hits == 0 && state.Since == 0 && !state.Stuck && r.from[board] == r.Read {
				r.from[board]++ // its wait for a first change has yet to begin
			}
		}
		r.seen = nil
		return
	}
	r.seen = make([]int64, len(r.boards))
	rule := RuleFor(r.boards)
	for _, r.now = range slices.Sorted(maps.Keys(b)) {
		for board := range r.boards {
			r.seen[board] += r.readStep(b[r.now], board, rule)
		}
		rule = RuleFor(r.boards)
		for board, state := range r.boards {
			if state.Stuck || state.Overdue(0) {
				r.stick(board)
			}
		}
	}
	for board, state := range r.boards {
		switch waited := time.Duration(r.Read+1-r.from[board]) * r.block; {
		case !r.unproven(board, rule) || waited < grace:
		case rule.Stuck(state, 0) || waited >= horizon && state.Since >= leastStill:
			r.stick(board)
		case waited >= horizon:
			r.settle(board, r.Read+1, rule)
			r.boards[board].Since, r.from[board] = 0, r.Read+1
		}
	}
}

// stick flags a board up to the end of the block that is being read.
func (r *reading) stick(board int) {
	state := &r.boards[board]
	if r.flag(board, r.Read+1, !state.Stuck, false); !state.Stuck {
		state.Stuck, r.found[board] = true, r.now
	}
}

// readStep takes a board's samples of one step, and returns their number.
func (r *reading) readStep(s *step, board int, rule Rule) int64 {
	state := &r.boards[board]
	if s.masked.Has(board) { // it is no part of the detector, and starts afresh when it is put back
		if state.Stuck {
			r.settle(board, r.Read, rule)
		} else if state.Since > 0 {
			r.settle(board, r.Read+1, rule)
		}
		state.Since, state.Stuck, r.from[board], r.digests[board] = 0, false, r.Read+1, digest{}
		return 0
	}
	if !state.Stuck {
		r.from[board] = min(r.from[board], r.Read) // its mask may have been lifted within this block
	}
	samples, changes, live := r.count(s, board)
	firstSign := s.quiet.Has(board) && (state.Hits == 0 || state.Stuck && state.Hits <= oneChange)
	switch {
	case state.Stuck && (changes > 0 || firstSign):
		r.flag(board, r.Read+1, false, true)
		r.from[board] = r.Read
	case changes > 0 && state.missed():
		r.settle(board, r.Read, rule)
	}
	r.followWaking(board, samples, changes)
	if state.Add(samples, changes); firstSign {
		state.NoteQuiet()
	}
	r.from[board] = max(r.from[board], live)
	return samples
}

// count adds up the farm's comparisons of a board in one step, and those of its digests.
func (r *reading) count(s *step, board int) (samples, changes int64, live uint64) {
	// A comparison with an event from before the board was found stuck can show a change from before it stuck.
	earliest := int64(math.MinInt64)
	if r.boards[board].Stuck {
		earliest = r.found[board]
	}
	samples, changes, live = s.of(board, earliest)
	more, moreChanges, moreLive, found := r.digests[board].follow(s, board, r.Read)
	if !found && samples > 0 { // the next digest would be compared across these samples
		r.digests[board] = digest{}
	}
	return samples + more, changes + moreChanges, max(live, moreLive)
}

// followWaking flags a past standstill once the board proves too busy for that to have been chance.
func (r *reading) followWaking(board int, samples, changes int64) {
	state, w := r.boards[board], &r.wakings[board]
	if time.Duration(r.now-w.step)*nodeapi.SampleStep > horizon {
		*w = waking{}
	}
	if changes > 0 && !state.Stuck && state.Hits < littleKnown && state.Since > w.after.Since {
		*w = waking{ids.Range{First: r.from[board], End: r.Read + 1}, r.now, gaps.Series{Since: state.Since}, state.Hits >= fewHits && state.Events >= leastStill}
	}
	if w.blocks.Empty() {
		return
	}
	w.after.Events, w.after.Hits = w.after.Events+float64(samples), w.after.Hits+float64(changes)*oneChange
	if w.after.Overdue(0) {
		r.report(board, model.StuckBlocks{Blocks: w.blocks, Begins: true, Ends: true})
		r.boards[board].Events, r.boards[board].Hits, r.boards[board].Since = w.after.Events, w.after.Hits, 0 // the standstill is no part of its usual rate
		*w = waking{}
	}
}

// flag finds a board stuck in the blocks before end that are not yet flagged.
func (r *reading) flag(board int, end uint64, begins, ends bool) {
	found := model.StuckBlocks{Blocks: ids.Range{First: r.from[board], End: max(r.from[board], end)}, Begins: begins, Ends: ends}
	if r.from[board] = found.Blocks.End; !found.Blocks.Empty() || ends {
		r.report(board, found)
	}
}

// report adds a finding. Boards that fail together share their findings, and so their entries in the history.
func (r *reading) report(board int, found model.StuckBlocks) {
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
