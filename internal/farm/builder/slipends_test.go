package builder

import (
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
)

// The slip began in an earlier slice. The boards are put in step again just before this slice's last event.
func TestNoEventIsRejectedInTheSliceInWhichASlipEnds(t *testing.T) {
	d := (&driver{spoil: func(id uint64, board int, fragment []byte) []byte {
		if id < sliceEvents-1 && id != 3 && id != 4 && (board == 0 || board == 7) { // the driver's stage one wants 3 and 4 whole
			return event.AppendFragment(nil, uint16(board), 1, id, 8, []byte("the hits"))
		}
		return fragment
	}}).run(early)
	if !d.Result.Incomplete.Covers(ids.Range{End: 3}) {
		t.Errorf("only %v are incomplete", d.Result.Incomplete)
	}
}

func TestASlipWithinOneSliceIsNotSeen(t *testing.T) {
	d := (&driver{spoil: func(id uint64, board int, fragment []byte) []byte {
		if id == 6 && (board == 0 || board == 7) {
			return event.AppendFragment(nil, uint16(board), 1, id, 8, []byte("the hits"))
		}
		return fragment
	}}).run(early)
	openbug.Limit(t, !d.Result.Incomplete.Has(6), "an event is rejected on another collision's fragments")
}
