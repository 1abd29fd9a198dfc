package archive_test

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
)

func TestALargeBlockIsListedWithoutSeams(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	b := c.Block(0)
	b.End = b.First + 10*parcel.StretchIDs
	type row struct {
		ids.Range
		reason string
		level  int
	}
	// Two segments take turns at the verdicts, and now and then cut one in half. Some IDs have none, and some another level.
	var want []row
	var sheets [2][2]parcel.Parcel
	for id, n := b.First, 0; id < b.End; n++ {
		v := parcel.Verdict{Range: ids.Range{First: id, End: min(id+[]uint64{1, 30, 7, 50_000, 1}[n%5], b.End)}}
		v.Reason, id = []parcel.Reason{parcel.Stage1, parcel.Stage2}[n%2], v.End
		if n%7 == 3 {
			want = append(want, row{v.Range, "in_flight", b.Level})
			continue
		}
		level, first, second := n/9%2, v, v
		first.End, second.First = v.First+v.Len()/2, v.First+v.Len()/2
		sheets[0][level].Sheet.Add(first)
		sheets[1][level].Sheet.Add(second)
		want = append(want, row{v.Range, v.Reason.String(), level})
	}
	for i := range 4 {
		s := &sheets[i/2][i%2].Sheet
		s.Fill, s.Menu, s.Level = b.Fill, b.Menu, i%2
	}
	c.Set(b)
	c.Reopen(0, c.Put(t, segment.Result, sheets[0][:]...), c.Put(t, segment.Result, sheets[1][:]...))
	listed, err := archivetest.Decisions(t.Context(), c.Reader, c.Block(0))
	var got []row
	for _, d := range listed {
		got = append(got, row{ids.Range{First: d.First, End: d.Last + 1}, d.Reason, d.Level})
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("listed %v, %v\nwant %v", got, err, want)
	}
}
