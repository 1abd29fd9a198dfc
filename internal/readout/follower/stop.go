package follower

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// stopAt sets the block at whose start a fill is to end, unless it has one already. Block 0 is no stop. If the marks are
// past that block, the fill ends at their next boundary, and control puts the extra blocks in the fill's tail.
func (f *Follower) stopAt(number ids.Fill, block uint64) {
	fill := f.state.fill(number)
	if block == 0 || fill.StopBlock != 0 {
		return
	}
	if own, _ := f.Buffers.Progress(number, 0, 0); !own.Ended {
		block = max(block, blocksBegun(own.BeamNs, fill.Block))
	}
	f.edit(number, func(fill *Fill) { fill.StopBlock = block })
}

// abandon records that the rest of the site has ended a fill, so that it need not wait for ever for this readout's feeders.
func (f *Follower) abandon(number ids.Fill) {
	if !f.state.fill(number).Abandoned {
		f.edit(number, func(fill *Fill) { fill.Abandoned = true })
	}
}

// StopOf returns the block at whose start a fill is to end, or 0, and whether the readout may take another mark. It must
// be asked before each mark.
func (f *Follower) StopOf(now time.Time, number ids.Fill) (stopBlock uint64, mayMark bool) {
	f.wake(now)
	fill := f.state.fill(number)
	if fill == nil {
		return 0, false
	}
	orders := &f.state.Orders
	unplaced := f.absence.turnedAway && orders.Finished(number) // control has yet to say whether the fill needs anything of this readout
	return fill.StopBlock, f.absence.over(now) && !unplaced
}
