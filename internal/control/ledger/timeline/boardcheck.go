package timeline

// The check of a fill's boards (steering/boardflags.go) vouches only for the events that a block had when it was read. A block that
// gains events afterwards, as when a late result fills its dead time, is unchecked until those have been read too.

import (
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// BlocksToCheck returns the number of blocks to check so far, and whether it is final. It leaves out late runs, which are
// not good in any case, and whose samples have other block numbers.
func (f *Fill) BlocksToCheck() (end uint64, final bool) {
	for _, r := range f.Runs {
		if r.Late {
			return r.First, true
		}
	}
	return f.Count(), f.Final()
}

// EventsIn describes the events of a block whose range is known.
func (f *Fill) EventsIn(number uint64) model.BlockEvents {
	b := f.BlockAt(number)
	if b == nil {
		return model.BlockEvents{Filed: true}
	}
	return model.BlockEvents{Range: b.Range(), Built: f.Claimed.Within(b.Range()).Minus(b.Dead.Set)}
}

// GainedBlocks is the blocks that are to be read again.
func (f *Fill) GainedBlocks() (blocks ids.Set) {
	if len(f.Gained) == 0 {
		return nil
	}
	for _, number := range slices.Sorted(maps.Keys(f.Gained)) {
		blocks.Add(ids.One(number))
	}
	return blocks
}

// AwaitsReading reports whether the check has yet to read some of those blocks. It needs their records, so they are not filed.
func (f *Fill) AwaitsReading(blocks ids.Range) bool {
	if f.BoardCheck != nil {
		if end, _ := f.BlocksToCheck(); !blocks.Clip(ids.Range{First: f.BoardCheck.Read, End: end}).Empty() {
			return true
		}
	}
	return f.GainedBlocks().Overlaps(blocks)
}

// CheckedFlags returns a run's flags, with how far the check of its boards has got.
func (r *Run) CheckedFlags() model.BoardFlags {
	flags := r.Flags
	if check := r.OwnFill.BoardCheck; check != nil && !r.Late && (!r.Ended() || check.Checked < r.Blocks().End) {
		flags.Checking, flags.Checked = true, check.Checked-min(check.Checked, r.First)
	}
	for number := range r.OwnFill.Gained {
		if r.Blocks().Has(number) && (!flags.Checking || number-r.First < flags.Checked) {
			flags.Checking, flags.Checked = true, number-r.First
		}
	}
	return flags
}

// NoteGain must be told of the IDs that a result wins in a block, before they count as claimed and no longer as dead time.
func (fs *Fills) NoteGain(f *Fill, number uint64, won ids.Set) {
	if !fs.ChecksBoards || f.BoardCheck != nil && number >= f.BoardCheck.Read {
		return
	}
	if end, _ := f.BlocksToCheck(); number < end {
		fs.checkAgain(f, number, won.Minus(won.Intersect(f.Claimed).Minus(f.DeadIn(number))))
	}
}

func (fs *Fills) checkAgain(f *Fill, number uint64, gained ids.Set) {
	switch {
	case len(gained) == 0:
	case fs.SiteVersion() < siteversion.Fourth: // which has no record of gains, so the block stays unchecked
		fs.MarkUnwatched(f, ids.One(number))
	default:
		if f.Gained == nil {
			f.Gained = map[uint64]persist.PackedSet{}
		}
		f.Gained[number] = persist.PackedSet{Set: persist.Union(f.Gained[number].Clone(), gained)}
		fs.Save(f)
	}
}

// NoteRead records how far a step has taken the check. The blocks may have gained events while they were being read.
func (fs *Fills) NoteRead(f *Fill, found model.BoardFindings) {
	for number, read := range found.Events {
		if !found.Again {
			fs.checkAgain(f, number, f.EventsIn(number).Built.Minus(read.Built))
		} else if left := f.Gained[number].Minus(read.Built); len(left) > 0 {
			f.Gained[number] = persist.PackedSet{Set: left}
		} else {
			delete(f.Gained, number)
		}
	}
	if !found.Again {
		if f.BoardCheck = new(found.BoardCheck); found.Finished {
			f.BoardCheck = nil
		}
	}
	fs.Save(f)
}

// MarkUnwatched makes some of a fill's blocks unchecked for good.
func (fs *Fills) MarkUnwatched(f *Fill, blocks ids.Range) {
	fs.ChangeFlags(f, blocks, func(flags model.BoardFlags, own ids.Range) model.BoardFlags {
		flags.Unwatched, flags.Changes = persist.Union(flags.Unwatched.Clone(), ids.Of(own)), flags.Changes+1
		return flags
	})
}

// ChangeFlags changes the flags of each run that has some of a fill's blocks. change gets the run's own block numbers.
func (fs *Fills) ChangeFlags(f *Fill, blocks ids.Range, change func(model.BoardFlags, ids.Range) model.BoardFlags) {
	for _, r := range f.Runs {
		if own := r.Blocks().Clip(blocks); !own.Empty() {
			r.Flags = change(r.Flags, ids.Range{First: own.First - r.First, End: own.End - r.First})
			r.Flags.Amended = fs.Now.UTC()
			fs.SaveRun(r)
		}
	}
}
