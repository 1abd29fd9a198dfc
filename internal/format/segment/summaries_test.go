package segment_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
)

var summarised = parcel.Outcome{Reason: parcel.Summarised, Passed: "\x01", Fired: "\x01", Summaries: "\x02"}

func sealedReader(records []byte) (*segment.Reader, error) {
	b := segment.NewBuilder(segment.Archive, 1)
	if _, err := b.Feed(records); err != nil {
		return nil, err
	}
	file := slices.Concat(segment.AppendHeader(nil, segment.Archive, 1), records, b.Tail())
	return &segment.Reader{ID: b.ID(), Copies: []io.ReaderAt{bytes.NewReader(file)}}, nil
}

func TestSummariesAreReadBackWithTheirEvents(t *testing.T) {
	p := parcel.Parcel{Events: []parcel.Stored{
		{ID: 1, Summary: []byte("tables")}, {ID: 2, Summary: []byte("more"), Data: []byte("a board")},
		{ID: 3, Summary: []byte("x"), Data: []byte("every board")}, {ID: 4, Data: []byte("no summary")},
	}}
	p.Sheet.Add(parcel.Verdict{Range: ids.Range{First: 1, End: 3}, Outcome: summarised, Held: true})
	p.Sheet.Add(parcel.Verdict{Range: ids.One(3), Outcome: parcel.Outcome{Reason: parcel.Saved, Streams: "\x01", Summaries: "\x02"}, Held: true})
	p.Sheet.Add(parcel.Verdict{Range: ids.One(4), Outcome: parcel.Outcome{Reason: parcel.Saved, Streams: "\x01"}, Held: true})
	records := segment.AppendParcel(nil, &p)
	if want := len(records) - segment.HeadBytes - len(p.Sheet.Append(nil)); segment.EventBytes(&p) != want {
		t.Errorf("EventBytes gives %d, and the records take %d", segment.EventBytes(&p), want)
	}
	if golden, err := os.ReadFile("testdata/summaries.parcel"); err != nil || !bytes.Equal(records, golden) {
		t.Errorf("the encoding of records or sheets has changed, which needs a new format version; or %v", err)
	}
	r, err := sealedReader(records)
	if err != nil {
		t.Fatal(err)
	}
	var got []parcel.Stored
	err = r.Scan(nil, func(_ ids.Fill, e parcel.Stored) error {
		got = append(got, e.Clone())
		return nil
	})
	same := func(a, b parcel.Stored) bool {
		return a.ID == b.ID && bytes.Equal(a.Data, b.Data) && bytes.Equal(a.Summary, b.Summary)
	}
	if err = errors.Join(err, r.Verify()); err != nil || !slices.EqualFunc(got, p.Events, same) {
		t.Errorf("read %v: %v", got, err)
	}
	sheets, err := r.Sheets(segment.Everything)
	if err != nil || !reflect.DeepEqual(sheets[0].Verdicts, p.Sheet.Verdicts) {
		t.Fatalf("read %+v: %v", sheets, err)
	}
	if c := sheets[0].Counts(); c.Rejected != 2 || c.Saved != 2 || c.Summaries != 3 || !slices.Equal(c.StreamSummaries, []uint64{0, 3}) || !slices.Equal(c.Streams, []uint64{2}) {
		t.Errorf("counted %+v", c)
	}
}

// A long name stands in for the sheets of a hundred million summaries.
func TestOnlyASegmentWithSummariesMayHaveALongTail(t *testing.T) {
	name := strings.Repeat("x", segment.MaxPayloadBytes/4)
	for _, outcome := range []parcel.Outcome{{Reason: parcel.Stage1}, summarised} {
		var records []byte
		for id := range uint64(4) {
			sheet := parcel.Sheet{Programs: []string{name}, Verdicts: []parcel.Verdict{{Range: ids.One(id), Outcome: outcome}}}
			records = segment.AppendParcel(slices.Grow(records, len(name)+100), &parcel.Parcel{Sheet: sheet})
		}
		r, err := sealedReader(records)
		if outcome != summarised {
			if !errors.Is(err, segment.ErrDamaged) {
				t.Errorf("a segment that earlier programs could not read gives %v", err)
			}
			continue
		} else if err != nil {
			t.Fatal(err)
		}
		if cursors, err := r.Cursors(ids.One(3)); len(cursors) != 1 || errors.Join(err, r.Verify()) != nil {
			t.Errorf("read %d sheets: %v, %v", len(cursors), err, r.Verify())
		}
	}
}
