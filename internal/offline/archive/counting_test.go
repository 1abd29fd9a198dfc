package archive

import (
	"maps"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAnEventThatAResultLeavesParkedIsSeenOnceUntilItIsDecided(t *testing.T) {
	sheet := func(first uint64, reasons ...parcel.Reason) []parcel.Sheet {
		s := parcel.Sheet{Fill: 1}
		for i, reason := range reasons {
			s.Verdicts = append(s.Verdicts, parcel.Verdict{Range: ids.One(first + uint64(i)), Outcome: parcel.Outcome{Reason: reason}})
		}
		return []parcel.Sheet{s}
	}
	b := model.Block{Fill: 1, Sources: []model.Source{{Segment: segment.ID{Kind: segment.Result, Name: 1}}, {Segment: segment.ID{Kind: segment.Result, Name: 2}}}}
	sheets := [][]parcel.Sheet{sheet(0, parcel.Stage2, parcel.Parked, parcel.Parked), sheet(1, parcel.Stage2, parcel.Parked)}
	keepCounting(b, sheets)
	type seen struct {
		source int
		id     uint64
	}
	got := map[seen]parcel.Reason{}
	for i := range sheets {
		for _, s := range sheets[i] {
			for _, v := range s.Verdicts {
				got[seen{i, v.First}] = v.Reason
			}
		}
	}
	if want := (map[seen]parcel.Reason{{0, 0}: parcel.Stage2, {1, 1}: parcel.Stage2, {1, 2}: parcel.Parked}); !maps.Equal(got, want) {
		t.Errorf("the verdicts are %v, want %v", got, want)
	}
}
