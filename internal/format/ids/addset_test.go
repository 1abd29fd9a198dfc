package ids

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestLargeSetsThatInterleaveAreJoined(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		var sets [2]Set
		var want Set
		for id := range uint64(2000) {
			for i := range sets {
				if random.IntN(3) == 0 && (i == 0 || id > 500) {
					sets[i].Add(One(id))
					want.Add(One(id))
				}
			}
		}
		added := sets[1].Clone()
		if sets[0].AddSet(sets[1]); !slices.Equal(sets[0], want) || !slices.Equal(sets[1], added) {
			t.Fatalf("got %v, want %v", sets[0], want)
		}
	}
}
