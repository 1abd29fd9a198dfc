package pagefile

import (
	"os"
	"reflect"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
)

func TestTheGoldenRollStillProvesItsSegments(t *testing.T) {
	const golden = "testdata/v1.roll"
	winners := []Winner{{Name: 1, WonSum: 2}, {Name: 1 << 63, WonSum: 4}}
	want := Roll{Whole: Prints{Own: PrintsOf(nil, winners).Own}, Names: []segment.ID{{Kind: segment.Archive, Name: 5, Bytes: 6}}, Partial: [][]byte{[]byte("a record")}}
	if *update {
		if err := os.WriteFile(golden, want.Encode(), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(golden)
	if err != nil || !slices.Equal(want.Encode(), stored) {
		t.Errorf("a roll's encoding has changed, which needs a new site version; or %v", err)
	}
	got, err := DecodeRoll(stored)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("it is read as %+v, %v", got, err)
	}
	if proved := got.Whole.Proved(append([]Winner{{Name: 1, WonSum: 3}}, winners...)); !slices.Equal(proved, winners) {
		t.Errorf("it proves %v", proved)
	}
}
