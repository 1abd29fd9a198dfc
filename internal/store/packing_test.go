package store_test

import (
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/storeclient/placement"
)

// Each parcel is confirmed before the next is written, so no queue forms. The events are zeros, which pack to very little.
func TestParkedEventsArePackedOnceTheBufferIsFilling(t *testing.T) {
	const bufferBytes, boards, payloadBytes = 32 << 20, 16, 16 << 10
	c := storetest.Start(t, 2, func(c *store.Config) { c.BufferBytes = bufferBytes })
	w := c.Client().NewWriter(time.Hour)
	defer w.Close()
	for n := range uint64(bufferBytes / 2 / (boards * payloadBytes)) {
		p := segmenttest.Parcel(n, 1, 0)
		e := &p.Events[0]
		for board := range uint16(boards) {
			e.Data = event.AppendFragment(e.Data, board, uint32(p.Sheet.Fill), e.ID, 0, make([]byte, payloadBytes))
		}
		confirmed(t, w.Write(p))
	}
	if fill := w.Fill(); fill < placement.PackFromFill || fill > 0.3 {
		t.Errorf("events that would fill half of the buffer unpacked take %.0f%% of it", 100*fill)
	}
}
