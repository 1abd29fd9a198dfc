package ledger

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

func checkSync(sync nodeapi.StoreSync) error {
	name := sync.Node.Name()
	switch {
	case sync.Node.Role != site.Store:
		return rpc.ErrInvalid.With("%s is not a store", name)
	case sync.Room.BufferBytes < 0 || sync.Room.UsedBytes < 0:
		return rpc.ErrInvalid.With("%s reports a negative amount of room", name)
	case max(len(sync.Offers), len(sync.Damaged), len(sync.Deleted), len(sync.Failed)) > nodeapi.MaxOffers:
		return rpc.ErrInvalid.With("%s sent a list of more than %d segments", name, nodeapi.MaxOffers)
	case len(sync.Manifests) > nodeapi.MaxManifests:
		return rpc.ErrInvalid.With("%s sent more than %d manifests", name, nodeapi.MaxManifests)
	case sync.Inventory != nil && len(sync.Inventory.Segments) > nodeapi.MaxInventoryPage:
		return rpc.ErrInvalid.With("%s sent an inventory page of more than %d segments", name, nodeapi.MaxInventoryPage)
	case sync.Inventory != nil && !slices.IsSortedFunc(sync.Inventory.Segments, segment.ID.Compare):
		return rpc.ErrInvalid.With("%s sent an inventory page that is out of order", name)
	}
	for _, o := range sync.Offers {
		if err := checkParts(o.Parts); err != nil {
			return err
		}
	}
	for _, f := range sync.Failed {
		if f.Salvage != nil && checkParts(f.Salvage.Spoiled) != nil {
			return checkParts(f.Salvage.Spoiled)
		}
	}
	return nil
}

// checkParts makes sure that sets from the wire have the form that ids.Set needs.
func checkParts(parts []model.Part) error {
	for _, p := range parts {
		if p.Grade >= parcel.Grades {
			return rpc.ErrInvalid.With("a part of run %d, block %d has the unknown grade %d", p.Fill, p.Block, p.Grade)
		}
		var last ids.Range
		for i, r := range p.IDs {
			if r.Empty() || i > 0 && r.First <= last.End {
				return rpc.ErrInvalid.With("the IDs of run %d, block %d are not sorted, separate ranges at %v", p.Fill, p.Block, r)
			}
			last = r
		}
	}
	return nil
}

// storeSync passes each store's report to the parts concerned, and gathers their orders.
type storeSync struct {
	*txn
	commits     *commitlog.Log
	members     *members
	repairQueue *repairQueue
	segments    *segments
	volumes     *volumes
	pages       *pages
	leases      *leases
	deletions   *deletions
	rounds      *rounds
	claims      *claims
	mirrors     *mirrors
	allClear    *allClear
	filing      *filing
	paging      *paging
	repairs     *repairs
	freeing     *freeing
	presence    *presence
	recovery    *recovery
}

// StoreSync takes a store's report and gives its orders. nodeapi.StoreSync describes
// the protocol.
func (sy *storeSync) StoreSync(sync nodeapi.StoreSync, now time.Time) (nodeapi.StoreOrders, error) {
	sy.now = now
	if err := checkSync(sync); err != nil {
		return nodeapi.StoreOrders{}, err
	}
	sy.presence.freeAddress(sync)
	if number := sy.presence.renumbering(sync); number != nil {
		return nodeapi.StoreOrders{Held: true, Renumber: number}, nil
	}
	st, err := sy.presence.identify(sync)
	if number := sy.presence.numberOfSecondDisk(sync, err); number != nil {
		return nodeapi.StoreOrders{Held: true, Renumber: number, NewID: true}, nil
	} else if err != nil {
		return nodeapi.StoreOrders{}, err
	}
	if !sy.mirrors.hear(st, sync) {
		if st.Standing != model.Absent || sy.commits.Stale != "" {
			st.room = sync.Room // or a new leader would show the fill of the first few stores as the buffer's
			sy.presence.hear(st)
		}
		st.heardStale = sy.commits.Stale != ""
		return nodeapi.StoreOrders{Held: true, Mirror: sy.recovery.serve(st, sync.Mirror.Piece)}, nil
	}
	if number := sy.presence.renumbering(sync); number != nil { // this very call has made the ledger current
		return nodeapi.StoreOrders{Held: true, Renumber: number}, nil
	}
	if sync.Vacancy != "" {
		return nodeapi.StoreOrders{Held: true, Format: true}, nil
	}
	if err := sy.presence.takeBackIfMended(st, sync); err != nil {
		return nodeapi.StoreOrders{}, err
	}
	if err := sy.presence.greet(st, sync.Boot, sync.Ledger != ""); err != nil {
		return nodeapi.StoreOrders{}, err
	}
	sy.presence.noteDisk(st, sync)
	reply := nodeapi.StoreOrders{Ledger: sy.head.ID}
	if sync.Seq < st.seq {
		return reply, nil
	}
	st.seq, st.room = sync.Seq, sync.Room
	sy.presence.hear(st)
	if orders, held := sy.recovery.readReturned(st, sync); held {
		return nodeapi.StoreOrders{Held: true, Mirror: orders}, nil
	}
	if !sy.recovery.keepsMirror(st, sync.Mirror.Copy) {
		reply.Mirror = sy.mirrors.serve(st, sync.Mirror)
	}
	if sy.commits.New {
		return nodeapi.StoreOrders{Held: true, Mirror: reply.Mirror}, nil
	}
	sy.presence.noteDiskState(st)
	sy.presence.rejoinLists(st)
	if sync.Losses > 0 {
		sy.allClear.noteLoss(st)
		sy.members.unsettle(st)
	}
	page := sync.Inventory
	if page != nil && page.Number != st.inventory {
		page = nil
	}
	st.fresh = st.fresh || page != nil
	if st.fresh {
		reply.Accepted = sy.takeReport(st, sync, page)
	}
	sy.giveOrders(st, &reply)
	return reply, nil
}

// takeReport applies a store's report, and returns the segments that the store may stop offering.
func (sy *storeSync) takeReport(st *store, sync nodeapi.StoreSync, page *nodeapi.InventoryPage) (accepted []segment.ID) {
	for _, id := range sync.Deleted {
		st.confirmDelete(id)
		delete(st.unknown, id)
		delete(st.damaged, id)
		if k := sy.deletions.kept[id]; k != nil {
			delete(k.offeredIn, st)
		}
	}
	for _, o := range sync.Offers {
		if sy.takeOffer(st, o) {
			accepted = append(accepted, o.Segment)
			delete(st.unknown, o.Segment)
		}
	}
	if page != nil {
		accepted = append(accepted, sy.takeInventory(st, page)...)
	}
	deferred := false // a scrub is not finished until all the damage that it found is on record
	paged := sy.pages.takeReport(st, sync.Pages)
	for _, id := range sync.Damaged {
		deferred = slices.Contains(paged, id) || sy.takeDamage(st, id) || deferred
	}
	for _, failure := range sync.Failed {
		sy.repairs.takeCopyFailure(st, failure)
	}
	for _, m := range sync.Manifests {
		sy.volumes.takeManifest(m)
	}
	if sync.Refusing && st.refusing == 0 && st.Standing == model.Retired {
		st.refusing = sy.rounds.ask()
	}
	if sync.Offered == st.round {
		st.offered, st.unsealable = st.round, false
	}
	if sync.Scrubbed > st.Scrubbed && sync.Scrubbed <= sy.head.Scrub && !deferred {
		st.Scrubbed = sync.Scrubbed
		sy.members.save(st.member)
	}
	return accepted
}

func (sy *storeSync) takeOffer(st *store, o nodeapi.Offer) (accepted bool) {
	st.endKeptCopy(o.Segment)
	s := sy.segments.known(st, o.Segment)
	switch {
	case s != nil:
	case sy.deletions.kept[o.Segment] != nil && !st.isToDelete(o.Segment):
		sy.deletions.kept[o.Segment].takeOffer(st)
		return true
	case st.isToDelete(o.Segment) || sy.filing.takeDraftCopy(st, o.Segment) || sy.freeing.takeReplacement(st, o.Segment) || sy.volumes.mayBeFiled(o.Segment):
		return false // the store will offer it again
	case o.Segment.Kind == segment.Release && !o.Verified: // it may be what is left of a segment that was lost
		st.askToVerify(o.Segment)
		return false
	case o.Segment.Kind == segment.Release:
		s = sy.repairs.adoptReleaseSegment(st, o.Segment)
	case sy.paging.takeDraftCopy(st, o.Segment) || sy.claims.mustOfferAgain(o):
		return false
	case sy.leases.byNumber[o.Segment.Name] == nil && sy.claims.lostVerdicts(o) != nil:
		s = sy.claims.openOffer(nodeapi.Offer{Segment: o.Segment, Parts: sy.claims.lostVerdicts(o)})
	case o.Segment.Kind != segment.Buffer:
		kept := sy.deletions.takeOrphan(st, o)
		if kept {
			sy.deletions.kept[o.Segment].takeOffer(st)
		}
		return kept
	case sy.deletions.keepIfOfLostFill(st, o) || sy.claims.searchPagesFor(st, o):
		return true
	default:
		if s = sy.claims.openOffer(o); s == nil {
			return false
		}
	}
	beside := s.copier == st && s.copyBeside
	if s.copier == st {
		s.cancelCopy()
		sy.repairQueue.review(s)
		sy.deletions.reviewKeptSoon()
	}
	if sy.segments.setCopy(s, st, false); beside {
		s.noteBeside(st)
	}
	if o.Verified {
		s.noteVerified(st)
		sy.segments.noteVerified(st, s.id)
	}
	if s.offer != nil {
		sy.claims.settle(s)
	}
	return s.offer == nil
}

func (sy *storeSync) takeInventory(st *store, page *nodeapi.InventoryPage) (accepted []segment.ID) {
	if page.Page > st.nextPage {
		sy.members.askInventory(st)
		return nil
	}
	var unrecorded []segment.ID
	unrecordedBuffers := 0
	for _, id := range page.Segments {
		switch s := sy.segments.known(st, id); {
		case s != nil:
			if sy.takeListed(s, st); s.offer == nil {
				accepted = append(accepted, id)
			}
		case id.Kind == segment.Archive && !st.isToDelete(id) && sy.leases.byNumber[id.Name] == nil:
			unrecorded = append(unrecorded, id)
		case id.Kind == segment.Buffer:
			unrecordedBuffers++
		}
	}
	if page.Page == st.nextPage && !st.inventoried {
		st.nextPage, st.unrecorded = st.nextPage+1, append(st.unrecorded, unrecorded...)
		if st.unrecordedBuffers += unrecordedBuffers; page.Last {
			sy.finishInventory(st, page.Unconfirmed)
		}
	}
	return append(accepted, unrecorded...) // the store is asked later about the archives that turn out not to be filed
}

func (sy *storeSync) takeListed(s *seg, st *store) {
	if s.replicaOn(st) != nil {
		s.confirmCopy(st)
	} else if s.offer == nil {
		sy.segments.setCopy(s, st, false)
	}
}

// finishInventory forgets the copies that a store with an empty or old disk lacks.
func (sy *storeSync) finishInventory(st *store, unconfirmedPages []uint64) {
	unrecorded := slices.DeleteFunc(st.unrecorded, func(id segment.ID) bool {
		s := sy.segments.known(st, id) // it may have been unfiled since it was listed
		if s != nil {
			sy.takeListed(s, st)
		}
		return s != nil
	})
	sy.volumes.checkFiled(st, unrecorded)
	st.inventoried, st.unrecorded = true, nil
	sy.volumes.dropNeedless()
	var missing []*seg
	for s := range st.held {
		if s.replicaOn(st).seen != st.inventory {
			missing = append(missing, s)
		}
	}
	if len(missing) > 0 {
		sy.members.withdrawDeletions()
	}
	for _, s := range missing {
		sy.segments.forgetCopy(s, st)
	}
	lacksPaged := sy.pages.takeUnconfirmed(st, unconfirmedPages) > st.unrecordedBuffers
	if (len(missing) > 0 || lacksPaged) && st.unproven {
		sy.members.noteChangedDisk(st)
		sy.allClear.noteLoss(st)
	}
	st.unproven = false
	sy.deletions.reviewKeptSoon()
	sy.repairs.cancelNeedless(st)
}

func (sy *storeSync) takeDamage(st *store, id segment.ID) (deferred bool) {
	sy.filing.abandonDraft(id)
	s := sy.segments.known(st, id)
	delete(st.unknown, id)
	if k := sy.deletions.kept[id]; k != nil {
		delete(k.offeredIn, st)
	}
	switch {
	case s != nil && s.offer == nil:
		sy.segments.setCopy(s, st, true)
		return false
	case st.isToDelete(id) || sy.leases.byNumber[id.Name] != nil:
		return false
	case !st.damaged[id] && sy.volumes.mayBeFiled(id): // the store reports the damage again after the volume is unfiled
		return true
	case id.Kind == segment.Buffer && !st.damaged[id]:
		sy.allClear.noteLoss(st)
	}
	if st.damaged[id] = true; id.Kind == segment.Buffer {
		sy.members.unsettle(st)
	}
	if s != nil {
		sy.segments.forgetCopy(s, st)
	} else if sy.deletions.cannotMatter(id) {
		sy.deletions.setAside(st, id)
	}
	return id.Kind == segment.Buffer && sy.pages.mayLackLists(st)
}

func (sy *storeSync) giveOrders(st *store, reply *nodeapi.StoreOrders) {
	st.endWithdrawn()
	reply.Delete, reply.Retired = st.nextDeletes(sy.commits.Safe().Seq), st.Standing == model.Retired || st.mayBringLostRuns()
	reply.Emptied = st.Emptied
	reply.SetAside = slices.DeleteFunc(slices.Clone(reply.Delete), func(id segment.ID) bool { return !st.toSetAside[id] })
	reply.Describe = slices.SortedFunc(maps.Keys(st.unknown), segment.ID.Compare)
	reply.Describe = reply.Describe[:min(len(reply.Describe), nodeapi.MaxOffers)]
	sy.filing.orderDraft(st, reply)
	sy.paging.orderDraft(st, &reply.Pages)
	sy.pages.giveOrders(st, &reply.Pages)
	sy.volumes.orderFetches(st, reply)
	for _, s := range st.copying {
		reply.Copy = append(reply.Copy, model.CopyOrder{Segment: s.id, From: s.otherHolders(st), Beside: s.copyBeside, Unblocks: s.offer != nil})
	}
	reply.Copy = append(reply.Copy, st.keptCopies...)
	sy.freeing.orderReplacements(st, reply)
	if !st.inventoried {
		reply.Inventory = st.inventory
	}
	// A round is finished before the next is asked for, so that a steady flow of
	// provisional offers cannot keep it from ever finishing. It follows the inventory,
	// which may show that the store has lost segments, or holds some that the ledger has forgotten.
	if st.inventoried && st.offered == st.round && st.round < sy.rounds.asked {
		st.round, st.asked = sy.next(), sy.now
	}
	if st.offered != st.round {
		reply.Round, reply.Fence = st.round, sy.allClear.sweep.fences(st.round)
	}
	if st.Scrubbed < sy.head.Scrub {
		reply.Scrub = sy.head.Scrub
	}
}
