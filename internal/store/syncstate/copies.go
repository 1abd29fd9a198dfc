package syncstate

import (
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// copies holds the ledger's orders to copy segments.
type copies struct {
	queue  []model.CopyOrder // from the last reply, most urgent first
	busy   map[segment.ID]bool
	failed []nodeapi.CopyFailure // until a call that carries them is answered
}

// orderCopies replaces the queue, since the ledger repeats every order that stands.
func (a *State) orderCopies(sent nodeapi.StoreSync, orders []model.CopyOrder) {
	c := &a.copies
	c.failed = slices.Delete(c.failed, 0, len(sent.Failed))
	c.queue = slices.DeleteFunc(slices.Clone(orders), func(o model.CopyOrder) bool {
		// The ledger repeats an order whose outcome it has not heard yet.
		made := a.is(o.Segment, unsettled) && a.segments[o.Segment].sent == 0
		return made || c.busy[o.Segment] ||
			slices.ContainsFunc(c.failed, func(f nodeapi.CopyFailure) bool { return f.Segment == o.Segment })
	})
}

// NextCopy hands out the most urgent copy order. It must be answered with CopyEnded.
func (a *State) NextCopy() (model.CopyOrder, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := &a.copies
	for len(c.queue) > 0 {
		order := c.queue[0]
		if c.queue = c.queue[1:]; !c.busy[order.Segment] && !a.is(order.Segment, doomed) {
			if c.busy == nil {
				c.busy = make(map[segment.ID]bool)
			}
			c.busy[order.Segment] = true
			return order, true
		}
	}
	return model.CopyOrder{}, false
}

// CopyEnded records the end of a copy. If the copy was made, call it after Sealed with a nil failure.
func (a *State) CopyEnded(id segment.ID, failure *nodeapi.CopyFailure) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.copies.busy, id)
	if failure != nil {
		a.copies.failed = append(a.copies.failed, *failure)
	}
}
