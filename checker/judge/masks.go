package judge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"valmont.example/kestrel-checker/record"
)

// masksAt gives the masks that the runs' record allows for an ID. There are several only while a change was due and had not begun.
func (j *judge) masksAt(id uint64) [][]int {
	masks := [][]int{nil}
	for _, m := range j.Listed.Masks {
		if m.Begins() <= id {
			masks = [][]int{m.Boards}
		} else if m.FromID <= id {
			masks = append(masks, m.Boards)
		}
	}
	return masks
}

// checkMasks wants what the operator was told to be recorded, and every event to have the mask that is recorded for it.
func (j *judge) checkMasks() {
	end := j.Beam.FirstID
	if len(j.decisions) > 0 {
		end = j.decisions[len(j.decisions)-1].Last + 1
	}
	for _, told := range j.Masks {
		if j.hasRun(told.Run) && told.FromID > 0 && told.FromID < end {
			j.checkTold(j.advanced(told), min(end, j.idAt(told.Given)))
		}
	}
	for _, d := range j.decisions {
		for id := d.First; id <= d.Last && d.Decision != "dead_time"; id++ {
			if len(d.Masked) > 0 {
				j.Tested["masked"]++
			}
			allowed := j.masksAt(id)
			switch {
			case slices.ContainsFunc(allowed, func(mask []int) bool { return slices.Equal(mask, d.Masked) }):
			case slices.ContainsFunc(allowed, func(mask []int) bool { return j.reachedBack(id, mask, d.Masked) }):
				j.Tested["mask_reached_back"]++
			default:
				j.broke(Masks, "event %d got %+v, in a fill with the masks %+v", id, d, j.Listed.Masks)
			}
		}
	}
}

// checkMaskRecords wants each run's list of masks, with its exceptions, to give every decision exactly the mask that it has.
func (j *judge) checkMaskRecords() {
	for _, r := range j.Runs() {
		if r.IDs == nil {
			continue
		}
		for _, d := range j.decisionsOn(r.IDs.First, r.IDs.End) {
			for id := d.First; id <= d.Last && d.Decision != "dead_time"; id++ {
				if recorded := recordedMask(r, id); !slices.Equal(recorded, d.Masked) {
					j.broke(MaskRecord, "run %d records the mask %v for event %d, which got %+v", r.Run, recorded, id, d)
				}
			}
		}
		j.Tested["mask_exceptions"] += len(r.MaskExceptions)
	}
}

func recordedMask(r record.Run, id uint64) (boards []int) {
	for _, e := range r.MaskExceptions {
		if slices.ContainsFunc(e.IDs, func(ids record.Range) bool { return ids.First <= id && id < ids.End }) {
			return e.Boards
		}
	}
	for _, m := range r.Masks {
		if m.Begins() <= id {
			boards = m.Boards
		}
	}
	return boards
}

// advanced gives an answer the ID to which the history says that it was brought forward. That is allowed only if a
// fault cut the answer's wait short, and the beam really had not reached the first ID in time.
func (j *judge) advanced(told record.Mask) record.Mask {
	const overdueAfter = 2400 * time.Millisecond // 2.5 s, less what the clocks may differ by
	listed := slices.ContainsFunc(j.Listed.Masks, func(m record.MaskChange) bool { return m.FromID == told.FromID && slices.Equal(m.Boards, told.Masked) })
	i := slices.IndexFunc(j.Orders, func(o record.Order) bool { return o.Attempts[0].From.Equal(told.Given) })
	if due := j.timeOf(told.FromID - 1); listed || i < 0 || due.Sub(told.Given) < overdueAfter || !j.faultBetween(told.Given.Add(-settling), lastAttempt(j.Orders[i]).Until, hitsAny) {
		return told
	}
	for _, c := range j.History {
		if _, rest, found := strings.Cut(c.Detail, fmt.Sprintf("ordered for ID %d,", told.FromID)); found && c.Action == "mask advanced" {
			_, id, _ := strings.Cut(rest, "due at ID ")
			if earlier, err := strconv.ParseUint(id, 10, 64); err == nil {
				told.FromID = min(told.FromID, earlier)
			}
		}
	}
	return told
}

// checkTold checks the answer to a command that was given when the beam had reached an ID.
func (j *judge) checkTold(told record.Mask, reached uint64) {
	i := slices.IndexFunc(j.Listed.Masks, func(m record.MaskChange) bool { return m.FromID == told.FromID && slices.Equal(m.Boards, told.Masked) })
	if i < 0 {
		// A run's record leaves out a change that was overtaken before the run's first event.
		if overtaken := slices.ContainsFunc(j.Runs(), func(r record.Run) bool {
			blocks := j.blocksOf(r.Run)
			return len(blocks) > 0 && blocks[0].First == told.FromID
		}); !overtaken {
			j.broke(Masks, "the operator was told %+v, and the fill has %+v", told, j.Listed.Masks)
		}
	} else if m := j.Listed.Masks[i]; m.Begins() < reached {
		j.broke(Commands, "the change %+v acts in the past: it was given at %v, when the beam had reached ID %d", m, told.Given.Sub(j.Start), reached)
	}
}

// reachedBack reports whether an event has its recorded mask, and beyond that only boards that are masked later and could not be supplied.
func (j *judge) reachedBack(id uint64, recorded, got []int) bool {
	supplied := without(without(got, recorded), j.Beam.Absent(id))
	for _, n := range j.readouts {
		if j.excuse(n, id).unsupplied {
			supplied = without(supplied, boardsOf(n))
		}
	}
	unordered := without(got, recorded)
	for _, told := range j.Masks {
		if told.FromID > id || told.Run == 0 {
			unordered = without(unordered, told.Masked)
		}
	}
	return len(without(recorded, got))+len(supplied)+len(unordered) == 0
}
