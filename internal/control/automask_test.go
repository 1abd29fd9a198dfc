package control

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestAStartWaitsForADeadReadoutUnlessThePolicyMayMaskIt(t *testing.T) {
	boards := newDoor(t).site.Nodes[0].Boards
	for name, c := range map[string]struct {
		policy  *site.AutoMask
		silence time.Duration
		leftOut int
	}{
		"with no policy":         {nil, time.Minute, 0},
		"within the bounds":      {&site.AutoMask{AtMost: boards}, time.Minute, 1},
		"during a restart":       {&site.AutoMask{AtMost: boards}, 10 * time.Second, 0},
		"with too many boards":   {&site.AutoMask{AtMost: boards - 1}, time.Minute, 0},
		"with a board to retain": {&site.AutoMask{AtMost: boards, Never: []int{1}}, time.Minute, 0},
	} {
		d := newDoor(t)
		d.site.AutoMask = c.policy
		var others []*nodeapi.Heartbeat
		for _, readout := range d.site.Of(site.Readout)[1:] {
			others = append(others, &nodeapi.Heartbeat{Node: readout})
		}
		d.knock(c.silence, others...)
		if all := d.lg.Members(); len(all)-len(d.withoutMaskable(d.lg, all, startQuestion{}, true, d.now)) != c.leftOut {
			t.Errorf("%s, the start should go without %d readouts", name, c.leftOut)
		}
	}
}
