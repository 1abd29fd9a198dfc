package buffer

import (
	"encoding/hex"
	"reflect"
	"testing"

	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

func TestTheBytesOfAJournalEntryOfVersion3NeverChange(t *testing.T) {
	const golden = "4b484c44" + "03000000" + "3f000000" + // the head
		"09000000" + "01000000" + "0400000000000000" + "0500000000000000" + // run, flags, next ID and beam time
		"0000000000000000" + "01000000" + "0200000000000000" + "010201" + // the boundaries, and the released IDs
		"06000000" + "07000000" + "0800000000000000" + // what the readout had been told
		"bf0afa01"
	want := checkpoint{
		marks:    eventindex.Marks{Head: Head{NextID: 4, BeamNs: 5, Started: true}, Boundaries: []uint64{2}},
		released: set(2, 3), told: &eventindex.Told{Masks: 6, Menus: 7, Until: 8},
	}
	if got := hex.EncodeToString(appendEntry(nil, 9, want, 0)); got != golden {
		t.Errorf("the bytes are %s", got)
	}
	stored, err := hex.DecodeString(golden)
	must(t, err)
	if got, rest, err := parseJournal(stored, 9); err != nil || len(rest) > 0 || !reflect.DeepEqual(got, want) {
		t.Errorf("it is read as %+v, %v", got, err)
	}
}
