package follower

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// hold is the block boundary at which a readout waits to be told where a fill ends. The dispatcher stops the fill at
// the latest of all readouts' holds, so they end together however late each of them hears of the stop.
//
// A hold never moves, so that any dispatcher works out the same stop. It is not kept on disk: a restarted readout
// waits for a call before it takes a mark.
type hold struct {
	fill  wire.FillID
	block uint64
}

// of is the block at whose start a fill is held, or 0.
func (h hold) of(fill *Fill) uint64 {
	if h.fill != wire.FillIDOf(&fill.Fill) {
		return 0
	}
	return h.block
}

// holdAt sets the hold when a dispatcher announces a stop. The hold lies after the newest mark, since one more mark may
// already be on its way into the buffer.
func (f *Follower) holdAt(id wire.FillID, block uint64) {
	if fill := f.state.fill(id.Number); block != 0 && fill.StopBlock == 0 && f.hold.fill != id {
		own, _ := f.Buffers.Progress(id.Number, 0, 0)
		f.hold = hold{id, max(block, uint64(own.BeamNs/int64(fill.Block))+1)}
	}
}

// StopOf returns the block at whose start a fill is to end, or 0, and whether a mark may be taken after the one at headNs.
// It must be asked before each mark.
func (f *Follower) StopOf(now time.Time, number ids.Fill, headNs int64) (stopBlock uint64, mayMark bool) {
	f.wake(now)
	fill := f.state.fill(number)
	if fill == nil {
		return 0, false
	}
	if held := f.hold.of(fill); fill.StopBlock == 0 && held != 0 && uint64(headNs/int64(fill.Block)) >= held {
		return 0, false
	}
	return fill.StopBlock, f.absence.over(now)
}
