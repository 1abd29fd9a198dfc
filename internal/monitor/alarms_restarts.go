package monitor

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// A node keeps restarting if it has done so leastRestarts times within restartWindow.
	leastRestarts, restartWindow = 3, 2 * time.Minute
	// mostRestarts bounds the restarts that are remembered for one node.
	mostRestarts = 100
)

// restart is the moment at which a new process of a node was heard in place of the one that had ended.
type restart struct {
	at    time.Time
	ended uint64
}

// restarts holds a node's recent ones, oldest first.
type restarts []restart

// with notes a change of process. If an earlier one speaks again, it had never ended: two are running side by side.
func (rs restarts) with(from, to uint64, now time.Time) restarts {
	if at := slices.IndexFunc(rs, func(r restart) bool { return r.ended == to }); at >= 0 {
		return slices.Concat(rs[:at], rs[at+1:])
	}
	return append(slices.Clip(rs[max(len(rs)-mostRestarts, 0):]), restart{now, from})
}

// restartAlarm names the nodes that keep restarting. They come back too quickly to be reported as silent.
func restartAlarm(o *observation) {
	var names []string
	most := 0
	for i, n := range o.Nodes {
		recent := 0
		for _, r := range o.pulses[i].restarts {
			if o.Time.Sub(r.at) < restartWindow {
				recent++
			}
		}
		if recent >= leastRestarts && n.Standing == model.Present {
			names, most = append(names, n.Name), max(most, recent)
		}
	}
	o.blame(names, model.Alarm{
		Name: "node_restarting", Severity: model.Warning, Size: float64(most), Message: fmt.Sprintf("Restarted %d times in the last two minutes", most),
		Action: "Its log says why it ends; if it says nothing, look for the kernel's out-of-memory killer. `kestrel node retire` takes a farm node or a store off the list.",
	})
}
