package builder

import (
	"math"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/ids"
	"valmont.example/kestrel/internal/parcel"
	"valmont.example/kestrel/internal/storeclient"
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
