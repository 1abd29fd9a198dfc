package model

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// FlagCause is why boards are flagged as bad.
type FlagCause string

const (
	// StuckBoard means that control found the boards' payloads standing still.
	StuckBoard FlagCause = "stuck"
	// OperatorsWord means that an operator has flagged the boards. The history says who, and why.
	OperatorsWord FlagCause = "operator"
)

// BeyondAnyBlock ends a flag that is to last as long as its run does.
const BeyondAnyBlock = 1 << 32

// BoardFlag says that some boards gave bad data in some blocks of a run. It changes no decision and no block's state.
type BoardFlag struct {
	Boards parcel.Set `json:"boards"`
	Blocks ids.Set    `json:"blocks"`
	Cause  FlagCause  `json:"cause"`
}

// BoardFlags is what is known of the health of a run's boards. Block numbers are the run's own. The zero value is that of
// a run which was taken before control checked the boards. Copies share their slices, which are therefore never changed.
type BoardFlags struct {
	// Bad has each board at most once for each cause.
	Bad []BoardFlag `json:"bad,omitempty"`
	// Unwatched is the blocks of whose events no sample reached control.
	Unwatched ids.Set `json:"unwatched,omitempty"`
	// Changes counts the changes of Bad and Unwatched.
	Changes uint64 `json:"changes,omitempty"`
	// Amended is the time of the last of those changes. Before site version 4, control dated only the operators' changes.
	Amended time.Time `json:"amended,omitzero"`
	// Checking means that control has yet to finish with the blocks from Checked on.
	Checking bool   `json:"checking,omitempty"`
	Checked  uint64 `json:"checked,omitempty"`
}

// BadIn returns the boards that are flagged in a block.
func (f BoardFlags) BadIn(block uint64) (boards parcel.Set) {
	for _, flag := range f.Bad {
		if flag.Blocks.Has(block) {
			boards = boards.Union(flag.Boards)
		}
	}
	return boards
}

// Unchecked reports whether nothing shows, so far, that the boards were live in a block.
func (f BoardFlags) Unchecked(block uint64) bool {
	return f.Checking && block >= f.Checked || f.Unwatched.Has(block)
}

// Edition differs between a finished run's flags and every outdated copy of them.
func (f BoardFlags) Edition() uint64 {
	if f.Checking {
		return 2*f.Changes + 1
	}
	return 2 * f.Changes
}

// Among returns the part of the flags that concerns some boards in some blocks.
func (f BoardFlags) Among(boards parcel.Set, blocks ids.Set) (found []BoardFlag) {
	for _, flag := range f.Bad {
		found = append(found, BoardFlag{flag.Boards.Intersect(boards), flag.Blocks.Intersect(blocks), flag.Cause})
	}
	return merged(found)
}

// With returns the flags with one more.
func (f BoardFlags) With(more BoardFlag) BoardFlags {
	return f.changing(more, func(blocks ids.Set) ids.Set {
		blocks = blocks.Clone()
		blocks.AddSet(more.Blocks)
		return blocks
	})
}

// Without returns the flags that are left once one is taken back. Flags of other causes stay.
func (f BoardFlags) Without(less BoardFlag) BoardFlags {
	return f.changing(less, func(blocks ids.Set) ids.Set { return blocks.Minus(less.Blocks) })
}

// changing changes the blocks in which each of a flag's boards is bad for that flag's cause.
func (f BoardFlags) changing(by BoardFlag, change func(ids.Set) ids.Set) BoardFlags {
	var parts []BoardFlag
	fresh := by.Boards
	for _, flag := range f.Bad {
		if both := flag.Boards.Intersect(by.Boards); flag.Cause == by.Cause && !both.Empty() {
			parts = append(parts, BoardFlag{both, change(flag.Blocks), flag.Cause})
			flag.Boards, fresh = flag.Boards.Minus(both), fresh.Minus(both)
		}
		parts = append(parts, flag)
	}
	f.Bad = merged(append(parts, BoardFlag{fresh, change(nil), by.Cause}))
	f.Changes++
	return f
}

// merged sorts some flags, and leaves out the empty ones. Boards that are bad in the same blocks, for the same cause,
// come to share an entry.
func merged(flags []BoardFlag) []BoardFlag {
	entries := map[string]BoardFlag{}
	for _, flag := range flags {
		if key := string(flag.Blocks.Append([]byte(flag.Cause))); !flag.Boards.Empty() && len(flag.Blocks) > 0 {
			flag.Boards = flag.Boards.Union(entries[key].Boards)
			entries[key] = flag
		}
	}
	return slices.SortedFunc(maps.Values(entries), func(a, b BoardFlag) int {
		return cmp.Or(cmp.Compare(a.Blocks[0].First, b.Blocks[0].First), cmp.Compare(a.Boards, b.Boards), cmp.Compare(a.Cause, b.Cause))
	})
}

// FlaggedBlocks names a flag's blocks, as in "blocks 3 to 9".
func FlaggedBlocks(blocks ids.Range) string {
	switch {
	case blocks.End < BeyondAnyBlock && blocks.Len() == 1:
		return fmt.Sprint("block ", blocks.First)
	case blocks.End < BeyondAnyBlock:
		return fmt.Sprintf("blocks %d to %d", blocks.First, blocks.End-1)
	case blocks.First == 0:
		return "all blocks"
	}
	return fmt.Sprintf("block %d and all later blocks", blocks.First)
}

// BoardCheck is how far control has got with a fill's boards. The ledger keeps it for the next leader, in the same
// commits as the flags. Block numbers are the fill's.
type BoardCheck struct {
	// The samples of the blocks before Read have been read. The last Blind of those had none.
	Read  uint64 `json:"read,omitempty"`
	Blind uint64 `json:"blind,omitempty"`
	// Checked is the first block in which a board may soon turn out to have been stuck.
	Checked uint64 `json:"checked,omitempty"`
	// Live is the block in which the boards were last known to be live, apart from those in Still.
	Live  uint64       `json:"live,omitempty"`
	Still []StillBoard `json:"still,omitempty"`
}

// SampleReceipt is control's reply to a farm node's samples of the boards. Only the farm keeps those through a change of leader.
type SampleReceipt struct {
	// Next is the number of the first record that the leader lacks.
	Next uint64 `json:"next,omitempty"`
	// Unread has the first block that has yet to be read, for each fill that is being checked.
	Unread map[ids.Fill]uint64 `json:"unread,omitempty"`
}

// Needs reports whether this leader or a later one may need the samples of a block.
func (r SampleReceipt) Needs(fill ids.Fill, block uint64) bool {
	first, checking := r.Unread[fill]
	return checking && block >= first
}

// StillBoard is a board whose payload did not change in the last samples.
type StillBoard struct {
	Board int `json:"board"`
	// From is the first block that is to be flagged if the board is stuck.
	From    uint64  `json:"from,omitempty"`
	Samples float64 `json:"samples,omitempty"`
	Stuck   bool    `json:"stuck,omitempty"`
	// Found is the step of beam time in which it was found stuck.
	Found int64 `json:"found,omitempty"`
}

// FillToCheck is what the ledger knows of a fill whose boards are being checked.
type FillToCheck struct {
	BoardCheck
	Fill   ids.Fill
	Boards int
	Block  time.Duration
	// The events of all blocks before Built have been built or given up. Events describes those from Read on.
	Built  uint64
	Events map[uint64]BlockEvents
	// Last means that no block follows those.
	Last bool
	// Again means that these blocks have been read before, and that Events has only the events which they have gained since.
	Again bool
}

// BlockEvents is the events of a block that need evidence of their boards.
type BlockEvents struct {
	// Range is all of the block's IDs, and Built those that are not dead time. Both are empty if an older program has Filed the block.
	Range ids.Range
	Built ids.Set
	Filed bool
}

// BoardFindings is the outcome of a step in the check of a fill's boards.
type BoardFindings struct {
	BoardCheck
	Fill      ids.Fill
	Stuck     []StuckBlocks // in order
	Unwatched ids.Set
	Finished  bool
	// Events has the blocks that were read, as FillToCheck described them. Again is as it was there.
	Events map[uint64]BlockEvents
	Again  bool
}

// StuckBlocks is a part of a period in which some boards were stuck. It may have no blocks, if it only ends the period.
type StuckBlocks struct {
	Boards       parcel.Set
	Blocks       ids.Range
	Begins, Ends bool
}
