package follower

import (
	"errors"
	"sync/atomic"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// Fence says whether a grant may be answered from the buffer, given whether its events have arrived. Grants past the
// fill's end are refused, so a dispatcher that missed the stop gets no results there.
func (s *State) Fence(fill ids.Fill, events ids.Range, arrived bool) wire.Answer {
	switch open := s.fill(fill); {
	case s.Orders.Finished(fill):
		return wire.Deposed
	case open == nil || !arrived || open.outdated() || open.End != nil && events.End > *open.End:
		return wire.NotYet
	}
	return wire.Sent
}

// FreedByGrant leaves out of a grant's release the IDs that the fill's feeders may be asked for again. A builder that was held
// up can bring a release from before the fill's end. Only a call says how old its news is, so those IDs wait for one.
func (s *State) FreedByGrant(fill ids.Fill, gone ids.Set) ids.Set {
	if s.Orders.LateFill(fill) == nil && s.fill(fill).gaveUp() { // the IDs may be named before this release is taken
		return nil
	}
	return s.withoutUnfed(fill, gone)
}

// Releases takes the releases that ride on grants. It is safe for concurrent use.
type Releases struct {
	last atomic.Pointer[wire.ReleaseID]
}

// Take calls free with a grant's release, unless another grant has brought it or a newer one.
func (r *Releases) Take(g *wire.Grant, free func(fill ids.Fill, released, givenUp ids.Set)) error {
	last := r.last.Load()
	if g.Release.Serial == 0 || last != nil && last.Fill == g.Fill && last.Term == g.Term && last.Serial >= g.Release.Serial {
		return nil
	}
	r.last.Store(&wire.ReleaseID{Fill: g.Fill, Term: g.Term, Serial: g.Release.Serial})
	released, givenUp, err := g.Release.Decode()
	if err != nil {
		return errors.Join(wire.ErrMalformed, err)
	}
	free(g.Fill, released, givenUp)
	return nil
}
