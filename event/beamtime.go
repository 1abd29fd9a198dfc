package event

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
)

// lastBeamTime is the beam time of the fragment that ends data, if one does.
func lastBeamTime(data []byte) int64 {
	if len(data) < MinFragmentBytes {
		return 0
	}
	return int64(le.Uint64(data[len(data)-TailBytes+8:]))
}

// BeamTime is the nanoseconds from the run's start to the collision, by the
// first board that is there. It is 0 if none is.
func (e *Event) BeamTime() int64 {
	return lastBeamTime(e.Fragment(slices.IndexFunc(e.Offsets, func(at uint32) bool { return at != Absent })))
}

// Outvote makes Absent, and lists, the boards that are out of step: those whose
// beam time is not the commonest in the event. Of times that are equally common
// the earliest counts, since a board that has missed a trigger gives a later one.
func (e *Event) Outvote() (boards []uint16) {
	type candidate struct {
		beamNs int64
		votes  int
	}
	candidates := make([]candidate, 0, 8) // nearly always two, so a search beats a map
	for board := range e.Offsets {
		if f := e.Fragment(board); f != nil {
			beamNs := lastBeamTime(f)
			i := slices.IndexFunc(candidates, func(c candidate) bool { return c.beamNs == beamNs })
			if i < 0 {
				i, candidates = len(candidates), append(candidates, candidate{beamNs: beamNs})
			}
			candidates[i].votes++
		}
	}
	if len(candidates) < 2 {
		return nil
	}
	winner := slices.MaxFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.votes, b.votes), cmp.Compare(b.beamNs, a.beamNs))
	}).beamNs
	for board := range e.Offsets {
		if f := e.Fragment(board); f != nil && lastBeamTime(f) != winner {
			e.Offsets[board], boards = Absent, append(boards, uint16(board))
		}
	}
	return boards
}

// Clock notes whether the records of one event agree on its beam time, while they
// are verified, so that Outvote need not read every event's fragments again. The
// zero value has seen no record. It is safe for concurrent use.
type Clock struct {
	first   atomic.Int64 // with its sign bit flipped, so that 0 means none
	differs atomic.Bool
}

// Index works like the package's Index, and also records the beam times of the fragments that it finds.
func (c *Clock) Index(data []byte, from, to int, fill uint32, id uint64, firstBoard int, offsets []uint32) (whole bool) {
	if indexInOrder(data[:to], from, fill, id, firstBoard, offsets) {
		c.note(lastBeamTime(data[from:to]))
		return true
	}
	whole = indexAnyOrder(data[:to], from, fill, id, firstBoard, offsets)
	for _, at := range offsets {
		if at != Absent {
			c.note(lastBeamTime(fragmentAt(data, at)))
		}
	}
	return whole
}

func (c *Clock) note(beamNs int64) {
	t := beamNs ^ math.MinInt64
	if c.first.Load() == 0 {
		c.first.CompareAndSwap(0, t)
	}
	if t == 0 || c.first.Load() != t {
		c.differs.Store(true)
	}
}

// Agrees is true only if Outvote would find no board out of step.
func (c *Clock) Agrees() bool { return !c.differs.Load() }
