package beam_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/site/profile"
)

var fill = []profile.Phase{
	{For: 3 * time.Second, Rate: 0.1, To: new(1.0)},
	{For: 2 * time.Second},
	{For: 17 * time.Second, Rate: 1},
	{For: 12 * time.Hour, Rate: 1, To: new(0.0)},
	{For: time.Second},
}

func TestScheduleFollowsItsPhases(t *testing.T) {
	s := beam.NewSchedule(100000, fill)
	for at, want := range map[time.Duration]uint64{
		-1: 0, 0: 0, 1500 * time.Millisecond: 48750, 3 * time.Second: 165000, 5 * time.Second: 165000,
		6 * time.Second: 265000, 22 * time.Second: 1865000, 24 * time.Hour: 1865000 + 2160000000,
	} {
		if got := s.IDAt(int64(at)); got != want {
			t.Errorf("%d events before %v, want %d", got, at, want)
		}
	}
	if s.Events() != 2161865000 || s.Length() != 12*time.Hour+23*time.Second || s.BeamTime() != 12*time.Hour+20*time.Second {
		t.Errorf("events %d, length %v, beam %v", s.Events(), s.Length(), s.BeamTime())
	}
}

func TestTimesAndIDsAreExactInverses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, phases := range [][]profile.Phase{fill, nil} {
		for _, rate := range []float64{0.01, 1, 3333.3, 30e6} {
			s := beam.NewSchedule(rate, phases)
			for i := range 20000 {
				id := random.Uint64N(s.Events()) >> (i % 48)
				if at := s.TimeOf(id); s.IDAt(at) != id || s.IDAt(at+1) != id+1 || at >= int64(s.Length()) {
					t.Fatalf("rate %v: event %d is at %d ns, where IDAt goes from %d to %d", rate, id, at, s.IDAt(at), s.IDAt(at+1))
				}
			}
		}
	}
}

func TestNoPhasesMeansAConstantBeam(t *testing.T) {
	s := beam.NewSchedule(30e6, nil)
	if got := s.IDAt(int64(12 * time.Hour)); got != 1296e9 || s.Length() != beam.Endless {
		t.Errorf("%d events in 12 hours, length %v", got, s.Length())
	}
	if none := beam.NewSchedule(0, nil); none.IDAt(math.MaxInt64) != 0 || none.BeamTime() != 0 {
		t.Error("rate 0 has beam")
	}
}
