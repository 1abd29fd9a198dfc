package ledger

// If the same record is damaged in every copy of a segment, no copy can be mended, but its other events can still be
// read. Such a segment is *salvaged*: it goes through stage two, or into its block's archive once more, without the
// *spoiled* events. Only then is it written off, so that a copy which turns up intact still brings those back.

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// salvageRecheck is how often a segment that awaits its salvage is read again, in case the damage has grown.
const salvageRecheck = 30 * time.Second

// spoiledIn is the spoiled IDs of one fill.
func (s *seg) spoiledIn(fill ids.Fill) (spoiled ids.Set) {
	if s.Salvage != nil {
		for _, p := range s.Salvage.Spoiled {
			if p.Fill == fill {
				spoiled.AddSet(p.IDs)
			}
		}
	}
	return spoiled
}

// readable is the IDs of a result in its i-th block, less those that can no longer be read.
func (s *seg) readable(i int) ids.Set {
	switch {
	case s.Gone || len(s.IDs) == 0:
		return nil
	case s.Salvage == nil:
		return s.IDs[i]
	}
	return s.IDs[i].Minus(s.spoiledIn(s.Blocks[i].fill()))
}

// spoiledWon is the IDs that a buffer segment has won, and that its salvage leaves out.
func (s *seg) spoiledWon() byBlock {
	won := byBlock{}
	if s.Salvage != nil {
		for _, p := range s.Salvage.Spoiled {
			won.add(keyOf(p.Fill, p.Block), p.IDs.Minus(s.Lost[p.Fill].Set))
		}
	}
	return won
}

// setSalvage begins, changes or ends a segment's salvage.
func (sg *segments) setSalvage(s *seg, salvage *nodeapi.Salvage) {
	s.setSalvage(salvage)
	sg.save(s)
	sg.reviewCovered(s)
}

// reviewCovered works out afresh which IDs of a segment's open blocks have a verdict that can be read.
func (sg *segments) reviewCovered(s *seg) {
	sg.fills.eachWork(s, func(f *fill, w *work, i int) {
		if len(s.IDs) > 0 {
			w.covered = nil
			for _, o := range w.segments {
				w.covered.AddSet(o.readable(slices.Index(o.Blocks, s.Blocks[i])))
			}
		}
		sg.tasks.considerArchive(f, s.Blocks[i].block())
	})
}

// salvage begins or updates the salvage of a segment that cannot be mended, and reports whether there is any use in that.
func (bl *blocks) salvage(s *seg, found *nodeapi.Salvage) bool {
	if s.id.Kind == segment.Release { // code is of no use unless it is whole
		return false
	}
	f, begins := bl.fills.get(s.Blocks[0].fill()), s.Salvage == nil
	b := f.blocks[s.Blocks[0].block()]
	closesBlock := s.id.Kind == segment.Archive && len(s.IDs) == 0
	switch {
	case found == nil || s.id.Kind.IsIndex():
		return false
	case s.id.Kind == segment.Buffer:
		found = &nodeapi.Salvage{Spoiled: bl.fills.locate(found.Spoiled)}
	case s.WonSum != 0: // its suspects may be among the spoiled
		return false
	case closesBlock && (b == nil || b.Freed != nil): // the destination has a freed block's verdicts
		return false
	case !closesBlock && !bl.fills.takesAny(s.Blocks):
		return false
	}
	if s.setSalvage(found); s.id.Kind == segment.Buffer && s.spoiledWon().sum() == s.WonSum {
		return false
	}
	if closesBlock {
		bl.reopen(f, b, "its archive is damaged in every copy, and is made again from what can be read")
	}
	if bl.segments.setSalvage(s, found); begins {
		spoiled := s.spoiledIn(f.Number)
		bl.history.record("ledger", "data salvaged", fmt.Sprintf("%v cannot be mended, and is used without %d events in %v", s.id, spoiled.Len(), spoiled.Span()))
	}
	return true
}

func (fs *fills) takesAny(blocks []blockKey) bool {
	return slices.ContainsFunc(blocks, func(k blockKey) bool { return fs.get(k.fill()).takes(k.block()) })
}

// writeOffRest replaces a salvaged buffer segment's record with that of a destroyed one, which has won only its spoiled IDs.
func (sg *segments) writeOffRest(old *seg, judged byBlock) {
	won, record := old.spoiledWon(), old.without(judged)
	record.Blocks, record.WonSum = won.keys(), won.sum()
	sg.writeOff(sg.replace(old, record))
}
