package merge

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// In the few cases in which a fill may end without its feeders (see givesUpOnFeeders), it ends at its last mark once no
// new mark has come for this long: AbsentPatience if no feeder is connected all that time, and otherwise SilentPatience.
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
	// awaitsStragglers means that the fill is open only for feeders that may never come. See endWithoutFeeders.
	awaitsStragglers bool
	// awaitsReopening means that it has ended without them, or is about to, and that its buffer has yet to be opened again.
	awaitsReopening bool

	dueFor    time.Duration // for how long the fill has been due to end
	forcedFor time.Duration // for how long it has been able to take marks under a forced stop
	lastFed   time.Duration // when a feeder was last connected
	invited   time.Duration // when its first feeder was welcomed, or feeders ceased to be barred
	awaited   time.Duration // when other readouts' events last waited for this one's first feeder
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
	if f.standing.Awaited {
		f.stop.awaited = f.now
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
	case f.stop.awaitsReopening:
		return true
	case f.stop.forced, f.stop.abandoned, neverFed && !f.merger.restarted && f.now-f.stop.awaited >= AbsentPatience:
		return still >= SilentPatience || min(still, f.now-f.stop.lastFed) >= AbsentPatience
	case neverFed && f.merger.restarted, hadEnded: // the feeders may have lost power with the last process, or have been told of its end
		return min(still, f.now-f.stop.invited) >= SilentPatience
	}
	return false
}

func (f *Fill) unfedSinceRestart() bool {
	return f.stop.awaitsReopening || f.merger.restarted && len(f.merger.lanes) == 0
}

// fed returns the fill's number, or 0 if no feeder has come back to it since a restart.
func (f *Fill) fed() ids.Fill {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unfedSinceRestart() {
		return 0
	}
	return f.Order.Number
}

// endWithoutFeeders ends the fill at its last mark.
//
// If no feeder has come back to a restarted readout, that end is only a guess that they hold nothing. The readout is
// told, so that it can open the buffer again once the site has finished the fill. No feeder is welcomed until then,
// since it would hear that the fill has ended, and might throw its events away.
func (f *Fill) endWithoutFeeders() {
	if f.Order.External && f.unfedSinceRestart() && !f.stop.forced && !f.stop.abandoned {
		may, holdsUpStop := f.readout().MayEndUnfed(f.Order.Number)
		if f.stop.awaitsStragglers = !holdsUpStop; !may {
			return
		}
		f.confirmed, f.stop.awaitsReopening = false, true
	}
	f.Buffer.End()
	f.advance(true)
}

// followReadout keeps feeders out for as long as the readout bars them. Afterwards the fill goes on from the buffer's
// head, which the readout may have opened again and moved back.
func (f *Fill) followReadout() {
	if f.retired || len(f.merger.lanes) > 0 && !f.stop.awaitsReopening && f.confirmed {
		return
	}
	if f.Order.External && f.readout().Barred(f.Order.Number) {
		f.confirmed, f.stop.awaitsReopening = false, true
		f.disconnect("the readout has given up on its feeders, and will ask for their events again") // any that joined just then
		return
	}
	switch head := f.Buffer.Newest(); {
	case head.Ended && f.resumable:
		f.confirmed, f.stop.awaitsReopening = true, false
	case head.Ended:
	case f.closed || f.stop.awaitsReopening:
		f.stop.awaitsStragglers, f.stop.awaitsReopening, f.stop.invited = f.closed || f.stop.awaitsStragglers, false, f.now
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
