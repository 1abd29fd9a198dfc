package tally

import (
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAPayloadThatNeverChangesIsCountedWhateverItsFragmentsTail(t *testing.T) {
	var c Contents
	metrics := telemetry.NewSet()
	for id := range uint64(10) {
		var data []byte
		for board, payload := range [][]byte{{byte(id)}, nil, make([]byte, 64)} {
			data = event.AppendFragment(data, uint16(board), 1, id, int64(id), payload)
		}
		e, _ := event.Parse(data, 1, id, 4)
		for range 2 { // the second comes too soon
			c.Sample(metrics, time.Unix(int64(id), 0), &parcel.Sheet{Fill: 1}, e.Data, e.Offsets, 4)
		}
	}
	want := map[string]telemetry.Tally{model.TallySamples: {0, 10}, model.TallyUnchanged: {1, 9, 2, 9}, model.TallyUnseen: {0, 1, 1, 1, 2, 1, 3, 10}}
	if got := metrics.Report().Tallies; !reflect.DeepEqual(got, want) {
		t.Errorf("the tallies are %v", got)
	}
}
