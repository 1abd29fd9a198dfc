package tally

import (
	"maps"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestEachStreamCountsTheBytesThatItKeeps(t *testing.T) {
	m := &menu.Menu{Streams: []menu.Stream{
		{Name: "whole"}, {Name: "tables", Keep: &menu.Keep{Tables: parcel.SetOf(0)}}, {Name: "boards", Keep: &menu.Keep{Boards: parcel.SetOf(1)}},
	}}
	fragment := func(dst []byte, board uint16, id uint64) []byte { // 40 bytes
		return event.AppendFragment(dst, board, 1, id, 0, make([]byte, 8))
	}
	tables := summary.AppendTable(summary.Begin(nil, 0), 0, 2, []float64{1, 2}) // 8 + 19 bytes
	before, result := parcel.Sheet{Fill: 1}, parcel.Parcel{Sheet: parcel.Sheet{Fill: 1}}
	before.Add(parcel.Verdict{Range: ids.Range{End: 3}, Outcome: parcel.Outcome{Reason: parcel.Parked}})
	before.Add(parcel.Verdict{Range: ids.One(3), Outcome: parcel.Outcome{Reason: parcel.Saved}}) // an earlier task has counted it
	for id, o := range []parcel.Outcome{
		{Reason: parcel.Saved, Streams: parcel.SetOf(0), Summaries: parcel.SetOf(1, 2)},
		{Reason: parcel.Summarised, Summaries: parcel.SetOf(1)},
		{Reason: parcel.Saved, Streams: parcel.SetOf(1), Summaries: parcel.SetOf(1)},
		{Reason: parcel.Saved, Streams: parcel.SetOf(0)},
	} {
		stored := parcel.Stored{ID: uint64(id), Summary: tables}
		if o.Reason == parcel.Saved {
			stored.Data = fragment(fragment(nil, 0, stored.ID), 1, stored.ID)
		}
		result.Sheet.Add(parcel.Verdict{Range: ids.One(stored.ID), Outcome: o, Held: true})
		result.Events = append(result.Events, stored)
	}
	var bytes Bytes
	var metrics telemetry.Set
	bytes.Add(m, &before, &result, 2)
	bytes.Report(&metrics)
	want := map[string]int64{"bytes_kept": 2*80 + 3*27, "stream_bytes/whole": 80, "stream_bytes/tables": 80 + 3*27, "stream_bytes/boards": 8 + 40}
	if got := metrics.Snapshot().Counters; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
