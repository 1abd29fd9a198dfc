package syncstate

import (
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/store/pagelists"
)

// This file lets inventories leave out the segments that the ledger has filed in pages (package pagelists).

// takeStock begins an inventory.
func (a *State) takeStock(number uint64, pages nodeapi.PageOrders) inventory {
	leftOut, unconfirmed := a.pages.Confirm(pages.Held, a.present, pages.Recall...)
	inv := inventory{number: number, unconfirmed: unconfirmed, due: true}
	for id, e := range a.segments {
		if !leftOut[id] {
			inv.rest = append(inv.rest, id)
		} else if e.state == listed {
			e.state = accepted // the page is the ledger's record of it
		}
	}
	slices.SortFunc(inv.rest, segment.ID.Compare)
	return inv
}

// RestorePageLists takes the lists that were saved before the store started.
func (a *State) RestorePageLists(saved pagelists.Lists) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.pages = saved
}

// PageListsFile returns the file in which the store with this index saves its lists, and the lists' version. The file
// is nil if the version is still the saved one.
func (a *State) PageListsFile(store int, saved uint64) (file []byte, version uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.pages.Changes() == saved {
		return nil, saved
	}
	return a.pages.Encode(store), a.pages.Changes()
}
