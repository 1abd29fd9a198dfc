package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// machines is a site whose nodes are started, and killed, one by one.
type machines struct {
	scratch
	net   string
	nodes map[string]*program
}

// startMachines starts three readouts, of which readout-1 is the first in line, and the fewest other nodes.
// If fed, the boards are on machines of their own, and know of a spare readout.
func startMachines(t *testing.T, scenario string, fed bool) *machines {
	m := &machines{scratch: newScratch(t), net: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), nodes: map[string]*program{}}
	m.write("scenario.yaml", scenario)
	m.write("site.yaml", strings.ReplaceAll(`
dir: data
readout: [N1, {hosts: N2, dispatcher: true}, N3]
farm: [{hosts: N4, workers: 1}]
store: [N5, N6]
control: [N7]
scenario: scenario.yaml
`, "N", m.net)+map[bool]string{true: "board_program: []"}[fed])
	m.run("site init site.yaml", 0)
	t.Cleanup(func() {
		for _, p := range m.nodes {
			_ = p.Wait() // the test's context has ended them
		}
	})
	for _, name := range []string{"control-0", "store-0", "store-1", "farm-0", "readout-0", "readout-1", "readout-2"} {
		m.startNode(name, "")
	}
	if fed {
		for i := range 3 {
			m.startNode(fmt.Sprint("detector-", i), "--tcp 1 --spare "+m.net+"9")
		}
		for i := range 3 { // boards have nothing of the time before they were on
			m.await(m.nodes[fmt.Sprint("detector-", i)], "connected")
		}
	}
	m.do("run start --wait 2m" + map[bool]string{true: " --boards"}[fed])
	m.eventually("a block", func() bool { return m.runs()[0].Blocks > 0 })
	return m
}

func (m *machines) startNode(name, flags string) {
	m.nodes[name] = m.start(strings.Replace(name, "-", " --site site.yaml --index ", 1) + " " + flags)
}

func (m *machines) kill(name string) {
	m.signal(m.nodes[name], syscall.SIGKILL)
	m.finish(m.nodes[name], -1)
	delete(m.nodes, name)
}

func (m *machines) do(command string) string {
	m.Helper()
	return m.run(command+" --site site.yaml", 0)
}

func rowsOf[Row any](m *machines, command string) (rows []Row) {
	m.Helper()
	for line := range strings.Lines(m.do(command + " --json")) {
		if row := new(Row); json.Unmarshal([]byte(line), row) == nil {
			rows = append(rows, *row)
		}
	}
	return rows
}

func (m *machines) runs() []model.RunInfo { return rowsOf[model.RunInfo](m, "run list") }

func (m *machines) awaitAlarm(name, party string) {
	m.Helper()
	m.eventually(name+" for "+party, func() bool {
		return slices.ContainsFunc(rowsOf[model.Status](m, "status")[0].Alarms, func(a model.Alarm) bool {
			return a.Name == name && slices.Equal(a.Parties, model.Parties(model.PartyNode, party))
		})
	})
}

// awaitBlocks waits until a run has so many more complete blocks.
func (m *machines) awaitBlocks(run int, more uint64) {
	m.Helper()
	before := m.runs()[run-1].Blocks
	m.eventually("more blocks", func() bool { return m.runs()[run-1].Complete >= before+more })
}

func TestRunNextLosesNoBeamAndAMaskHoldsFromItsRecordedID(t *testing.T) {
	t.Parallel()
	m := startMachines(t, small, false)
	m.run("board mask 24 --site site.yaml", 1)
	m.run("board mask 0-23 --site site.yaml", 1)
	from := rowsOf[model.Mask](m, "board mask 3 7-8")[0]
	m.awaitBlocks(1, 3)
	m.do("run next")
	m.awaitBlocks(2, 1)
	until := rowsOf[model.Mask](m, "board unmask 3 7 8")[0]
	m.awaitBlocks(2, 4)
	m.do("run stop --drain")

	runs := m.runs()
	if gap := runs[1].Start.Sub(runs[0].Start) - time.Duration(runs[0].IDs.Len())*time.Second/200; gap != 0 {
		t.Errorf("%v of beam are in neither run", gap)
	}
	if history := m.do("history"); !strings.Contains(history, fmt.Sprintf("boards [3 7 8], from ID %d of run 1 on", from.FromID)) {
		t.Errorf("the history lacks the mask:\n%s", history)
	}
	var masked [2]ids.Set
	for i, run := range runs {
		if run.Totals.Incomplete+run.Totals.DeadTime > 0 || run.Complete != run.Blocks {
			t.Errorf("run %d ended as %+v", run.Number, run)
		}
		for _, d := range rowsOf[archive.Decision](m, fmt.Sprint("decisions --all --run ", run.Number)) {
			if d.Masked == from.Boards {
				masked[i].Add(ids.Range{First: d.First, End: d.Last + 1})
			}
		}
		m.do(fmt.Sprint("audit --run ", run.Number))
	}
	// On a starved machine the orders can come after their ID, but never before.
	if len(masked[0]) == 0 || masked[0][0].First < from.FromID || masked[0].Span().End != runs[0].IDs.End ||
		!masked[1].Covers(ids.Range{First: runs[1].IDs.First, End: until.FromID}) || masked[1].Span().End == runs[1].IDs.End {
		t.Errorf("%v were masked, for %+v and then %+v", masked, from, until)
	}
}

func TestASpareTakesAReadoutsPlaceUnderBeam(t *testing.T) {
	t.Parallel()
	m := startMachines(t, small, true)
	m.kill("readout-1")
	m.awaitAlarm("readout_awaited", "readout-1")
	m.startNode("readout-1", "--dir spare --host "+m.net+"9")
	m.awaitBlocks(1, 2)
	m.do("run stop --drain")
	if run := m.runs()[0]; run.Totals.Incomplete+run.Totals.DeadTime > 0 || run.Complete != run.Blocks {
		t.Errorf("the run ended as %+v\n%s", run, m.do("decisions"))
	}
	if history := m.do("history"); !strings.Contains(history, "readout-1 to "+m.net+"9") {
		t.Errorf("the history lacks the move:\n%s", history)
	}
	m.do("audit")
}

func TestARunStartsWithoutADeadReadoutThatIsMasked(t *testing.T) {
	t.Parallel()
	m := startMachines(t, small, false)
	m.do("run stop --drain")
	m.kill("readout-1")
	m.do("board mask readout-1")
	m.do("run start --for 1s --wait 2m")
	m.eventually("the run drained", func() bool { return m.runs()[1].Drained })
	if run := m.runs()[1]; run.Totals.Saved+run.Totals.Rejected != 200 || run.Totals.Incomplete > 0 {
		t.Errorf("the run ended as %+v", run)
	}
}

func TestADeadReadoutIsBuiltWithoutThenMaskedThenTakenBack(t *testing.T) {
	t.Parallel()
	m := startMachines(t, strings.Replace(small, "readout_buffer: 2m", "readout_buffer: 4s\nspill_bytes: 1MiB", 1), false)
	m.kill("readout-1")
	m.awaitAlarm("readout_absent", "readout-1")
	from := rowsOf[model.Mask](m, "board mask readout-1")[0]
	m.awaitBlocks(1, 6)
	m.startNode("readout-1", "")
	m.eventually("readout-1 taking the fill again", func() bool { return strings.Contains(m.nodes["readout-1"].String(), "taking a") })
	m.awaitBlocks(1, 4)
	m.do("board unmask readout-1")
	m.awaitBlocks(1, 6)
	m.do("run stop --drain")

	// On a starved machine an order can come after its ID. The run and the history must then say where it began.
	run, history := m.runs()[0], m.do("history")
	if len(run.Masks) != 2 || run.Masks[0].FromID != from.FromID {
		t.Fatalf("the masks were %+v, for %+v", run.Masks, from)
	}
	begins, ends := run.Masks[0].Begins(), run.Masks[1].Begins()
	if begins > from.FromID && !strings.Contains(history, fmt.Sprintf("due at ID %d, and began at ID %d ", from.FromID, begins)) {
		t.Errorf("the history lacks the delay of %+v:\n%s", run.Masks[0], history)
	}
	var states []string
	for _, d := range rowsOf[archive.Decision](m, "decisions --all") {
		state := map[bool]string{true: "whole", false: "masked"}[d.Masked.Empty()]
		if d.Reason == "incomplete" || d.Reason == "dead_time" {
			state = d.Reason
		}
		if states = append(states, state); state != "masked" && d.Last >= begins && d.First < ends || state != "whole" && d.Last >= ends {
			t.Errorf("%+v is %s, though the mask holds from ID %d until %d", d, state, begins, ends)
		}
	}
	// The mask reaches back to the events that waited, and to no event that had the readout. Those built meanwhile stay
	// incomplete. The two kinds can alternate, since a full spill, a retry or a new dispatcher builds slices out of order.
	if states = slices.Compact(states); !regexp.MustCompile(`^whole (masked )?(incomplete masked )+whole$`).MatchString(strings.Join(states, " ")) {
		t.Errorf("the events were %v\n%s", states, history)
	}
	if strings.Count(history, "readout_absent") < 2 {
		t.Errorf("the history lacks the alarm's start or end:\n%s", history)
	}
}
