// Package pagelists is a store's memory of which of its segments each page of the backlog lists. See
// nodeapi.PageOrders for the protocol.
//
// A page never changes and its name is never used again, so a list stays true however old it is. The lists only save
// work: if a store loses them, the ledger reads the pages and sends the lists again.
package pagelists

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// Lists is not safe for concurrent use. The zero value is empty.
type Lists struct {
	byPage   map[uint64][]segment.ID
	toAnswer []nodeapi.PageList // from the last reply
	changes  uint64
}

// Apply takes the ledger's reply.
func (l *Lists) Apply(orders nodeapi.PageOrders) {
	for _, list := range orders.Lists {
		l.put(list.Page, list.Segments)
	}
	for _, page := range orders.Ended {
		delete(l.byPage, page)
		l.changes++
	}
	l.toAnswer = orders.Lists
}

func (l *Lists) put(page uint64, segments []segment.ID) {
	if l.byPage == nil {
		l.byPage = map[uint64][]segment.ID{}
	}
	l.byPage[page] = segments
	l.changes++
}

// Report is what to tell the ledger next. present reports whether the store has a segment, and damaged lists the
// segments that the same call reports as damaged.
func (l *Lists) Report(present func(segment.ID) bool, damaged []segment.ID) (report nodeapi.PageReport) {
	for _, list := range l.toAnswer {
		list.Segments = slices.DeleteFunc(slices.Clone(list.Segments), present)
		report.Missing = append(report.Missing, list)
	}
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
// inventory must leave out, and the pages that the store cannot confirm. It forgets the lists of all other pages.
func (l *Lists) Confirm(held nodeapi.PageNames, present func(segment.ID) bool) (leftOut map[segment.ID]bool, unconfirmed []uint64) {
	leftOut = map[segment.ID]bool{}
	kept := map[uint64][]segment.ID{}
	for _, page := range held.Unpack() {
		list, known := l.byPage[page]
		if !known || slices.ContainsFunc(list, func(id segment.ID) bool { return !present(id) }) {
			unconfirmed = append(unconfirmed, page)
			continue
		}
		kept[page] = list
		for _, id := range list {
			leftOut[id] = true
		}
	}
	if len(kept) < len(l.byPage) {
		l.changes++
	}
	l.byPage = kept
	return leftOut, unconfirmed
}

// Changes rises whenever the lists change.
func (l *Lists) Changes() uint64 { return l.changes }
