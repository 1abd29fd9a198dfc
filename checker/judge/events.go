package judge

import (
	"reflect"
	"slices"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

func isSaved(d record.Decision) bool       { return d.Decision == "saved" }
func isQuarantined(d record.Decision) bool { return d.Quarantined }

// heldIn lists the IDs in a run of blocks whose settled decision passes a test.
func (j *judge) heldIn(firstBlock, lastBlock int, held func(record.Decision) bool) (ids []uint64) {
	for _, d := range j.decisionsOn(j.Beam.First(firstBlock), j.Beam.First(lastBlock+1)) {
		for id := d.First; id <= d.Last && held(d); id++ {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkEvents checks every listing of saved or of quarantined events. An event must be listed once it has been
// announced: by an earlier listing, by its decision, or by its block's closing.
func (j *judge) checkEvents(command string, held func(record.Decision) bool) {
	announced, sums := map[uint64]bool{}, map[uint64]string{}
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

func (j *judge) checkEvent(p record.Poll, e record.Event, held func(record.Decision) bool, sums map[uint64]string) {
	found := j.decisionsOn(e.ID, e.ID+1)
	if len(found) == 0 || !held(found[0]) {
		j.broke(Final, "%s lists event %d, whose settled decision is %+v", j.name(p), e.ID, found)
		return
	}
	d := found[0]
	if sums[e.ID] == "" {
		sums[e.ID] = j.sentSum(e.ID, d)
	}
	switch {
	case e.SHA256 != sums[e.ID] && d.Quarantined:
		j.broke(Quarantine, "%s shows %+v, and what arrived has SHA-256 %s: %+v", j.name(p), e, sums[e.ID], d)
	case e.SHA256 != sums[e.ID] || isSaved(d) && e.Fragments != j.Beam.Boards:
		j.broke(Whole, "%s shows %+v, and what was sent has SHA-256 %s", j.name(p), e, sums[e.ID])
	case e.Menu != d.Menu || isSaved(d) && !slices.Equal(e.Streams, d.Streams):
		j.broke(Final, "%s shows %+v, whose settled decision is %+v", j.name(p), e, d)
	}
	racks := map[int]bool{}
	for _, store := range e.Stores {
		if rack, known := j.racks[store]; known {
			racks[rack] = true
		}
	}
	if len(racks) < j.racksDue(p) {
		j.broke(TwoRacks, "%s finds event %d only on %v", j.name(p), e.ID, e.Stores)
	}
}

// sentSum is the SHA-256 of a saved or quarantined event. A readout gives quarantine just its own boards'
// fragments if it has them all, and otherwise everything that it was sent.
func (j *judge) sentSum(id uint64, d record.Decision) string {
	if !d.Quarantined {
		return j.Beam.WholeSum(id)
	}
	var data []byte
	for _, n := range j.readouts {
		if missing := len(within(d.MissingBoards, n)); missing == 0 {
			data = j.Beam.AppendIntact(data, id, n.Served())
		} else if missing < n.Boards || !j.excuse(n, id).lost {
			data = j.Beam.AppendSent(data, id, n.Served())
		}
	}
	return beam.Sum(data)
}

// racksDue is how many racks must give a poll each event. A copy may be out of reach or awaiting repair.
func (j *judge) racksDue(p record.Poll) int {
	if p.Phase == record.Settled {
		return 2
	}
	storeTrouble := func(f record.Fault) bool {
		hitsStore := slices.ContainsFunc(j.Nodes, func(n record.Node) bool { return n.Role == "store" && slices.Contains(f.Nodes, n.Name()) })
		return hitsStore && f.From.Before(p.Until) && (f.Do == record.Wipe || f.Until.After(p.From))
	}
	if p.Phase == record.RackDown || p.Stderr != "" || j.OutsideFaults || slices.ContainsFunc(j.Faults, storeTrouble) {
		return 1
	}
	return 2
}

// checkExports wants a file for each closed block, with exactly its saved events, byte for byte.
func (j *judge) checkExports() {
	j.settled("export")
	for _, p := range j.polls("export") {
		exported := map[int]bool{}
		for _, f := range p.Files {
			j.Tested["files"]++
			exported[f.Header.Block] = true
			j.checkFile(p, f)
		}
		for block, closed := range j.closedBefore(p) {
			if closed && !p.Failed && block >= p.FirstBlock && block <= p.LastBlock && !exported[block] {
				j.broke(Kept, "%s has no file for block %d", j.name(p), block)
			}
		}
	}
}

func (j *judge) checkFile(p record.Poll, f record.File) {
	block := f.Header.Block
	if f.Error != "" {
		j.broke(Whole, "%s: %s", j.name(p), f.Error)
		return
	}
	if block < 0 || block >= len(j.blocks) || !reflect.DeepEqual(f.Header, j.blocks[block]) {
		j.broke(Blocks, "%s has a file of %+v, which is no settled block", j.name(p), f.Header)
		return
	}
	var ids []uint64
	for _, e := range f.Events {
		ids = append(ids, e.ID)
	}
	if want := j.heldIn(block, block, isSaved); !slices.Equal(ids, want) {
		j.broke(Kept, "%s has %d events in block %d, which are not its %d saved ones in order", j.name(p), len(ids), block, len(want))
		return
	}
	for _, e := range f.Events {
		if e.SHA256 != j.Beam.WholeSum(e.ID) {
			j.broke(Whole, "%s has other bytes for event %d than were sent", j.name(p), e.ID)
		}
	}
}

// checkReplays wants no difference ever, and every saved event replayed once the run has settled.
func (j *judge) checkReplays() {
	j.settled("replay")
	saved := len(j.heldIn(0, len(j.blocks)-1, isSaved))
	for _, p := range j.polls("replay", "replay_files") {
		if slices.ContainsFunc(p.Replays, func(r record.Replay) bool { return r.Differing > 0 }) {
			j.broke(Replays, "%s: %+v", j.name(p), p.Replays)
		} else if p.Phase != record.During && !p.Failed && !slices.Contains(p.Replays, record.Replay{Events: saved}) {
			j.broke(Replays, "%s gives %+v, and %d events were saved", j.name(p), p.Replays, saved)
		}
	}
}
