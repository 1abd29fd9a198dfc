package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

func TestAReadoutThatTakesOverCallsAFewOthersFirst(t *testing.T) {
	const many = 480
	var readouts []site.Node
	for i := range many {
		readouts = append(readouts, site.Node{Role: site.Readout, Index: i, FirstBoard: i, Boards: 1})
	}
	takeOver := func() (n *Node, now time.Time) {
		now = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
		n = New(now, Config{Self: readouts[5], Readouts: readouts, Dispatch: dispatch.Config{Timing: timing.For(many, 2*time.Second), Readouts: many}})
		for !n.Dispatching() {
			now = now.Add(dispatch.TickEvery)
			n.Step(now)
		}
		return n, now
	}
	callable := func(n *Node, now time.Time) (count int) {
		for readout, end := n.Callees(now); readout < end; readout++ {
			if n.MayBeginCalling(now, readout) {
				count++
			}
		}
		return count
	}

	n, now := takeOver()
	if got := callable(n, now); got != scouts {
		t.Errorf("it calls %d readouts at once", got)
	}
	if got := callable(n, now.Add(longestScouting)); got != many {
		t.Errorf("it calls only %d readouts while the first are silent", got)
	}
	for readout := range scouts / 2 {
		call, _, _ := n.CallFor(now, readout)
		n.Hear(now, readout, &wire.Status{Following: call.Claim})
	}
	if got := callable(n, now); got != many {
		t.Errorf("it calls only %d readouts once the first follow it", got)
	}
}
