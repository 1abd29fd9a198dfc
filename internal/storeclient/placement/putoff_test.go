package placement

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAWriterWithAParcelReplacesABrokenPairAtOnceOnALargeFarm(t *testing.T) {
	const sealAfter = 16 * time.Second
	isOpen := func(a Action) bool { return a.Verb == Open }
	for name, then := range map[string]func(*Machine){
		"a parcel came": func(m *Machine) { m.Add(0, 1, true) },
		"time passed":   func(m *Machine) { m.Tick(sealAfter / 2) },
	} {
		m := New(sealAfter, [32]byte{})
		m.SetStores(0, []Store{{0, 0}, {1, 1}, {2, 2}})
		var leg Leg
		for _, a := range slices.Clone(m.Take()) {
			if isOpen(a) {
				leg = a.Leg
				m.Acked(0, leg, 0, Room{Bytes: 1 << 30})
			}
		}
		if m.Broke(0, leg); slices.ContainsFunc(m.Take(), isOpen) {
			t.Error("an idle writer asked for a new pair at once")
		}
		if then(m); !slices.ContainsFunc(m.Take(), isOpen) {
			t.Errorf("the writer asked for no new pair when %s", name)
		}
	}
}
