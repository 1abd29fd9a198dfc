package ledger

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestASpareOfAnEarlierVersionKeepsItsPlace(t *testing.T) {
	r := newRig(t, 1)
	listed, _ := r.ReadoutAt("readout-1")
	spare := listed
	spare.Host = "spare"
	r.txn.Head.Moved, r.txn.Head.Replaced = []site.Node{spare}, []string{listed.DataAddr()}
	r.txn.SaveHead()
	for range 2 { // the second leader reads what the first has stored
		r.elect()
		if m, _ := r.Member("readout-1"); !slices.Equal(r.Orders().Moved, []site.Node{spare}) || !m.Place.WasHeldBy(listed) {
			t.Errorf("the orders have %v, and the place is %+v", r.Orders().Moved, m.Place)
		}
	}
}
