package builder

import (
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// protectedBytes is the room that the buffer needs for the parked events that no prescale could have dropped. outcomes
// begins with the event first, and the whole parcel takes storedBytes. All of its events are taken to pack equally well.
func protectedBytes(m *menu.Menu, parked []parcel.Stored, first uint64, outcomes []parcel.Outcome, storedBytes int) int {
	var all, bytes int
	for _, e := range parked {
		if all += len(e.Data); !onlyLowPriority(m, outcomes[e.ID-first].Passed) {
			bytes += len(e.Data)
		}
	}
	return bytes * min(storedBytes, all) / max(all, 1)
}

// onlyLowPriority reports whether an event passed some lines, and none of them feeds a protected stream.
func onlyLowPriority(m *menu.Menu, passed parcel.Set) bool {
	for line := range passed.All() {
		for _, stream := range m.Lines[line].Streams {
			if m.Streams[stream].Protected {
				return false
			}
		}
	}
	return !passed.Empty()
}
