package menu

// This file gathers the tables of the current event's summary.

import (
	"slices"

	"valmont.example/kestrel/internal/format/summary"
)

// keptTable is the state of one of the menu's KeptTables in the current event.
type keptTable struct {
	*table
	wanted bool // by a stream that has selected the event
	lost   bool // its algorithm has failed, or it does not fit in the summary
}

// fillKept gets the tables that the result's Summaries need. If one cannot be had, the event goes to debug, and so is
// saved whole. The lines that sent it to that table's streams count as failed, although they have fired.
func (ev *Evaluator) fillKept() {
	r, room := &ev.result, summary.MaxValues
	for number := range ev.kept {
		k, wants := &ev.kept[number], func(stream int) bool {
			keep := ev.menu.Streams[stream].Keep
			return keep != nil && keep.Tables.Has(number)
		}
		if k.wanted, k.lost = slices.ContainsFunc(r.Summaries, wants), false; !k.wanted {
			continue
		}
		switch state := ev.fill(k.table); {
		case state == awaited:
			continue
		case state == usable && len(k.Values) <= room:
			room -= len(k.Values)
			continue
		case state == usable:
			tooLarge := k.failure(Exhausted)
			tooLarge.unkept = true
			ev.failures = append(ev.failures, tooLarge)
		}
		k.lost = true
		for _, line := range r.Fired {
			if slices.ContainsFunc(ev.lines[line].streams, wants) {
				r.Failed = append(r.Failed, line)
			}
		}
	}
}

// Summary encodes the summary of the event that StageTwo has just decided. It is nil if the event has none.
func (ev *Evaluator) Summary(beamNs int64) []byte {
	if len(ev.result.Summaries) == 0 {
		return nil
	}
	const headValues = 2 // the time and each table's head take no more room than this
	values := headValues
	for _, k := range ev.kept {
		if k.wanted && !k.lost {
			values += headValues + len(k.Values)
		}
	}
	encoded := summary.Begin(make([]byte, 0, values*summary.ValueBytes), beamNs)
	for number, k := range ev.kept {
		if k.lost {
			encoded = summary.AppendFailed(encoded, number, k.Width)
		} else if k.wanted {
			encoded = summary.AppendTable(encoded, number, k.Width, k.Values)
		}
	}
	return encoded
}

// EmptySummaryBytes is the size of a summary that has no tables.
var EmptySummaryBytes = len(summary.Begin(nil, 0))

// KeptTableBytes is what one of the KeptTables adds to the current event's summary. It asks for the table if need be.
func (ev *Evaluator) KeptTableBytes(number int) int {
	k := &ev.kept[number]
	if ev.fill(k.table) != usable {
		return len(summary.AppendFailed(nil, number, k.Width))
	}
	return len(summary.AppendTable(nil, number, k.Width, k.Values))
}
