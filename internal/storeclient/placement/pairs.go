package placement

// A pair is drawn on a circle. The stores of the surveyed group lie around it with each rack's stores together, and the
// length of a store's arc is the share of the writes that it is to get. The writer picks a point at random, and takes
// the stores at that point and at the opposite one. This has three effects:
//
//   - Each store gets exactly its share, so disks of any sizes fill evenly.
//   - No rack has more than half of the circle, so the two stores are in different racks.
//   - All writers draw nearly the same circle in one turn, so a store has only about two partners at a time. A block's
//     events then lie on few pairs, and the loss of any two stores damages few blocks.
//
// journal/placing-by-room.md has the measurements.

import (
	"cmp"
	"math"
	"slices"
)

const (
	// A store's weight is the size of its buffer times its free share to this power. With a power of 1 all stores
	// would become full at the same moment. A higher one also makes an empty store catch up well before that.
	eveningPower = 4
	// mostOverEven bounds a store's share, as a multiple of an even one. A disk is no faster for being empty or large.
	mostOverEven = 1.9
)

// arc is a store's place on the circle.
type arc struct {
	Store
	weight, length float64
}

// planPair draws two stores of the surveyed group that have room for the given bytes, or returns nil if there are none.
func (m *Machine) planPair(bytes int64) []Store {
	var circle []*arc
	for _, state := range m.survey.group {
		if m.answering(state) && !state.avoided && state.room.Bytes >= max(bytes, 1) {
			size := float64(state.bufferBytes)
			circle = append(circle, &arc{Store: state.Store, weight: size * math.Pow(float64(state.room.Bytes)/size, eveningPower)})
		}
	}
	if len(circle) == 0 || circle[0].Rack == circle[len(circle)-1].Rack {
		return nil
	}
	layOut(circle)
	point := m.random.Float64()
	return []Store{storeAt(circle, point), storeAt(circle, math.Mod(point+0.5, 1))}
}

// layOut sets the lengths of the arcs, which add up to 1.
func layOut(circle []*arc) {
	longest := mostOverEven / float64(len(circle))
	divide(circle, 1, longest)
	ofRack := map[int]float64{}
	for _, a := range circle {
		if ofRack[a.Rack] += a.length; ofRack[a.Rack] > 0.5 { // this rack gets one copy of everything
			divide(slices.DeleteFunc(slices.Clone(circle), func(o *arc) bool { return o.Rack != a.Rack }), 0.5, longest)
			divide(slices.DeleteFunc(slices.Clone(circle), func(o *arc) bool { return o.Rack == a.Rack }), 0.5, longest)
			return
		}
	}
}

// divide shares a length out among arcs by their weights. No arc gets more than longest, unless all of them must.
func divide(arcs []*arc, length, longest float64) {
	longest = max(longest, length/float64(len(arcs)))
	heaviestFirst := slices.SortedStableFunc(slices.Values(arcs), func(a, b *arc) int { return cmp.Compare(b.weight, a.weight) })
	for i, a := range heaviestFirst {
		var weightLeft float64
		for _, other := range heaviestFirst[i:] {
			weightLeft += other.weight
		}
		a.length = min(length*a.weight/weightLeft, longest)
		length -= a.length
	}
}

func storeAt(circle []*arc, point float64) Store {
	for _, a := range circle {
		if point -= a.length; point < 0 {
			return a.Store
		}
	}
	return circle[len(circle)-1].Store // the lengths were rounded down
}
