package parcel_test

import (
	"reflect"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

func TestAnIncompleteEventIsKeptIfItWouldHaveBeenSaved(t *testing.T) {
	one := parcel.SetOf(1)
	for reason, kept := range map[parcel.Reason]bool{parcel.Saved: true, parcel.Debug: true, parcel.Stage2: false, parcel.Prescaled: false} {
		v := parcel.Verdict{Range: ids.One(0), Outcome: parcel.Outcome{Reason: reason, Passed: one, Streams: one}, Boards: []uint16{7}}
		v.Finish()
		c := (&parcel.Sheet{Verdicts: []parcel.Verdict{v}}).Counts()
		if v.Reason != parcel.Incomplete || v.Held != kept || (c.Quarantined != nil) != kept || c.Saved+c.Stage1Passed > 0 || c.Prescaled != nil {
			t.Errorf("%v became %+v, counted as %+v", reason, v, c)
		}
	}
}

func TestSamplesTakeNoMoreBytesThanTheSavedEvents(t *testing.T) {
	var s parcel.Sheet
	s.Add(parcel.Verdict{Range: ids.Range{End: 10}, Outcome: parcel.Outcome{Reason: parcel.Incomplete}, Boards: []uint16{7}})
	s.Add(parcel.Verdict{Range: ids.One(10), Outcome: parcel.Outcome{Reason: parcel.Incomplete, Fired: parcel.SetOf(0)}, Boards: []uint16{7}, Held: true})
	sizes := map[uint64]int{1: 60, 3: 60, 4: 30, 9: 30, 10: 500, 11: 100}
	bytes := func(id uint64) int { return sizes[id] }
	if none := s.WithSamples(bytes); !reflect.DeepEqual(none, s) {
		t.Errorf("with nothing saved, it holds %v", none.Held())
	}
	s.Add(parcel.Verdict{Range: ids.One(11), Outcome: parcel.Outcome{Reason: parcel.Saved}, Held: true})
	some := s.WithSamples(bytes)
	if want := ids.Of(ids.One(1), ids.One(4), ids.Range{First: 10, End: 12}); !reflect.DeepEqual(some.Held(), want) || !reflect.DeepEqual(some.Counts(), s.Counts()) {
		t.Errorf("it holds %v, and counts %+v", some.Held(), some.Counts())
	}
}
