package judge

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel-checker/record"
)

// honest is the record of a real run in which a readout lost events, a board was masked, the menu switched and
// the blocks freed.
func honest(t *testing.T) *record.Record {
	return load(t, "testdata/honest.json.gz")
}

func TestHonestRecordsPass(t *testing.T) {
	for _, r := range []*record.Record{honest(t), stranded(t)} {
		if verdict := Judge(r); len(verdict.Broken) > 0 {
			t.Error(verdict)
		}
	}
}

// poll finds the last poll of a phase that succeeded and printed something.
func poll(r *record.Record, command string, phase record.Phase) *record.Poll {
	for i, p := range slices.Backward(r.Polls) {
		if p.Command == command && p.Phase == phase && !p.Failed && len(p.Blocks)+len(p.Decisions)+len(p.Events)+len(p.Files)+len(p.Replays)+len(p.Lumi) > 0 {
			return &r.Polls[i]
		}
	}
	panic("the record has no " + command)
}

func decision(r *record.Record, phase record.Phase, reason string) *record.Decision {
	all := poll(r, "decisions", phase).Decisions
	return &all[slices.IndexFunc(all, func(d record.Decision) bool { return d.Reason == reason })]
}

func dropFirst[T any](rows *[]T) { *rows = (*rows)[1:] }

const settled, during, rackDown = record.Settled, record.During, record.RackDown

type doctoring struct {
	name   string
	breaks Promise
	doctor func(*record.Record)
}

var doctorings = []doctoring{
	{"an ID has no decision", Decided, func(r *record.Record) { dropFirst(&poll(r, "decisions", settled).Decisions) }},
	{"an ID has two", Decided, func(r *record.Record) { decision(r, settled, "selected").Last++ }},
	{"the last IDs have none", Decided, func(r *record.Record) {
		p := poll(r, "decisions", settled)
		p.Decisions = p.Decisions[:len(p.Decisions)-1]
	}},
	{"an ID stays undecided", Decided, func(r *record.Record) { decision(r, settled, "stage1").Decision = "undecided" }},
	{"a decision changed", Final, func(r *record.Record) { decision(r, during, "stage1").Reason = "stage2" }},
	{"a decision changed after a restart", Final, func(r *record.Record) { decision(r, rackDown, "selected").Decision = "rejected" }},
	{"a decision is taken back", Blocks, func(r *record.Record) { decision(r, rackDown, "stage1").Decision = "undecided" }},
	{"a signal is rejected", Right, func(r *record.Record) {
		d := decision(r, settled, "selected")
		d.Decision, d.Reason, d.Streams = "rejected", "stage1", nil
	}},
	{"a stream is wrong", Right, func(r *record.Record) { decision(r, settled, "selected").Streams = []string{"big"} }},
	{"a flawed event is judged", Whole, func(r *record.Record) { decision(r, settled, "incomplete").Reason = "stage1" }},
	{"saved bytes differ", Whole, func(r *record.Record) { poll(r, "events", during).Events[0].SHA256 = "00" }},
	{"a fragment is short", Whole, func(r *record.Record) { poll(r, "events", settled).Events[0].Fragments-- }},
	{"exported bytes differ", Whole, func(r *record.Record) { fullFile(r).Events[0].SHA256 = "00" }},
	{"both copies are in one rack", TwoRacks, func(r *record.Record) {
		poll(r, "events", settled).Events[0].Stores = []string{"store-0", "store-3"}
	}},
	{"a saved event vanishes", Kept, func(r *record.Record) { dropFirst(&poll(r, "events", rackDown).Events) }},
	{"a quarantined event vanishes", Kept, func(r *record.Record) { dropFirst(&poll(r, "quarantine", settled).Events) }},
	{"an export lacks an event", Kept, func(r *record.Record) { dropFirst(&fullFile(r).Events) }},
	{"an export lacks a block", Kept, func(r *record.Record) { dropFirst(&poll(r, "export", settled).Files) }},
	{"an event is doubled", Once, func(r *record.Record) {
		p := poll(r, "events", settled)
		p.Events = append(p.Events, p.Events[0])
	}},
	{"a block has two menus", OneMenu, func(r *record.Record) { decision(r, settled, "stage1").Menu = r.Menus[1].Version }},
	{"a block changed its menu", OneMenu, func(r *record.Record) { poll(r, "blocks", rackDown).Blocks[0].Menu = r.Menus[1].Version }},
	{"an old menu returns", OneMenu, func(r *record.Record) {
		blocks := poll(r, "blocks", settled).Blocks
		blocks[len(blocks)-1].Menu = r.Menus[0].Version
	}},
	{"a menu begins early", OneMenu, func(r *record.Record) { r.Menus[1].Given = r.Start.Add(time.Hour) }},
	{"a replay differs", Replays, func(r *record.Record) { poll(r, "replay", settled).Replays[0].Differing++ }},
	{"a replay skips events", Replays, func(r *record.Record) { poll(r, "replay_files", settled).Replays[0].Events-- }},
	{"a feeder is refused", NotRefused, func(r *record.Record) { r.Sessions[0].Refusal = 6 }},
	{"an undeclared drop", Prescales, func(r *record.Record) {
		d := decision(r, settled, "stage2")
		d.Reason, d.DroppedFrom = "prescaled", []string{"soft"}
	}},
	{"events are shed without cause", Early, func(r *record.Record) { poll(r, "blocks", settled).Blocks[1].Unexamined["soft"]++ }},
	{"a protected stream is unexamined", Prescales, func(r *record.Record) {
		d := decision(r, settled, "stage1")
		d.Level, d.Unexamined = 1, []string{"jets"}
	}},
	{"a saved event is partly built", Prescales, func(r *record.Record) { decision(r, settled, "selected").Partly = true }},
	{"a share changed its setting", Blocks, func(r *record.Record) {
		blocks := poll(r, "blocks", rackDown).Blocks
		blocks[slices.IndexFunc(blocks, func(b record.Block) bool { return len(b.Shares) > 1 })].Shares[1].Level++
	}},
	{"a failing event is rejected", Debug, func(r *record.Record) {
		d := decision(r, settled, "debug")
		d.Decision, d.Reason, d.Streams = "rejected", "stage1", nil
	}},
	{"a mask comes early", Masks, func(r *record.Record) { r.Listed.Masks[0].FromID += uint64(r.Beam.Rate) }},
	{"a mask is forgotten", Masks, func(r *record.Record) { r.Masks[0].Masked = []int{r.Beam.Boards} }},
	{"a move has no effect", OneMenu, func(r *record.Record) {
		r.Menus = append(r.Menus, record.Menu{Version: "moved", Moved: r.Beam.Run, Done: r.Start})
	}},
	{"the run's totals are wrong", Blocks, func(r *record.Record) { r.Listed.Totals.Saved++ }},
	{"the status hides a loss", Loud, func(r *record.Record) { r.Banners[len(r.Banners)-1].Incomplete-- }},
	{"dead time raises no alarm", Loud, func(r *record.Record) {
		r.Listed.Totals.DeadTime, r.Faults, r.Alarms, r.Banners = 1, nil, nil, []record.Banner{{}}
	}},
	{"a transferred file differs", Transferred, func(r *record.Record) { r.Transfer.Blocks[1].Found = "00" }},
	{"a transfer lacks a block", Transferred, func(r *record.Record) { dropFirst(&r.Transfer.Blocks) }},
	{"a block has other IDs", Blocks, func(r *record.Record) { poll(r, "blocks", settled).Blocks[1].First++ }},
	{"a block miscounts", Blocks, func(r *record.Record) { poll(r, "blocks", settled).Blocks[1].Saved++ }},
	{"a block opens again", Blocks, func(r *record.Record) { poll(r, "blocks", rackDown).Blocks[0].State = "open" }},
	{"the last block is missing", Blocks, func(r *record.Record) {
		p := poll(r, "blocks", settled)
		p.Blocks = p.Blocks[:len(p.Blocks)-1]
	}},
	{"a complete block is revised", Blocks, func(r *record.Record) { poll(r, "blocks", settled).Blocks[0].Revision++ }},
	{"a block never closes", Progress, func(r *record.Record) { poll(r, "blocks", settled).Blocks[0].State = "open" }},
	{"the wrong board is named", Incomplete, func(r *record.Record) { decision(r, settled, "incomplete").MissingBoards[0]++ }},
	{"fragments are lost with no fault", Incomplete, func(r *record.Record) {
		d := decision(r, settled, "stage1")
		d.Reason, d.MissingBoards = "incomplete", without(boardsOf(r.Nodes[slices.IndexFunc(r.Nodes, func(n record.Node) bool { return n.Role == "readout" })]), d.Masked)
	}},
	{"released events are lost", Released, func(r *record.Record) {
		r.Statuses = append(r.Statuses, record.Status{At: r.Start.Add(-time.Second), ReleasedBelow: r.Gaps[0].End})
	}},
	{"a run ends before what was released", Released, func(r *record.Record) { r.Statuses[0].ReleasedBelow = r.Beam.Next(time.Hour) }},
	{"one selected event is not quarantined", Quarantine, func(r *record.Record) {
		all := poll(r, "decisions", settled).Decisions
		all[slices.IndexFunc(all, func(d record.Decision) bool { return len(d.SelectedBy) > 0 })].Quarantined = false
	}},
	{"quarantined bytes differ", Quarantine, func(r *record.Record) { poll(r, "quarantine", settled).Events[0].SHA256 = "00" }},
	{"dead time without cause", DeadTime, func(r *record.Record) {
		r.Faults, r.Gaps, decision(r, settled, "stage1").Decision = nil, nil, "dead_time"
	}},
	{"a run begins before its command", Runs, func(r *record.Record) {
		r.Nexts = []record.Next{{Run: r.Beam.Run, Start: r.Start, Given: r.Start.Add(1)}}
	}},
	{"a run that was told is lost", Runs, func(r *record.Record) { r.Nexts = []record.Next{{Run: r.Beam.Run + 1}} }},
	{"a finished run grows", Runs, func(r *record.Record) {
		r.Lists = [][]record.Run{{{Run: r.Beam.Run, Ended: true, Blocks: 1}}, {{Run: r.Beam.Run, Ended: true, Blocks: 2, Totals: r.Listed.Totals}}}
	}},
	{"a mark is invented", Protocol, func(r *record.Record) { r.Statuses[len(r.Statuses)-1].TakenID++ }},
	{"a read fails with a rack down", Readable, func(r *record.Record) { poll(r, "events", rackDown).Failed = true }},
	{"a node crashes", StaysAlive, func(r *record.Record) { r.Deaths = []string{"farm-0"} }},
}

func fullFile(r *record.Record) *record.File {
	files := poll(r, "export", settled).Files
	return &files[slices.IndexFunc(files, func(f record.File) bool { return len(f.Events) > 0 })]
}

func TestDoctoredRecordsAreCaught(t *testing.T) { testDoctorings(t, honest, doctorings) }

func testDoctorings(t *testing.T, load func(*testing.T) *record.Record, doctorings []doctoring) {
	for _, d := range doctorings {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			r := load(t)
			d.doctor(r)
			if verdict := Judge(r); verdict.Broken[d.breaks] == nil {
				t.Errorf("%s is not reported:\n%v", d.breaks, verdict)
			}
		})
	}
}
