package ledger

import (
	"slices"

	"valmont.example/kestrel/internal/site"
)

// ReadoutAt is where a readout is: on a spare, or else where the site file has it.
func (l *Ledger) ReadoutAt(name string) (at site.Node, known bool) {
	m := l.members[name]
	if m == nil || m.Node.Role != site.Readout {
		return at, false
	}
	if i := slices.IndexFunc(l.head.Moved, func(n site.Node) bool { return n.Index == m.Node.Index }); i >= 0 {
		return l.head.Moved[i], true
	}
	return m.Node, true
}

// moveReadout records that a readout runs at an address, if that is news.
func (l *Ledger) moveReadout(m *member, to site.Node) {
	if at, _ := l.ReadoutAt(to.Name()); at.DataAddr() == to.DataAddr() {
		return
	}
	l.head.Moved = slices.DeleteFunc(slices.Clone(l.head.Moved), func(n site.Node) bool { return n.Index == to.Index })
	if to.DataAddr() != m.Node.DataAddr() {
		l.head.Moved = append(l.head.Moved, to)
	}
	l.saveHead()
	l.record("readout", "readout moved", to.Name()+" to "+to.DataAddr())
	l.reviseOrders()
}
