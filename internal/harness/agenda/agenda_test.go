package agenda

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestItemsComeInOrderOfTimeAndThenOfAdding(t *testing.T) {
	const items = 1000
	var a Agenda[int]
	random := rand.New(rand.NewPCG(1, 2))
	for i := range items {
		a.Add(time.Duration(random.IntN(50)), i)
	}
	lastAt, last := time.Duration(-1), 0
	for range items {
		next := a.Next()
		at, item := a.Take()
		if at != next || at < lastAt || at == lastAt && item <= last {
			t.Fatalf("item %d at %v, announced for %v, follows item %d at %v", item, at, next, last, lastAt)
		}
		lastAt, last = at, item
	}
	if a.Len() != 0 {
		t.Errorf("%d items are left", a.Len())
	}
}
