package builder

import (
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
)

func TestTheFirstStepShowsMaskedBoardsAsAbsentAndIgnoresTheirClocks(t *testing.T) {
	assign := early
	assign.Setting.Masked = parcel.SetOf(1, 6) // the first step fetches board 6, and not board 1
	d := &driver{start: parcel.SetOf(5, 7), spoil: func(id uint64, board int, fragment []byte) []byte {
		if board == 6 {
			return event.AppendFragment(nil, 6, 1, id, 99, []byte("the hits"))
		}
		return fragment
	}}
	d.run(assign)
	if partly := d.Parcel.Sheet.Counts().PartlyBuilt; partly != 8 || !slices.Equal(d.judgedWhole, []uint64{3, 4}) {
		t.Errorf("%d events were partly built and %v judged whole; want 8, and events 3 and 4", partly, d.judgedWhole)
	}
	if first := eventOf(&d.Job, 0); first.Offsets[1] != event.Absent || first.Offsets[6] != event.Absent {
		t.Errorf("the lines saw the offsets %v", first.Offsets)
	}
}
