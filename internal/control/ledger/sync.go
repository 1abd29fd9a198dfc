package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// StoreSync takes a store's report and gives its orders. api.StoreSync describes
// the protocol.
func (l *Ledger) StoreSync(sync api.StoreSync, now time.Time) (api.StoreOrders, error) {
	l.now = now
	st, err := l.greet(sync)
	if err != nil {
		return api.StoreOrders{}, err
	}
	reply := api.StoreOrders{Ledger: l.head.ID}
	if sync.Seq < st.seq {
		return reply, nil
	}
	st.seq, st.room, st.heard = sync.Seq, sync.Room, now
	if !st.live {
		st.live = true
		l.askInventory(st)
		l.reviewAll(st)
	}
	page := sync.Inventory
	if page != nil && page.Number != st.inventory {
		page = nil
	}
	st.fresh = st.fresh || page != nil
	if st.fresh {
		reply.Accepted = l.takeReport(st, sync, page)
	}
	l.giveOrders(st, &reply)
	return reply, nil
}

// greet checks a request, and begins a session if the process is new to us.
func (l *Ledger) greet(sync api.StoreSync) (*store, error) {
	name := sync.Node.Name()
	if err := checkSync(sync); err != nil {
		return nil, err
	}
	if sync.Ledger != "" && sync.Ledger != l.head.ID {
		return nil, api.ErrConflict.With("%s holds data of ledger %s, but this is ledger %s; restore control's disks, or empty the store's", name, sync.Ledger, l.head.ID)
	}
	if err := l.Join(sync.Node, l.now); err != nil {
		return nil, err
	}
	st := l.members[name].store
	if st.Standing == api.Absent {
		return nil, api.ErrConflict.With("%s is recorded as absent; take it back with `kestrel node present %s`", name, name)
	}
	if !st.begun || st.Boot != sync.Boot {
		l.noteBoot(st, sync.Boot)
		l.endSession(st)
		st.session = session{begun: true, began: l.next(), doomed: map[segment.ID]struct{}{}}
		l.askInventory(st)
	}
	return st, nil
}

func checkSync(sync api.StoreSync) error {
	name := sync.Node.Name()
	switch {
	case sync.Node.Role != site.Store:
		return api.ErrInvalid.With("%s is not a store", name)
	case sync.Room.BufferBytes < 0 || sync.Room.UsedBytes < 0:
		return api.ErrInvalid.With("%s reports a negative amount of room", name)
	case max(len(sync.Offers), len(sync.Damaged), len(sync.Deleted), len(sync.Failed)) > api.MaxOffers:
		return api.ErrInvalid.With("%s sent a list of more than %d segments", name, api.MaxOffers)
	case sync.Inventory != nil && len(sync.Inventory.Segments) > api.MaxInventoryPage:
		return api.ErrInvalid.With("%s sent an inventory page of more than %d segments", name, api.MaxInventoryPage)
	case sync.Inventory != nil && !slices.IsSortedFunc(sync.Inventory.Segments, segment.ID.Compare):
		return api.ErrInvalid.With("%s sent an inventory page that is out of order", name)
	}
	for _, o := range sync.Offers {
		if err := checkParts(o.Parts); err != nil {
			return err
		}
	}
	return nil
}

// checkParts makes sure that sets from the wire have the form that ids.Set needs.
func checkParts(parts []api.Part) error {
	for _, p := range parts {
		if p.Grade >= parcel.Grades {
			return api.ErrInvalid.With("a part of run %d, block %d has the unknown grade %d", p.Run, p.Block, p.Grade)
		}
		var last ids.Range
		for i, r := range p.IDs {
			if r.Empty() || i > 0 && r.First <= last.End {
				return api.ErrInvalid.With("the IDs of run %d, block %d are not sorted, separate ranges at %v", p.Run, p.Block, r)
			}
			last = r
		}
	}
	return nil
}

// takeReport applies all that a store says, and returns what is accepted.
func (l *Ledger) takeReport(st *store, sync api.StoreSync, page *api.InventoryPage) (accepted []segment.ID) {
	for _, id := range sync.Deleted {
		delete(st.doomed, id)
	}
	for _, o := range sync.Offers {
		if l.takeOffer(st, o) {
			accepted = append(accepted, o.Segment)
		}
	}
	if page != nil {
		accepted = append(accepted, l.takeInventory(st, page)...)
	}
	for _, id := range sync.Damaged {
		l.takeDamage(st, id)
	}
	for _, failure := range sync.Failed {
		l.takeCopyFailure(st, failure)
	}
	if sync.Offered == st.round {
		st.offered = st.round
	}
	// While the catalog is busy, some of the damage that the scrub found may not have been taken.
	if sync.Scrubbed > st.Scrubbed && sync.Scrubbed <= l.head.Scrub && !l.catalog.busy() {
		st.Scrubbed = sync.Scrubbed
		l.saveMember(st.member)
	}
	return accepted
}

// known returns the ledger's entry for a segment that a store has, if the store
// is to keep it. Output of a task that can no longer commit is ordered deleted.
func (l *Ledger) known(st *store, id segment.ID) *seg {
	if st.isDoomed(id) {
		return nil // the order may be on its way, so this copy must never count again
	}
	if l.looksFiled(st, id) && !l.unfile(id) {
		return nil // the store will name it again
	}
	s := l.segments[id]
	if s == nil && id.Kind != segment.Buffer && l.leaseIsDead(id.Name) {
		st.orderDelete(id)
	}
	return s
}

func (l *Ledger) takeOffer(st *store, o api.Offer) (accepted bool) {
	s := l.known(st, o.Segment)
	if s == nil && o.Segment.Kind == segment.Buffer && !st.isDoomed(o.Segment) {
		s = l.openOffer(o)
	}
	if s == nil {
		return false
	}
	if s.copier == st {
		s.cancelCopy()
		l.review(s)
	}
	l.setCopy(s, st, false)
	if s.offer != nil {
		l.settle(s)
	}
	return s.offer == nil
}

func (l *Ledger) takeInventory(st *store, page *api.InventoryPage) (accepted []segment.ID) {
	if page.Page > st.nextPage {
		l.askInventory(st)
		return nil
	}
	var filed []segment.ID
	for _, id := range page.Segments {
		if l.looksFiled(st, id) {
			filed = append(filed, id)
			continue
		}
		s := l.known(st, id)
		if s == nil {
			continue
		}
		if c := s.replicaOn(st); c != nil {
			c.seen = st.inventory
		} else if s.offer == nil {
			l.setCopy(s, st, false)
		}
		if s.offer == nil {
			accepted = append(accepted, id)
		}
	}
	if page.Page == st.nextPage && !st.inventoried {
		st.nextPage++
		l.compareInventory(st, page, filed)
		if page.Last {
			l.finishInventory(st)
		}
	}
	return append(accepted, filed...) // garbage among them is deleted when its page is checked
}

// finishInventory forgets the copies that a store with an empty or old disk lacks.
func (l *Ledger) finishInventory(st *store) {
	st.inventoried = true
	var missing []*seg
	for s := range st.held {
		if s.replicaOn(st).seen != st.inventory {
			missing = append(missing, s)
		}
	}
	for _, s := range missing {
		l.forgetCopy(s, st)
	}
	if st.recheck {
		l.askInventory(st)
	}
}

func (l *Ledger) takeDamage(st *store, id segment.ID) {
	s := l.known(st, id)
	if id.Kind == segment.Buffer && (s == nil || s.offer != nil) {
		l.unsettle(st)
	}
	switch {
	case s == nil && id.Kind == segment.Buffer && l.allClaimed():
		st.orderDelete(id) // nobody can say what it holds, but it cannot matter
	case s == nil:
	case s.offer != nil:
		l.forgetCopy(s, st)
	default:
		l.setCopy(s, st, true)
	}
}

func (l *Ledger) giveOrders(st *store, reply *api.StoreOrders) {
	reply.Delete = st.nextDeletes()
	for _, s := range st.copying {
		order := api.CopyOrder{Segment: s.id, Unblocks: s.offer != nil}
		for _, from := range slices.DeleteFunc(s.bestFirst(), func(from *store) bool { return from == st }) {
			order.From = append(order.From, from.Node)
		}
		reply.Copy = append(reply.Copy, order)
	}
	if !st.inventoried {
		reply.Inventory = st.inventory
	}
	// A round is finished before the next is asked for, so that a steady flow of
	// weak offers cannot keep it from ever finishing.
	if st.fresh && st.offered == st.round && st.round < l.lastWeak {
		st.round, st.asked = l.next(), l.now
	}
	if st.offered != st.round {
		reply.Round = st.round
	}
	if st.Scrubbed < l.head.Scrub {
		reply.Scrub = l.head.Scrub
	}
}
