package dispatch

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

func TestAShortFarmBuildsAFewOfTheNewestEventsOnlyWhenItIsToLookAhead(t *testing.T) {
	for _, look := range []bool{false, true} {
		m := newRig(small(4, 1, 0.2, 0).with(func(sh *shape) { sh.nominal = 1000 }))
		m.run(time.Second)
		before := m.idAt(m.now - ms)
		m.LookAhead = look
		m.run(time.Second)
		built := m.Released().Within(ids.Range{First: before + 400, End: m.idAt(m.now - ms)}).Len()
		if built > 0 != look || built > 32 {
			t.Errorf("looking ahead: %v, %d of the newest events are built", look, built)
		}
	}
}
