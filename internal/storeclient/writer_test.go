package storeclient

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/segment/segmenttest"
)

func TestQueueIsBoundedButVerdictsNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := New(Config{}).NewWriter(time.Second) // no store, so nothing is confirmed
		large := segmenttest.Parcel(0, 1, 0)
		large.Events[0].Data = make([]byte, MaxQueuedBytes/4-1000)
		taken := make(chan (<-chan error), 6)
		go func() {
			defer close(taken)
			for range 5 {
				taken <- w.Write(large)
			}
		}()
		synctest.Wait()
		if taken <- w.Write(segmenttest.Parcel(1, 0, 0)); len(taken) != 5 {
			t.Errorf("%d parcels were taken, not four large ones and the verdicts", len(taken))
		}
		w.Close()
		for done := range taken {
			if err := <-done; !errors.Is(err, ErrClosed) {
				t.Errorf("after Close a parcel got %v", err)
			}
		}
	})
}
