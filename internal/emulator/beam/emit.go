package beam

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/prefetch"
	"valmont.example/kestrel/internal/util/uncached"
)

const (
	// MaxPlaces is the most records that one Emit writes.
	MaxPlaces = 4096
	// leastSortedBytes is the mean record size from which the reads that sorting saves outweigh its cost.
	leastSortedBytes = 4 << 10
	// stageBytes is how many bytes of smaller records are made in the cache before they are copied to their places.
	stageBytes = 8 << 10
	// The first prefetchedBytes of such a record are asked of memory while prefetchAhead others are still to be made.
	prefetchAhead, prefetchedBytes = 8, 512
)

// Size is the length of the record that Emit gives for an event.
func (s *Source) Size(schedule Schedule, id uint64) int {
	if s.mayAlter() {
		if _, mine := s.spoils(id); mine || s.Sick(id) != nil {
			return len(s.Append(nil, 0, id, schedule.TimeOf(id)))
		}
	}
	return len(s.blanks.record(s.pick(id)))
}

// mayAlter reports whether any event is to be spoiled, or any board to fail.
func (s *Source) mayAlter() bool { return s.spoiler.below[Fatal] > 0 || len(s.faults) > 0 }

// alters reports whether an event's record is anything but its collision's blank with the identity filled in.
func (s *Source) alters(id uint64, beamNs int64) bool {
	_, mine := s.spoils(id)
	return mine || s.faultsAt(beamNs) != nil
}

// Place is the memory for an event's record. It has the length that Size gives.
type Place struct {
	ID   uint64
	Room []byte
}

// Emit writes the same records as Append, into at most MaxPlaces places. Like a readout card, it writes past the
// processor's cache. An ordinary store would first read its place from memory, whose bandwidth limits a busy machine.
func (s *Source) Emit(places []Place, schedule Schedule, fill ids.Fill) {
	if s.meanBytes >= leastSortedBytes {
		s.emitLarge(places, schedule, fill)
	} else {
		s.emitSmall(places, schedule, fill)
	}
}

// emitLarge writes the records of one collision one after another, so that the collision is read from memory only once.
func (s *Source) emitLarge(places []Place, schedule Schedule, fill ids.Fill) {
	var memory [MaxPlaces]uint64
	order := memory[:len(places)]
	for i, p := range places {
		order[i] = uint64(s.pick(p.ID))*MaxPlaces + uint64(i)
	}
	slices.Sort(order)
	for i, key := range order {
		p, next := places[key%MaxPlaces], order[min(i+1, len(order)-1)]
		if beamNs := schedule.TimeOf(p.ID); s.alters(p.ID, beamNs) {
			copy(p.Room, s.Append(nil, fill, p.ID, beamNs))
		} else {
			s.blanks.stream(p.Room, int(key/MaxPlaces), int(next/MaxPlaces), fill, p.ID, beamNs)
		}
	}
}

// emitSmall makes neighbouring records in the cache, and copies them to their places together. Each alone would have
// too few whole cache lines.
func (s *Source) emitSmall(places []Place, schedule Schedule, fill ids.Fill) {
	var (
		stage  [stageBytes]byte
		rooms  []byte                // of the records in stage, end to end
		coming [prefetchAhead][]byte // the blanks of the next records, by their index mod prefetchAhead
	)
	flush := func() {
		copying := uncached.Begin(rooms, stage[:len(rooms)])
		copying.Finish()
	}
	draw := func(i int) {
		if i < len(places) {
			blank := s.blanks.record(s.pick(places[i].ID))
			prefetch.Slice(blank[:min(len(blank), prefetchedBytes)])
			coming[i%prefetchAhead] = blank
		}
	}
	for i := range prefetchAhead {
		draw(i)
	}
	for i, p := range places {
		blank, beamNs := coming[i%prefetchAhead], schedule.TimeOf(p.ID)
		draw(i + prefetchAhead)
		switch {
		case s.mayAlter() && s.alters(p.ID, beamNs):
			copy(p.Room, s.Append(nil, fill, p.ID, beamNs))
		case len(blank) > stageBytes/2:
			collision := s.pick(p.ID)
			s.blanks.stream(p.Room, collision, collision, fill, p.ID, beamNs)
		default:
			if len(rooms)+len(blank) > stageBytes || !follows(p.Room, rooms) {
				flush()
				rooms = p.Room[:0]
			}
			fillIn(stage[len(rooms):][:len(blank)], blank, fill, p.ID, beamNs)
			rooms = rooms[:len(rooms)+len(blank)]
		}
	}
	flush()
}

// follows reports whether before can be lengthened to take in room, which is not empty.
func follows(room, before []byte) bool {
	spare := before[len(before):cap(before)]
	return len(spare) >= len(room) && &spare[0] == &room[0]
}
