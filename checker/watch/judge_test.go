package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel-checker/record"
)

// Places in the honest record.
const (
	firstBlocks = 2 + iota
	firstDecisions
	firstEvents
	lastRun
	lastBlocks
	lastDecisions
	lastEvents
)

func row(block int, first, last uint64, kind string) decision {
	return decision{Decision: record.Decision{Block: block, First: first, Last: last, Decision: kind, Menu: "m"}}
}

func saved(block int, id uint64) event {
	return event{record.Event{ID: id, Menu: "m", Fragments: 4, SHA256: "aa", Stores: []string{"store-0", "store-1"}}, block}
}

// honest reads two blocks twice: with the second half decided, and after the drain.
func honest() []poll {
	line := func(n int, state string) record.Block {
		b := record.Block{Block: n, First: uint64(10 * n), Last: int64(10*n + 9), State: state, Menu: "m", Events: 10, Rejected: 9, Saved: 1}
		if state == "open" {
			b.Rejected, b.Saved, b.Undecided = 0, 0, 10
		}
		return b
	}
	decisions := func(rest ...decision) []decision {
		return append([]decision{row(0, 0, 8, "rejected"), row(0, 9, 9, "saved"), row(1, 10, 10, "saved")}, rest...)
	}
	drained := run{Run: 1, Blocks: 2, Drained: true}
	drained.IDs.End = 20
	polls := []poll{
		{Command: "site", Nodes: []record.Node{{Role: "readout", Boards: 4}, {Role: "store"}, {Role: "store", Index: 1, Rack: 1}, {Role: "store", Index: 2}}},
		{Command: "run", Runs: []run{{Run: 1}}},
		{Command: "blocks", Blocks: []record.Block{line(0, "complete"), line(1, "open")}},
		{Command: "decisions", Last: 1, Decisions: decisions(row(1, 11, 14, "rejected"), row(1, 15, 19, "undecided"))},
		{Command: "events", Last: 1, Events: []event{saved(0, 9), saved(1, 10)}},
		{Command: "run", Runs: []run{drained}},
		{Command: "blocks", Blocks: []record.Block{line(0, "complete"), line(1, "complete")}},
		{Command: "decisions", Last: 1, Final: true, Decisions: decisions(row(1, 11, 19, "rejected"))},
		{Command: "events", Last: 1, Final: true, Events: []event{saved(0, 9), saved(1, 10)}},
	}
	for i := range polls {
		polls[i].At = time.Unix(int64(i), 0)
	}
	return polls
}

// verdict judges the polls by way of a file.
func verdict(t *testing.T, polls []poll, storeFaults bool) (code int, text string) {
	t.Helper()
	var packed bytes.Buffer
	for _, p := range polls {
		if err := appendPoll(&packed, p); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "record")
	if err := os.WriteFile(path, packed.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	j := newJudge(storeFaults)
	if err := readRecord(path, j.see); err != nil {
		t.Fatal(err)
	}
	j.finish()
	var out strings.Builder
	return j.report(&out), out.String()
}

func TestAnHonestRecordPasses(t *testing.T) {
	if code, text := verdict(t, honest(), false); code != 0 {
		t.Error(text)
	}
}

func TestAClusterThatGoesAwayLeavesTheRecordUnfinished(t *testing.T) {
	polls := honest()
	polls[lastDecisions].Final = false
	polls[lastEvents] = poll{Command: "events", Last: 1, Failed: true, At: polls[lastEvents].At, Events: []event{saved(0, 9)}}
	polls[lastEvents].Events[0].Stores = []string{"store-0"}
	if code, text := verdict(t, polls, false); code != 2 {
		t.Error(text)
	}
}

func TestStoreFaultsExcuseALoneCopyOnlyUntilTheLastReading(t *testing.T) {
	for place, want := range map[int]int{firstEvents: 0, lastEvents: 1} {
		polls := honest()
		polls[place].Events[0].Stores = []string{"store-0"}
		if code, text := verdict(t, polls, true); code != want {
			t.Errorf("poll %d: exit %d, want %d\n%s", place, code, want, text)
		}
	}
}

func TestDoctoredRecordsAreCaught(t *testing.T) {
	for _, c := range []struct {
		name, promise string
		doctor        func(p []poll)
	}{
		{"a reason changes", "final", func(p []poll) { p[firstDecisions].Decisions[3].Reason = "stage2" }},
		{"a fired line changes", "final", func(p []poll) { p[lastDecisions].Decisions[1].Lines = []string{"z"} }},
		{"a decision vanishes", "final", func(p []poll) { p[lastDecisions].Decisions[3] = row(1, 11, 19, "undecided") }},
		{"a failed poll told otherwise", "final", func(p []poll) {
			p[firstDecisions].Failed, p[firstDecisions].Decisions = true, []decision{row(0, 0, 0, "saved")}
		}},
		{"a complete block has an undecided ID", "decided", func(p []poll) { p[firstDecisions].Decisions[0] = row(0, 0, 8, "undecided") }},
		{"a block miscounts", "decided", func(p []poll) { p[lastBlocks].Blocks[1].Saved++ }},
		{"decisions overlap", "tiling", func(p []poll) { p[lastDecisions].Decisions[3].First-- }},
		{"decisions stop short", "tiling", func(p []poll) { p[lastDecisions].Decisions[3].Last-- }},
		{"blocks leave a gap", "tiling", func(p []poll) { p[firstBlocks].Blocks[1].First++ }},
		{"blocks end before the run", "tiling", func(p []poll) { p[lastRun].Runs[0].IDs.End++ }},
		{"a range changes", "blocks", func(p []poll) { p[firstBlocks].Blocks[1].Last++ }},
		{"a closed block's menu changes", "blocks", func(p []poll) { p[firstBlocks].Blocks[0].Menu = "n" }},
		{"completion is undone", "blocks", func(p []poll) { p[lastBlocks].Blocks[0].State = "damaged" }},
		{"a block vanishes", "blocks", func(p []poll) { p[lastBlocks].Blocks = p[lastBlocks].Blocks[:1] }},
		{"the run vanishes", "blocks", func(p []poll) { p[lastRun].Runs = nil }},
		{"a decision has another menu", "one-menu", func(p []poll) { p[firstDecisions].Decisions[0].Menu = "n" }},
		{"a hash changes", "kept", func(p []poll) { p[lastEvents].Events[0].SHA256 = "bb" }},
		{"an event vanishes", "kept", func(p []poll) { p[lastEvents].Events = p[lastEvents].Events[:1] }},
		{"an event is doubled", "once", func(p []poll) { p[firstEvents].Events = slices.Repeat(p[firstEvents].Events, 2) }},
		{"a fragment is missing", "whole", func(p []poll) { p[firstEvents].Events[0].Fragments-- }},
		{"both copies are in one rack", "two-racks", func(p []poll) { p[firstEvents].Events[0].Stores[1] = "store-2" }},
		{"a saved ID is not listed", "same-ids", func(p []poll) { p[firstEvents].Events = nil }},
		{"a rejected ID is listed", "same-ids", func(p []poll) { p[lastEvents].Events = append(p[lastEvents].Events, saved(1, 12)) }},
		{"the last reading fails", "readable", func(p []poll) { p[lastEvents].Failed = true }},
	} {
		polls := honest()
		c.doctor(polls)
		if code, text := verdict(t, polls, false); code != 1 || !strings.Contains(text, "BROKEN "+c.promise) {
			t.Errorf("%s: exit %d, want a breach of %s\n%s", c.name, code, c.promise, text)
		}
	}
}
