package monitor

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// A node keeps restarting if it has done so leastRestarts times within restartWindow.
	leastRestarts, restartWindow = 3, 2 * time.Minute
	// mostRestarts bounds the restarts that are remembered for one node.
	mostRestarts = 100
)

// restartAlarm names the nodes that keep restarting. They come back too quickly to be reported as silent.
func restartAlarm(o *observation) {
	var names []string
	most := 0
	for i, n := range o.Nodes {
		recent := 0
		for _, at := range o.pulses[i].restarts {
			if o.Time.Sub(at) < restartWindow {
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
