package drive

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// maxRuns is far more than one check takes.
const maxRuns = 256

// A run is one of a check's fills, which the board protocol calls runs. Its Beam, Start and End never change, and the session's lock guards the rest.
type run struct{ record.Record }

func (r *run) endsAt(t time.Duration) bool { return r.End > 0 && t == r.End }

// nextAt is the ID of the next event at a time of the clock.
func (r *run) nextAt(at time.Time) uint64 {
	t := max(0, at.Sub(r.Start))
	return r.Beam.Next(min(t, cmp.Or(r.End, t)))
}

// runOf gives the run of a number, or nil if that was started before the check.
func (s *session) runOf(number uint32, start time.Time) *run {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.runs, func(r *run) bool { return r.Beam.Run == number }); i >= 0 {
		if !s.runs[i].Start.Equal(start) {
			s.site.Stalls = append(s.site.Stalls, "a run's number was used again, for the run of "+start.String())
		}
		return s.runs[i]
	}
	if len(s.runs) > 0 && number < s.runs[0].Beam.Run {
		return nil
	}
	r := &run{record.Record{
		Beam: s.drawBeam(number, len(s.runs)), Start: start, End: s.end, Nodes: s.nodes, Probed: s.Probes,
		OutsideFaults: s.cluster == nil, SmallBuffer: s.BufferBytes < roomyBuffer, Overload: s.Drill.overloads(), BadInputs: map[string]int{},
	}}
	s.runs = append(s.runs, r)
	return r
}

func (s *session) drawBeam(number uint32, nth int) beam.Beam {
	seed := s.Seed + uint64(nth)<<32
	draw := rand.New(rand.NewPCG(seed, 4))
	b := beam.Beam{
		Seed: seed, Run: number, FirstID: []uint64{0, 1<<32 - 1000, draw.Uint64N(1 << 62)}[draw.IntN(3)], Rate: s.Rate, Block: s.block,
		EventBytes: s.EventBytes, Signal: s.Signal, Flawed: s.Flawed, Failing: s.Failing, Voids: draw.IntN(4) == 0, Summaries: s.Summaries,
	}
	b.Boards = s.boards()
	if draw.IntN(2) == 0 {
		from := time.Duration(draw.Int64N(int64(s.For)))
		flaw := []beam.Flaw{beam.Missing, beam.Damaged, beam.OutOfStep}[draw.IntN(3)]
		b.Sick = []beam.Sickness{{Board: sickBoard(s.Seed, b), Flaw: flaw, First: b.Next(from), End: b.Next(from + s.For/3)}}
	}
	return b
}

func (s *session) boards() (count int) {
	for _, n := range s.nodes {
		count += n.Boards
	}
	return count
}

// sickBoard is the board that fails in a check, and that its operator masks.
func sickBoard(seed uint64, b beam.Beam) int {
	draw := rand.New(rand.NewPCG(seed, 5))
	return []int{beam.TrapBoard, b.SignalBoard(), draw.IntN(b.Boards), draw.IntN(b.Boards)}[draw.IntN(4)]
}

func (s *session) allRuns() []*run {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.runs)
}

func (s *session) newestRun() *run {
	runs := s.allRuns()
	return runs[len(runs)-1]
}

func (s *session) laterRun(r *run) bool { return s.newestRun() != r }
