package node

import "valmont.example/kestrel/internal/proto/link"

// checkSurroundings sets the gauges about what every node relies on and does not own.
func (e Env) checkSurroundings() {
	e.Metrics.Gauge("names_unresolved").SetFlag(link.LookupsFailing())
}
