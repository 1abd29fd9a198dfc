package feeder

import (
	"log/slog"
	"slices"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/timing"
)

// leapNs is how far a beam time may lie ahead of both the clock and the last event without being taken for a jump.
const leapNs = int64(50 * time.Millisecond)

// doubted is the newest event. If one bad word had put its ID or beam time ahead, and it were written, later events
// would go back. So it waits for the next event or mark to show whether it is right.
type doubted struct {
	waiting bool
	// steady means that it waits, and that neither its ID nor its time jumps. Only a later event can then show it wrong.
	steady bool
	id     uint64
	beamNs int64
	bytes  int // of its fragments
	// record is its fragments. An event that is too large has none yet, and keeps its payloads in data instead.
	record   []byte
	payloads [][]byte
	data     []byte
}

// reachedID is the lowest ID that the next event or mark may have.
func (r *Run) reachedID() uint64 {
	if r.doubted.steady {
		return r.nextID + 1
	}
	return r.nextID
}

// reachedNs is the lowest beam time that the next event may have. The newest mark counts only once something has followed
// it. Until then its time may be the wrong one, and the events that precede it are simply covered by a later mark.
func (r *Run) reachedNs() int64 { return max(r.eventNs, r.borneNs) }

// follow notes that an event or mark has come with this time.
func (r *Run) follow(beamNs int64) {
	if beamNs >= r.newest.ns {
		r.borneNs = max(r.borneNs, r.newest.ns)
	}
}

func (r *Run) leaps(beamNs int64) bool {
	return beamNs-leapNs > max(r.eventNs, r.newest.ns) && beamNs-leapNs > r.Now()
}

// premature reports whether a mark is to wait for the next event or mark, since its time may be too late. That costs no
// time inside a block. One that begins a block, or ends the run, waits only if it jumps.
func (r *Run) premature(beamNs int64) bool {
	if beamNs < r.nextBoundaryNs() && beamNs > max(r.eventNs+1, r.newest.ns) && beamNs > r.Now() && beamNs < r.LengthNs() {
		return true
	}
	return r.leaps(beamNs) && beamNs%int64(r.Block) != 0
}

// markWritten marks the events that are written, while what follows them waits.
func (r *Run) markWritten() {
	if r.eventNs >= max(r.newest.ns, 0) {
		r.mark(r.eventNs+1, r.nextID)
	}
}

// postWritten makes the events that are written survive this process, without waking the readout. It publishes them in
// the ring, with a mark that the readout takes if no later one is sent.
func (r *Run) postWritten() {
	if r.eventNs < max(r.newest.ns, r.postedNs) {
		return
	}
	r.flush()
	r.postedNs = r.eventNs + 1
	r.feeder.ring.Publish(r.position)
	r.feeder.ring.Post(ring.PostedMark{Fill: uint64(r.Number), StartUnixNs: r.startUnixNs, BeamNs: r.postedNs, NextID: r.nextID})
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
	d := &r.doubted
	d.waiting, d.steady, d.id, d.beamNs = true, id == r.nextID && !r.leaps(beamNs), id, beamNs
	r.keep(d, payloads)
	if beamNs > r.eventNs && r.takeTurnToMark(id, beamNs) {
		r.markWritten()
	} else if beamNs > r.eventNs && beamNs >= max(r.newest.ns, r.postedNs)+int64(timing.UnsafeTime) {
		r.postWritten()
	}
}

// keep takes a waiting event's bytes from the program. Its fragments are made right behind the staged events, where they
// will most likely stay, unless an earlier event is waiting for that place.
func (r *Run) keep(d *doubted, payloads [][]byte) {
	d.bytes = 0
	for _, payload := range payloads {
		d.bytes += fragmentBytes(payload)
	}
	if d.bytes > event.MaxEventBytes {
		d.keepPayloads(payloads)
		return
	}
	var record []byte
	if s := &r.staged; !r.disputed.waiting {
		s.data = slices.Grow(s.data, d.bytes)
		record = s.data[len(s.data):]
	}
	for i, payload := range payloads {
		if payload != nil {
			record = event.AppendFragment(record, uint16(r.feeder.FirstBoard+i), r.Number, d.id, d.beamNs, payload)
		}
	}
	d.record = record
}

func (d *doubted) keepPayloads(payloads [][]byte) {
	d.payloads, d.data = d.payloads[:0], d.data[:0]
	for _, payload := range payloads {
		if at := len(d.data); len(payload) > 0 {
			d.data = append(d.data, payload...)
			payload = d.data[at:]
		}
		d.payloads = append(d.payloads, payload)
	}
}

// dispute keeps the doubted event for one call more if only the time of the next goes back, since either time may be wrong.
func (r *Run) dispute(id uint64, beamNs int64) {
	if d := &r.doubted; d.waiting && id > d.id && beamNs < d.beamNs {
		r.decide(&r.disputed, id, beamNs, d.beamNs)
		r.disputed, r.doubted = r.doubted, r.disputed
	}
}

// settle writes the events that wait, if the given ID and time follow them, and otherwise leaves them out.
func (r *Run) settle(id uint64, beamNs int64) {
	if !r.doubted.waiting {
		return
	}
	r.decide(&r.disputed, id, beamNs, r.doubted.beamNs)
	r.decide(&r.doubted, id, beamNs, r.doubted.beamNs)
}

// decide settles one event. Packets and marks take it to be at placeNs, and its fragments have its own time.
func (r *Run) decide(d *doubted, id uint64, beamNs, placeNs int64) {
	if !d.waiting {
		return
	}
	if d.waiting, d.steady = false, false; id > d.id && beamNs >= d.beamNs {
		r.event(d, placeNs)
	} else {
		slog.Warn("left out an event whose ID or beam time jumped ahead", "id", d.id, "beam_ns", d.beamNs)
	}
}

// retract corrects the newest mark if it passed over id, and nothing has followed it. The readout doubts such a mark
// too, and corrects it in the same way if it has been sent.
func (r *Run) retract(id uint64) {
	if r.leap.End != r.reachedID() || id < r.leap.First || id >= r.leap.End {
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
