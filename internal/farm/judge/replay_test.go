package judge

import (
	"context"
	"errors"
	"sync"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestReplayIsolatesAndKeepsOrder(t *testing.T) {
	t.Parallel()
	m, events := menutest.Parse(t, menutest.Text), nearThreshold(300)
	for i := range 100 {
		events[i].Padding = 60000 + i // fills trays by size
	}
	events[33].Fault, events[200].Fault = menutest.Exit, menutest.Panic
	want := expected(m, events)
	var stored []parcel.Stored
	for id, e := range events {
		stored = append(stored, parcel.Stored{ID: uint64(id), Data: e.Bytes(testRun, uint64(id))})
	}
	want[33].Reason = parcel.Debug
	// Field report 4: one board poses as another. No algorithm may see that.
	stored[40].Data = event.AppendFragment(event.AppendFragment(nil, 0, testRun, 40, 0, nil), 0, testRun, 40, 0, []byte{byte(menutest.Exit)})
	want[40] = parcel.Outcome{Reason: parcel.Incomplete}

	r, err := NewReplayer(menutest.Boards, 2)
	if err != nil {
		t.Fatal(err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	results := make([][]parcel.Outcome, 6)
	var callers sync.WaitGroup
	for i := range results {
		callers.Go(func() {
			if _, err := r.Replay(ended, m, 1, testRun, stored); !errors.Is(err, context.Canceled) {
				t.Errorf("a cancelled replay gave %v", err)
			}
			var err error
			if results[i], err = r.Replay(t.Context(), m, 1, testRun, stored); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	if err := r.Close(); err != nil {
		t.Error(err)
	}
	for _, got := range results {
		checkOutcomes(t, got, want)
	}
}
