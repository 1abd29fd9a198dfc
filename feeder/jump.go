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
	return id != r.nextID || r.leaps(beamNs)
}

func (r *Run) leaps(beamNs int64) bool {
	return beamNs-leapNs > max(r.eventNs, r.newest.ns) && beamNs-leapNs > r.Now()
}

// hold keeps a mark whose time jumps ahead until the next event or mark. The events before it are marked meanwhile.
func (r *Run) hold(m mark) {
	if r.held = &m; r.eventNs >= max(r.newest.ns, 0) {
		r.mark(r.eventNs+1, r.nextID)
	}
}

// release writes the held mark if the given time follows it, and otherwise leaves it out.
func (r *Run) release(beamNs int64) {
	m := r.held
	if m == nil {
		return
	}
	if r.held = nil; beamNs >= m.ns {
		r.markOver(m.ns, m.id)
	} else {
		slog.Warn("left out a mark whose beam time jumped ahead", "id", m.id, "beam_ns", m.ns)
	}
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

// retract corrects the newest mark if it passed over id, and nothing has followed it. The readout doubts such a mark
// too, and corrects it in the same way if it has been sent.
func (r *Run) retract(id uint64) {
	if r.leap.End != r.nextID || id < r.leap.First || id >= r.leap.End {
		return
	}
	slog.Warn("corrected a mark whose ID jumped ahead", "id", r.leap.End, "beam_ns", r.newest.ns)
	r.nextID = r.leap.First
	r.leap.End = r.leap.First
	f := r.feeder
	f.update(func() {
		for i := len(f.kept) - 1; i >= 0 && f.kept[i].run == r && f.kept[i].mark.id > r.nextID; i-- {
			f.kept[i].mark.id = r.nextID
		}
		for i := len(r.boundaries) - 1; i >= 0 && r.boundaries[i] > r.nextID; i-- {
			r.boundaries[i] = r.nextID
		}
		r.newest.id = r.nextID
	})
}
