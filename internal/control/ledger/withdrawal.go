package ledger

// A store may carry out an order to delete long after it was given, as when its disk is read-only for a time. The proof
// behind the order must still hold then. So the ledger *withdraws* its orders whenever a copy stops counting, and a store
// keeps each file whose order is no longer repeated (nodeapi.StoreOrders.Delete).

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

// withdrawn stands for a commit that is never safe, so that an order which waits for it is not given again.
const withdrawn = math.MaxUint64

// withdrawDeletions withdraws all open orders, since they are few and do not say on which copies they rest. The stores
// offer the files again that they still have, and each then needs a new proof.
func (ms *members) withdrawDeletions() {
	ms.withdrawWhere(func(segment.ID, deleteOrder) bool { return true })
}

// routineDeletion is the time within which a store normally carries out an order.
const routineDeletion = 2 * time.Second

// withdrawForDamage follows damage to one copy of a segment. A bad disk can report that many times a second, and no store
// would delete anything if each report withdrew every order. So while the segment has a sound copy, from which repair mends
// it, the newest orders for other files stand.
func (ms *members) withdrawForDamage(s *seg) {
	mendable := slices.ContainsFunc(s.copies, replica.counts)
	ms.withdrawWhere(func(id segment.ID, order deleteOrder) bool {
		return !mendable || id == s.id || ms.now.Sub(order.made) > routineDeletion
	})
}

func (ms *members) withdrawWhere(inDoubt func(segment.ID, deleteOrder) bool) {
	for _, st := range ms.stores {
		for id, order := range st.toDelete {
			if inDoubt(id, order) {
				st.toDelete[id] = deleteOrder{after: withdrawn}
			}
		}
	}
}

// endWithdrawn forgets the withdrawn orders, and asks the store about their files. It must be called between a report
// and its reply. The store's next report is then built after every reply that had those orders, so a file that it offers
// is not about to be deleted.
func (st *store) endWithdrawn() {
	before := len(st.toDelete)
	for id, order := range st.toDelete {
		if order.after == withdrawn {
			st.confirmDelete(id)
			st.askAbout(id)
		}
	}
	if len(st.toDelete) < before {
		st.deletes = slices.DeleteFunc(st.deletes, func(id segment.ID) bool { return !st.isToDelete(id) })
	}
}
