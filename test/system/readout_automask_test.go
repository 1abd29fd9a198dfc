package system

import (
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

// The fill's own audit checks that a step explains each mask, so the farm's faults must cause none.
func TestASickBoardIsMaskedAndPutBackWithNobodyOnShift(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("s.yaml", expecting(rig.Small, 1400)+`auto_mask: {after: 1s, unmask_after: 1s}
beam: [{for: 21s}]
steps:
  - {at: 0s, do: slip_board, board: 7, for: 8s}
  - {at: 15s, do: pause, role: farm, for: 2s}
  - {at: 18s, do: kill, role: farm, for: 2s}
`)
	s.Run("fill s.yaml --report r.json", 0)
	r := s.Report("r.json")
	if seven := parcel.SetOf(7); len(r.AutoMasks) != 2 || r.AutoMasks[0].Masked != seven || r.AutoMasks[1].Unmasked != seven {
		t.Fatalf("the policy did %+v", r.AutoMasks)
	}
	if from, until := r.AutoMasks[0].FromID, r.AutoMasks[1].FromID; r.Incomplete != from || r.Masked != until-from {
		t.Errorf("under a mask from ID %d to %d, %d events are incomplete and %d masked", from, until, r.Incomplete, r.Masked)
	}
}

func TestADeadReadoutIsMaskedAndANewLeaderPutsItBack(t *testing.T) {
	t.Parallel()
	keys := "readout_buffer: 4s\nspill_bytes: 0\nauto_mask: {at_most: 16, unmask_after: 1s, never: [23]}"
	m := rig.StartMachines(t, strings.Replace(rig.Small, "readout_buffer: 2m", keys, 1), false)
	status := func() model.Status { return rig.RowsOf[model.Status](m, "status")[0] }
	m.Kill("readout-1")
	m.Eventually("the mask", func() bool { return strings.Contains(m.Do("history"), "(no builder reaches readout-1)") })
	m.Kill("control-0")
	m.StartNode("control-0", "")
	m.StartNode("readout-1", "")
	m.Await(m.Programs["control-0"], "leading")
	m.Eventually("the boards back", func() bool { return status().Masked.Empty() })

	m.Kill("readout-2")
	m.Eventually("the alarm for a readout that may not be masked", func() bool {
		return slices.ContainsFunc(status().Alarms, func(a model.Alarm) bool { return a.Name == "auto_mask_refused" })
	})
	if now := status(); now.Masked.Has(23) {
		t.Errorf("the boards %v are masked", now.Masked)
	}
}

func TestAFillStartsWithADeadReadoutThatThePolicyMayMask(t *testing.T) {
	t.Parallel()
	m := rig.StartMachines(t, rig.Small+"auto_mask: {at_most: 16}", false)
	m.Do("run stop --drain")
	m.Kill("readout-1")
	run := rig.RowsOf[model.Run](m, "run start --for 1s --wait 2m --number 50")[0]
	if history := m.Do("history"); !strings.Contains(history, "(no builder reaches readout-1)") {
		t.Fatalf("the run has started with no mask:\n%s\n%s", history, m.Do("status"))
	}
	newest := func() model.RunInfo { runs := m.Runs(); return runs[len(runs)-1] }
	m.Eventually("the run drained", func() bool { return newest().Drained })
	if totals := newest().Totals; run.Number != 50 || totals.Masked != 200 {
		t.Errorf("run %d ended with %+v", run.Number, totals)
	}
}
