package ledger

import (
	"math/rand/v2"
	"slices"
	"strings"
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
		if got := union(a.Clone(), b); !slices.Equal(got, want) {
			t.Fatalf("%v and %v make %v, want %v", a, b, got, want)
		}
	}
}

func TestClaimsAreStoredAsTheyComeAndEndAsOneRecord(t *testing.T) {
	r := newRig(t, 1)
	records := func() (n int) {
		for key := range r.stored {
			if strings.HasPrefix(key, claimedPrefix) {
				n++
			}
		}
		return n
	}
	most := 0
	for i, id := range rand.New(rand.NewPCG(1, 2)).Perm(200) {
		r.claims.add(r.fills.get(1), ids.Of(ids.One(uint64(id))))
		want := r.fills.get(1).claimed.Clone()
		if r.flush(); i%7 == 0 {
			r.elect()
		}
		if most = max(most, records()); !slices.Equal(r.fills.get(1).claimed, want) {
			t.Fatalf("a new leader has %v, want %v", r.fills.get(1).claimed, want)
		}
	}
	if most < 10 || records() != 1 {
		t.Errorf("there were up to %d records, and %d at the end", most, records())
	}
}
