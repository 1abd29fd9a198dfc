package builder

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
)

func TestOnlyBoardsThatEveryEventHasAreSampled(t *testing.T) {
	setting := parcel.Setting{Masked: parcel.SetOf(1), FetchedLast: parcel.SetOf(2)}
	if fair := fairBoards(setting, "", 5); fair != parcel.SetOf(0, 3, 4) {
		t.Errorf("boards %v are sampled", fair)
	}
	if fair := fairBoards(setting, parcel.SetOf(1, 2, 3), 5); fair != parcel.SetOf(3) {
		t.Errorf("in two steps, boards %v are sampled", fair)
	}
}
