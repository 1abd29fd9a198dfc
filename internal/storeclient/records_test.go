package storeclient

import (
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
)

// A builder with large slices has its last parcel confirmed before it writes the next, however busy the disks are.
func TestALargeParcelIsPackedThoughNothingIsQueued(t *testing.T) {
	for payloadBytes, wantPacked := range map[int]bool{packFromBytes / 2: false, packFromBytes: true} {
		p := segmenttest.Parcel(0, 1, 0)
		e := &p.Events[0]
		e.Data = event.AppendFragment(nil, 0, uint32(p.Sheet.Fill), e.ID, 0, make([]byte, payloadBytes))
		if size := len(encode(p, false).bytes); size < payloadBytes != wantPacked {
			t.Errorf("an event of %d zeros takes %d bytes", payloadBytes, size)
		}
	}
}
