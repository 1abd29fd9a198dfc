package ledger

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// A store's number names its disk, and every record of a copy uses it. So the number never follows the
// store's place in the site file, which shifts when an entry is taken out. The file says only at which
// addresses there are stores. A disk that belongs to the ledger keeps its number wherever it runs, and an
// empty disk takes the number of the store that was at its address. Which store an entry with a new address
// stands for is only a guess until its disk calls, and an empty disk is never given a number that another entry may bring.

// list builds the table of members from the site file's nodes and the stored records.
func (ms *members) list(nodes []site.Node, records []memberRecord) {
	byName, unused := map[string]memberRecord{}, 0
	for _, r := range records {
		if byName[r.Node.Name()] = r; r.Node.Role == site.Store {
			unused = max(unused, r.Node.Index+1)
		}
	}
	// Each listed node first takes the record that was made at its address.
	matched := make([]*memberRecord, len(nodes))
	for i, n := range nodes {
		if r, ok := byName[n.Name()]; ok && (r.Node.DataAddr() == n.DataAddr() || n.Role == site.Readout) {
			matched[i] = &r
			delete(byName, n.Name())
		}
		if n.Role == site.Store {
			unused = max(unused, n.Index+1)
		}
	}
	atAddress := map[string]memberRecord{}
	for _, r := range records {
		key := string(r.Node.Role) + r.Node.DataAddr()
		if _, left := byName[r.Node.Name()]; left && r.Node.Port != 0 && r.Boot >= atAddress[key].Boot {
			atAddress[key] = r
		}
	}
	for i, n := range nodes {
		if r, ok := atAddress[string(n.Role)+n.DataAddr()]; ok && matched[i] == nil {
			matched[i] = &r
			delete(byName, r.Node.Name())
		}
	}
	var renumbered []*member
	for i, n := range nodes {
		record := memberRecord{Standing: model.Present}
		inPlace, left := byName[n.Name()]
		switch {
		case matched[i] != nil:
			record = *matched[i]
		case left && inPlace.Standing != model.Retired && inPlace.wasListed() && n.Role == site.Store: // its entry was given another host
			record = inPlace
			delete(byName, n.Name())
		case n.Role == site.Store && slices.ContainsFunc(records, func(r memberRecord) bool { return r.Node.Name() == n.Name() }):
			n.Index, unused = unused, unused+1
		}
		was := record.Node
		if n.Role == site.Readout && was.Port != 0 && !was.SameAddress(n) { // its place has gone to another machine
			record.Standing = model.Present
		}
		if record.Boot != 0 && record.RanAt == "" {
			record.RanAt = was.DataAddr()
		}
		if n.Role == site.Store && was.Role != "" {
			n.Index = was.Index
		}
		record.moveTo(n)
		m := ms.add(record)
		if m.listed = true; was.Role != "" && was.Index != n.Index {
			ms.dirty[memberPrefix+was.Name()] = nil
			renumbered = append(renumbered, m)
		}
	}
	// A farm node has no disk, so its number does follow its place. Its standing follows its address.
	for _, m := range renumbered {
		ms.save(m)
	}
	for _, r := range records {
		if _, left := byName[r.Node.Name()]; left && ms.byName[r.Node.Name()] == nil && (r.Node.Role == site.Farm || r.Node.Role == site.Store) {
			ms.add(r)
		}
	}
	for _, st := range ms.stores {
		ms.noteListed(st)
	}
	ms.upgradePlaces()
}

// wasListed reports whether the last site file is known to have had the store. Earlier releases recorded neither that
// nor RanAt, and the first two no Boot or Silent.
func (r *memberRecord) wasListed() bool {
	return !r.Unlisted && (r.RanAt != "" || r.Boot == 0 && r.Silent)
}

// moveTo changes where a member is expected, and remembers where its disk last ran.
func (r *memberRecord) moveTo(to site.Node) {
	switch r.RanAt {
	case to.DataAddr():
		r.Left = site.Node{}
	case r.Node.DataAddr():
		r.Left = r.Node
	}
	r.Node = to
}

// dropGuess gives an entry a new store, if an empty disk calls from it and the store that was guessed for it may yet
// call from another entry. That store is again expected where it last ran.
func (pr *presence) dropGuess(node site.Node) {
	ms := pr.members
	guessed := ms.listedAt(node)
	if guessed == nil || guessed.Left.Role == "" || !slices.ContainsFunc(ms.stores, func(st *store) bool {
		return st != guessed && st.listed && st.RanAt != st.Node.DataAddr()
	}) {
		return
	}
	entry := guessed.Node
	entry.Index = ms.stores[len(ms.stores)-1].Node.Index + 1
	m := ms.add(memberRecord{Node: entry, Standing: model.Present})
	m.listed, guessed.listed = true, false
	ms.save(m)
	ms.noteListed(guessed)
	pr.moveStore(guessed, guessed.Left)
}

// noteListed records whether the site file has a store.
func (ms *members) noteListed(st *store) {
	if st.Unlisted == st.listed {
		st.Unlisted = !st.listed
		ms.save(st.member)
	}
}

// listedAt returns the store that the site file has at a node's address, or nil.
func (ms *members) listedAt(node site.Node) *store {
	at := slices.IndexFunc(ms.stores, func(st *store) bool { return st.listed && node.Port != 0 && st.Node.SameAddress(node) })
	if at < 0 {
		return nil
	}
	return ms.stores[at]
}

// numberForEmpty is the number under which a node with no data is to run: a farm node, or a store with an empty disk.
// Site files of different ages number the machines differently, so the node takes the number of the member at its
// address, and never that of a member elsewhere.
func (ms *members) numberForEmpty(node site.Node) int {
	named := ms.byName[node.Name()]
	if named != nil && named.Node.SameAddress(node) {
		return node.Index
	}
	var there *member
	unused := 0
	for _, m := range ms.byName {
		if m.Node.Role != node.Role {
			continue
		}
		unused = max(unused, m.Node.Index+1)
		if node.Port != 0 && m.Node.SameAddress(node) && (there == nil || m.listed || !there.listed && m.Node.Index > there.Node.Index) {
			there = m
		}
	}
	switch {
	case there != nil && (there.listed || named != nil):
		return there.Node.Index
	case named == nil:
		return node.Index
	}
	return unused
}

// FarmNumber is the number under which a farm node is to run.
func (ms *members) FarmNumber(node site.Node) int { return ms.numberForEmpty(node) }

// Member returns what the ledger knows of the node with a name.
func (ms *members) Member(name string) (_ Member, known bool) {
	if m := ms.byName[name]; m != nil {
		return Member{Node: m.Node, Standing: m.Standing, Listed: m.listed, Place: m.Place}, true
	}
	return Member{}, false
}

// Occupied reports whether some member is at a node's address.
func (ms *members) Occupied(node site.Node) bool {
	for _, m := range ms.byName {
		if node.Port != 0 && m.Node.SameAddress(node) {
			return true
		}
	}
	return false
}

// whereabouts tells a store's disk from a copy that was left behind when it moved.
type whereabouts struct {
	// Unlisted means that the site file did not have it, so no entry of a later file at another address stands for it.
	Unlisted bool   `json:"unlisted,omitempty"`
	RanAt    string `json:"ran_at,omitempty"` // the address of its last call that was accepted
	// Left is its address and rack at that call, while it is expected elsewhere.
	Left site.Node `json:"left,omitzero"`
	// MovedAt is the last commit before it first called from there. Only the disk that moved knows of a later one.
	MovedAt mirrorwire.Position `json:"moved_at,omitzero"`
	// MountedAt is the mount point of its disk. Earlier releases recorded none.
	MountedAt string `json:"mounted_at,omitempty"`
}

// checkDisk decides whether a disk may be the store of its number, if that has last run at another address. The machine
// that a store has left may boot again at any time, so the order of their calls must not decide it.
func (ms *members) checkDisk(sync nodeapi.StoreSync) error {
	node, m := sync.Node, ms.byName[sync.Node.Name()]
	if m == nil || m.RanAt == node.DataAddr() || m.RanAt == "" && m.Node.SameAddress(node) {
		return nil
	}
	listed, was := ms.listedAt(node) != nil, cmp.Or(m.RanAt, m.Node.DataAddr())
	leftBehind := sync.Ledger != "" && m.MovedAt.Era != 0 && mirrorwire.Later(sync.Mirror.Mark, sync.Mirror.Copy).Compare(m.MovedAt) <= 0
	switch {
	case m.store.live && m.store.begun && m.Changed != 0 && sync.Ledger != "":
		return rpc.ErrConflict.With("%s is running at %s, and its disk or a copy of it at %s; stop one of them. The one at %[2]s has started with an empty or old disk before: "+
			"if the data is at %[3]s, stop the one at %[2]s, and move its folder away", node.Name(), was, node.DataAddr())
	case m.store.live && m.store.begun:
		return rpc.ErrConflict.With("%s is running at %s, and its disk or a copy of it at %s; stop one of them", node.Name(), was, node.DataAddr())
	case leftBehind && !listed && m.Standing != model.Absent:
		return rpc.ErrConflict.With("%s has moved to %s, and the disk at %s is an older copy; stop that one. If the newer disk is lost, "+
			"put this address in control's site file, or write %[1]s off and take it back", node.Name(), was, node.DataAddr())
	case m.store.live && (leftBehind || !listed || sync.Ledger == ""):
		return rpc.ErrNotReady.With("control has yet to hear whether %s still runs at %s", node.Name(), was)
	}
	return nil
}

// checkReplacement refuses an empty disk the number of a store that may have moved to a new entry of the site file.
// A number that has been given cannot be taken back, since the records of copies use it.
func (ms *members) checkReplacement(sync nodeapi.StoreSync) error {
	st := ms.storeFor(sync.Node)
	if sync.Ledger != "" || st == nil || st.RanAt == "" || st.Untied || st.Standing == model.Absent || st.Emptied {
		return nil
	}
	for _, entry := range ms.stores {
		if entry.listed && entry.Standing == model.Present && ms.unused(entry) {
			return rpc.ErrConflict.With("%s has an empty disk, and its old one may have moved to %s, where no store has run yet. "+
				"Start the store there. If that must wait, write it off for now: `kestrel node absent %s`", st.Node.Name(), entry.Node.DataAddr(), entry.Node.Name())
		}
	}
	return nil
}

// noteRan records the address from which a store's call has been accepted.
func (pr *presence) noteRan(st *store) {
	pr.members.noteListed(st)
	if address := st.Node.DataAddr(); st.RanAt != address {
		if st.RanAt != "" {
			st.MovedAt = pr.commits.At
		}
		unused := pr.members.unused(st)
		st.RanAt, st.Left = address, site.Node{}
		if pr.members.save(st.member); unused {
			pr.orders.revise()
		}
	}
}

// followDisk records that a store's disk now runs at another address than the ledger had for it.
func (pr *presence) followDisk(node site.Node) {
	ms := pr.members
	m := ms.byName[node.Name()]
	if m != nil && m.Node.SameAddress(node) {
		return
	}
	displaced := ms.listedAt(node)
	switch {
	case displaced == nil && m == nil:
		return // it is a store that joins
	case m == nil:
		m = ms.add(memberRecord{Node: node, Standing: model.Present})
	}
	// Each address in the site file keeps one member, so that a new ledger still waits for all of them.
	switch {
	case displaced == nil:
	case m.listed:
		node.Rack = displaced.Node.Rack
		pr.moveStore(displaced, m.Node)
	case displaced.Boot == 0 && displaced.segments() == 0: // no store has ever run at that entry of the site file
		m.listed, node.Rack = true, displaced.Node.Rack
		ms.stores = slices.DeleteFunc(ms.stores, func(st *store) bool { return st == displaced })
		delete(ms.byName, displaced.Node.Name())
		ms.dirty[memberPrefix+displaced.Node.Name()] = nil
	default:
		m.listed, node.Rack, displaced.listed = true, displaced.Node.Rack, false
	}
	pr.moveStore(m.store, node)
}

func (pr *presence) moveStore(st *store, to site.Node) {
	if to.Rack != st.Node.Rack { // its mirror and its unclaimed parcels may now share a rack with their other copies
		pr.commits.DropMirror(st.Node.Index)
		pr.allClear.noteRisk(st)
	}
	to.Index = st.Node.Index
	st.moveTo(to)
	pr.members.save(st.member)
	pr.reviewAll(st)
	pr.orders.revise()
}
