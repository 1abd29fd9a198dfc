// Package pagelists is a store's memory of which of its segments each page of the backlog lists. See
// nodeapi.PageOrders for the protocol.
//
// A page never changes and its name is never used again, so a list stays true however old it is. Each can be made
// from the other: if a store loses its lists, the ledger reads the pages and sends them again, and if a page is
// destroyed, the ledger recalls its records from the lists.
package pagelists

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// These bound the size of one report.
const maxRecalled, maxWithoutRecords = 8, 64

// Lists is not safe for concurrent use. The zero value is empty.
type Lists struct {
	byPage   map[uint64][]segment.ID
	toAnswer []nodeapi.PageList // from the last reply
	recall   []uint64           // from the last reply
	records  map[uint64][]byte  // by page: the records of its list, each after its length
	changes  uint64
}

// Apply takes the ledger's reply.
func (l *Lists) Apply(orders nodeapi.PageOrders) {
	for _, list := range orders.Lists {
		l.put(list.Page, list.Segments)
		l.putRecords(list.Page, packRecords(list.Records))
	}
	for _, page := range orders.Ended {
		l.forget(page)
	}
	l.toAnswer, l.recall = orders.Lists, orders.Recall
}

func (l *Lists) put(page uint64, segments []segment.ID) {
	if l.byPage == nil {
		l.byPage = map[uint64][]segment.ID{}
	}
	l.byPage[page] = segments
	l.changes++
}

func (l *Lists) forget(page uint64) {
	delete(l.byPage, page)
	delete(l.records, page)
	l.changes++
}

// Report is what to tell the ledger next. present reports whether the store has a segment, and damaged lists the
// segments that the same call reports as damaged.
func (l *Lists) Report(present func(segment.ID) bool, damaged []segment.ID) (report nodeapi.PageReport) {
	for _, list := range l.toAnswer {
		list.Segments = slices.DeleteFunc(slices.Clone(list.Segments), present)
		report.Missing = append(report.Missing, list)
	}
	report.Recalled, report.WithoutRecords = l.recalled(), l.withoutRecords()
	if len(damaged) == 0 {
		return report
	}
	isDamaged := map[segment.ID]bool{}
	for _, id := range damaged {
		isDamaged[id] = true
	}
	for _, page := range slices.Sorted(maps.Keys(l.byPage)) {
		found := nodeapi.PageList{Page: page}
		for _, id := range l.byPage[page] {
			if isDamaged[id] {
				found.Segments = append(found.Segments, id)
			}
		}
		if len(found.Segments) > 0 {
			report.Damaged = append(report.Damaged, found)
		}
	}
	return report
}

// Confirm begins an inventory, given the pages that list segments of this store. It returns the segments that the
// inventory must leave out, and the pages that the store cannot confirm. It forgets the lists of all other pages,
// except those in keep.
func (l *Lists) Confirm(held nodeapi.PageNames, present func(segment.ID) bool, keep ...uint64) (leftOut map[segment.ID]bool, unconfirmed []uint64) {
	leftOut = map[segment.ID]bool{}
	kept := map[uint64]bool{}
	for _, page := range keep {
		kept[page] = true
	}
	for _, page := range held.Unpack() {
		kept[page] = true
		list, known := l.byPage[page]
		if !known || slices.ContainsFunc(list, func(id segment.ID) bool { return !present(id) }) {
			unconfirmed = append(unconfirmed, page)
			continue
		}
		for _, id := range list {
			leftOut[id] = true
		}
	}
	for page := range l.byPage {
		if !kept[page] {
			l.forget(page)
		}
	}
	return leftOut, unconfirmed
}

// Changes rises whenever the lists change.
func (l *Lists) Changes() uint64 { return l.changes }
