package control

import (
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAReadoutThatIsTakingEventsCannotBeRecordedAbsent(t *testing.T) {
	for name, test := range map[string]struct {
		beats, events int64 // after the command, and in each
		change        func(*model.Status)
		refused       bool
	}{
		"at work":        {8, 100, func(*model.Status) {}, true},
		"just killed":    {1, 100, func(*model.Status) {}, false},
		"with no feeder": {8, 0, func(*model.Status) {}, false},
		"after a stop":   {8, 100, func(s *model.Status) { s.Run.Stop = true }, false},
		"wholly masked":  {8, 100, func(s *model.Status) { s.Masked = parcel.SetOf(2, 3) }, false},
		"absent already": {8, 100, func(s *model.Status) { s.Nodes[0].Standing = model.Absent }, false},
		"under an alarm": {8, 100, func(s *model.Status) {
			s.Alarms = []model.Alarm{{Parties: model.Parties(model.PartyNode, "readout-1")}}
		}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := &leader{roster: newRoster(10, time.Now())}
			beat := func(events int64) {
				metrics := telemetry.Snapshot{Counters: map[string]int64{"events_in": events}}
				l.roster.hear(nodeapi.Heartbeat{Node: site.Node{Role: site.Readout, Index: 1}, Metrics: metrics}, time.Now())
			}
			beat(0)
			go func() {
				for i := range test.beats {
					time.Sleep(250 * time.Millisecond)
					beat((i + 1) * test.events)
				}
			}()
			status := model.Status{Run: &model.RunInfo{}, Nodes: []model.NodeStatus{{Name: "readout-1", Role: site.Readout, Standing: model.Present, FirstBoard: 2, Boards: 2}}}
			test.change(&status)
			if err := l.refuseLiveReadout(t.Context(), status, "readout-1"); (err != nil) != test.refused {
				t.Errorf("%s: %v", name, err)
			}
			time.Sleep(time.Minute)
		})
	}
}
