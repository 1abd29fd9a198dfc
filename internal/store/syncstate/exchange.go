package syncstate

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// maxOfferedRanges keeps a request to a few megabytes of JSON.
const maxOfferedRanges = 100_000

// inventory is the list of this store's segments that the ledger last asked for.
type inventory struct {
	number uint64
	page   int
	rest   []segment.ID // from that page on
	due    bool

	unconfirmed []uint64 // pages of the backlog
}

// round is the work of showing the ledger everything that the store held at one moment. First the files that were then
// open must be sealed, and then every segment that the ledger has not accepted must be offered.
type round struct {
	number, finished uint64
	open             map[string]bool
	unsent           map[segment.ID]bool // nil until open is empty
}

// Request builds the sync state's part of the next call.
func (a *State) Request() nodeapi.StoreSync {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.seq++
	a.news = false
	a.advanceRound()
	var losses uint64
	if a.losses > a.lossesTold {
		losses = a.losses
	}
	request := nodeapi.StoreSync{
		Seq: a.seq, Offers: a.offers(), Inventory: a.page(),
		Damaged: a.next(damaged), Deleted: a.next(deleted), Losses: losses,
		Failed:  slices.Clone(a.copies.failed[:min(len(a.copies.failed), nodeapi.MaxOffers)]),
		Offered: a.round.finished, Scrubbed: a.scrubbed, Refusing: a.retired,
	}
	request.Pages = a.pages.Report(a.present, request.Damaged)
	return request
}

// next returns the segments in a state that are next in turn to be sent, and marks them as sent.
func (a *State) next(s state) []segment.ID {
	list := a.inState(s)
	list = list[:min(len(list), nodeapi.MaxOffers)]
	for _, id := range list {
		a.active[id].sent = a.seq
	}
	return list
}

func (a *State) offers() []nodeapi.Offer {
	var offers []nodeapi.Offer
	ranges := 0
	for _, id := range a.inState(unsettled) {
		e := a.active[id]
		if len(offers) == nodeapi.MaxOffers || ranges >= maxOfferedRanges {
			a.news = a.news || e.sent == 0
			break
		}
		for _, p := range e.parts {
			ranges += len(p.IDs)
			for _, m := range p.Masked {
				ranges += len(m.IDs) + 1 + m.Boards.Len()/8 // eight boards take about as many bytes as a range
			}
		}
		e.sent = a.seq
		offers = append(offers, nodeapi.Offer{Segment: id, Parts: e.parts, Described: e.described, Verified: e.verified})
	}
	return offers
}

func (a *State) page() *nodeapi.InventoryPage {
	inv := &a.inventory
	if !inv.due {
		return nil
	}
	size := min(len(inv.rest), nodeapi.MaxInventoryPage)
	page := &nodeapi.InventoryPage{Number: inv.number, Page: inv.page, Last: size == len(inv.rest)}
	if page.Last {
		page.Unconfirmed = inv.unconfirmed
	}
	for _, id := range inv.rest[:size] {
		if a.present(id) {
			page.Segments = append(page.Segments, id)
		}
	}
	return page
}

// present reports whether a ledger may count on the segment, which rules out one that is to be deleted.
func (a *State) present(id segment.ID) bool {
	return a.is(id, listed, undescribed, unsettled, accepted, damaged)
}

// Apply takes the reply to the last request.
func (a *State) Apply(sent nodeapi.StoreSync, orders nodeapi.StoreOrders) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if orders.Held {
		a.news = true
		return
	}
	a.retired = orders.Retired
	// A reply says nothing of a segment that has changed since the request was built.
	unchanged := func(id segment.ID, states ...state) bool {
		return a.is(id, states...) && a.segments[id].changed < sent.Seq
	}
	for _, id := range sent.Deleted {
		if unchanged(id, deleted) {
			delete(a.segments, id)
			delete(a.active, id)
		}
	}
	a.answered(sent)
	settled := make(map[segment.ID]bool, len(orders.Accepted))
	for _, id := range orders.Accepted {
		if settled[id] = true; unchanged(id, listed, undescribed, unsettled) {
			a.set(id, accepted, nil)
		}
	}
	if page := sent.Inventory; page != nil {
		a.turnPage(page, settled)
	}
	for _, id := range orders.Describe {
		switch e := a.segments[id]; {
		case e == nil:
			a.set(id, deleted, nil)
		case !e.described && a.is(id, listed, unsettled, accepted):
			a.set(id, undescribed, nil)
		}
	}
	a.orderDeletions(sent, orders)
	a.orderCopies(sent, orders.Copy)
	a.begin(orders)
	a.pages.Apply(orders.Pages)
}

// answered records that the ledger has seen a request.
func (a *State) answered(sent nodeapi.StoreSync) {
	a.lossesTold = max(a.lossesTold, sent.Losses)
	for _, offer := range sent.Offers {
		delete(a.round.unsent, offer.Segment)
	}
	for _, id := range sent.Damaged {
		delete(a.round.unsent, id)
	}
}

func (a *State) turnPage(page *nodeapi.InventoryPage, settled map[segment.ID]bool) {
	for _, id := range page.Segments {
		switch {
		case settled[id] || !a.is(id, listed, accepted):
		case id.Kind == segment.Buffer:
			a.set(id, undescribed, nil)
		default:
			a.set(id, unsettled, nil)
		}
	}
	inv := &a.inventory
	inv.rest = inv.rest[min(len(inv.rest), nodeapi.MaxInventoryPage):]
	inv.page, inv.due = inv.page+1, !page.Last
	a.news = a.news || inv.due
}

// begin starts an inventory, a round or a scrub, if the orders have a new number for it.
func (a *State) begin(orders nodeapi.StoreOrders) {
	if n := orders.Inventory; n != 0 && n != a.inventory.number {
		a.inventory = a.takeStock(n, orders.Pages)
		a.news = true
	}
	if n := orders.Round; n != 0 && n != a.round.number {
		a.round = round{number: n, finished: a.round.finished, open: maps.Clone(a.open)}
		if orders.Fence {
			a.fences++
		}
	}
	if orders.Scrub != 0 {
		a.scrub = orders.Scrub
	}
	a.advanceRound()
}

func (a *State) advanceRound() {
	r := &a.round
	if r.number == r.finished {
		return
	}
	maps.DeleteFunc(r.open, func(file string, _ bool) bool { return !a.open[file] })
	if len(r.open) > 0 || a.inventory.due { // the replies to an inventory show which accepted segments the ledger has forgotten
		return
	}
	owed := func(id segment.ID) bool { return a.is(id, listed, undescribed, unsettled, damaged) }
	if r.unsent == nil {
		r.unsent = make(map[segment.ID]bool)
		for id := range a.segments {
			if owed(id) {
				r.unsent[id] = true
			}
		}
	}
	maps.DeleteFunc(r.unsent, func(id segment.ID, _ bool) bool { return !owed(id) })
	if len(r.unsent) == 0 {
		r.finished, a.news = r.number, true
	}
}
