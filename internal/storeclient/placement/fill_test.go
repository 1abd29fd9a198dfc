package placement

import (
	"math"
	"testing"
)

func TestFillIsThatOfTheRacksThatAWriteNeeds(t *testing.T) {
	for _, c := range []struct {
		racks []int      // of the stores
		fills [2]float64 // of racks 0 and 1; any other is like the fuller
		want  float64
	}{
		{[]int{0, 1, 2}, [2]float64{0.5, 0.5}, 0.5},
		{[]int{0, 1, 2}, [2]float64{0.6, 0.3}, 0.5},
		{[]int{0, 1, 0}, [2]float64{0.45, 0.9}, 0.9},
		{[]int{0, 1, 0, 0, 0}, [2]float64{0.7, 0.1}, 0.1}, // rack 0 still has more room than rack 1 can match
		{[]int{0, 1}, [2]float64{0.2, 0.7}, 0.7},
	} {
		m := New(500*ms, [32]byte{})
		var list []Store
		for i, rack := range c.racks {
			list = append(list, Store{i, rack})
		}
		m.SetStores(0, list)
		for now := ms; now < 400*ms && m.Fill() == 0; now += ms {
			for _, a := range append([]Action(nil), m.Take()...) {
				if a.Verb == Ask {
					fill := append(c.fills[:], max(c.fills[0], c.fills[1]))[c.racks[a.Store]]
					m.Surveyed(now, a.Store, Room{Fill: fill, Bytes: 1 << 20}, 1<<30)
				}
				if a.Verb == Open && a.Store < 2 {
					m.Acked(now, a.Leg, 0, Room{Fill: c.fills[a.Store], Bytes: 1 << 20})
				}
			}
			m.Tick(now)
		}
		if got := m.Fill(); math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%+v: the fill is %v", c, got)
		}
	}
}
