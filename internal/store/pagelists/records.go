package pagelists

import (
	"slices"

	"valmont.example/kestrel/internal/format/uvarint"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// This file keeps the ledger's records of the listed segments, and gives them back when their page is destroyed.

func packRecords(records [][]byte) (packed []byte) {
	for _, record := range records {
		packed = uvarint.AppendBytes(packed, record)
	}
	return slices.Clone(packed) // without spare capacity
}

func (l *Lists) putRecords(page uint64, packed []byte) {
	if l.records == nil {
		l.records = map[uint64][]byte{}
	}
	if l.records[page] = packed; len(packed) == 0 {
		delete(l.records, page)
	}
}

// Recall returns a page's list with its records. It is empty if the store has no records of that page.
func (l *Lists) Recall(page uint64) nodeapi.PageList {
	list, in := nodeapi.PageList{Page: page, Segments: l.byPage[page]}, uvarint.Reader{Rest: l.records[page]}
	for range list.Segments {
		list.Records = append(list.Records, in.Bytes())
	}
	if in.Bad || len(in.Rest) > 0 {
		return nodeapi.PageList{Page: page}
	}
	return list
}

func (l *Lists) recalled() (lists []nodeapi.PageList) {
	for _, page := range l.recall[:min(len(l.recall), maxRecalled)] {
		lists = append(lists, l.Recall(page))
	}
	return lists
}

// withoutRecords returns the newest of the pages whose lists have no records.
func (l *Lists) withoutRecords() (pages []uint64) {
	if len(l.records) == len(l.byPage) {
		return nil
	}
	for page := range l.byPage {
		if l.records[page] == nil {
			pages = append(pages, page)
		}
	}
	slices.Sort(pages)
	return pages[max(len(pages)-maxWithoutRecords, 0):]
}
