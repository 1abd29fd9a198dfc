// Package losses works out which events a dispatcher may report as lost.
//
// The invariant is that an event is reported as dead time only when no attempt can still
// make it whole. Giving an event up is not enough: a builder may have fetched it already,
// and its whole result beats the dead time however late the stores take it. So the crew's
// count may lag behind the ledger's final one, but does not exceed it.
package losses

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/wire"
)

// Book follows one dispatcher's attempts. Its zero value is ready.
type Book struct {
	// Below UnsureBelow, an event may have a whole result that nobody has told this dispatcher of.
	UnsureBelow uint64

	open map[uint64]slice // by attempt
	// recorded holds the events that a result calls dead time, until they are reported.
	recorded ids.Set
	// doubtful holds the events of attempts that may have written a result without saying so.
	doubtful ids.Set
	// reported holds the events that have been reported as lost, but are not yet recorded.
	reported ids.Set
	// flawed holds the incomplete and masked events that have yet to be reported.
	flawed []nodeapi.BlockLoss
}

type slice struct {
	ids.Range
	block uint64
	dead  bool // the attempt only records dead time
}

// Begin records an attempt that is given to a builder.
func (b *Book) Begin(a wire.Assign) {
	if b.open == nil {
		b.open = map[uint64]slice{}
	}
	b.open[a.Attempt] = slice{a.Range, a.Block, a.Dead}
}

// Finish records an attempt's result. released holds the events that had a durable result before this one.
func (b *Book) Finish(r wire.Result, released ids.Set) {
	s, open := b.open[r.Attempt]
	switch {
	case !open:
	case r.Ending == wire.Durable:
		for _, built := range r.DeadTime.Missing(s.Range) {
			b.recorded.Remove(built)
		}
		if s.First < b.UnsureBelow {
			released = released.Clone()
			released.Add(ids.Range{End: b.UnsureBelow})
		}
		b.recorded.AddSet(r.DeadTime.Minus(released).Minus(b.reported))
		b.countFlawed(s, r, released)
	case r.Judging > 0: // the builder had the events, and one store's copy is enough for a claim
		b.Abandon(r.Attempt)
	}
	delete(b.open, r.Attempt)
}

// countFlawed counts the incomplete and masked events of a durable result, but for those that had a result before.
func (b *Book) countFlawed(s slice, r wire.Result, released ids.Set) {
	incomplete, masked := r.Incomplete.Minus(released).Len(), uint64(0)
	if r.Masked {
		masked = released.Missing(s.Range).Minus(r.Incomplete).Minus(r.DeadTime).Len()
	}
	if incomplete+masked == 0 {
		return
	}
	if n := len(b.flawed); n == 0 || b.flawed[n-1].Block != s.block {
		b.flawed = append(b.flawed, nodeapi.BlockLoss{Block: s.block})
	}
	last := &b.flawed[len(b.flawed)-1]
	last.Incomplete, last.Masked = last.Incomplete+incomplete, last.Masked+masked
}

// Abandon ends an attempt whose result will never come. It does nothing after Finish.
func (b *Book) Abandon(attempt uint64) {
	if s, open := b.open[attempt]; open && !s.dead {
		b.doubtful.Add(s.Range)
	}
	delete(b.open, attempt)
}

// Take appends the losses that have become certain since the last call. givenUp is the events that
// are named as dead time and have no record yet, and blockOf gives an event's block with its IDs.
func (b *Book) Take(news []nodeapi.BlockLoss, givenUp, released ids.Set, blockOf func(id uint64) (uint64, ids.Range)) []nodeapi.BlockLoss {
	news, b.flawed = append(news, b.flawed...), b.flawed[:0]
	b.recorded, b.reported = b.recorded.Minus(b.doubtful), b.reported.Intersect(givenUp)
	b.doubtful = b.doubtful.Minus(released)
	dead := givenUp.Minus(b.reported).Minus(b.doubtful)
	if dead.AddSet(b.recorded); len(dead) == 0 {
		return news
	}
	for _, s := range b.open {
		if !s.dead {
			dead.Remove(s.Range)
		}
	}
	b.recorded = b.recorded.Minus(dead)
	b.reported.AddSet(dead)
	for _, rest := range dead {
		for !rest.Empty() {
			block, span := blockOf(rest.First)
			if !span.Has(rest.First) { // the marks have not reached it, so it waits for its record
				b.reported.Remove(rest)
				break
			}
			news, rest.First = append(news, nodeapi.BlockLoss{Block: block, Dead: ids.Of(rest.Clip(span))}), span.End
		}
	}
	return news
}
