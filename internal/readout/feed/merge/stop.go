package merge

import "time"

// Once a stop has been requested, a fill ends at its last mark if no new mark comes for this long: AbsentPatience if no
// feeder is connected all that time, and otherwise SilentPatience.
const (
	AbsentPatience = 5 * time.Second
	SilentPatience = 30 * time.Second
)

// stop is what a fill knows of its end. Its times are sums of ticks.
type stop struct {
	block   uint64        // the block at whose start the fill is to end, or 0
	dueFor  time.Duration // for how long the fill has been due to end
	lastFed time.Duration // when a feeder was last connected
}

func (f *Fill) stopAt(block uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stop.block = max(f.stop.block, block)
}

// heedStop reports whether the fill may take another mark. If the newest mark is the boundary of the stop's block, or
// of a later block, it ends the fill there. It never goes back to a stop that it hears of late, since every marked
// event must be decided.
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
	if f.stop.block != 0 && atNs%blockNs == 0 && uint64(atNs/blockNs) >= f.stop.block {
		f.Buffer.End()
	}
	return true
}

func (f *Fill) tickStop(elapsed time.Duration) {
	if _, hadEnded := f.Buffer.Resumed(); hadEnded || f.stop.block != 0 {
		f.stop.dueFor += elapsed
	}
	if f.hasFeeder() {
		f.stop.lastFed = f.now
	}
}

// abandoned reports whether the fill is due to end, and its feeders have been given long enough to reach that end.
func (f *Fill) abandoned() bool {
	still := min(f.stop.dueFor, f.now-f.moved)
	return still >= SilentPatience || min(still, f.now-f.stop.lastFed) >= AbsentPatience
}
