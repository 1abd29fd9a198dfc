package judge

import (
	"slices"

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
			j.checkTold(told, min(end, j.idAt(told.Given)))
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
