package judge

import (
	"bytes"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestAPipelineHoldsNoSummaryThatItsCallerKeeps(t *testing.T) {
	t.Parallel()
	m, events := menutest.Parse(t, menutest.Keeping("keep: {tables: toy_sum}")+menutest.FragileLine), nearThreshold(100)
	events[34] = toy{Pt: []float64{30}, Fault: menutest.Exit, InFragile: true} // gets its summary only when it is judged alone
	var cases []Case
	for id, e := range events {
		stored := parcel.Stored{ID: uint64(id), Data: e.Bytes(testRun, uint64(id))}
		cases = append(cases, Case{Stored: stored, Fill: testRun, Menu: m, Setting: testSetting, Boards: menutest.Boards})
	}
	r, err := NewReplayer(nil, 2)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := r.Close(); err != nil {
			t.Error(err)
		}
	})
	want, err := r.JudgeAll(t.Context(), cases)
	if err != nil || want[34].Summary == nil {
		t.Fatalf("the event that is judged alone has no summary: %v", err)
	}
	kept := make([][]byte, len(cases))
	for i := range cases {
		cases[i].KeepSummary = func(summary []byte) { kept[i] = summary }
	}
	got, err := r.JudgeAll(t.Context(), cases)
	if err != nil {
		t.Fatal(err)
	}
	for i := range got {
		if got[i].Summary != nil || !bytes.Equal(kept[i], want[i].Summary) {
			t.Errorf("of event %d the pipeline held %x and handed over %x; want %x handed over", i, got[i].Summary, kept[i], want[i].Summary)
		}
	}
}
