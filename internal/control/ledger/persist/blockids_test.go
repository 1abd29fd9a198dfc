package persist

import (
	"math/rand/v2"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

func TestUnionAgreesWithAddSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (s ids.Set) {
		for range random.IntN(12) {
			first := random.Uint64N(100)
			s.Add(ids.Range{First: first, End: first + 1 + random.Uint64N(1<<random.IntN(6))})
		}
		return s
	}
	for range 20_000 {
		a, b := draw(), draw()
		want := a.Clone()
		want.AddSet(b)
		if got := Union(a.Clone(), b); !slices.Equal(got, want) {
			t.Fatalf("%v and %v make %v, want %v", a, b, got, want)
		}
	}
}
