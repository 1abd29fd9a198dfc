package syncstate

import (
	"reflect"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

var (
	one, two = segment.ID{Name: 1}, segment.ID{Name: 2}
	parts    = []model.Part{{Fill: 1, IDs: ids.Of(ids.One(5))}}
)

func list(segments ...segment.ID) []segment.ID { return segments }

// call makes one exchange and returns its request.
func call(a *State, orders nodeapi.StoreOrders) nodeapi.StoreSync {
	sent := a.Request()
	a.Apply(sent, orders)
	return sent
}

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

func TestOfferIsRepeatedUntilSettled(t *testing.T) {
	a := New()
	a.Sealed(one, parts)
	offer := []nodeapi.Offer{{Segment: one, Parts: parts, Verified: true}}
	same(t, "news", a.News(), true)
	same(t, "lost request", a.Request().Offers, offer)
	same(t, "unsettled", call(a, nodeapi.StoreOrders{}).Offers, offer)
	call(a, nodeapi.StoreOrders{Accepted: list(one)})
	same(t, "accepted", a.Request().Offers, nil)
}

func TestManyOffersTakeTurns(t *testing.T) {
	a, seen := New(), map[segment.ID]bool{}
	for name := range uint64(2*nodeapi.MaxOffers + 1) {
		a.Sealed(segment.ID{Name: name}, parts)
	}
	for range 3 {
		offers := call(a, nodeapi.StoreOrders{}).Offers
		same(t, "offers", len(offers), nodeapi.MaxOffers)
		for _, o := range offers {
			seen[o.Segment] = true
		}
	}
	same(t, "offered", len(seen), 2*nodeapi.MaxOffers+1)
}

func TestInventoryIsPagedAndWhatItLeavesIsOffered(t *testing.T) {
	a := New()
	for name := range uint64(nodeapi.MaxInventoryPage + 2) {
		a.Found(segment.ID{Name: name})
	}
	last, doomed := segment.ID{Name: nodeapi.MaxInventoryPage}, segment.ID{Name: nodeapi.MaxInventoryPage + 1}
	same(t, "unasked", call(a, nodeapi.StoreOrders{Inventory: 9}).Inventory, nil)
	first := a.Request().Inventory
	same(t, "page sent again", call(a, nodeapi.StoreOrders{Inventory: 9, Accepted: first.Segments, Delete: list(doomed)}).Inventory, first)
	same(t, "second page", call(a, nodeapi.StoreOrders{Inventory: 9, Delete: list(doomed)}).Inventory, &nodeapi.InventoryPage{Number: 9, Page: 1, Segments: list(last), Last: true})
	same(t, "to describe", a.ToDescribe(), list(last))
	a.Described(last, parts)
	sent := a.Request()
	same(t, "offers", sent.Offers, []nodeapi.Offer{{Segment: last, Parts: parts}})
	same(t, "finished", sent.Inventory, nil)
}

func TestEmptyDiskSendsOneEmptyPage(t *testing.T) {
	a := New()
	call(a, nodeapi.StoreOrders{Inventory: 3})
	same(t, "page", a.Request().Inventory, &nodeapi.InventoryPage{Number: 3, Last: true})
}

func TestRoundWaitsForWhatWasOpenAndNothingLater(t *testing.T) {
	a, round := New(), nodeapi.StoreOrders{Round: 4}
	a.Opened("old")
	call(a, round)
	a.Opened("new")
	same(t, "while open", call(a, round).Offered, 0)
	a.Sealed(one, parts)
	a.Closed("old")
	a.Request() // lost
	same(t, "before the offer is answered", call(a, round).Offered, 0)
	same(t, "after", a.Request().Offered, 4)
}

func TestRoundWaitsForSegmentsFromBeforeTheStart(t *testing.T) {
	a, orders := New(), nodeapi.StoreOrders{Round: 4, Inventory: 1}
	a.Found(one)
	for range 3 {
		same(t, "undescribed", call(a, orders).Offered, 0)
	}
	a.Described(one, parts)
	call(a, orders)
	same(t, "offered", a.Request().Offered, 4)
}

func TestReplyDoesNotHideLaterDamage(t *testing.T) {
	a := New()
	a.Sealed(one, parts)
	sent := a.Request()
	for _, want := range []bool{true, false} {
		news, unclaimed := a.Damaged(one)
		same(t, "news of an unclaimed segment", news && unclaimed, want)
	}
	a.Apply(sent, nodeapi.StoreOrders{Accepted: list(one)})
	sent = a.Request()
	same(t, "damaged", sent.Damaged, list(one))
	same(t, "offers", sent.Offers, nil)
}

func TestDeletion(t *testing.T) {
	a, orders := New(), nodeapi.StoreOrders{Delete: list(one, two)}
	a.Sealed(one, parts)
	call(a, orders)
	same(t, "to delete, held or not", a.ToDelete(), list(one, two))
	same(t, "not yet", call(a, orders).Deleted, nil)
	a.Deleted(two)
	a.Sealed(one, parts) // a copy ended meanwhile
	same(t, "doomed", a.Doomed(one), false)
	same(t, "deleted", call(a, nodeapi.StoreOrders{}).Deleted, list(two))
	same(t, "answered", a.Request().Deleted, nil)
}

func TestRepeatedCopyOrderIsDoneOnce(t *testing.T) {
	a, orders := New(), nodeapi.StoreOrders{Copy: []model.CopyOrder{{Segment: two}, {Segment: one}}}
	handedOut := func() (got []segment.ID) {
		for order, ok := a.NextCopy(); ok; order, ok = a.NextCopy() {
			got = append(got, order.Segment)
		}
		return got
	}
	call(a, orders)
	same(t, "most urgent first", handedOut(), list(two, one))
	call(a, orders)
	same(t, "while busy", handedOut(), nil)
	sent := a.Request()
	a.Sealed(two, parts)
	a.CopyEnded(two, nil)
	a.CopyEnded(one, &nodeapi.CopyFailure{Segment: one})
	a.Apply(sent, orders)
	same(t, "before the ledger has heard", handedOut(), nil)
	orders.Copy = slices.Delete(orders.Copy, 0, 1)
	same(t, "failed", call(a, orders).Failed, []nodeapi.CopyFailure{{Segment: one}})
	same(t, "ordered anew", handedOut(), list(one))
}

func TestAReplySaysNothingOfACopyThatWasSealedSinceItsRequest(t *testing.T) {
	a := New()
	a.Sealed(one, parts)
	a.Sealed(two, parts)
	sent := a.Request()
	a.Sealed(one, parts)
	a.Sealed(two, parts)
	a.Apply(sent, nodeapi.StoreOrders{Accepted: list(one), Delete: list(two)})
	same(t, "to delete", a.ToDelete(), nil)
	same(t, "offers", len(a.Request().Offers), 2)
}

// A recovered ledger may have forgotten segments that an earlier one accepted.
func TestRoundWaitsForTheLastPageOfAnInventory(t *testing.T) {
	a, orders := New(), nodeapi.StoreOrders{Inventory: 1, Round: 4}
	for name := range uint64(nodeapi.MaxInventoryPage + 1) {
		a.Found(segment.ID{Name: name})
		orders.Accepted = append(orders.Accepted, segment.ID{Name: name})
	}
	call(a, nodeapi.StoreOrders{Accepted: orders.Accepted})
	orders.Accepted = orders.Accepted[:nodeapi.MaxInventoryPage]
	for range 5 {
		same(t, "before the forgotten one is offered", call(a, orders).Offered, 0)
	}
	a.Described(segment.ID{Name: nodeapi.MaxInventoryPage}, parts)
	call(a, orders)
	same(t, "after", a.Request().Offered, 4)
}

func TestAFileIsOfferedAgainOnceItsOrderToDeleteIsNotRepeated(t *testing.T) {
	a, id := New(), segment.ID{Kind: segment.Archive, Name: 1}
	a.Found(id)
	call(a, nodeapi.StoreOrders{Delete: list(id)})
	same(t, "begun", a.BeginDeletion(id), true)
	call(a, nodeapi.StoreOrders{})
	same(t, "offers while it is being unlinked", a.Request().Offers, nil)
	a.DeletionFailed(id)
	call(a, nodeapi.StoreOrders{})
	same(t, "begun again", a.BeginDeletion(id), false)
	same(t, "offers", a.Request().Offers, []nodeapi.Offer{{Segment: id}})
}
