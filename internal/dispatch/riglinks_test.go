package dispatch

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// latePiece is a machine's answer for which a rig's builder waits long enough to report it.
type latePiece struct {
	job              *job
	machine          int
	granted, arrives time.Duration
	records          float64
	takes            time.Duration // of the machine
}

// expect records a grant that the builder has just sent.
func (n *node) expect(p latePiece) {
	if p.arrives-n.now > timing.LagAfter {
		n.late = append(n.late, p)
	}
}

// renewal is how long a builder takes to replace its link to a readout that is short.
const renewal = 100 * ms

// takeBackGrants replaces the links that are clogged with the answers for cancelled attempts, as the builder's fetcher does.
func (n *node) takeBackGrants() {
	for machine := range n.ports {
		var unneeded, needed float64
		var first *latePiece
		for i := range n.late {
			if p := &n.late[i]; p.machine == machine && p.arrives > n.now {
				if first = cmp.Or(first, p); p.job.Result.Ending == wire.Dropped {
					unneeded += p.records
				} else {
					needed += p.records
				}
			}
		}
		if unneeded <= needed || first.job.Result.Ending != wire.Dropped || n.now-first.granted < timing.CloggedAfter {
			continue
		}
		for i := range n.late {
			if p := &n.late[i]; p.machine == machine && p.job.Result.Ending == wire.Dropped {
				n.withdraw(p)
			}
		}
	}
}

// withdraw takes what is left of a piece out of its machine's queue, so that the later pieces come sooner.
func (r *rig) withdraw(p *latePiece) {
	port := &r.ports[p.machine]
	saved := min(p.takes, p.arrives-port.delay-r.now-renewal)
	if saved <= 0 || port.stallEvery > 0 {
		return
	}
	port.freeAt, port.owed = port.freeAt-saved, max(port.owed-saved.Seconds(), 0)
	for _, n := range r.nodes {
		for i := range n.late {
			if q := &n.late[i]; q.machine == p.machine && q.arrives > p.arrives {
				if q.job.arrives == q.arrives {
					q.job.arrives -= saved
				}
				q.arrives -= saved
			}
		}
	}
	p.arrives, p.takes, p.records = r.now+renewal, 0, 0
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
