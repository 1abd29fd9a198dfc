package nodeapi

import (
	"encoding/binary"

	"valmont.example/kestrel/internal/format/segment"
)

// The ledger keeps the records of a long backlog in pages, which are files on the stores. It tells each store which of
// that store's segments a page lists. In an inventory the store then confirms the page as a whole, and does not name
// those segments. So a change of leader does not cost the names of millions of files.
//
// A list also has the page's record of each segment, so that the stores can give back what a destroyed page held.

// PageList names some of the segments that a page lists for one store.
type PageList struct {
	Page     uint64       `json:"page"` // the Name of the page's file
	Segments []segment.ID `json:"segments,omitempty"`
	// Records has the ledger's record of each of Segments, which a store does not read. It is set in PageOrders.Lists and
	// PageReport.Recalled, unless the list comes from a program of site version 1.
	Records [][]byte `json:"records,omitempty"`
}

// PageOrders is the part of StoreOrders that is about pages.
type PageOrders struct {
	// Write is a new page, which the store is to write and then offer like any other segment. It is sent only once.
	Write *Manifest `json:"write,omitempty"`
	// Lists has all of the store's segments in each of some pages. A list is repeated until PageReport.Missing answers it.
	Lists []PageList `json:"lists,omitempty"`
	// Ended names pages that no longer exist, so that the store can forget their lists. It is sent only once.
	Ended []uint64 `json:"ended,omitempty"`
	// Held comes with a request for an inventory, and names every page that lists segments of the store. If the store has
	// a page's list and all the segments on it, the inventory leaves those segments out. Otherwise the inventory has them
	// like any others, and names the page in InventoryPage.Unconfirmed.
	Held PageNames `json:"held,omitempty"`
	// Recall names destroyed pages, whose lists the store is to send in PageReport.Recalled. With a request for an
	// inventory it names them all, and the store keeps their lists although Held does not name them.
	Recall []uint64 `json:"recall,omitempty"`
}

// PageReport is the part of StoreSync that is about pages.
type PageReport struct {
	// Missing has an entry for each of the last reply's Lists, with those of its segments that the store lacks.
	Missing []PageList `json:"missing,omitempty"`
	// Damaged says which pages list the segments in StoreSync.Damaged.
	Damaged []PageList `json:"damaged,omitempty"`
	// Recalled answers the first few of the last reply's Recall. A list that the store does not have is empty.
	Recalled []PageList `json:"recalled,omitempty"`
	// WithoutRecords names some of the pages whose lists have no records, so that the ledger sends them again.
	WithoutRecords []uint64 `json:"without_records,omitempty"`
}

// PageNames is a packed list of the names of pages. Each is a varint: the difference from the name before it.
type PageNames []byte

// PackPageNames packs a list, which takes the least room if it is sorted.
func PackPageNames(names []uint64) (packed PageNames) {
	var last uint64
	for _, name := range names {
		packed, last = binary.AppendVarint(packed, int64(name-last)), name
	}
	return packed
}

// Unpack returns the names.
func (packed PageNames) Unpack() (names []uint64) {
	for name := uint64(0); len(packed) > 0; {
		step, length := binary.Varint(packed)
		if length <= 0 {
			break
		}
		name += uint64(step)
		names, packed = append(names, name), packed[length:]
	}
	return names
}
