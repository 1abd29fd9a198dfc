package roster

// A store may carry out an order to delete long after it was given, as when its disk is read-only for a time. The proof
// behind the order must still hold then. So the ledger *withdraws* its orders whenever a copy stops counting, and a store
// keeps each file whose order is no longer repeated (nodeapi.StoreOrders.Delete).

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
)

// WithdrawDeletions withdraws all open orders, since they are few and do not say on which copies they rest. The stores
// offer the files again that they still have, and each then needs a new proof.
func (ms *Members) WithdrawDeletions() {
	ms.withdrawWhere(func(segment.ID, tracker.DeleteOrder) bool { return true })
}

// routineDeletion is the time within which a store normally carries out an order.
const routineDeletion = 2 * time.Second

// WithdrawForDamage follows damage to one copy of a segment. A bad disk can report that many times a second, and no store
// would delete anything if each report withdrew every order. So while the segment has a sound copy, from which repair mends
// it, the newest orders for other files stand.
func (ms *Members) WithdrawForDamage(s *tracker.Segment) {
	mendable := slices.ContainsFunc(s.Copies, tracker.Copy.Counts)
	ms.withdrawWhere(func(id segment.ID, order tracker.DeleteOrder) bool {
		return !mendable || id == s.ID || ms.Now.Sub(order.Made) > routineDeletion
	})
}

func (ms *Members) withdrawWhere(inDoubt func(segment.ID, tracker.DeleteOrder) bool) {
	for _, st := range ms.Stores {
		for id, order := range st.ToDelete {
			if inDoubt(id, order) {
				st.ToDelete[id] = tracker.DeleteOrder{After: tracker.Withdrawn}
			}
		}
	}
}
