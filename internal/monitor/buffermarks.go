package monitor

import "valmont.example/kestrel/internal/proto/model"

// prescalesAt is the fill of the buffer at which prescales begin, as a dispatcher last reported it. It is 0 until one has.
type prescalesAt float64

func (at *prescalesAt) describe(o *observation) {
	if p, found := o.dispatcher(); found && p.gauge("prescales_at") > 0 {
		*at = prescalesAt(p.gauge("prescales_at"))
	}
	o.Buffer.PrescalesAt = float64(*at)
}

// bufferMark turns the fill at which a small buffer raises an alarm into the fill at which this site's buffer does.
func (o *observation) bufferMark(small float64) float64 {
	return model.MovedMark(small, o.Buffer.PrescalesAt)
}
