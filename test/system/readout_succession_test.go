package system

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

func TestRunNextLosesNoBeamAndAMaskHoldsFromItsRecordedID(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, false)
	m.Run("board mask 24 --site site.yaml", 1)
	m.Run("board mask 0-23 --site site.yaml", 1)
	from := rig.RowsOf[model.Mask](m, "board mask 3 7-8")[0]
	m.AwaitBlocks(1, 3)
	m.Do("run next")
	m.AwaitBlocks(2, 1)
	until := rig.RowsOf[model.Mask](m, "board unmask 3 7 8")[0]
	m.AwaitBlocks(2, 4)
	m.Do("run stop --drain")

	runs := m.Runs()
	if gap := runs[1].Start.Sub(runs[0].Start) - time.Duration(runs[0].IDs.Len())*time.Second/200; gap != 0 {
		t.Errorf("%v of beam are in neither run", gap)
	}
	if history := m.Do("history"); !strings.Contains(history, fmt.Sprintf("boards 3, 7-8, from ID %d of run 1 on", from.FromID)) {
		t.Errorf("the history lacks the mask:\n%s", history)
	}
	var masked [2]ids.Set
	for i, run := range runs {
		if run.Totals.Incomplete+run.Totals.DeadTime > 0 || run.Complete != run.Blocks {
			t.Errorf("run %d ended as %+v", run.Number, run)
		}
		for _, d := range rig.RowsOf[archive.Decision](m, fmt.Sprint("decisions --all --run ", run.Number)) {
			if d.Masked == from.Boards {
				masked[i].Add(ids.Range{First: d.First, End: d.Last + 1})
			}
		}
		m.Do(fmt.Sprint("audit --run ", run.Number))
	}
	// On a starved machine the orders can come after their ID, but never before.
	if len(masked[0]) == 0 || masked[0][0].First < from.FromID || masked[0].Span().End != runs[0].IDs.End ||
		!masked[1].Covers(ids.Range{First: runs[1].IDs.First, End: until.FromID}) || masked[1].Span().End == runs[1].IDs.End {
		t.Errorf("%v were masked, for %+v and then %+v", masked, from, until)
	}
}

func TestASpareTakesAReadoutsPlaceUnderBeam(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, true)
	m.Kill("readout-1")
	m.AwaitAlarm("readout_awaited", "readout-1")
	m.StartNode("readout-1", "--dir spare --host "+m.Net+"9")
	m.AwaitBlocks(1, 2)
	m.Do("run stop --drain")
	if run := m.Runs()[0]; run.Totals.Incomplete+run.Totals.DeadTime > 0 || run.Complete != run.Blocks {
		t.Errorf("the run ended as %+v\n%s", run, m.Do("decisions"))
	}
	if history := m.Do("history"); !strings.Contains(history, "readout-1 to "+m.Net+"9") {
		t.Errorf("the history lacks the move:\n%s", history)
	}
	m.Do("audit")
}

func TestARunStartsWithoutADeadReadoutThatIsMasked(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, false)
	m.Do("run stop --drain")
	m.Kill("readout-1")
	m.Do("board mask readout-1")
	m.Do("run start --for 1s --wait 2m")
	m.Eventually("the run drained", func() bool { return m.Runs()[1].Drained })
	if run := m.Runs()[1]; run.Totals.Saved+run.Totals.Rejected != 200 || run.Totals.Incomplete > 0 {
		t.Errorf("the run ended as %+v", run)
	}
}

func TestADeadReadoutIsBuiltWithoutThenMaskedThenTakenBack(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, strings.Replace(rig.Small, "readout_buffer: 2m", "readout_buffer: 4s\nspill_bytes: 1MiB", 1), false)
	m.Kill("readout-1")
	m.AwaitAlarm("readout_absent", "readout-1")
	from := rig.RowsOf[model.Mask](m, "board mask readout-1")[0]
	m.AwaitBlocks(1, 6)
	m.StartNode("readout-1", "")
	m.Eventually("readout-1 taking the fill again", func() bool { return strings.Contains(m.Programs["readout-1"].String(), "taking a") })
	m.AwaitBlocks(1, 4)
	m.Do("board unmask readout-1")
	m.AwaitBlocks(1, 6)
	m.Do("run stop --drain")

	// On a starved machine an order can come after its ID. The run and the history must then say where it began.
	run, history := m.Runs()[0], m.Do("history")
	if len(run.Masks) != 2 || run.Masks[0].FromID != from.FromID {
		t.Fatalf("the masks were %+v, for %+v", run.Masks, from)
	}
	begins, ends := run.Masks[0].Begins(), run.Masks[1].Begins()
	if begins > from.FromID && !strings.Contains(history, fmt.Sprintf("due at ID %d, and began at ID %d ", from.FromID, begins)) {
		t.Errorf("the history lacks the delay of %+v:\n%s", run.Masks[0], history)
	}
	var states []string
	for _, d := range rig.RowsOf[archive.Decision](m, "decisions --all") {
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

// The spare has no board program, so no fragment can reach it.
func TestASpareWithNoCablesGivesThePlaceBackUnderBeam(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, rig.Small, false)
	file, err := os.ReadFile(m.Path("site.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	// Without the synthetic detector the default cabling is another, so the spare's file states the site's.
	readouts := "readout:\n"
	for i, boards := range m.Runs()[0].Detector.Cabling {
		readouts += fmt.Sprintf("  - {hosts: %s%d, boards: %d, dispatcher: %v}\n", m.Net, i+1, boards, i == 1)
	}
	m.Write("uncabled.yaml", regexp.MustCompile(`readout: .*\n`).ReplaceAllString(string(file), readouts)+"board_program: []")
	m.Programs["spare"] = m.Start("readout --site uncabled.yaml --index 1 --dir spare --host " + m.Net + "9")
	m.Eventually("the spare refused", func() bool { return strings.Contains(m.Programs["spare"].String(), "not in use") })
	m.AwaitBlocks(1, 2)
	m.Signal(m.Programs["readout-1"], syscall.SIGSTOP)
	m.Eventually("the move to the spare", func() bool { return strings.Contains(m.Do("history"), "readout-1 to "+m.Net+"9") })
	m.Signal(m.Programs["readout-1"], syscall.SIGCONT)
	m.AwaitBlocks(1, 8)
	m.Do("run stop --drain")
	if run := m.Runs()[0]; run.Totals.Incomplete+run.Totals.DeadTime > 0 || run.Complete != run.Blocks {
		t.Errorf("the run ended as %+v\n%s", run, m.Do("history"))
	}
}
