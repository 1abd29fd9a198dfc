package feeder

import (
	"bytes"
	"log/slog"
	"time"
)

// leapNs is how far an event's beam time may lie ahead of both the clock and the last event without being doubted.
const leapNs = int64(50 * time.Millisecond)

// doubted is an event whose ID or beam time jumps ahead. If that were one bad word, and it were written, all later events
// would go back. So it waits for the next event or mark to show whether it is right.
type doubted struct {
	id       uint64
	beamNs   int64
	payloads [][]byte
}

func (r *Run) jumps(id uint64, beamNs int64) bool {
	return id != r.nextID || beamNs-leapNs > max(r.eventNs, r.newest.ns) && beamNs-leapNs > r.Now()
}

func (r *Run) doubt(id uint64, beamNs int64, payloads [][]byte) {
	r.doubted = &doubted{id: id, beamNs: beamNs}
	for _, payload := range payloads {
		r.doubted.payloads = append(r.doubted.payloads, bytes.Clone(payload))
	}
}

// settle writes the doubted event if the given ID and time follow it, and otherwise leaves it out.
func (r *Run) settle(id uint64, beamNs int64) {
	d := r.doubted
	if d == nil {
		return
	}
	if r.doubted = nil; id > d.id && beamNs >= d.beamNs {
		r.event(d.id, d.beamNs, d.payloads)
	} else {
		slog.Warn("left out an event whose ID or beam time jumped ahead", "id", d.id, "beam_ns", d.beamNs)
	}
}
