package nodeapi

import (
	"fmt"
	"maps"
	"strconv"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/telemetry"
)

// BlockLoss is a node's report of events that one block of a fill has lost. It is sent once, in the tallies of a
// heartbeat, so control may miss it but never counts it twice.
type BlockLoss struct {
	Block uint64
	// Dead is given as IDs, since a dispatcher that takes over names its predecessor's dead time again.
	Dead       ids.Set
	Incomplete uint64
	Masked     uint64
	// These are by stream, as in model.Losses.
	Prescaled, Unexamined, LinesOff map[string]uint64
}

// A loss's tally is named lossFamily/FILL/BLOCK/CAUSE, with /STREAM after the causes that have one.
// The tally of dead time has each range's length under its first ID, and the others have one count under 0.
const lossFamily = "loss"

// Report adds the loss to a node's next heartbeat.
func (l BlockLoss) Report(metrics *telemetry.Set, fill ids.Fill) {
	add := func(cause string, index, events uint64) {
		if events > 0 {
			metrics.AddTally(telemetry.Labelled(lossFamily, fmt.Sprintf("%d/%d/%s", fill, l.Block, cause)), map[int]int64{int(index): int64(events)})
		}
	}
	for _, r := range l.Dead {
		add("dead", r.First, r.Len())
	}
	add("incomplete", 0, l.Incomplete)
	add("masked", 0, l.Masked)
	for stream, events := range l.Prescaled {
		add("prescaled/"+stream, 0, events)
	}
	for stream, events := range l.Unexamined {
		add("unexamined/"+stream, 0, events)
	}
	for stream, events := range l.LinesOff {
		add("lines_off/"+stream, 0, events)
	}
}

// Losses yields what the node has reported with BlockLoss.Report, each with its fill.
func (h Heartbeat) Losses(yield func(fill ids.Fill, loss BlockLoss) bool) {
	for label, tally := range telemetry.Family(h.Metrics.Tallies, lossFamily) {
		parts := append(strings.SplitN(label, "/", 4), "", "", "")
		fill, badFill := strconv.ParseUint(parts[0], 10, 32)
		block, badBlock := strconv.ParseUint(parts[1], 10, 64)
		loss := BlockLoss{Block: block}
		for index, count := range tally.All {
			switch events := uint64(max(count, 0)); parts[2] {
			case "dead":
				loss.Dead.Add(ids.Range{First: uint64(index), End: uint64(index) + events})
			case "incomplete":
				loss.Incomplete = events
			case "masked":
				loss.Masked = events
			case "prescaled":
				loss.Prescaled = map[string]uint64{parts[3]: events}
			case "lines_off":
				loss.LinesOff = map[string]uint64{parts[3]: events}
			case "unexamined":
				loss.Unexamined = map[string]uint64{parts[3]: events}
			}
		}
		if badFill == nil && badBlock == nil && !yield(ids.Fill(fill), loss) {
			return
		}
	}
}

// lackedTally counts, by board, the events that lack it. Unlike a counter, it also tells a new leader what it has missed.
const lackedTally = "events_lacking"

// ReportLacked adds to a node's next heartbeat how many events have lacked each board.
func ReportLacked(metrics *telemetry.Set, byBoard map[int]int64) {
	metrics.AddTally(lackedTally, byBoard)
}

// LackedBoards yields what the node has reported with ReportLacked.
func (h Heartbeat) LackedBoards(yield func(board int, events int64) bool) {
	h.Metrics.Tallies[lackedTally].All(yield)
}

// mostPutOff bounds the tallies of losses that a node keeps for control's return.
const mostPutOff = 1024

// PutOffLosses moves the heartbeat's losses back to the node's metrics, for a later heartbeat. A node does so while
// control is away, since a heartbeat that fails takes its tallies with it. If there are too many, the ledger's count
// must do.
func (h Heartbeat) PutOffLosses(metrics *telemetry.Set) {
	if len(h.Metrics.Tallies) > mostPutOff {
		return
	}
	for fill, loss := range h.Losses {
		loss.Report(metrics, fill)
	}
	ReportLacked(metrics, maps.Collect(h.LackedBoards))
	maps.DeleteFunc(h.Metrics.Tallies, func(name string, _ telemetry.Tally) bool {
		return name == lackedTally || strings.HasPrefix(name, telemetry.Labelled(lossFamily, ""))
	})
}
