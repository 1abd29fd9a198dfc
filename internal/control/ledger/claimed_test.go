package ledger

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
)

func TestClaimsAreStoredAsTheyComeAndEndAsOneRecord(t *testing.T) {
	r := newRig(t, 1)
	records := func() (n int) {
		for key := range r.stored {
			if strings.HasPrefix(key, persist.ClaimedPrefix) {
				n++
			}
		}
		return n
	}
	most := 0
	for i, id := range rand.New(rand.NewPCG(1, 2)).Perm(200) {
		r.claims.Add(r.fills.Get(1), ids.Of(ids.One(uint64(id))))
		want := r.fills.Get(1).Claimed.Clone()
		if r.flush(); i%7 == 0 {
			r.elect()
		}
		if most = max(most, records()); !slices.Equal(r.fills.Get(1).Claimed, want) {
			t.Fatalf("a new leader has %v, want %v", r.fills.Get(1).Claimed, want)
		}
	}
	if most < 10 || records() != 1 {
		t.Errorf("there were up to %d records, and %d at the end", most, records())
	}
}
