package system

import (
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

// The buffer is the real one, so a takeover that did not come, or took far too long, would be dead time.
func TestTheBeamGoesOnWhenTheDispatchersHostFailsWithControlDown(t *testing.T) {
	for name, fault := range map[string]string{"killed": "do: kill", "paused": "do: pause", "slowed": "do: slow, factor: 20"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := rig.New(t)
			s.Write("hosts.yaml", `
rate: 200
detector: {boards: 24, event_bytes: 6000}
cluster: {readout: 2, farm: 3, store: 2, control: 1}
readout_buffer: 4s
spill_bytes: 0
beam: [{for: 9s}]
expect: {dead_time: 0, max_residence: 4s, shed: allowed, spill: allowed}
steps:
  - {at: 2s, role: farm, leader: true, for: 6s, `+fault+`}
  - {at: 1800ms, do: kill, role: control, for: 6s}`)
			s.Run("fill hosts.yaml --dir data --report report.json", 0)
			report, successors := s.Report("report.json"), 0
			if report.Rejected+report.Saved != 1800 || len(report.Faults) != 2 {
				t.Fatalf("the report is %+v", report)
			}
			for _, farmNode := range []string{"farm-0", "farm-1", "farm-2"} {
				log, err := os.ReadFile(s.Path("data/" + farmNode + "/node.log"))
				if err != nil {
					t.Fatal(err)
				}
				if strings.Contains(string(log), "msg=dispatching") {
					successors++
				}
			}
			if successors < 2 {
				t.Errorf("no other farm node took over from %+v", report.Faults)
			}
		})
	}
}
