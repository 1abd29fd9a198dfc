package merge

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// In the few cases in which a fill may end without its feeders (see givesUpOnFeeders), it ends at its last mark once no
// new mark has come for this long: AbsentPatience if no feeder is connected all that time, and otherwise SilentPatience.
const (
	AbsentPatience = 5 * time.Second
	SilentPatience = 30 * time.Second
)

// stop is what a fill knows of its end. Its times are sums of ticks.
type stop struct {
	block uint64 // the block at whose start the fill is to end, or 0
	// asked, forced and abandoned are Stop, Forced and Abandoned of the fill's newest order.
	asked, forced, abandoned bool

	dueFor  time.Duration // for how long the fill has been due to end
	lastFed time.Duration // when a feeder was last connected
}

// obey takes what the fill's newest order says of its end.
func (f *Fill) obey(order model.Fill) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stop.block = max(f.stop.block, order.StopBlock)
	f.stop.asked, f.stop.forced, f.stop.abandoned = order.Stop, order.Forced, order.Abandoned
}

// heedStop reports whether the fill may take another mark. If the newest mark is the boundary of the stop's block, or
// of a later block, it ends the fill there. It never goes back to a stop that it hears of late, since every marked
// event must be decided. A forced stop ends the fill at any boundary.
func (f *Fill) heedStop() (mayMark bool) {
	atNs, blockNs := f.merger.head.BeamNs, int64(f.Order.Block)
	stopBlock, mayMark := f.readout().StopOf(f.Order.Number, atNs)
	f.stop.block = max(f.stop.block, stopBlock)
	if !mayMark {
		return false
	}
	if !f.confirmed {
		f.confirmed = true
		f.readout().Announce()
	}
	due := f.stop.block != 0 && uint64(atNs/blockNs) >= f.stop.block
	if f.stop.forced && atNs > 0 {
		due = due || f.merger.head.NextID >= f.Buffer.Recalled() // below that, feeders are sending again what an earlier process had
	}
	if due && atNs%blockNs == 0 {
		f.Buffer.End()
	}
	return true
}

func (f *Fill) tickStop(elapsed time.Duration) {
	if _, hadEnded := f.Buffer.Resumed(); hadEnded || f.stop.asked || f.stop.block != 0 {
		f.stop.dueFor += elapsed
	}
	if f.hasFeeder() {
		f.stop.lastFed = f.now
	}
}

// givesUpOnFeeders reports whether the fill is to end at its last mark, although its feeders have not reached the stop.
//
// A feeder that is away may hold events from before the stop, so an ordinary stop waits for it without a limit.
func (f *Fill) givesUpOnFeeders() bool {
	still := min(f.stop.dueFor, f.now-f.moved)
	_, hadEnded := f.Buffer.Resumed()
	neverFed := len(f.merger.lanes) == 0
	switch {
	case f.stop.forced, f.stop.abandoned, neverFed && !f.merger.restarted:
		return still >= SilentPatience || min(still, f.now-f.stop.lastFed) >= AbsentPatience
	case neverFed, hadEnded: // the feeders may have lost power with the last process, or have been told of its end
		return still >= SilentPatience
	}
	return false
}
