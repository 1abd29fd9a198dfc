package beam

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
)

// WithFaults returns the same source with boards that fail. A fault is timed by each collision's beam time and not by
// the clock, so an audit knows exactly which events it hit.
func (s *Source) WithFaults(faults []profile.BoardFault, schedule Schedule) *Source {
	sick := *s
	sick.schedule = schedule
	sick.faults, sick.gains = nil, nil
	for _, f := range faults {
		switch {
		case !s.serves(f.Board):
		case scenario.Action(f.Do) == scenario.ScaleBoard:
			sick.gains = append(sick.gains, f)
		default:
			sick.faults = append(sick.faults, f)
		}
	}
	slices.SortStableFunc(sick.faults, func(a, b profile.BoardFault) int { return cmp.Compare(a.Board, b.Board) })
	return &sick
}

// faultsAt lists the faults in force, by board. Of several on one board, the first counts.
func (s *Source) faultsAt(beamNs int64) (faults []profile.BoardFault) {
	for _, f := range s.faults {
		if f.InForce(time.Duration(beamNs)) && (faults == nil || faults[len(faults)-1].Board != f.Board) {
			faults = append(faults, f)
		}
	}
	return faults
}

// Sick lists, in order, this source's boards that a fault keeps out of an event.
func (s *Source) Sick(id uint64) (boards []uint16) {
	if len(s.faults) == 0 {
		return nil
	}
	for _, f := range s.faultsAt(s.schedule.TimeOf(id)) {
		boards = append(boards, uint16(f.Board))
	}
	return boards
}

// sicken applies a fault to the fragment data[at:end]. The fragment belongs to the last event in data.
func (s *Source) sicken(data []byte, at, end int, f profile.BoardFault, fill ids.Fill, id uint64) []byte {
	switch scenario.Action(f.Do) {
	case scenario.GarbleBoard:
		noise := rand.NewPCG(s.spoiler.hash(id, drawBits), uint64(f.Board))
		for word := at; word < end; word += 8 {
			le.PutUint64(data[word:], noise.Uint64())
		}
		return data
	case scenario.SlipBoard:
		next := s.blanks.record(s.pick(id + 1))
		from, to := s.place(next, f.Board)
		payload := next[from+event.HeadBytes : to-event.TailBytes]
		return slices.Replace(data, at, end, event.AppendFragment(nil, uint16(f.Board), uint32(fill), id, s.schedule.TimeOf(id+1), payload)...)
	}
	return slices.Delete(data, at, end)
}

// scaledAt reports whether any board has the wrong gain at a beam time.
func (s *Source) scaledAt(beamNs int64) bool {
	return slices.ContainsFunc(s.gains, func(f profile.BoardFault) bool { return f.InForce(time.Duration(beamNs)) })
}

// scale multiplies the amplitudes in a record that has all its fragments, for each wrong gain that is in force.
func (s *Source) scale(record []byte, fill ids.Fill, id uint64, beamNs int64) {
	for _, f := range s.gains {
		if !f.InForce(time.Duration(beamNs)) {
			continue
		}
		at, end := s.place(record, f.Board)
		payload := slices.Clone(record[at+event.HeadBytes : end-event.TailBytes])
		for i := range len(payload) / detector.HitBytes {
			hit := detector.HitAt(payload, i)
			amplitude := int(math.RoundToEven(float64(hit.Amplitude()) * f.Factor))
			le.PutUint64(payload[i*detector.HitBytes:], uint64(detector.NewHit(hit.Phi(), hit.Z(), int8(hit.Time()), amplitude)))
		}
		copy(record[at:end], event.AppendFragment(nil, uint16(f.Board), uint32(fill), id, beamNs, payload))
	}
}
