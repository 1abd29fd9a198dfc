package placement

// A writer learns how much room the stores have by asking them, so that it needs no word from control. It cannot ask
// hundreds of stores before each segment. So the stores are dealt into *groups* of about a dozen, each of which spans
// the racks. After each move the writer picks a group and *surveys* it. The answers choose its next pair (pairs.go), and
// they are its sample of how full the buffer is.
//
// The groups are dealt anew at each *turn*, which is a stretch of the wall clock. All writers deal them alike. A writer
// whose clock is wrong deals other groups, which costs only some more pairs of stores in use at once.

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel/internal/site"
)

const (
	// groupStores is the least size of a group. A site with fewer than twice as many stores is one group.
	groupStores = 12
	// segmentsPerTurn is the length of a turn, in the time for which a segment stays open. Longer turns would keep
	// hardly fewer pairs in use, and the repair of a stretch of the backlog would have fewer stores to read from.
	segmentsPerTurn = 2
	// A small buffer can fill much within one segment. So a group is asked again once the fill of a store in use has
	// changed by resurveyFill, but no sooner than resurveyGap.
	resurveyFill, resurveyGap = 0.01, 100 * time.Millisecond
	// answerLasts is how long an answer is used beyond the time at which the next one is due.
	answerLasts = 2 * time.Second
)

// survey is the stores that a writer has lately asked for their room.
type survey struct {
	turn     uint64
	group    []*storeState // with each rack's stores together
	sample   []*storeState // this group and the one before, which stands in until the answers have come
	askedAt  time.Duration
	fillThen float64 // fillInUse at that time
}

// shuffled returns the stores in an order that depends only on the turn, with each rack's stores together.
func shuffled(list []*storeState, turn uint64) []*storeState {
	draw := func(kind uint64, number int) uint64 {
		var source rand.PCG
		source.Seed(2*turn+kind, uint64(number))
		return source.Uint64()
	}
	return slices.SortedFunc(slices.Values(list), func(a, b *storeState) int {
		if a.Rack != b.Rack {
			return cmp.Compare(draw(0, a.Rack), draw(0, b.Rack))
		}
		return cmp.Compare(draw(1, a.Index), draw(1, b.Index))
	})
}

// groupCount is the number of groups. There are never so many that one would lie wholly in the largest rack.
func groupCount(list []*storeState) int {
	inRack := map[int]int{-1: 0}
	for _, state := range list {
		inRack[state.Rack]++
	}
	return max(min(len(list)/groupStores, len(list)-slices.Max(slices.Collect(maps.Values(inRack)))), 1)
}

// surveyNewGroup picks the group from which the next pair will come, and asks its stores for their room.
func (m *Machine) surveyNewGroup(now time.Duration) {
	s, before := &m.survey, m.survey.group
	s.turn, s.group = uint64((m.WallOffset+now)/(segmentsPerTurn*m.sealAfter)), nil
	dealt, groups := shuffled(m.stores.list, s.turn), groupCount(m.stores.list)
	for i := m.random.IntN(groups); i < len(dealt); i += groups {
		s.group = append(s.group, dealt[i])
	}
	before = slices.DeleteFunc(before, func(state *storeState) bool { return slices.Contains(s.group, state) || !m.stores.listed(state.Store) })
	s.sample = append(before, s.group...)
	m.askGroup(now)
}

func (m *Machine) askGroup(now time.Duration) {
	m.survey.askedAt, m.survey.fillThen = now, m.fillInUse()
	for _, state := range m.survey.group {
		m.actions = append(m.actions, Action{Verb: Ask, Store: state.Index})
	}
}

// Group returns the indexes of the stores from which the next pair will come.
func (m *Machine) Group() (stores []int) {
	for _, state := range m.survey.group {
		stores = append(stores, state.Index)
	}
	return stores
}

// resurvey asks the group again if its answers are out of date, as they are after a pause in the beam.
func (m *Machine) resurvey(now time.Duration) {
	age := now - m.survey.askedAt
	changed := math.Abs(m.fillInUse()-m.survey.fillThen) >= resurveyFill
	if len(m.parcels) > 0 && (age >= m.surveyPeriod() || age >= resurveyGap && changed) {
		m.askGroup(now)
	}
}

// surveyPeriod is the longest time between two surveys under beam. A move normally brings one sooner.
func (m *Machine) surveyPeriod() time.Duration { return m.sealAfter * 5 / 4 }

// Surveyed reports a store's answer to Ask: its room, and the size of its buffer.
func (m *Machine) Surveyed(now time.Duration, store int, room Room, bufferBytes int64) {
	if state := m.stores.byIndex[store]; state != nil {
		state.room, state.bufferBytes, state.heardAt = room, bufferBytes, now
	}
}

// answering reports whether a store has answered one of the last surveys.
func (m *Machine) answering(state *storeState) bool {
	return state.bufferBytes > 0 && m.survey.askedAt-state.heardAt < m.surveyPeriod()+answerLasts
}

// fillInUse is the fill of the fuller store of the current pair, or of the last one.
func (m *Machine) fillInUse() float64 {
	if a, b := m.inUse[0], m.inUse[1]; a != nil {
		return max(a.room.Fill, b.room.Fill)
	}
	return 0
}

// sampleRoom adds up the buffers of the sample's stores that answer, and what is free of them. It counts only the room
// that writes to two racks can use.
func (m *Machine) sampleRoom() (all, free float64) {
	allByRack, freeByRack := site.RackRoom{}, site.RackRoom{}
	for _, state := range m.survey.sample {
		if m.answering(state) {
			allByRack[state.Rack] += float64(state.bufferBytes)
			freeByRack[state.Rack] += float64(state.bufferBytes) * (1 - state.room.Fill)
		}
	}
	return allByRack.Usable(), freeByRack.Usable()
}

// PackFromFill is how full the buffer must be for builders to pack the events that they park. A backlog is then building up.
const PackFromFill = 0.1

// Fill estimates how full the site's buffer is, from 0 to 1. It is 1 once a parcel has searched in vain for room.
func (m *Machine) Fill() float64 {
	switch all, free := m.sampleRoom(); {
	case m.heldFor >= MinPatience:
		return 1
	case all == 0:
		return m.fillInUse()
	default:
		return min(max(1-free/all, 0), 1)
	}
}

// BufferBytes estimates how many bytes of parked events the site's buffer can hold, counting one copy of each. It is 0
// until stores in two racks have answered.
func (m *Machine) BufferBytes() int64 {
	all, _ := m.sampleRoom()
	return int64(all / 2 * float64(len(m.stores.list)) / float64(max(len(m.survey.sample), 1)))
}
