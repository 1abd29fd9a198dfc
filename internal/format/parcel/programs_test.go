package parcel_test

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

func TestMergedSheetNamesEveryProgram(t *testing.T) {
	var sheets []parcel.Sheet
	for id, program := range []string{"v2/b", "v1/a", "v2/b"} {
		s := parcel.Sheet{Verdicts: []parcel.Verdict{{Range: ids.One(uint64(id))}}}
		s.JudgedBy(program)
		sheets = append(sheets, s)
	}
	merged, err := parcel.Merge(sheets)
	if err == nil {
		merged, err = parcel.DecodeSheet(merged.Append(nil))
	}
	if err != nil || !slices.Equal(merged.Programs, []string{"v1/a", "v2/b"}) || !slices.Equal(sheets[0].Programs, []string{"v2/b"}) {
		t.Errorf("got %v from %v: %v", merged.Programs, sheets[0].Programs, err)
	}
}
