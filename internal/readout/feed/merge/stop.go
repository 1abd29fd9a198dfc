package merge

// Invariant: a fill ends here only at its feeders' word, or once the site has ordered it to do without them. No clock gives
// up on a feeder, since one that is away may hold events from before the stop.

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// A fill that is to do without its feeders (see givesUpOnFeeders) ends at its last mark once no new mark has come for
// this long: AbsentPatience if no feeder is connected all that time, and otherwise SilentPatience.
const (
	AbsentPatience = 5 * time.Second
	SilentPatience = 30 * time.Second
)

// catchUpTime is how long a readout that was paused is given to take the marks that have waited for it.
const catchUpTime = time.Second

// stop is what a fill knows of its end. Its times are sums of ticks.
type stop struct {
	block uint64 // the block at whose start the fill is to end, or 0
	// asked, forced and abandoned are Stop, Forced and Abandoned of the fill's newest order.
	asked, forced, abandoned bool
	// awaitsReopening means that the readout bars the feeders, or has yet to open the buffer again for them.
	awaitsReopening bool

	dueFor    time.Duration // for how long the fill has been due to end
	forcedFor time.Duration // for how long it has been able to take marks under a forced stop
	lastFed   time.Duration // when a feeder was last connected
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
// event must be decided. A forced stop ends the fill at an earlier boundary if the feeders are too slow.
func (f *Fill) heedStop() (mayMark bool) {
	atNs, blockNs := f.merger.head.BeamNs, int64(f.Order.Block)
	stopBlock, mayMark := f.readout().StopOf(f.Order.Number, atNs)
	f.stop.block = max(f.stop.block, stopBlock)
	if !mayMark {
		f.stop.forcedFor, f.confirmed = 0, f.confirmed && len(f.merger.lanes) > 0
		return false
	}
	if !f.confirmed && !f.stop.awaitsReopening {
		f.confirmed = true
		f.readout().Announce()
	}
	due := f.stop.block != 0 && uint64(atNs/blockNs) >= f.stop.block
	if f.stop.forced && atNs > 0 && f.tooSlowForStop() {
		due = due || f.merger.head.NextID >= f.Buffer.Recalled() // below that, feeders are sending again what an earlier process had
	}
	if due && atNs%blockNs == 0 {
		f.Buffer.End()
	}
	return true
}

// reachedStop reports whether a lane has marked all of a fill that is to stop.
func (f *Fill) reachedStop(l *lane) bool {
	stopNs := int64(f.stop.block) * int64(f.Order.Block)
	return l.last != nil && f.merger.head.BeamNs < stopNs && stopNs <= l.last.beamNs
}

// tooSlowForStop reports whether the feeders would reach a forced stop more than AbsentPatience later than live ones.
// Live feeders reach it within a block. They must be allowed to, or the readouts would end at different IDs.
func (f *Fill) tooSlowForStop() bool {
	toGo := max(time.Duration(f.stop.block)*f.Order.Block-time.Duration(f.merger.head.BeamNs), 0)
	return f.stop.forcedFor >= catchUpTime && f.stop.forcedFor+toGo > f.Order.Block+AbsentPatience
}

func (f *Fill) tickStop(elapsed time.Duration) {
	if f.stop.forced {
		f.stop.forcedFor += elapsed
	}
	if _, hadEnded := f.Buffer.Resumed(); hadEnded || f.stop.asked || f.stop.block != 0 {
		f.stop.dueFor += elapsed
	}
	if f.hasFeeder() {
		f.stop.lastFed = f.now
	}
}

// waitsForFeeders reports whether the fill is due to end, and has not been ordered to do without its feeders.
func (f *Fill) waitsForFeeders() bool {
	return f.Order.External && f.stop.dueFor > 0 && !f.stop.forced && !f.stop.abandoned
}

// holdsFeedersBack reports whether a packet that finds no room is to wait for it. Once the fill's beam is over, that costs
// a feeder on TCP nothing. A board that writes a ring cannot be held back, and a newer fill must not be.
func (f *Fill) holdsFeedersBack() bool {
	stopNs := int64(f.stop.block) * int64(f.Order.Block)
	return f.Order.External && !f.hadRing && !f.stop.abandoned && stopNs > 0 && f.Buffer.Lag(stopNs) > f.Buffer.Depth()
}

// givesUpOnFeeders reports whether the fill is to end at its last mark, although its feeders have not reached the stop.
func (f *Fill) givesUpOnFeeders() bool {
	still := min(f.stop.dueFor, f.now-f.moved)
	if f.stop.forced || f.stop.abandoned {
		return still >= SilentPatience || min(still, f.now-f.stop.lastFed) >= AbsentPatience
	}
	// The synthetic detector keeps its events in a ring, so it holds none that it would not have brought at once.
	_, hadEnded := f.Buffer.Resumed()
	return !f.Order.External && (hadEnded || len(f.merger.lanes) == 0) && still >= SilentPatience
}

// followReadout keeps feeders out for as long as the readout bars them. Afterwards the fill goes on from the buffer's
// head, which the readout may have opened again and moved back.
func (f *Fill) followReadout() {
	if f.retired || len(f.merger.lanes) > 0 && !f.stop.awaitsReopening && f.confirmed {
		return
	}
	if f.Order.External && f.readout().Barred(f.Order.Number) {
		f.confirmed, f.stop.awaitsReopening = false, true
		f.disconnect("the readout had given up on its feeders, and will ask for their events again")
		return
	}
	switch head := f.Buffer.Newest(); {
	case head.Ended && f.resumable:
		f.confirmed, f.stop.awaitsReopening = true, false
	case head.Ended:
	case f.closed || f.stop.awaitsReopening:
		f.stop.awaitsReopening = false
		f.disconnect("the run is open again for the events that its feeders still hold")
		f.close()
		f.closed, f.merger.head, f.merger.lanes = false, head, nil
	case len(f.merger.lanes) == 0:
		f.merger.head = head
	}
}

// AwaitsReopening reports whether the fill has ended only until the readout opens it again for feeders that were away.
func (f *Fill) AwaitsReopening() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followReadout()
	return f.stop.awaitsReopening
}

// Abandoned reports whether the rest of the site has ended the fill.
func (f *Fill) Abandoned() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.stop.abandoned
}
