package parcel

import (
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
)

func TestALargeFragmentThatAnEarlierReleaseCalledDamagedStaysAbsent(t *testing.T) {
	data := event.AppendFragment(event.AppendFragment(nil, 0, 1, 7, 0, nil), 1, 1, 7, 0, make([]byte, 100_000))
	for _, named := range [][]uint16{{1}, nil} {
		sheet := Sheet{Fill: 1, Verdicts: []Verdict{{Range: ids.One(7), Held: true, Boards: named}}}
		if e, _ := event.Parse(sheet.AsBuilt(Stored{ID: 7, Data: data}).Data, 1, 7, 2); !slices.Equal(e.Missing(), named) {
			t.Errorf("the verdict names %v, and the event lacks %v", named, e.Missing())
		}
	}
}
