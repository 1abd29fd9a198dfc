package main

import (
	"reflect"
	"slices"
	"sort"
)

func (j *judge) seeDecisions(b *block, rows []decision) {
	whole := !j.now.Failed
	if !j.checkTiling(b, rows, whole) {
		return
	}
	for _, earlier := range b.said {
		for _, was := range earlier {
			j.checkKept(was, rows)
		}
	}
	counts := map[string]uint64{}
	var made []decision
	for _, d := range rows {
		counts[d.kind()] += d.Last - d.First + 1
		if d.kind() == "undecided" {
			continue
		}
		made = append(made, d)
		if d.kind() != "dead_time" && b.closed() && !b.line.Records(d.First, d.Last, d.Menu, d.Level, d.Masked) {
			j.broke("one-menu", "%+v is in %+v", d, b.line)
		}
		for id := d.First; id <= d.Last && d.kind() == "saved"; id++ {
			b.saved[id] = d
		}
	}
	if !whole {
		b.said = append(b.said, made)
		return
	}
	b.said, b.decided = [][]decision{made}, counts["undecided"] == 0
	if b.closed() {
		j.checkClosed(b, counts)
	} else if len(made) > 0 && !b.decided {
		j.tested["open_blocks_read"]++
	}
	for id := range b.events {
		if _, saved := b.saved[id]; !saved {
			j.broke("same-ids", "event %d was listed, and is not saved", id)
		}
	}
}

// checkTiling wants each ID of the block once, in order. A partial reading may stop early.
func (j *judge) checkTiling(b *block, rows []decision, whole bool) bool {
	next := b.line.First
	for _, d := range rows {
		if d.First != next || d.Last < d.First || d.Last >= b.line.End() {
			j.broke("tiling", "ID %d of block %d is due, and it shows %+v", next, b.line.Block, d)
			return false
		}
		next = d.Last + 1
	}
	if whole && next != b.line.End() {
		j.broke("tiling", "block %d lacks the IDs from %d", b.line.Block, next)
		return false
	}
	return true
}

// checkKept compares by ID, since the same decisions may be cut into other ranges.
func (j *judge) checkKept(was decision, rows []decision) {
	from := sort.Search(len(rows), func(i int) bool { return rows[i].Last >= was.First })
	for _, d := range rows[from:] {
		if d.First > was.Last {
			break
		}
		j.tested["ranges_read_again"]++
		same := d
		if same.First, same.Last = was.First, was.Last; !reflect.DeepEqual(same, was) {
			j.broke("final", "%+v became %+v", was, d)
		}
	}
}

func (j *judge) checkClosed(b *block, counts map[string]uint64) {
	line := b.line
	if counts["rejected"] != line.Rejected || counts["saved"] != line.Saved || counts["dead_time"] != line.DeadTime ||
		line.Rejected+line.Saved+line.DeadTime != line.Events || line.State == "complete" && line.DeadTime > 0 {
		j.broke("decided", "%+v has the decisions %v", line, counts)
	}
}

func (j *judge) seeEvents(b *block, rows []event) {
	boards := 0
	for _, n := range j.nodes {
		boards += n.Boards
	}
	listed := map[uint64]bool{}
	for _, e := range rows {
		if listed[e.ID] {
			j.broke("once", "event %d is listed twice", e.ID)
		}
		listed[e.ID] = true
		if e.Fragments != boards-len(e.Masked) || e.SHA256 == "" {
			j.broke("whole", "%+v, with %d boards", e, boards)
		}
		j.checkEvent(b, e)
		j.checkRacks(e)
		b.events[e.ID] = e
	}
	if j.now.Failed {
		return
	}
	for id := range b.saved {
		if !listed[id] {
			j.broke("same-ids", "event %d is saved, and is not listed", id)
		}
	}
	for id := range b.events {
		if !listed[id] {
			j.broke("kept", "event %d vanished", id)
		}
	}
}

func (j *judge) checkEvent(b *block, e event) {
	if was, known := b.events[e.ID]; known {
		j.tested["events_read_again"]++
		if was.SHA256 != e.SHA256 || was.Menu != e.Menu || !slices.Equal(was.Streams, e.Streams) {
			j.broke("kept", "%+v became %+v", was, e)
		}
	}
	d, saved := b.saved[e.ID]
	if saved && e.Menu != d.Menu {
		j.broke("one-menu", "%+v has the decision %+v", e, d)
	}
	if saved && !slices.Equal(d.Streams, e.Streams) || !saved && b.decided || e.ID < b.line.First || e.ID >= b.line.End() {
		j.broke("same-ids", "%+v has no such decision in block %d", e, b.line.Block)
	}
}

func (j *judge) checkRacks(e event) {
	switch racks := e.Racks(j.nodes); {
	case racks >= 2:
		j.lastHealthy = j.now.At
	case j.now.Final || racks == 0:
		j.broke("two-racks", "event %d is only on %v", e.ID, e.Stores)
	default:
		j.lone = append(j.lone, loneReading{j.now.At, e})
	}
}
