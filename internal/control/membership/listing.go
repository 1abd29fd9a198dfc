package membership

import (
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Listing is a member as a new leader finds it.
type Listing struct {
	Member
	// StoredAs is the name of the record that it comes from, or empty for an entry of the site file that has none.
	StoredAs string
}

// List matches the stored members with the entries of the site file. If several stored members have run at one address,
// the latest must come last.
//
// A readout's entry takes the record of its name, and any other entry the record that was made at its address. A store
// keeps the number of its record, while a farm node is numbered by the file. An entry with no record is a new member.
// That may be the new address of a disk that the ledger knows, but only the disk can say so (Table.Follow). Stores and
// farm nodes that the file no longer has stay members.
func List(entries []site.Node, stored []Member) []Listing {
	unmatched, usedNames, unusedNumber := map[string]Member{}, map[string]bool{}, 0
	noteNumber := func(n site.Node) {
		if n.Role == site.Store {
			unusedNumber = max(unusedNumber, n.Index+1)
		}
	}
	for _, m := range stored {
		unmatched[m.Node.Name()], usedNames[m.Node.Name()] = m, true
		noteNumber(m.Node)
	}
	list := make([]Listing, len(entries))
	match := func(i int, m Member) {
		list[i] = Listing{m, m.Node.Name()}
		delete(unmatched, m.Node.Name())
	}
	for i, n := range entries {
		noteNumber(n)
		if m, ok := unmatched[n.Name()]; ok && (m.isAt(n) || n.Role == site.Readout) {
			match(i, m)
		}
	}
	atAddress := map[string]Member{}
	for _, m := range stored {
		if _, ok := unmatched[m.Node.Name()]; ok && m.Node.Port != 0 && !m.Departed {
			atAddress[string(m.Node.Role)+m.Node.DataAddr()] = m
		}
	}
	listedNames := map[string]bool{}
	for i, n := range entries {
		if m, ok := atAddress[string(n.Role)+n.DataAddr()]; ok && list[i].StoredAs == "" {
			match(i, m)
		}
		was := list[i].Node
		switch {
		case list[i].StoredAs == "":
			list[i].Standing = model.Present
			if n.Role == site.Store && usedNames[n.Name()] {
				n.Index, unusedNumber = unusedNumber, unusedNumber+1
			}
		case n.Role == site.Store:
			n.Index = was.Index
		case n.Role == site.Readout && was.Port != 0 && !was.SameAddress(n):
			list[i].Standing = model.Present // it was another machine that was absent
		}
		list[i].Node, list[i].Listed, listedNames[n.Name()] = n, true, true
	}
	for _, m := range stored {
		_, left := unmatched[m.Node.Name()]
		if left && !listedNames[m.Node.Name()] && (m.Node.Role == site.Farm || m.Node.Role == site.Store) {
			list = append(list, Listing{m, m.Node.Name()})
		}
	}
	return list
}
