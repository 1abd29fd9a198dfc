package judge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestReplayIsolatesAndKeepsOrder(t *testing.T) {
	t.Parallel()
	m, events := menutest.Parse(t, menutest.Text+menutest.FragileLine), nearThreshold(300)
	for i := range 100 {
		events[i].Padding = 60000 + i // fills chunks by size
	}
	events[33].Fault, events[200].Fault = menutest.Exit, menutest.Panic
	events[34] = toy{Pt: []float64{30}, Fault: menutest.Exit, InFragile: true}
	events[35] = toy{Pt: []float64{30}, Fault: menutest.Spin, InStageTwo: true}
	events[40], events[41] = toy{Pt: []float64{30}}, toy{Pt: []float64{30}}
	want := expected(m, events)
	var cases []Case
	for id, e := range events {
		stored := parcel.Stored{ID: uint64(id), Data: e.Bytes(testRun, uint64(id))}
		cases = append(cases, Case{Stored: stored, Fill: testRun, Menu: m, Setting: testSetting, Boards: menutest.Boards})
	}
	const hard = menutest.Hard
	want[33] = parcel.Outcome{Reason: parcel.Debug, Failed: hard.Union(menutest.Soft)}
	want[34] = parcel.Outcome{Reason: parcel.Debug, Passed: hard, Fired: hard, Streams: menutest.Physics, Failed: menutest.Fragile}
	want[35] = parcel.Outcome{Reason: parcel.Debug, TimedOut: true, Passed: hard, Failed: hard}
	// One board poses as another, and no algorithm may see either. The next event has that board masked.
	cases[40].Data = event.AppendFragment(cases[40].Data, 0, testRun, 40, 0, nil)
	cases[41].Setting.Masked = parcel.SetOf(0)
	want[40], want[41] = parcel.Outcome{Reason: parcel.Stage1}, parcel.Outcome{Reason: parcel.Stage1}

	r, err := NewReplayer(nil, 2)
	if err != nil {
		t.Fatal(err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	results := make([][]parcel.Verdict, 2)
	var callers sync.WaitGroup
	for i := range results {
		callers.Go(func() {
			if _, err := r.Replay(ended, cases); !errors.Is(err, context.Canceled) {
				t.Errorf("a cancelled replay gave %v", err)
			}
			var err error
			if results[i], err = r.Replay(t.Context(), cases); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	if err := r.Close(); err != nil {
		t.Error(err)
	}
	for _, verdicts := range results {
		var got []parcel.Outcome
		for id, v := range verdicts {
			if got = append(got, v.Outcome); id == 40 != slices.Equal(v.Boards, []uint16{0}) {
				t.Errorf("event %d lacks boards %v", id, v.Boards)
			}
		}
		checkOutcomes(t, got, want)
	}
}
