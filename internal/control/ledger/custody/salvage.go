package custody

// If the same record is damaged in every copy of a segment, no copy can be mended, but its other events can still be
// read. Such a segment is *salvaged*: it goes through stage two, or into its block's archive once more, without the
// *spoiled* events. Only then is it written off, so that a copy which turns up intact still brings those back.

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// SalvageRecheck is how often a segment that awaits its salvage is read again, in case the damage has grown.
const SalvageRecheck = 30 * time.Second

// salvage begins or updates the salvage of a segment that cannot be mended, and reports whether there is any use in that.
func (bl *Blocks) salvage(s *tracker.Segment, found *nodeapi.Salvage) bool {
	if s.ID.Kind == segment.Release { // code is of no use unless it is whole
		return false
	}
	f, begins := bl.fills.Get(s.Blocks[0].Fill()), s.Salvage == nil
	b := f.Blocks[s.Blocks[0].Block()]
	closesBlock := s.ID.Kind == segment.Archive && len(s.IDs) == 0
	switch {
	case found == nil || s.ID.Kind.IsIndex():
		return false
	case s.ID.Kind == segment.Buffer:
		found = &nodeapi.Salvage{Spoiled: bl.fills.Locate(found.Spoiled)}
	case s.WonSum != 0: // its suspects may be among the spoiled
		return false
	case closesBlock && (b == nil || b.Freed != nil): // the destination has a freed block's verdicts
		return false
	case !closesBlock && !takesAny(bl.fills, s.Blocks):
		return false
	}
	if s.SetSalvage(found); s.ID.Kind == segment.Buffer && s.SpoiledWon().Sum() == s.WonSum {
		return false
	}
	if closesBlock {
		bl.reopen(f, b, "its archive is damaged in every copy, and is made again from what can be read")
	}
	if bl.segments.SetSalvage(s, found); begins {
		spoiled := s.SpoiledIn(f.Number)
		bl.History.Record("ledger", "data salvaged", fmt.Sprintf("%v cannot be mended, and is used without %d events in %v", s.ID, spoiled.Len(), spoiled.Span()))
	}
	return true
}

func takesAny(fs *timeline.Fills, blocks []persist.BlockKey) bool {
	return slices.ContainsFunc(blocks, func(k persist.BlockKey) bool { return fs.Get(k.Fill()).Takes(k.Block()) })
}
