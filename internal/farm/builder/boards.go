package builder

import (
	"strconv"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// sliceFaults says why a slice's events are incomplete.
type sliceFaults struct {
	boards boardFaults
	// unsupplied counts the events that lack a readout's whole part, for which neither a board nor this node is to blame.
	unsupplied int64
}

// boardFaults counts the events that each board has made incomplete, by cause.
type boardFaults map[boardFault]int64

type boardFault struct {
	cause string // names a family of counters
	board int
}

// addFlaw blames the boards that a readout's record lacks, unless the readout itself lost them.
func (b boardFaults) addFlaw(f fetch.Flaw, readout site.Node, e event.Event, masked parcel.Set) {
	if f.Entry == wire.Lost || f.Entry == wire.Overflow {
		return
	}
	cause, part := model.BoardSilent, event.Event{Data: e.Data, Offsets: e.Offsets[readout.FirstBoard:][:readout.Boards]}
	if part.Size() < len(f.Record) {
		cause = model.BoardGarbled
	}
	for i, at := range part.Offsets {
		if board := readout.FirstBoard + i; at == event.Absent && !masked.Has(board) {
			b[boardFault{cause, board}]++
		}
	}
}

func (b boardFaults) addOutOfStep(boards []uint16) {
	for _, board := range boards {
		b[boardFault{model.BoardOutOfStep, int(board)}]++
	}
}

// report adds the counts to a node's metrics, from which control raises the alarms.
func (s sliceFaults) report(metrics *telemetry.Set) {
	if s.unsupplied > 0 {
		metrics.Counter("events_unsupplied").Add(s.unsupplied)
	}
	for f, events := range s.boards {
		metrics.Counter(telemetry.Labelled(f.cause, strconv.Itoa(f.board))).Add(events)
	}
}
