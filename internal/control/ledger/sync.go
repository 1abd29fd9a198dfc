package ledger

import (
	"maps"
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
	st, err := l.identify(sync)
	if err != nil {
		return api.StoreOrders{}, err
	}
	if !l.hearMirror(st, sync) {
		if st.Standing != api.Absent || l.mirror.Stale != "" {
			st.room = sync.Room // or a new leader would show the fill of the first few stores as the buffer's
			l.hear(st)
		}
		return api.StoreOrders{Held: true, Mirror: l.serveRecovery(st, sync.Mirror.Piece)}, nil
	}
	if err := l.greet(st, sync.Boot); err != nil {
		return api.StoreOrders{}, err
	}
	reply := api.StoreOrders{Ledger: l.head.ID}
	if sync.Seq < st.seq {
		return reply, nil
	}
	st.seq, st.room = sync.Seq, sync.Room
	l.hear(st)
	if reply.Mirror = l.serveMirror(st, sync.Mirror); l.mirror.New {
		return api.StoreOrders{Held: true, Mirror: reply.Mirror}, nil
	}
	if sync.Losses > 0 {
		l.noteRisk(st)
		l.unsettle(st)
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

// identify checks a request, and returns its store. A ledger that may be lost listens to any.
func (l *Ledger) identify(sync api.StoreSync) (*store, error) {
	name := sync.Node.Name()
	if err := checkSync(sync); err != nil {
		return nil, err
	}
	if sync.Ledger != "" && sync.Ledger != l.head.ID && !l.mirror.New {
		return nil, api.ErrConflict.With("%s holds data of ledger %s, but this is ledger %s; take it to its own site, or empty its disk", name, sync.Ledger, l.head.ID)
	}
	if err := l.Join(sync.Node, l.now); err != nil {
		return nil, err
	}
	return l.members[name].store, nil
}

func (l *Ledger) hear(st *store) {
	if st.heard = l.now; !st.live {
		st.live = true
		l.askInventory(st)
		l.reviewAll(st)
	}
}

// greet begins a session if the store's process is new to this leader.
func (l *Ledger) greet(st *store, boot uint64) error {
	if name := st.Node.Name(); st.Standing == api.Absent {
		return api.ErrConflict.With("%s is recorded as absent; take it back with `kestrel node present %s`", name, name)
	}
	if !st.begun || st.Boot != boot {
		if st.Boot != boot {
			st.restarted = l.next()
		}
		l.noteBoot(st, boot)
		l.dropMirror(st)
		l.endSession(st)
		st.session = session{begun: true, began: l.next(), doomed: map[segment.ID]uint64{}, unknown: map[segment.ID]bool{}, damaged: map[segment.ID]bool{}}
		l.askInventory(st)
	}
	return nil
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
	case len(sync.Manifests) > api.MaxManifests:
		return api.ErrInvalid.With("%s sent more than %d manifests", name, api.MaxManifests)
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
		delete(st.unknown, id)
		delete(st.damaged, id)
	}
	for _, o := range sync.Offers {
		if l.takeOffer(st, o) {
			accepted = append(accepted, o.Segment)
			delete(st.unknown, o.Segment)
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
	for _, m := range sync.Manifests {
		l.takeManifest(m)
	}
	if sync.Refusing && st.refusing == 0 && st.Standing == api.Retired {
		st.refusing = l.askRound()
	}
	if sync.Offered == st.round {
		st.offered = st.round
	}
	if sync.Scrubbed > st.Scrubbed && sync.Scrubbed <= l.head.Scrub {
		st.Scrubbed = sync.Scrubbed
		l.saveMember(st.member)
	}
	return accepted
}

// known returns the ledger's entry for a segment that a store has, if the store is to keep it.
func (l *Ledger) known(st *store, id segment.ID) *seg {
	if st.isDoomed(id) {
		return nil // the order may be on its way, so this copy must never count again
	}
	return l.segments[id]
}

func (l *Ledger) takeOffer(st *store, o api.Offer) (accepted bool) {
	s := l.known(st, o.Segment)
	switch {
	case s != nil:
	case l.deletions.kept[o.Segment]:
		return true
	case st.isDoomed(o.Segment) || l.filing.takeDraftCopy(st, o.Segment) || l.takeReplacement(st, o.Segment) || l.mayBeFiled(o.Segment):
		return false // the store will offer it again
	case o.Segment.Kind != segment.Buffer:
		return l.takeOrphan(st, o)
	default:
		if s = l.openOffer(o); s == nil {
			return false
		}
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
	var unrecorded []segment.ID
	for _, id := range page.Segments {
		switch s := l.known(st, id); {
		case s != nil:
			if l.takeListed(s, st); s.offer == nil {
				accepted = append(accepted, id)
			}
		case id.Kind == segment.Archive && !st.isDoomed(id) && l.tasks.leases[id.Name] == nil:
			unrecorded = append(unrecorded, id)
		}
	}
	if page.Page == st.nextPage && !st.inventoried {
		st.nextPage, st.unrecorded = st.nextPage+1, append(st.unrecorded, unrecorded...)
		if page.Last {
			l.finishInventory(st)
		}
	}
	return append(accepted, unrecorded...) // the store is asked about those that turn out not to be filed
}

func (l *Ledger) takeListed(s *seg, st *store) {
	if c := s.replicaOn(st); c != nil {
		c.seen = st.inventory
	} else if s.offer == nil {
		l.setCopy(s, st, false)
	}
}

// finishInventory forgets the copies that a store with an empty or old disk lacks.
func (l *Ledger) finishInventory(st *store) {
	unrecorded := slices.DeleteFunc(st.unrecorded, func(id segment.ID) bool {
		s := l.known(st, id) // it may have been unfiled since it was listed
		if s != nil {
			l.takeListed(s, st)
		}
		return s != nil
	})
	l.checkFiled(st, unrecorded)
	st.inventoried, st.unrecorded = true, nil
	var missing []*seg
	for s := range st.held {
		if s.replicaOn(st).seen != st.inventory {
			missing = append(missing, s)
		}
	}
	for _, s := range missing {
		l.forgetCopy(s, st)
	}
}

func (l *Ledger) takeDamage(st *store, id segment.ID) {
	s := l.known(st, id)
	delete(st.unknown, id)
	switch {
	case s != nil && s.offer == nil:
		l.setCopy(s, st, true)
		return
	case st.isDoomed(id) || l.tasks.leases[id.Name] != nil || !st.damaged[id] && l.mayBeFiled(id):
		return
	case id.Kind == segment.Buffer && !st.damaged[id]:
		l.noteRisk(st)
	}
	if st.damaged[id] = true; id.Kind == segment.Buffer {
		l.unsettle(st)
	}
	if s != nil {
		l.forgetCopy(s, st)
	} else if l.cannotMatter(id) {
		l.noteDeletion("damaged, and needed by no block", id, st)
		l.deleteCopy(st, id)
	}
}

func (l *Ledger) giveOrders(st *store, reply *api.StoreOrders) {
	reply.Delete, reply.Retired = st.nextDeletes(l.mirror.safe().Seq), st.Standing == api.Retired
	reply.Describe = slices.SortedFunc(maps.Keys(st.unknown), segment.ID.Compare)
	reply.Describe = reply.Describe[:min(len(reply.Describe), api.MaxOffers)]
	l.orderManifests(st, reply)
	for _, s := range st.copying {
		order := api.CopyOrder{Segment: s.id, Unblocks: s.offer != nil}
		for _, from := range slices.DeleteFunc(s.bestFirst(), func(from *store) bool { return from == st }) {
			order.From = append(order.From, from.Node)
		}
		reply.Copy = append(reply.Copy, order)
	}
	l.orderReplacements(st, reply)
	if !st.inventoried {
		reply.Inventory = st.inventory
	}
	// A round is finished before the next is asked for, so that a steady flow of
	// provisional offers cannot keep it from ever finishing.
	if st.fresh && st.offered == st.round && st.round < l.asked {
		st.round, st.asked = l.next(), l.now
	}
	if st.offered != st.round {
		reply.Round = st.round
	}
	if st.Scrubbed < l.head.Scrub {
		reply.Scrub = l.head.Scrub
	}
}
