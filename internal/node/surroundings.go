package node

import (
	"time"

	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

// checkSurroundings sets the gauges for what a node relies on but does not control: DNS, and its certificates' expiry.
func (e Env) checkSurroundings() {
	e.Metrics.Gauge("names_unresolved").SetFlag(link.LookupsFailing())
	for _, expiry := range e.Credentials.Expiries(time.Now()) {
		var endsAt int64 // or 0, until it is due
		if expiry.Due {
			endsAt = expiry.At.Unix()
		}
		e.Metrics.Gauge(telemetry.Labelled("certificate_ends_at", expiry.Holder)).Set(float64(endsAt))
	}
}
