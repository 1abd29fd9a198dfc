package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// Disk is what a store says about itself in each call.
type Disk struct {
	// Node has the address at which the disk runs, and the number on its label.
	Node site.Node
	// ID is empty for a place that has no disk, and for a disk of an earlier version that cannot be written.
	ID string
	// Tied means that the disk belongs to a ledger, which has therefore confirmed its number at some time.
	Tied bool
	// Knows is the last commit of the ledger that the disk has heard of.
	Knows mirrorwire.Position
	// Elsewhere has the IDs of the disks that its machine last served in other places.
	Elsewhere []string
	// RanBesideStore means that the store of its number has gone on calling from elsewhere while this disk was calling.
	RanBesideStore bool
}

// NumberOf returns the number under which a disk is to run. current says whether the table is known to be up to date.
// Until then a tied disk may know better than the table does, and keeps its number.
func (t Table) NumberOf(d Disk, current bool) int {
	named := t[d.Node.Name()]
	if d.Tied && (!current || d.ID == "") || named != nil && d.ID != "" && named.Disk == d.ID {
		return d.Node.Index
	}
	if d.ID != "" {
		for _, m := range t {
			if m.Disk == d.ID {
				return m.Node.Index
			}
		}
	}
	if d.Tied && (named == nil || named.Disk == "") {
		return d.Node.Index // it is from before disks had IDs, or from commits that a recovery has lost
	}
	number := t.NumberAt(d.Node)
	// Ports go by the order of a machine's places. A disk does not replace one whose port it has, but not its place.
	if m := t[site.Node{Role: site.Store, Index: number}.Name()]; m == nil || d.ID == "" || !slices.Contains(d.Elsewhere, m.Disk) {
		return number
	} else if named == nil {
		return d.Node.Index
	}
	return t.unusedNumber(site.Store)
}

// Activity is what the leader has heard of a store.
type Activity int

// The states of a store.
const (
	Silent  Activity = iota // it has had time to call, and has not
	Unheard                 // this leader is too new to tell
	Running
	Stopped // this leader has heard it, and then no more
)

// ErrSecondDisk means that two disks have one ID, because one is a clone of the other. Nothing shows which is the
// original, and either may have files that the other lacks. So neither is shut out: the disk that does not have the
// store's name takes a new ID, and runs as a store of its own.
var ErrSecondDisk = errors.New("one disk is a clone of the other")

// CheckMove decides whether a disk may be the store of its number, if that store last ran at another address. A disk
// that has been moved looks just like a clone whose original is switched off, so both are accepted. If the original
// then turns up, the error is ErrSecondDisk.
func (t Table) CheckMove(d Disk, atOldAddress Activity) error {
	node, m := d.Node, t[d.Node.Name()]
	if m == nil || m.RanAt == node.DataAddr() || m.RanAt == "" && m.Node.SameAddress(node) {
		return nil
	}
	listed, was := t.ListedAt(node) != nil, cmp.Or(m.RanAt, m.Node.DataAddr())
	leftBehind := d.Tied && m.MovedAt.Era != 0 && d.Knows.Compare(m.MovedAt) <= 0
	another := m.Disk != "" && m.Disk != d.ID
	switch {
	case atOldAddress == Running && (leftBehind || d.RanBesideStore),
		leftBehind && (!listed || atOldAddress == Stopped) && m.Standing != model.Absent:
		return fmt.Errorf("%w: %w", ErrSecondDisk, rpc.ErrConflict.With("%s is at %s, and the disk at %s has the same label; "+
			"keep both, since either may have files that the other lacks", node.Name(), was, node.DataAddr()))
	case atOldAddress == Running:
		return rpc.ErrConflict.With("%s is running at %s, and its disk or a clone of it at %s; control waits to see whether both go on", node.Name(), was, node.DataAddr())
	case atOldAddress == Unheard && (leftBehind || another || !listed || !d.Tied || m.RanAt != "" && node.Rack != m.Node.Rack):
		return rpc.ErrNotReady.With("control has yet to hear whether %s still runs at %s", node.Name(), was)
	}
	return nil
}

// CheckMachine refuses a store that is not listed, and that gives another rack than a store on the same machine. Two
// copies are always in two racks, so this keeps them off one machine. The site file has the same rule for its entries.
// On loopback each node stands in for a machine.
func (t Table) CheckMachine(node site.Node, inUse func(*Member) bool) error {
	if node.Port == 0 || node.Loopback() || t.ListedAt(node) != nil {
		return nil
	}
	var first *Member
	for _, m := range t {
		other := m.Node
		neighbour := other.Role == site.Store && other.Host == node.Host && other.Port != node.Port && other.Index != node.Index
		if neighbour && other.Rack != node.Rack && (m.Listed || inUse(m)) && (first == nil || other.Index < first.Node.Index) {
			first = m
		}
	}
	if first == nil {
		return nil
	}
	return rpc.ErrConflict.With("%s is in rack %d, and %s on the same machine in rack %d; give them their real rack", node.Name(), node.Rack, first.Node.Name(), first.Node.Rack)
}

// Move is a change of a store's address.
type Move struct {
	To     site.Node // under the store's own number
	Listed bool      // the site file has the new address
}

// Follow returns the moves that record a store at the address from which its disk now calls. If the site file has
// another store there, and has the disk's last address too, the two stores change places. So each listed address keeps
// exactly one member, and a ledger that starts empty still waits for all of them.
func (t Table) Follow(node site.Node) (moves []Move) {
	m, displaced := t[node.Name()], t.ListedAt(node)
	switch {
	case m != nil && m.isAt(node), m == nil && displaced == nil:
		return nil
	case displaced == nil:
		return []Move{{To: node}}
	}
	away := Move{To: displaced.Node}
	if m != nil && m.Listed {
		away = Move{To: m.Node, Listed: true}
		away.To.Index = displaced.Node.Index
	}
	node.Rack = displaced.Node.Rack
	return []Move{away, {To: node, Listed: true}}
}
