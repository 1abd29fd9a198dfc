package follower

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// dropped says how far the feed has dropped masked feeders' packets.
type dropped struct {
	fill       ids.Fill
	knownMasks int // how many changes of mask the feed knew of
	below      uint64
}

// masksHeard says when the dispatcher was first seen to have all of a fill's changes of mask. It or a predecessor may have
// given out any earlier event without the newest one.
type masksHeard struct {
	fill    ids.Fill
	changes int
	at      time.Duration // a beam time that their slices had not reached
	passed  bool          // this readout's marks are past that time
}

// noteMasksHeard is called for each call of the dispatcher, with the readout's newest mark.
func (f *Follower) noteMasksHeard(about *wire.FillCall, block, head time.Duration) {
	if h := f.masksHeard; h.fill != about.Number || h.changes != about.KnownMasks {
		at := about.Clock.Beam + model.ClockTolerance
		if about.Clock.Beam < head { // that clock is wrong
			at = (max(time.Duration(about.FromBlock), head/block) + 1) * block
		}
		f.masksHeard = masksHeard{fill: about.Number, changes: about.KnownMasks, at: at}
	}
	f.masksHeard.passed = head >= f.masksHeard.at
}

// MayDrop is asked before the feed drops masked feeders' packets below an ID. It refuses if the readout has more changes
// of mask than the feed knows of, since the dispatcher may already have been told how far packets were dropped. It also refuses
// for events that the dispatcher may have given out before it had the mask.
func (f *Follower) MayDrop(fill ids.Fill, knownMasks int, below uint64) bool {
	if len(f.state.MasksOf(fill)) != knownMasks {
		return false
	}
	if h := f.masksHeard; h.fill != fill || h.changes != knownMasks || !h.passed {
		return false
	}
	f.dropped = dropped{fill, knownMasks, below}
	return true
}

// droppedWithout names the change of mask that must not begin before the end of the dropped packets, if there is one.
// assumed is as in wire.FillStatus.
func (f *Follower) droppedWithout(fill ids.Fill) (_ wire.Missed, assumed bool) {
	d, changes := f.dropped, f.state.MasksOf(fill)
	if d.fill != fill || d.knownMasks >= len(changes) || d.below <= changes[d.knownMasks].Begins() {
		earlier := f.droppedBeforeRestart(fill)
		return earlier, earlier.Until > 0
	}
	return wire.Missed{Change: d.knownMasks + 1, Until: d.below}, false
}

// earlierDrops bounds what an earlier process may have dropped. It had no packet from after the restart. Boundaries are
// saved at once, so it had none either from the second block that it had not saved, even if the disk is an old one.
type earlierDrops struct {
	knownMasks int // in its saved orders
	restart    time.Duration
	block      uint64
	below      uint64 // the ID at the earlier of those bounds, or 0 until the marks have reached it
}

func (f *Follower) boundEarlierDrops(fill ids.Fill, d *earlierDrops, progress *wire.FillProgress) {
	if progress.NextID < d.below { // the bound came from a wrong counter, and the fill has been taken afresh
		*d = earlierDrops{}
	}
	if d.knownMasks == 0 || d.below > 0 {
		return
	}
	own, _ := f.Buffers.Progress(fill, d.block, 1)
	if first, marked := own.Boundary(d.block); marked {
		d.below = first
	} else if time.Duration(progress.BeamNs) >= d.restart {
		d.below = progress.NextID
	}
}

// droppedBeforeRestart is droppedWithout for what an earlier process may have dropped.
func (f *Follower) droppedBeforeRestart(fill ids.Fill) wire.Missed {
	all, changes := f.told[wire.FillIDOf(&f.state.fill(fill).Fill)], f.state.MasksOf(fill)
	if all == nil || all.earlierDrops.knownMasks == 0 {
		return wire.Missed{}
	}
	below := cmp.Or(all.earlierDrops.below, model.DroppedUntilRestart)
	if k := model.NextUnmask(changes, all.earlierDrops.knownMasks, &f.Self); k < len(changes) && changes[k].Begins() < below {
		return wire.Missed{Change: k + 1, Until: below}
	}
	return wire.Missed{}
}
