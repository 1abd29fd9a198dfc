package dispatch

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// latePiece is a machine's answer for which a rig's builder waits long enough to report it.
type latePiece struct {
	machine          int
	granted, arrives time.Duration
	records          float64
}

// expect records a grant that the builder has just sent.
func (n *node) expect(machine int, arrives time.Duration, records float64) {
	if arrives-n.now > timing.LagAfter {
		n.late = append(n.late, latePiece{machine, n.now, arrives, records})
	}
}

// laggards is what the builder's fetcher would report.
func (n *node) laggards() (laggards []wire.Laggard) {
	if len(n.late) == 0 {
		return nil
	}
	byMachine := make([]wire.Laggard, n.machines)
	for _, p := range n.late {
		l := &byMachine[p.machine]
		if l.Waited = max(l.Waited, min(n.now, p.arrives)-p.granted); p.arrives <= n.now {
			l.Records += p.records
		}
	}
	n.late = slices.DeleteFunc(n.late, func(p latePiece) bool { return p.arrives <= n.now })
	for readout := 0; readout < n.readouts && len(laggards) < wire.MostLaggards; readout++ {
		if l := byMachine[readout*n.machines/n.readouts]; l.Waited > timing.LagAfter {
			l.Readout = readout
			laggards = append(laggards, l)
		}
	}
	return laggards
}
