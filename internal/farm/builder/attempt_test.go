package builder

import (
	"math"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/readout/dispatch"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/storeclient"
	"valmont.example/kestrel/internal/store/storetest"
)

// The dispatcher gives no twin to a slice that is reported to be in stage one.
func TestASliceThatWaitsForRoomInTheWriterIsNotSaidToBeInStageOne(t *testing.T) {
	stores := storeclient.New(storeclient.Config{})
	defer stores.Close()
	s := &shift{Builder: &Builder{writer: stores.NewWriter(time.Second)}, offered: math.MaxInt}
	defer s.writer.Close()
	data := make([]byte, event.MaxEventBytes)
	parking := func(events uint64) *parcel.Parcel {
		p := &parcel.Parcel{Sheet: parcel.Sheet{Run: 1}}
		p.Sheet.Add(parcel.Verdict{Range: ids.Range{End: events}, Outcome: parcel.Outcome{Reason: parcel.Unjudged}, Held: true})
		for id := range events {
			p.Events = append(p.Events, parcel.Stored{ID: id, Data: data})
		}
		return p
	}
	s.write(&attempt{}, parking(storeclient.MaxQueuedBytes/event.MaxEventBytes))
	blocked := &attempt{stage: judging}
	go s.write(blocked, parking(1))
	for at, deadline := judging, time.Now().Add(time.Minute); at == judging; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the slice stays in stage one while no store answers")
		}
		s.mu.Lock()
		at = blocked.stage
		s.mu.Unlock()
	}
}

// Stage one has a deadline only while what it leaves may be parked unjudged.
func TestNothingIsParkedUnjudgedOnceTheBufferIsHalfFull(t *testing.T) {
	stores := storetest.Start(t, 2, func(c *store.Config) { c.BufferBytes = 1 << 20 })
	s := &shift{Builder: &Builder{writer: stores.Client().NewWriter(time.Hour), timing: dispatch.TimingFor(1, 2*time.Second)}}
	defer s.writer.Close()
	for n := uint64(0); s.writer.Fill() < 0.6; n++ {
		if err := <-s.writer.Write(segmenttest.Parcel(n, 1, 30_000)); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := s.inTime(t.Context(), &attempt{collided: time.Now()})
		_, parks := ctx.Deadline()
		cancel()
		if fill := s.writer.Fill(); parks != (fill < 0.5) {
			t.Errorf("with the buffer %.0f%% full, parking unjudged is %v", 100*fill, parks)
		}
	}
}
