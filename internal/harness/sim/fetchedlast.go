package sim

import (
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// The simulated network has no bandwidth, so its dispatchers never find a readout slow. The scheduler's own rig tests that
// choice. Here some slices are simply given the setting, so that builders, stores and the ledger meet it under every fault.

// fetchedLast is the boards that a slice fetches last. For one slice in eight, that is the last readout's board.
func (c *connection) fetchedLast(a wire.Assign) parcel.Set {
	if a.Dead || a.Setting.Early || len(c.readouts) < 2 || a.Attempt%8 != 0 {
		return ""
	}
	return parcel.SetOf(len(c.readouts) - 1)
}

// judgeFetched is stage one of the slice's event i, on the boards that it has so far. The algorithms of one event in
// three read the boards that are fetched last.
func (w *work) judgeFetched(i int) parcel.Outcome {
	id := w.Range.First + uint64(i)
	for board := range w.Setting.FetchedLast.All() {
		switch unfetched := w.Job.Offsets[i*w.Boards()+board] == event.Unfetched; {
		case id%3 != 0:
		case unfetched:
			if w.Asked != nil {
				w.Asked[i] = parcel.SetOf(board)
			}
			return parcel.Outcome{}
		case w.Partly && w.Asked == nil:
			w.seen["board fetched on request"]++
		}
	}
	return stageOne(w.Job.Fill, id, w.Setting, w.Partly)
}
