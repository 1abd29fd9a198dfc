package judge

import (
	"fmt"
	"slices"

	"valmont.example/kestrel-checker/record"
)

// maskAt is the mask that the run's record has for an ID, and all the boards that were masked up to it.
func (j *judge) maskAt(id uint64) (now, ever []int) {
	for _, m := range j.Listed.Masks {
		if m.FromID <= id {
			now, ever = m.Boards, append(ever, m.Boards...)
		}
	}
	return now, ever
}

// checkMasks wants the masks that the operator was told to be recorded, and no ID masked before its time. A
// dispatcher may hear of a change late, which is only counted.
func (j *judge) checkMasks() {
	for _, told := range j.Masks {
		if _, ever := j.maskAt(told.FromID); told.Run == j.Beam.Run && told.FromID > 0 && len(without(told.Masked, ever)) > 0 {
			j.broke(Masks, "the operator was told %+v, and the run has %+v", told, j.Listed.Masks)
		}
	}
	for _, d := range j.decisions {
		now, ever := j.maskAt(d.First)
		if len(without(d.Masked, ever)) > 0 {
			j.broke(Masks, "%+v is in a run with the masks %+v", d, j.Listed.Masks)
		}
		if len(d.Masked) > 0 {
			j.Tested["masked"] += int(d.Last + 1 - d.First)
		}
		if !slices.Equal(now, d.Masked) && d.Decision != "dead_time" {
			j.Tested["mask_late"] += int(d.Last + 1 - d.First)
		}
	}
}

// checkTotals wants the run's totals, and the losses in the last status, to be exact.
func (j *judge) checkTotals() {
	want := record.Run{}.Totals
	for _, b := range j.blocks {
		want.Rejected, want.Saved, want.Debug = want.Rejected+b.Rejected, want.Saved+b.Saved, want.Debug+b.Debug
		want.Incomplete, want.DeadTime = want.Incomplete+b.Incomplete, want.DeadTime+b.DeadTime
	}
	if j.Listed.Totals != want {
		j.broke(Blocks, "the run is listed with %+v, and its blocks have %+v", j.Listed.Totals, want)
	}
	if len(j.Banners) == 0 {
		j.broke(Loud, "there was no status")
		return
	}
	last := j.Banners[len(j.Banners)-1]
	lost := want.DeadTime+want.Incomplete > 0
	if last.Run.Run == j.Beam.Run && (last.DeadTime != want.DeadTime || last.Incomplete != want.Incomplete || lost && len(last.Alarms) == 0) {
		j.broke(Loud, "the run has %+v, and the last status %+v", want, last)
	}
}

// checkAlarms wants an alarm for each kind of loss, with the board at fault. Only control can raise one, so
// nothing is asked of a check in which it was hit.
func (j *judge) checkAlarms() {
	hitsControl := func(f record.Fault) bool {
		return slices.ContainsFunc(j.Nodes, func(n record.Node) bool { return n.Role == "control" && slices.Contains(f.Nodes, n.Name()) })
	}
	alarms := slices.Clone(j.Alarms)
	for _, b := range j.Banners {
		alarms = append(alarms, b.Alarms...)
	}
	demand := func(loss string, shows func(record.Alarm) bool) {
		if slices.ContainsFunc(alarms, shows) {
			j.Tested["alarms_due"]++
		} else if !j.OutsideFaults && !slices.ContainsFunc(j.Faults, hitsControl) {
			j.broke(Loud, "no alarm told of %s", loss)
		}
	}
	if j.Listed.Totals.DeadTime > 0 {
		demand("the dead time", func(a record.Alarm) bool { return a.Name == "dead_time" || a.Name == "events_lost" })
	}
	if slices.ContainsFunc(j.decisions, func(d record.Decision) bool { return len(d.DroppedFrom)+len(d.Unexamined) > 0 }) {
		demand("the prescales", func(a record.Alarm) bool { return a.Name == "prescaled" })
	}
	for _, sick := range j.Beam.Sick {
		spoiled := 0
		for _, d := range j.decisionsOn(sick.First, sick.End) {
			if slices.Equal(d.MissingBoards, []int{sick.Board}) {
				spoiled += int(d.Last + 1 - d.First)
			}
		}
		if party := (struct{ Kind, Name string }{"board", fmt.Sprint(sick.Board)}); spoiled > 2*j.Beam.Rate {
			demand("board "+party.Name, func(a record.Alarm) bool { return slices.Contains(a.Parties, party) })
		}
	}
}

// checkTransfer wants the manifest to list the run, and its files to have their checksums.
func (j *judge) checkTransfer() {
	if j.Transfer == nil {
		return
	}
	if !j.Transfer.Complete || len(j.Transfer.Blocks) != len(j.blocks) {
		j.broke(Transferred, "the manifest has %d of %d blocks (complete: %t)", len(j.Transfer.Blocks), len(j.blocks), j.Transfer.Complete)
		return
	}
	for i, got := range j.Transfer.Blocks {
		j.Tested["blocks_transferred"]++
		b := j.blocks[i]
		if got.Block != i || got.First != b.First || got.End != b.End() || got.Saved != b.Saved || got.Found != got.SHA256 || b.Saved > 0 && got.File == "" {
			j.broke(Transferred, "the manifest has %+v for %+v", got, b)
		}
	}
}
