package syncstate

import (
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// orderDeletions dooms the segments that a reply names. The ledger repeats every order that stands, so a doomed segment
// that the reply does not name is spared, and is shown to the ledger again.
func (a *State) orderDeletions(sent nodeapi.StoreSync, orders nodeapi.StoreOrders) {
	named := make(map[segment.ID]bool, len(orders.Delete))
	for _, id := range orders.Delete {
		named[id] = true
		switch e := a.segments[id]; {
		case a.is(id, doomed):
		case a.is(id, deleted), a.is(id, unsettled) && e.changed >= sent.Seq:
			continue // one that was sealed again since the request must be offered first, as the order was about the old file
		default:
			spared := a.stateIfSpared(id)
			a.set(id, doomed, nil)
			a.segments[id].ifSpared = spared
		}
		a.segments[id].setAside = slices.Contains(orders.SetAside, id)
	}
	for id, e := range a.active {
		if e.state == doomed && !named[id] && !e.deleting {
			if a.set(id, e.ifSpared, nil); a.round.unsent != nil {
				a.round.unsent[id] = true
			}
		}
	}
}

func (a *State) stateIfSpared(id segment.ID) state {
	switch {
	case a.segments[id] == nil:
		return deleted
	case a.is(id, damaged):
		return damaged
	case id.Kind == segment.Buffer:
		return undescribed
	}
	return unsettled
}

// BeginDeletion reports whether the segment is to be deleted. If so, it cannot be spared until Deleted or DeletionFailed
// is called, so the ledger is never offered a file that is being unlinked.
func (a *State) BeginDeletion(id segment.ID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.is(id, doomed) {
		return false
	}
	a.segments[id].deleting = true
	return true
}

// DeletionFailed notes that a doomed segment is still there.
func (a *State) DeletionFailed(id segment.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.is(id, doomed) {
		a.segments[id].deleting = false
	}
}
