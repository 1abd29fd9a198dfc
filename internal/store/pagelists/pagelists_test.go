package pagelists

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

var a, b, c = segment.ID{Name: 1, Bytes: 10}, segment.ID{Name: 2, Bytes: 20}, segment.ID{Name: 3, Bytes: 30}

func twoLists() (l Lists) {
	l.Apply(nodeapi.PageOrders{Lists: []nodeapi.PageList{{Page: 7, Segments: []segment.ID{a, b}}, {Page: 8, Segments: []segment.ID{c}}}})
	return l
}

func TestOnlyAPageWhoseSegmentsAreAllPresentIsConfirmed(t *testing.T) {
	l, present := twoLists(), func(id segment.ID) bool { return id != b }
	want := nodeapi.PageReport{
		Missing: []nodeapi.PageList{{Page: 7, Segments: []segment.ID{b}}, {Page: 8, Segments: []segment.ID{}}},
		Damaged: []nodeapi.PageList{{Page: 8, Segments: []segment.ID{c}}},

		WithoutRecords: []uint64{7, 8},
	}
	if report := l.Report(present, []segment.ID{c}); !reflect.DeepEqual(report, want) {
		t.Errorf("the report is %+v", report)
	}
	leftOut, unconfirmed := l.Confirm(nodeapi.PackPageNames([]uint64{1 << 50, 8, 7}), present)
	if !maps.Equal(leftOut, map[segment.ID]bool{c: true}) || !slices.Equal(unconfirmed, []uint64{1 << 50, 7}) {
		t.Errorf("the inventory leaves out %v, and cannot confirm %v", leftOut, unconfirmed)
	}
	if leftOut, _ := l.Confirm(nil, present); len(leftOut) > 0 {
		t.Errorf("once their page has been loaded, the inventory still leaves out %v", leftOut)
	}
}

func TestTheFileIsTrustedOnlyIfItIsIntactAndOfThisStore(t *testing.T) {
	l := twoLists()
	file := l.Encode(5)
	if !bytes.HasPrefix(file, []byte("KQ\x01\x0c\x05\x02\x07\x02\x01\x0a\x02\x14\x08\x01\x03\x1e")) {
		t.Errorf("the format has changed to %q", file)
	}
	if back, err := Decode(slices.Concat(file, make([]byte, 9)), 5); err != nil || !reflect.DeepEqual(back.byPage, l.byPage) {
		t.Errorf("it reads as %v, %v", back, err)
	}
	if _, err := Decode(file, 6); err == nil {
		t.Error("another store accepts the file")
	}
	for at := range file {
		damaged := slices.Clone(file)
		damaged[at]++
		if _, err := Decode(damaged, 5); err == nil {
			t.Errorf("damage at byte %d is not noticed", at)
		}
	}
}

func TestRecordsOutlastARestartAMissingSegmentAndTheirPage(t *testing.T) {
	l, list := twoLists(), nodeapi.PageList{Page: 7, Segments: []segment.ID{a, b}, Records: [][]byte{{1}, {2, 3}}}
	withoutRecords := l.Encode(5)
	l.Apply(nodeapi.PageOrders{Lists: []nodeapi.PageList{list}})
	file := l.Encode(5)
	if !bytes.HasPrefix(file, withoutRecords) {
		t.Error("the previous program cannot read the file")
	}
	back, err := Decode(slices.Concat(file, make([]byte, 9)), 5)
	present := func(id segment.ID) bool { return id != b }
	back.Confirm(nodeapi.PackPageNames([]uint64{7}), present)
	if back.Confirm(nil, present, 7); err != nil || !reflect.DeepEqual(back.Recall(7), list) {
		t.Errorf("the store gives back %+v, %v", back.Recall(7), err)
	}
	for at := len(withoutRecords); at < len(file); at++ {
		damaged := slices.Clone(file)
		damaged[at]++
		if back, _ := Decode(damaged, 5); len(back.Recall(7).Segments) > 0 {
			t.Errorf("damage at byte %d is not noticed", at)
		}
	}
}
