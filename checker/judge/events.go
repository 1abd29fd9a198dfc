package judge

import (
	"reflect"
	"slices"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

func isSaved(d record.Decision) bool       { return d.Decision == "saved" }
func isQuarantined(d record.Decision) bool { return d.Quarantined && len(d.Summaries) == 0 }

// heldIn lists the IDs in a run of blocks whose settled decision passes a test.
func (j *judge) heldIn(firstBlock, lastBlock int, held func(record.Decision) bool) (ids []uint64) {
	for _, d := range j.decisionsOn(j.Beam.First(firstBlock), j.Beam.First(lastBlock+1)) {
		for id := d.First; id <= d.Last && held(d); id++ {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkEvents checks every listing of saved events, quarantined events or summaries. An event must be listed once it has been
// announced: by an earlier listing, by its decision, or by its block's closing.
func (j *judge) checkEvents(command string, held func(record.Decision) bool) {
	announced, sums := map[uint64]bool{}, map[uint64][]string{}
	j.settled(command)
	for _, p := range j.polls(command, "decisions") {
		for _, d := range p.Decisions {
			for id := d.First; id <= d.Last && held(d); id++ {
				announced[id] = true
			}
		}
		if p.Command != command {
			continue
		}
		listed := map[uint64]bool{}
		for _, e := range p.Events {
			if listed[e.ID] {
				j.broke(Once, "%s lists event %d twice", j.name(p), e.ID)
			}
			listed[e.ID], announced[e.ID] = true, true
			j.checkEvent(p, e, held, sums)
		}
		closed := j.closedBefore(p)
		for _, id := range j.heldIn(p.FirstBlock, p.LastBlock, held) {
			if !p.Failed && !listed[id] && (announced[id] || closed[j.Beam.BlockOf(id)]) {
				j.broke(Kept, "%s lacks event %d", j.name(p), id)
			}
		}
	}
	j.Tested[command+"_read"] = len(sums)
}

func (j *judge) checkEvent(p record.Poll, e record.Event, held func(record.Decision) bool, sums map[uint64][]string) {
	found := j.decisionsOn(e.ID, e.ID+1)
	if len(found) == 0 || !held(found[0]) {
		j.broke(Final, "%s lists event %d, whose settled decision is %+v", j.name(p), e.ID, found)
		return
	}
	d := found[0]
	if e.Racks(j.Nodes) < j.racksDue(p) {
		j.broke(TwoRacks, "%s finds event %d only on %v", j.name(p), e.ID, e.Stores)
	}
	if sums[e.ID] == nil {
		sums[e.ID] = j.sentSums(e.ID, d)
	}
	switch {
	case p.Command == "summaries" || p.Command == "quarantined_summaries":
		j.checkSummary(p, e, d)
	case !slices.Contains(sums[e.ID], e.SHA256) && d.Quarantined:
		j.broke(Quarantine, "%s shows %+v, and what arrived has SHA-256 %s: %+v", j.name(p), e, sums[e.ID], d)
	case !slices.Contains(sums[e.ID], e.SHA256) || isSaved(d) && e.Fragments != j.Beam.Boards-len(d.Masked):
		j.broke(Whole, "%s shows %+v, and what was sent has SHA-256 %s", j.name(p), e, sums[e.ID])
	case e.Menu != d.Menu || !slices.Equal(e.Masked, d.Masked) || isSaved(d) && !slices.Equal(e.Streams, d.Streams):
		j.broke(Final, "%s shows %+v, whose settled decision is %+v", j.name(p), e, d)
	}
}

// sentSums gives the SHA-256 sums that a saved or quarantined event may have. A readout that lacks some of its boards
// may give quarantine everything that it was sent, unless that has a masked board.
func (j *judge) sentSums(id uint64, d record.Decision) []string {
	out := slices.Concat(d.Masked, d.MissingBoards)
	sums := []string{j.Beam.IntactSum(id, out)}
	if !d.Quarantined {
		return sums
	}
	var data []byte
	for _, n := range j.readouts {
		missing := len(within(d.MissingBoards, n))
		if missing > 0 && (missing < n.Boards || !j.excuse(n, id).lost) && len(within(d.Masked, n)) == 0 {
			data = j.Beam.AppendSent(data, id, n.Served())
		} else {
			data = j.Beam.AppendIntact(data, id, n.Served(), out)
		}
	}
	return append(sums, beam.Sum(data))
}

// racksDue is how many racks must give a poll each event. A copy may be out of reach or awaiting repair.
func (j *judge) racksDue(p record.Poll) int {
	if p.Phase == record.Settled {
		return 2
	}
	storeTrouble := func(f record.Fault) bool {
		hitsStore := slices.ContainsFunc(j.Nodes, func(n record.Node) bool { return n.Role == "store" && slices.Contains(f.Nodes, n.Name()) })
		return hitsStore && f.From.Before(p.Until) && (f.Do != record.Kill && f.Do != record.Pause || f.Until.After(p.From))
	}
	if p.Phase == record.RackDown || p.Stderr != "" || j.OutsideFaults || slices.ContainsFunc(j.Faults, storeTrouble) {
		return 1
	}
	return 2
}

// checkExports wants files for each closed block, with exactly its saved events, byte for byte.
func (j *judge) checkExports() {
	j.settled("export")
	for _, p := range j.polls("export") {
		ids := map[int][]uint64{}  // by block
		outdated := map[int]bool{} // the blocks that were revised after this export
		for _, f := range p.Files {
			j.Tested["files"]++
			outdated[f.Header.Block] = j.isOutdated(f)
			ids[f.Header.Block] = append(ids[f.Header.Block], j.checkFile(p, f)...)
		}
		for block, got := range ids {
			if want := j.heldIn(block, block, isSaved); !p.Failed && !outdated[block] && !slices.Equal(slices.Sorted(slices.Values(got)), want) {
				j.broke(Kept, "%s has %d events in block %d, which are not its %d saved ones", j.name(p), len(got), block, len(want))
			}
		}
		for block, closed := range j.closedBefore(p) {
			if closed && !p.Failed && outdated[block] {
				j.broke(Revisions, "%s leaves a file of an earlier revision of block %d", j.name(p), block)
			}
			if _, exported := ids[block]; closed && !p.Failed && block >= p.FirstBlock && block <= p.LastBlock && !exported {
				j.broke(Kept, "%s has no file for block %d", j.name(p), block)
			}
		}
	}
}

// checkFile returns the IDs in the file. A block with several settings has one for each.
func (j *judge) checkFile(p record.Poll, f record.File) (ids []uint64) {
	h := f.Header
	if f.Error != "" {
		j.broke(Whole, "%s: %s", j.name(p), f.Error)
		return nil
	}
	// An outdated file may have only one share of its block, but it must say that the block was damaged.
	wasDamaged := j.isOutdated(f) && h.State == "damaged"
	if h.Block < 0 || h.Block >= len(j.blocks) || j.blocks[h.Block].Shares == nil && !reflect.DeepEqual(h, j.blocks[h.Block]) && !wasDamaged {
		j.broke(Blocks, "%s has a file of %+v, which is no settled block", j.name(p), h)
		return nil
	}
	if uint64(len(f.Events)) != h.Saved {
		j.broke(Kept, "%s has %d events in the file of %+v", j.name(p), len(f.Events), h)
	}
	for _, e := range f.Events {
		if !slices.ContainsFunc(j.decisionsOn(e.ID, e.ID+1), isSaved) {
			j.broke(Final, "%s has event %d, which in the end is not saved", j.name(p), e.ID)
		}
		if ids = append(ids, e.ID); e.SHA256 != j.Beam.IntactSum(e.ID, h.Masked) {
			j.broke(Whole, "%s has other bytes for event %d than were sent", j.name(p), e.ID)
		}
		if !j.blocks[h.Block].Records(e.ID, e.ID, h.Menu, h.Level, h.Masked) {
			j.broke(OneMenu, "%s has event %d in the file of menu %s and level %d", j.name(p), e.ID, h.Menu, h.Level)
		}
	}
	if !slices.IsSorted(ids) {
		j.broke(Kept, "%s has the events of block %d out of order", j.name(p), h.Block)
	}
	return ids
}

// checkReplays wants no difference ever, and every saved event replayed once the run has settled. The
// summarised events must be counted as not replayable.
func (j *judge) checkReplays() {
	j.settled("replay")
	saved, summarised := len(j.heldIn(0, len(j.blocks)-1, isSaved)), len(j.heldIn(0, len(j.blocks)-1, isSummarised))
	for _, p := range j.polls("replay", "replay_files") {
		replayed, left := 0, 0
		for _, r := range p.Replays {
			replayed, left = replayed+r.Events, left+r.NotReplayable
		}
		if slices.ContainsFunc(p.Replays, func(r record.Replay) bool { return r.Differing > 0 }) {
			j.broke(Replays, "%s: %+v", j.name(p), p.Replays)
		} else if p.Phase != record.During && !p.Failed && replayed != saved {
			j.broke(Replays, "%s gives %+v, and %d events were saved", j.name(p), p.Replays, saved)
		} else if p.Phase != record.During && !p.Failed && p.Command == "replay" && left != summarised {
			j.broke(Replays, "%s gives %+v, and %d events have only a summary", j.name(p), p.Replays, summarised)
		}
	}
}
