package stagetwo

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/siteversion"
)

// This file says what a task makes of its sheets. It does no I/O.

// winning returns the verdicts that count in one segment. They are merged into one sheet for each block and setting, in
// order of run and block.
func winning(sheets []parcel.Sheet, lost map[ids.Fill]ids.Set) ([]parcel.Sheet, error) {
	byBlock := map[[2]uint64][]parcel.Sheet{}
	for _, s := range parcel.Winners(sheets, lost) {
		if key := [2]uint64{uint64(s.Fill), s.Block}; len(s.Verdicts) > 0 {
			byBlock[key] = append(byBlock[key], s)
		}
	}
	var merged []parcel.Sheet
	for _, key := range slices.SortedFunc(maps.Keys(byBlock), func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) }) {
		shares, err := parcel.Shares(byBlock[key])
		if err != nil {
			return nil, err
		}
		merged = append(merged, shares...)
	}
	return merged, nil
}

// sheetsToJudge returns the sheets that a judge task is to decide, given all the sheets of its input.
func sheetsToJudge(task *nodeapi.Task, all []parcel.Sheet) ([]parcel.Sheet, error) {
	if task.Suspects {
		all = slices.Clone(all)
		for i := range all {
			all[i] = all[i].Restrict(all[i].Undecided())
			for j := range all[i].Verdicts {
				if v := &all[i].Verdicts[j]; !v.Late && v.Reason == parcel.Suspect {
					v.Reason = parcel.Parked // as it was when stage two set it aside
				}
			}
		}
	}
	sheets, err := winning(all, task.Inputs[0].Lost)
	if err != nil || len(task.Moves) == 0 {
		return sheets, err
	}
	return winning(model.AfterMoves(sheets, task.Moves), nil)
}

// shadowed counts, for each event that a segment holds more than once, the
// records that come before the one whose verdict counts. They may differ, as
// when a provisional sheet quarantines part of an event that a later one has whole.
func shadowed(sheets []parcel.Sheet, lost map[ids.Fill]ids.Set) map[nodeapi.EventRef]int {
	counts, decided := map[nodeapi.EventRef]int{}, map[ids.Fill]ids.Set{}
	for i, won := range parcel.Winners(sheets, lost) {
		run := decided[won.Fill]
		run.AddSet(won.IDs())
		decided[won.Fill] = run
		for id := range each(sheets[i].Held().Minus(run).Minus(lost[won.Fill])) {
			counts[nodeapi.EventRef{Fill: won.Fill, ID: id}]++
		}
	}
	return counts
}

// decide returns the sheet with each undecided verdict replaced by the one that judged gives. That must be final,
// unless the event is or becomes Suspect. Only suspects and saved, summarised or quarantined events stay held.
func decide(s parcel.Sheet, version siteversion.Version, judged func(id uint64) parcel.Verdict) (parcel.Sheet, error) {
	out := s
	out.Verdicts = nil
	for _, before := range s.Verdicts {
		if before.Reason.Final() {
			out.Add(before)
			continue
		}
		for id := before.First; id < before.End; id++ {
			v := judged(id)
			if v.Reason == parcel.Unjudged && before.Reason == parcel.Suspect {
				v.Reason = parcel.Suspect
			}
			if !v.Reason.Final() && v.Reason != parcel.Suspect {
				return parcel.Sheet{}, fmt.Errorf("event %d of run %d is parked, but its segment does not hold it", id, s.Fill)
			}
			v.Range, v.Held = ids.One(id), true
			v.Late = before.Reason != parcel.Parked && v.Reason != parcel.Debug
			if len(before.Boards) > 0 {
				v.Boards = before.Boards
			}
			if version >= siteversion.Fourth {
				v.ExcuseKeptTables()
			}
			if v.Reason.Final() {
				v.Finish()
			}
			out.Add(v)
		}
	}
	if len(out.Undecided()) == 0 {
		out.Builder = ""
	}
	return out, nil
}

// blockSheets merges the inputs' verdicts on a stretch of a block into one sheet for each setting. It fails unless they
// give each ID of the stretch exactly one final verdict.
func blockSheets(task *nodeapi.Task, stretch ids.Range, parts []parcel.Sheet) ([]parcel.Sheet, error) {
	gone := parcel.Sheet{Fill: task.Fill, Block: task.Block, Setting: parcel.Setting{Menu: task.Cut.Menu, Level: task.Cut.Level}}
	for _, r := range task.Gone.Within(stretch) {
		gone.Add(parcel.Verdict{Range: r, Outcome: parcel.Outcome{Reason: parcel.DeadTime}})
	}
	shares, err := parcel.Shares(append([]parcel.Sheet{gone}, parts...))
	if err != nil {
		return nil, err
	}
	var final ids.Set
	for _, s := range shares {
		final.AddSet(s.Select(func(v *parcel.Verdict) bool { return v.Reason.Final() }))
	}
	if missing := final.Missing(stretch); len(missing) > 0 {
		return nil, fmt.Errorf("run %d block %d has no final verdict on %v", task.Fill, task.Block, missing[0])
	}
	return shares, nil
}

// partOf is the part of a result's sheet that belongs in a stretch of the task's block.
func partOf(task *nodeapi.Task, stretch ids.Range, s parcel.Sheet) parcel.Sheet {
	if s.Fill != task.Fill {
		return parcel.Sheet{}
	}
	s.Builder = ""
	s.Block = task.Block                                               // the ledger's number, which in a late run is not the boards'
	return s.Restrict(task.Gone.Missing(stretch).Minus(s.Undecided())) // another result has decided its suspects
}

// commitOf describes a judge task's output from the sheets that were written, and not
// from what the task was given, so that the ledger's check means something.
func commitOf(task *nodeapi.Task, sheets []parcel.Sheet, id segment.ID, stores []string) nodeapi.Commit {
	commit := nodeapi.Commit{Lease: task.Lease, Segment: id, Stores: stores}
	for _, s := range sheets {
		commit.Parts = append(commit.Parts, model.Part{Fill: s.Fill, Block: s.Block, IDs: s.IDs()})
		commit.Suspects = appendPart(commit.Suspects, s.Fill, s.Block, s.Undecided())
		if task.Kept {
			commit.Selected = appendPart(commit.Selected, s.Fill, s.Block, s.Select((*parcel.Verdict).Selected))
		}
	}
	return commit
}

func each(set ids.Set) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, r := range set {
			for id := r.First; id < r.End; id++ {
				if !yield(id) {
					return
				}
			}
		}
	}
}
