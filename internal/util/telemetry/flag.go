package telemetry

// SetFlag sets the level to 1 while something holds, and otherwise to 0.
func (g *Gauge) SetFlag(holds bool) {
	if holds {
		g.Set(1)
	} else {
		g.Set(0)
	}
}
