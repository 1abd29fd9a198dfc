package placement

import (
	"math"
	"math/rand/v2"
	"time"

	"valmont.example/kestrel/internal/site"
)

const (
	// avoidFor is how long a store that failed is asked only for want of others. It
	// can be short, since asking a dead store delays no parcel.
	avoidFor = time.Second
	// retryGap is the least time between two requests to a store that failed.
	retryGap = 100 * time.Millisecond

	// A store's cost is its fill, from 0 to 1, plus these.
	noiseCost    = 0.05 // at most; keeps writers from all choosing the same store
	avoidedCost  = 3
	sameRackCost = 6
	// restingFill stands in for the fill of a store that was used a moment ago, so
	// that an empty one gets about twice its share of the writers, not all of them.
	restingFill = 0.9
)

type storeState struct {
	Store
	fill      float64
	heardMove int // the value of moves when fill was heard
	restUntil int // a value of moves
	avoided   bool
	avoidedAt time.Duration
	askedAt   time.Duration
}

// stores is what a writer knows of the stores that take writes.
type stores struct {
	list    []*storeState
	byIndex map[int]*storeState
	moves   int
	sizes   site.RackRoom // the number of stores in each rack, which all have the same buffer
	inUse   [2]*leg       // of the last pair that was current
}

func (s *stores) set(list []Store) {
	old := s.byIndex
	s.sizes = site.RackRoom{}
	s.list, s.byIndex = nil, make(map[int]*storeState, len(list))
	for _, store := range list {
		s.sizes[store.Rack]++
		state := old[store.Index]
		if state == nil || state.Store != store {
			state = &storeState{Store: store}
		}
		s.list, s.byIndex[store.Index] = append(s.list, state), state
	}
}

func (s *stores) listed(store Store) bool {
	state := s.byIndex[store.Index]
	return state != nil && state.Store == store
}

func (s *stores) heard(store Store, fill float64) {
	if state := s.byIndex[store.Index]; state != nil {
		state.fill, state.heardMove = fill, s.moves
	}
}

// fill estimates how full the stores are, counting only the room that writes to two racks can use. Only the two stores
// in use have reported recently, so each stands for its whole rack. They were chosen as the emptiest, so the other
// racks are assumed to be as full as the fuller of the two.
func (s *stores) fill() float64 {
	a, b := s.inUse[0], s.inUse[1]
	if a == nil {
		return 0
	}
	fuller, all := max(a.room.Fill, b.room.Fill), s.sizes.Usable()
	if all == 0 {
		return fuller
	}
	free := site.RackRoom{}
	for rack, stores := range s.sizes {
		switch rack {
		case a.store.Rack:
			free[rack] = stores * (1 - a.room.Fill)
		case b.store.Rack:
			free[rack] = stores * (1 - b.room.Fill)
		default:
			free[rack] = stores * (1 - fuller)
		}
	}
	return min(max(1-free.Usable()/all, 0), 1)
}

// moved notes the stores of a new pair, which are listed.
func (s *stores) moved(a, b Store) {
	s.moves++
	s.byIndex[a.Index].restUntil = s.moves + len(s.list)/4
	s.byIndex[b.Index].restUntil = s.moves + len(s.list)/4
}

func (s *stores) avoid(now time.Duration, store Store) {
	if state := s.byIndex[store.Index]; state != nil {
		state.avoided, state.avoidedAt = true, now
	}
}

// choose picks the store to ask next: the emptiest, give or take some noise.
func (s *stores) choose(now time.Duration, legs []*leg, random *rand.Rand) (Store, bool) {
	var best *storeState
	least := math.Inf(1)
	for _, state := range s.list {
		cost, ok := fit(state.Store, legs)
		state.avoided = state.avoided && now-state.avoidedAt < avoidFor
		if !ok || state.avoided && now-state.askedAt < retryGap {
			continue
		}
		switch {
		case state.avoided: // these take turns
			cost += avoidedCost - min(1, (now-state.askedAt).Minutes())
		case s.moves < state.restUntil:
			cost += max(state.fill, restingFill) + noiseCost*random.Float64()
		case s.moves-state.heardMove <= 2*len(s.list): // older news is dropped, so that every store is visited
			cost += state.fill + noiseCost*random.Float64()
		default:
			cost += noiseCost * random.Float64()
		}
		if cost < least {
			best, least = state, cost
		}
	}
	if best == nil {
		return Store{}, false
	}
	best.askedAt = now
	return best.Store, true
}
