package follower

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

// dropped says how far the feed has dropped masked feeders' packets.
type dropped struct {
	fill       ids.Fill
	knownMasks int // how many changes of mask the feed knew of
	below      uint64
}

// MayDrop is asked before the feed drops masked feeders' packets below an ID. It refuses if the readout has more changes
// of mask than the feed knows of, since the dispatcher may already have been told how far packets were dropped.
func (f *Follower) MayDrop(fill ids.Fill, knownMasks int, below uint64) bool {
	if len(f.state.MasksOf(fill)) != knownMasks {
		return false
	}
	f.dropped = dropped{fill, knownMasks, below}
	return true
}

// droppedWithout names the change of mask that must not begin before the end of the dropped packets, if there is one.
func (f *Follower) droppedWithout(fill ids.Fill) wire.Missed {
	d, changes := f.dropped, f.state.MasksOf(fill)
	if d.fill != fill || d.knownMasks >= len(changes) || d.below <= changes[d.knownMasks].Begins() {
		return wire.Missed{}
	}
	return wire.Missed{Change: d.knownMasks + 1, Until: d.below}
}
