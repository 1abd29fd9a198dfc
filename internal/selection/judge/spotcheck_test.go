package judge

import (
	"context"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestSpotChecksJudgeTheirSampleAndSurviveACrash(t *testing.T) {
	t.Parallel()
	m, outcomes := menutest.Parse(t, menutest.Text), make(chan parcel.Outcome, spotQueue)
	s := NewSpotChecker(nil, 1000, func(_ Case, o parcel.Outcome) { outcomes <- o })
	var offered uint64
	for e := (toy{Fault: menutest.Exit}); len(s.next) < spotQueue; offered++ {
		if s.Offer(Case{Stored: parcel.Stored{ID: offered, Data: e.Bytes(1, offered)}, Fill: 1, Menu: m, Boards: menutest.Boards}); len(s.next) > 0 {
			e = toy{Pt: []float64{15}}
		}
	}
	if want := uint64(spotQueue * spotOneIn); offered < want/3 || offered > 3*want {
		t.Errorf("it sampled %d of %d events", spotQueue, offered)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	defer running.Wait()
	defer stop()
	for range spotQueue - 1 {
		select {
		case got := <-outcomes:
			if got != (parcel.Outcome{Reason: parcel.Parked, Passed: menutest.Hard}) {
				t.Errorf("got %+v", got)
			}
		case <-ctx.Done():
			t.Fatal("an event of the sample was never judged")
		}
	}
}
