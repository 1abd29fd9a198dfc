package placement

import (
	"math"
	"slices"
	"time"
)

const (
	// avoidFor is how long a store that failed is asked only for want of others. It
	// can be short, since asking a dead store delays no parcel.
	avoidFor = time.Second
	// retryGap is the least time between two requests to a store that failed.
	retryGap = 100 * time.Millisecond

	// The store with the least cost is asked first. A store of the planned pair costs nothing. Any other costs its
	// fill, from 0 to 1, if it has said that it has room, and otherwise one of these.
	unknownCost = 1
	drainedCost = 1.5
	fullCost    = 2
	avoidedCost = 4
	// These are added to that.
	noiseCost    = 0.05 // at most; keeps writers from all choosing the same store
	sameRackCost = 6
)

type storeState struct {
	Store
	room        Room
	bufferBytes int64 // 0 until it has answered a survey, and while it takes no writes
	heardAt     time.Duration
	avoided     bool
	avoidedAt   time.Duration
	askedAt     time.Duration
	drained     bool
}

// stores is what a writer knows of the stores that take writes.
type stores struct {
	list    []*storeState // those that are not drained
	all     []*storeState
	byIndex map[int]*storeState
}

func (s *stores) set(list []Store, drained []int) {
	old := s.byIndex
	s.list, s.all, s.byIndex = nil, nil, make(map[int]*storeState, len(list))
	for _, store := range list {
		state := old[store.Index]
		if state == nil || state.Store != store {
			state = &storeState{Store: store}
		}
		s.all, s.byIndex[store.Index] = append(s.all, state), state
		if state.drained = slices.Contains(drained, store.Index); !state.drained {
			s.list = append(s.list, state)
		}
	}
}

// wanted reports whether a writer may go on using a leg. It leaves a store that has been drained since the leg was
// opened, but stays with a drained store that it has chosen for want of others.
func (s *stores) wanted(g *leg) bool {
	return s.listed(g.store) && (g.lastResort || !s.byIndex[g.store.Index].drained)
}

func (s *stores) listed(store Store) bool {
	state := s.byIndex[store.Index]
	return state != nil && state.Store == store
}

func (s *stores) heard(now time.Duration, store Store, room Room) {
	if state := s.byIndex[store.Index]; state != nil {
		state.room, state.heardAt = room, now
	}
}

// forgive stops avoiding the stores that failed a while ago.
func (s *stores) forgive(now time.Duration) {
	for _, state := range s.all {
		state.avoided = state.avoided && now-state.avoidedAt < avoidFor
	}
}

func (s *stores) avoid(now time.Duration, store Store) {
	if state := s.byIndex[store.Index]; state != nil {
		state.avoided, state.avoidedAt = true, now
	}
}

// choose picks the store that an opening asks next: one of the planned pair, or else the emptiest that has room for need.
func (m *Machine) choose(now time.Duration, o *opening, need int64) (Store, bool) {
	var best *storeState
	least := math.Inf(1)
	m.stores.forgive(now)
	for _, state := range m.stores.all {
		cost, ok := fit(state.Store, o.legs)
		if !ok || state.avoided && now-state.askedAt < retryGap {
			continue
		}
		switch {
		case state.avoided: // these take turns
			cost += avoidedCost - min(1, (now-state.askedAt).Minutes())
		case state.drained:
			cost += drainedCost + noiseCost*m.random.Float64()
		case slices.Contains(o.plan, state.Store):
			cost -= noiseCost * m.random.Float64() // either may be asked first, and so be the standby
		case !m.answering(state):
			cost += unknownCost + noiseCost*m.random.Float64()
		case state.room.Bytes < max(need, 1):
			cost += fullCost + noiseCost*m.random.Float64()
		default:
			cost += state.room.Fill + noiseCost*m.random.Float64()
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
