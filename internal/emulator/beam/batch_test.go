package beam

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
)

// randomSource has three boards whose payloads are mostly below a size. Some are empty, and some about fill a stage.
func randomSource(t *testing.T, random *rand.Rand, payloadBytes int, bad scenario.Bad) *Source {
	const collisions = 200
	boards := 1 + random.IntN(3)
	payloads := make([][]byte, collisions*boards)
	for i := range payloads {
		size := random.IntN(payloadBytes)
		if random.IntN(20) == 0 {
			size = stageBytes - random.IntN(160)
		}
		for range size {
			payloads[i] = append(payloads[i], byte(random.Uint32()))
		}
	}
	blanks, err := newBlanks(collisions, 0, boards, func(c, board int) []byte { return payloads[c*boards+board] })
	if err != nil {
		t.Fatal(err)
	}
	sc := scenario.Scenario{Seed: random.Uint64(), Bad: bad, Detector: scenario.Detector{Boards: boards}}
	return &Source{boards: boards, blanks: blanks, spoiler: newSpoiler(sc), meanBytes: float64(payloadBytes), pickAll: func(first uint64, picked []int32) {
		for i := range picked {
			picked[i] = int32(mix(sc.Seed+first+uint64(i)) % collisions)
		}
	}}
}

// checkBatches compares batches with Append and TimeOf, which define the events.
func checkBatches(t *testing.T) {
	t.Helper()
	var batch Batch
	for seed := range uint64(36) {
		random := rand.New(rand.NewPCG(seed, 0))
		schedule := NewSchedule(1000+9000*random.Float64(), []profile.Phase{
			{For: time.Second / 2, Rate: 0.1, To: new(1.0)}, {For: time.Second}, {For: time.Second/2 + time.Duration(random.IntN(1000)), Rate: 1},
		})
		s := randomSource(t, random, []int{16, 600, leastSortedBytes}[seed%3], []scenario.Bad{{}, {Corrupt: 0.01, Missing: 0.01, Duplicate: 0.01}}[seed%2])
		if seed%4 == 0 {
			s = s.WithFaults([]profile.BoardFault{{Do: string(scenario.SlipBoard), At: 400 * time.Millisecond, For: 20 * time.Millisecond}}, schedule)
		}
		events := ids.Range{First: random.Uint64N(100), End: schedule.Events() + 2}
		sizes := batch.Draw(s, schedule, events)

		// The rooms lie at any alignment, with gaps that must not be written. Some events find no room.
		var want []byte
		var rooms []Room
		var starts []int
		for first := events.First; first < events.End; first += random.Uint64N(3) {
			room := Room{Range: ids.Range{First: first, End: min(first+1+random.Uint64N(1<<random.IntN(13)), events.End)}}
			want = append(want, make([]byte, random.IntN(lineBytes/8)*8)...)
			start := len(want)
			for ; first < room.End; first++ {
				at := len(want)
				if want = s.Append(want, 7, first, schedule.TimeOf(first)); len(want)-at != int(sizes[first-events.First]) {
					t.Fatalf("seed %d: event %d has %d bytes, and the batch says %d", seed, first, len(want)-at, sizes[first-events.First])
				}
			}
			room.Bytes = want[start:]
			rooms, starts = append(rooms, room), append(starts, start)
		}
		got := make([]byte, len(want)+margin)
		for i := range rooms {
			rooms[i].Bytes = got[starts[i]:][:len(rooms[i].Bytes)]
		}
		if batch.Emit(rooms, 7); !bytes.Equal(got, slices.Concat(want, make([]byte, margin))) {
			t.Fatalf("seed %d: the batch's bytes differ", seed)
		}
	}
}

func TestABatchHasTheSameRecordsAsItsEventsOneByOne(t *testing.T) { checkBatches(t) }

func TestConsecutiveTimesAreThoseOfEachEvent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var phases []profile.Phase // with none, the products need more than 64 bits
		for range random.IntN(3) {
			phases = append(phases, profile.Phase{For: time.Duration(1 + random.Int64N(1<<random.IntN(45))), Rate: random.Float64(), To: new(random.Float64())})
		}
		s, times := NewSchedule(random.Float64()*float64(int(1)<<random.IntN(31)), phases), make([]int64, 3000)
		first := random.Uint64N(s.Events() + 1)
		s.timesOf(first, times)
		for i, ns := range times {
			if id := first + uint64(i); ns != s.TimeOf(id) {
				t.Fatalf("phases %+v: event %d is at %d ns, want %d", phases, id, ns, s.TimeOf(id))
			}
		}
	}
}
