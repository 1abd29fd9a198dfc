package tally

import (
	"slices"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Bytes adds up what stage two keeps, before compression and in one copy.
type Bytes struct {
	all      uint64
	byStream map[string]uint64 // each has what it would have if there were no other stream
	decoded  summary.Summary
	scratch  []byte
}

// Add counts those of a result's events that were undecided in the sheet from which it was made.
func (b *Bytes) Add(m *menu.Menu, before *parcel.Sheet, result *parcel.Parcel, boards int) {
	if m == nil { // none of the sheet's events was judged
		return
	}
	if b.byStream == nil {
		b.byStream = map[string]uint64{}
	}
	for _, stored := range result.Events {
		was, _ := before.Find(stored.ID)
		v, _ := result.Sheet.Find(stored.ID)
		if was.Reason.Final() || !v.Reason.Final() || v.Reason == parcel.Incomplete {
			continue
		}
		b.all += uint64(stored.Bytes())
		for s := range v.Streams.Union(v.Summaries).All() {
			if s < len(m.Streams) {
				b.byStream[m.Streams[s].Name] += uint64(b.keptBy(s, m.Streams[s].Keep, &v, stored, result.Sheet.Fill, boards))
			}
		}
	}
}

func (b *Bytes) keptBy(stream int, keep *menu.Keep, v *parcel.Verdict, stored parcel.Stored, fill ids.Fill, boards int) (bytes int) {
	whole := v.Streams.Has(stream)
	switch {
	case keep == nil:
		return len(stored.Data)
	case v.Summaries.Len() == 1 && (whole || v.Reason == parcel.Summarised):
		return stored.Bytes()
	case whole:
		bytes = len(stored.Data)
	case !keep.Boards.Empty():
		e, _ := event.Parse(stored.Data, uint32(fill), stored.ID, boards)
		for board := range keep.Boards.Intersect(parcel.SetBelow(boards)).All() {
			bytes += len(e.Fragment(board))
		}
	}
	_ = b.decoded.Decode(stored.Summary) // this process has just encoded it
	b.decoded.Tables = slices.DeleteFunc(b.decoded.Tables, func(t summary.Table) bool { return !keep.Tables.Has(t.Number) })
	b.scratch = b.decoded.Append(b.scratch[:0])
	return bytes + len(b.scratch)
}

// Report adds the sums to a node's metrics.
func (b *Bytes) Report(metrics *telemetry.Set) {
	t := tally{metrics: metrics}
	t.add("bytes_kept", b.all)
	for stream, n := range b.byStream {
		t.add(telemetry.Labelled("stream_bytes", stream), n)
	}
}
