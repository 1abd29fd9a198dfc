package ledger

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/filer"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/ledger/upkeep"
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
		if err := custody.CheckParts(o.Parts); err != nil {
			return err
		}
	}
	for _, f := range sync.Failed {
		if f.Salvage != nil && custody.CheckParts(f.Salvage.Spoiled) != nil {
			return custody.CheckParts(f.Salvage.Spoiled)
		}
	}
	return nil
}

// storeSync passes each store's report to the parts concerned, and gathers their orders.
type storeSync struct {
	*persist.Txn
	commits     *commitlog.Log
	members     *roster.Members
	repairQueue *tracker.RepairQueue
	segments    *catalog.Segments
	volumes     *catalog.Volumes
	pages       *catalog.Pages
	leases      *custody.Leases
	deletions   *custody.Deletions
	rounds      *custody.Rounds
	claims      *custody.Claims
	mirrors     *upkeep.Mirrors
	allClear    *upkeep.AllClear
	filing      *filer.Filing
	paging      *filer.Paging
	repairs     *custody.Repairs
	freeing     *custody.Freeing
	presence    *upkeep.Presence
	recovery    *recovery
}

// StoreSync takes a store's report and gives its orders. nodeapi.StoreSync describes
// the protocol.
func (sy *storeSync) StoreSync(sync nodeapi.StoreSync, now time.Time) (nodeapi.StoreOrders, error) {
	sy.Now = now
	if err := checkSync(sync); err != nil {
		return nodeapi.StoreOrders{}, err
	}
	sy.presence.FreeAddress(sync)
	if number := sy.presence.Renumbering(sync); number != nil {
		return nodeapi.StoreOrders{Held: true, Renumber: number}, nil
	}
	st, err := sy.presence.Identify(sync)
	if number := sy.presence.NumberOfSecondDisk(sync, err); number != nil {
		return nodeapi.StoreOrders{Held: true, Renumber: number, NewID: true}, nil
	} else if err != nil {
		return nodeapi.StoreOrders{}, err
	}
	if !sy.mirrors.Hear(st, sync) {
		if st.Standing != model.Absent || sy.commits.Stale != "" {
			st.Room = sync.Room // or a new leader would show the fill of the first few stores as the buffer's
			sy.presence.Hear(st)
		}
		st.HeardStale = sy.commits.Stale != ""
		return nodeapi.StoreOrders{Held: true, Mirror: sy.recovery.serve(st, sync.Mirror.Piece)}, nil
	}
	if number := sy.presence.Renumbering(sync); number != nil { // this very call has made the ledger current
		return nodeapi.StoreOrders{Held: true, Renumber: number}, nil
	}
	if sync.Vacancy != "" {
		return nodeapi.StoreOrders{Held: true, Format: true}, nil
	}
	if err := sy.presence.TakeBackIfMended(st, sync); err != nil {
		return nodeapi.StoreOrders{}, err
	}
	if err := sy.presence.Greet(st, sync.Boot, sync.Ledger != ""); err != nil {
		return nodeapi.StoreOrders{}, err
	}
	sy.presence.NoteDisk(st, sync)
	reply := nodeapi.StoreOrders{Ledger: sy.Head.ID}
	if sync.Seq < st.Seq {
		return reply, nil
	}
	st.Seq, st.Room = sync.Seq, sync.Room
	sy.presence.Hear(st)
	sy.presence.NoteMirror(st, sync.Mirror)
	if orders, held := sy.recovery.readReturned(st, sync); held {
		return nodeapi.StoreOrders{Held: true, Mirror: orders}, nil
	}
	if !sy.recovery.keepsMirror(st, sync.Mirror.Copy) {
		reply.Mirror = sy.mirrors.Serve(st, sync.Mirror)
	}
	if sy.commits.New {
		return nodeapi.StoreOrders{Held: true, Mirror: reply.Mirror}, nil
	}
	sy.presence.NoteDiskState(st)
	sy.presence.RejoinLists(st)
	if sync.Losses > 0 {
		sy.allClear.NoteLoss(st)
		sy.members.Unsettle(st)
	}
	page := sync.Inventory
	if page != nil && page.Number != st.Inventory {
		page = nil
	}
	st.Fresh = st.Fresh || page != nil
	if st.Fresh {
		reply.Accepted = sy.takeReport(st, sync, page)
	}
	sy.giveOrders(st, &reply)
	return reply, nil
}

// takeReport applies a store's report, and returns the segments that the store may stop offering.
func (sy *storeSync) takeReport(st *tracker.Store, sync nodeapi.StoreSync, page *nodeapi.InventoryPage) (accepted []segment.ID) {
	for _, id := range sync.Deleted {
		st.ConfirmDelete(id)
		delete(st.Unknown, id)
		delete(st.Damaged, id)
		if k := sy.deletions.Kept[id]; k != nil {
			delete(k.OfferedIn, st)
		}
	}
	for _, o := range sync.Offers {
		if sy.takeOffer(st, o) {
			accepted = append(accepted, o.Segment)
			delete(st.Unknown, o.Segment)
		}
	}
	if page != nil {
		accepted = append(accepted, sy.takeInventory(st, page)...)
	}
	deferred := false // a scrub is not finished until all the damage that it found is on record
	paged := sy.pages.TakeReport(st, sync.Pages)
	for _, id := range sync.Damaged {
		deferred = slices.Contains(paged, id) || sy.takeDamage(st, id) || deferred
	}
	for _, failure := range sync.Failed {
		sy.repairs.TakeCopyFailure(st, failure)
	}
	for _, m := range sync.Manifests {
		sy.volumes.TakeManifest(m)
	}
	if sync.Refusing && st.Refusing == 0 && st.Standing == model.Retired {
		st.Refusing = sy.rounds.Ask()
	}
	if sync.Offered == st.Round {
		st.Offered, st.Unsealable = st.Round, false
	}
	if sync.Scrubbed > st.Scrubbed && sync.Scrubbed <= sy.Head.Scrub && !deferred {
		st.Scrubbed = sync.Scrubbed
		sy.members.Save(st.NodeEntry)
	}
	return accepted
}

func (sy *storeSync) takeOffer(st *tracker.Store, o nodeapi.Offer) (accepted bool) {
	st.EndKeptCopy(o.Segment)
	s := sy.segments.Known(st, o.Segment)
	switch {
	case s != nil:
	case sy.deletions.Kept[o.Segment] != nil && !st.IsToDelete(o.Segment):
		sy.deletions.Kept[o.Segment].TakeOffer(st)
		return true
	case st.IsToDelete(o.Segment) || sy.filing.TakeDraftCopy(st, o.Segment) || sy.freeing.TakeReplacement(st, o.Segment) || sy.volumes.MayBeFiled(o.Segment):
		return false // the store will offer it again
	case o.Segment.Kind == segment.Release && !o.Verified: // it may be what is left of a segment that was lost
		st.AskToVerify(o.Segment)
		return false
	case o.Segment.Kind == segment.Release:
		s = sy.repairs.AdoptReleaseSegment(st, o.Segment)
	case sy.paging.TakeDraftCopy(st, o.Segment) || sy.claims.MustOfferAgain(o):
		return false
	case sy.leases.ByNumber[o.Segment.Name] == nil && sy.claims.LostVerdicts(o) != nil:
		s = sy.claims.OpenOffer(nodeapi.Offer{Segment: o.Segment, Parts: sy.claims.LostVerdicts(o)})
	case o.Segment.Kind != segment.Buffer:
		kept := sy.deletions.TakeOrphan(st, o)
		if kept {
			sy.deletions.Kept[o.Segment].TakeOffer(st)
		}
		return kept
	case sy.deletions.KeepIfOfLostFill(st, o) || sy.claims.SearchPagesFor(st, o):
		return true
	default:
		if s = sy.claims.OpenOffer(o); s == nil {
			return false
		}
	}
	beside := s.Copier == st && s.CopyBeside
	if s.Copier == st {
		s.CancelCopy()
		sy.repairQueue.Review(s)
		sy.deletions.ReviewKeptSoon()
	}
	if sy.segments.SetCopy(s, st, false); beside {
		s.NoteBeside(st)
	}
	if o.Verified {
		s.NoteVerified(st)
		sy.segments.NoteVerified(st, s.ID)
	}
	if s.Offer != nil {
		sy.claims.Settle(s)
	}
	return s.Offer == nil
}

func (sy *storeSync) takeInventory(st *tracker.Store, page *nodeapi.InventoryPage) (accepted []segment.ID) {
	if page.Page > st.NextPage {
		sy.members.AskInventory(st)
		return nil
	}
	var unrecorded []segment.ID
	unrecordedBuffers := 0
	for _, id := range page.Segments {
		switch s := sy.segments.Known(st, id); {
		case s != nil:
			if sy.takeListed(s, st); s.Offer == nil {
				accepted = append(accepted, id)
			}
		case id.Kind == segment.Archive && !st.IsToDelete(id) && sy.leases.ByNumber[id.Name] == nil:
			unrecorded = append(unrecorded, id)
		case id.Kind == segment.Buffer:
			unrecordedBuffers++
		}
	}
	if page.Page == st.NextPage && !st.Inventoried {
		st.NextPage, st.Unrecorded = st.NextPage+1, append(st.Unrecorded, unrecorded...)
		if st.UnrecordedBuffers += unrecordedBuffers; page.Last {
			sy.finishInventory(st, page.Unconfirmed)
		}
	}
	return append(accepted, unrecorded...) // the store is asked later about the archives that turn out not to be filed
}

func (sy *storeSync) takeListed(s *tracker.Segment, st *tracker.Store) {
	if s.CopyOn(st) != nil {
		s.ConfirmCopy(st)
	} else if s.Offer == nil {
		sy.segments.SetCopy(s, st, false)
	}
}

// finishInventory forgets the copies that a store with an empty or old disk lacks.
func (sy *storeSync) finishInventory(st *tracker.Store, unconfirmedPages []uint64) {
	unrecorded := slices.DeleteFunc(st.Unrecorded, func(id segment.ID) bool {
		s := sy.segments.Known(st, id) // it may have been unfiled since it was listed
		if s != nil {
			sy.takeListed(s, st)
		}
		return s != nil
	})
	sy.volumes.CheckFiled(st, unrecorded)
	st.Inventoried, st.Unrecorded = true, nil
	sy.volumes.DropNeedless()
	var missing []*tracker.Segment
	for s := range st.Held {
		if s.CopyOn(st).Seen != st.Inventory {
			missing = append(missing, s)
		}
	}
	if len(missing) > 0 {
		sy.members.WithdrawDeletions()
	}
	for _, s := range missing {
		sy.segments.ForgetCopy(s, st)
	}
	lacksPaged := sy.pages.TakeUnconfirmed(st, unconfirmedPages) > st.UnrecordedBuffers
	if (len(missing) > 0 || lacksPaged) && st.Unproven {
		sy.members.NoteChangedDisk(st)
		sy.allClear.NoteLoss(st)
	}
	st.Unproven = false
	sy.deletions.ReviewKeptSoon()
	sy.repairs.CancelNeedless(st)
}

func (sy *storeSync) takeDamage(st *tracker.Store, id segment.ID) (deferred bool) {
	sy.filing.AbandonDraft(id)
	s := sy.segments.Known(st, id)
	delete(st.Unknown, id)
	if k := sy.deletions.Kept[id]; k != nil {
		delete(k.OfferedIn, st)
	}
	switch {
	case s != nil && s.Offer == nil:
		sy.segments.SetCopy(s, st, true)
		return false
	case st.IsToDelete(id) || sy.leases.ByNumber[id.Name] != nil:
		return false
	case !st.Damaged[id] && sy.volumes.MayBeFiled(id): // the store reports the damage again after the volume is unfiled
		return true
	case id.Kind == segment.Buffer && !st.Damaged[id]:
		sy.allClear.NoteLoss(st)
	}
	if st.Damaged[id] = true; id.Kind == segment.Buffer {
		sy.members.Unsettle(st)
	}
	if s != nil {
		sy.segments.ForgetCopy(s, st)
	} else if sy.deletions.CannotMatter(id) {
		sy.deletions.SetAside(st, id)
	}
	return id.Kind == segment.Buffer && sy.pages.MayLackLists(st)
}

func (sy *storeSync) giveOrders(st *tracker.Store, reply *nodeapi.StoreOrders) {
	st.EndWithdrawn()
	reply.Delete, reply.Retired = st.NextDeletes(sy.commits.Safe().Seq), st.Standing == model.Retired || st.MayBringLostRuns()
	reply.Emptied = st.Emptied
	reply.SetAside = slices.DeleteFunc(slices.Clone(reply.Delete), func(id segment.ID) bool { return !st.ToSetAside[id] })
	reply.Describe = slices.SortedFunc(maps.Keys(st.Unknown), segment.ID.Compare)
	reply.Describe = reply.Describe[:min(len(reply.Describe), nodeapi.MaxOffers)]
	sy.filing.OrderDraft(st, reply)
	sy.paging.OrderDraft(st, &reply.Pages)
	sy.pages.GiveOrders(st, &reply.Pages)
	sy.volumes.OrderFetches(st, reply)
	for _, s := range st.Copying {
		reply.Copy = append(reply.Copy, model.CopyOrder{Segment: s.ID, From: s.OtherHolders(st), Beside: s.CopyBeside, Unblocks: s.Offer != nil})
	}
	reply.Copy = append(reply.Copy, st.KeptCopies...)
	sy.freeing.OrderReplacements(st, reply)
	if !st.Inventoried {
		reply.Inventory = st.Inventory
	}
	// A round is finished before the next is asked for, so that a steady flow of
	// provisional offers cannot keep it from ever finishing. It follows the inventory,
	// which may show that the store has lost segments, or holds some that the ledger has forgotten.
	if st.Inventoried && st.Offered == st.Round && st.Round < sy.rounds.Asked {
		st.Round, st.Asked = sy.Next(), sy.Now
	}
	if st.Offered != st.Round {
		reply.Round, reply.Fence = st.Round, sy.allClear.Sweep.Fences(st.Round)
	}
	if st.Scrubbed < sy.Head.Scrub {
		reply.Scrub = sy.Head.Scrub
	}
}
