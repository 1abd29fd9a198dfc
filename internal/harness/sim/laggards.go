package sim

import (
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// laggards lists the readouts for which the connection's attempts have long been waiting. The simulated network has no
// bandwidth, so a piece comes all at once, and a readout that lags has sent nothing.
func (c *connection) laggards() (laggards []wire.Laggard) {
	for readout := range c.readouts {
		var waited time.Duration
		for _, w := range c.works {
			if asked, waiting := w.asked[readout]; waiting {
				waited = max(waited, c.now-asked)
			}
		}
		if waited > timing.LagAfter {
			laggards = append(laggards, wire.Laggard{Readout: readout, Waited: waited})
		}
	}
	return laggards
}
