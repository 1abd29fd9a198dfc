package host

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// marksOf returns what a readout that held a late fill would say of it, or nil if the orders do not give its blocks. The
// blocks that they leave out need no building, so their IDs count as released, and their bounds do not matter.
func marksOf(late *model.LateFill) *wire.FillProgress {
	if len(late.Unbuilt) == 0 {
		return nil
	}
	p := &wire.FillProgress{
		NextID: late.End, Filled: late.End, BeamNs: int64(late.Blocks) * int64(late.Block), Ended: true,
		Released: ids.Of(ids.Range{End: late.End}), Load: wire.Load{Oldest: late.End},
	}
	if !late.AtBoundary {
		p.BeamNs--
	}
	next := late.Unbuilt[0].First
	for _, b := range late.Unbuilt {
		for uint64(len(p.Boundaries)) < b.Block {
			p.Boundaries = append(p.Boundaries, next)
		}
		p.Boundaries, next = append(p.Boundaries, b.First), b.End
		p.Released.Remove(ids.Range{First: b.First, End: b.End})
	}
	for uint64(len(p.Boundaries)) < late.Blocks {
		p.Boundaries = append(p.Boundaries, next)
	}
	p.Boundaries = append(p.Boundaries, late.End)
	return p
}
