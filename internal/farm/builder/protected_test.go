package builder

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

func TestOnlyEventsThatAPrescaleCouldDropAreLeftOutOfTheProtectedBytes(t *testing.T) {
	m := &menu.Menu{Streams: []menu.Stream{{Protected: true}, {}}, Lines: []menu.Line{{Streams: []int{1}}, {Streams: []int{0, 1}}}}
	// The events pass the low-priority line, both lines, and none. The last could be parked for quarantine.
	outcomes := []parcel.Outcome{{Passed: parcel.SetOf(0)}, {Passed: parcel.SetOf(0, 1)}, {}}
	parked := []parcel.Stored{{ID: 70, Data: make([]byte, 1)}, {ID: 71, Data: make([]byte, 20)}, {ID: 72, Data: make([]byte, 300)}}
	for stored, want := range map[int]int{400: 320, 107: 106} { // as they are with their records' heads, and packed to a third
		if got := protectedBytes(m, parked, 70, outcomes, stored); got != want {
			t.Errorf("of a parcel of %d bytes, %d count as protected", stored, got)
		}
	}
}
