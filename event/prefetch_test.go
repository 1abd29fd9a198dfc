package event

import (
	"math/rand/v2"
	"testing"
)

// Prefetch may be given an event that is being overwritten.
func TestPrefetchTakesAnyOffsetsAndAsksForNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10000 {
		e := Event{Data: make([]byte, random.IntN(1000))}
		for range random.IntN(8) {
			e.Offsets = append(e.Offsets, []uint32{Absent, Unfetched, random.Uint32(), random.Uint32N(1200)}[random.IntN(4)])
		}
		var asked []int
		watched := e.Watching(&asked)
		if watched.Prefetch(random.IntN(12)-2, random.IntN(12)-2); len(asked) > 0 {
			t.Fatalf("a prefetch with offsets %v made the event needed whole", e.Offsets)
		}
	}
}
