// Package lumi says how much of each block's beam the lines saw, and which blocks are fit for analysis.
package lumi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// Flaw is a reason to leave a block out of an analysis.
type Flaw string

// These are the flaws. A user cannot allow Open, Destroyed or LostInRecovery, since such a block has no counts yet, or no files. Nor
// can a user allow LineOff or OtherStream, since no weight can make up for events that a line never saw, or that an export lacks.
const (
	Open       Flaw = "open"
	Destroyed  Flaw = "destroyed"
	DeadTime   Flaw = "dead_time"
	Incomplete Flaw = "incomplete"
	Masked     Flaw = "masked"
	Late       Flaw = "late"     // it is in a late run, which has only what some readout kept of its beam time
	LineOff    Flaw = "line_off" // a line that was asked for was off, or not in the menu, for some of it
	// OtherStream means that a line that was asked for did not feed the stream that was, for some of the block.
	OtherStream Flaw = "other_stream"
	// LostInRecovery means that the outcome of some events is not known, so the block's live time is not either.
	LostInRecovery Flaw = "lost_in_recovery"
	// LineFailed means that a line that was asked for could not judge some events, since an algorithm failed on them.
	LineFailed Flaw = "line_failed"
	// Empty means that the block has no collision, so nothing shows that the detector was live. A gap in the beam gives
	// such a block, but so can an outage of all feeders, or event counters that stand still.
	Empty Flaw = "empty"
	// Outage means that all feeders were away for a part of the block. Collisions of that time may have got no ID, so
	// its live time can be too high. A block that does not begin where the readouts' marks do has this flaw too.
	Outage Flaw = "outage"
	// Fallback means that stage two judged the block without the payload that its menu waits for.
	Fallback Flaw = "fallback"
	// BadBoards means that some boards are flagged as bad in the block.
	BadBoards Flaw = "bad_boards"
	// Unchecked means that nothing shows that the boards were live. Either control has yet to read the samples of the
	// block's events, or those were lost.
	Unchecked Flaw = "unchecked"
)

// ParseFlaws reads the names of flaws that are to be allowed.
func ParseFlaws(names []string) (flaws []Flaw, err error) {
	for _, name := range names {
		flaw := Flaw(strings.ReplaceAll(strings.TrimSpace(name), "-", "_"))
		if !slices.Contains([]Flaw{DeadTime, Incomplete, Masked, Late, LineFailed, Empty, Outage, Fallback, BadBoards, Unchecked}, flaw) {
			return nil, fmt.Errorf("%q is not one of dead_time, incomplete, masked, late, line_failed, empty, outage, fallback, bad_boards and unchecked", name)
		}
		flaws = append(flaws, flaw)
	}
	return flaws, nil
}

// Block is the exposure of one block.
type Block struct {
	Run    ids.Run `json:"run"`
	Block  uint64  `json:"block"`
	Events uint64  `json:"events"`
	// Revision is the block's. These figures fit only the events that were exported from the same revision.
	Revision uint32 `json:"revision"`
	// Live counts the events that were neither dead time nor incomplete, and LiveTime is their share of all events.
	Live     uint64  `json:"live_events"`
	LiveTime float64 `json:"live_time"`
	// Prescales is N for a line that saw 1 in N of the live events, over all the block's
	// settings. A line that saw none is left out.
	Prescales map[string]float64 `json:"effective_prescales"`
	Flaws     []Flaw             `json:"flaws"`
	// BadBoards is the boards that are flagged in the block.
	BadBoards parcel.Set `json:"bad_boards,omitempty"`
	// LinesOff lists the lines of the block's menus that were off, or missing from the menu, for some or all of the
	// block.
	LinesOff []string `json:"lines_off,omitempty"`
	// Debug counts the live events on which an algorithm failed. Failed has those that each line asked for could not judge.
	Debug  uint64            `json:"debug_events,omitempty"`
	Failed map[string]uint64 `json:"failed_events,omitempty"`

	linesOn []string   // the others
	masked  parcel.Set // in any of its settings
}

// Of computes a block's exposure from its summary.
func Of(s archive.Summary) Block {
	b := Block{Run: s.Run, Block: s.Block, Events: s.Events, Revision: s.Revision, Debug: s.Debug, Prescales: map[string]float64{}, Flaws: []Flaw{}}
	shares := s.Shares
	if len(shares) == 0 {
		shares = []archive.Summary{s}
	}
	seen := map[string]float64{}
	for _, share := range shares {
		live := share.Rejected + share.Saved - share.Incomplete
		b.Live, b.masked = b.Live+live, b.masked.Union(share.Masked)
		for line, prescale := range share.LinePrescales {
			if live > 0 && prescale > 0 {
				seen[line] += float64(live) / prescale
			}
		}
	}
	for line, events := range seen {
		b.Prescales[line] = float64(b.Live) / events
	}
	settingsOn := map[string]int{}
	for _, share := range shares {
		for line, prescale := range share.LinePrescales {
			settingsOn[line] += int(min(prescale, 1)) // a prescale is 0, or at least 1
		}
	}
	for _, line := range slices.Sorted(maps.Keys(settingsOn)) {
		if settingsOn[line] == len(shares) {
			b.linesOn = append(b.linesOn, line)
		} else {
			b.LinesOff = append(b.LinesOff, line)
		}
	}
	if b.LiveTime = 1; b.Events > 0 {
		b.LiveTime = float64(b.Live) / float64(b.Events)
	}
	for flaw, has := range map[Flaw]bool{
		Open: s.State == model.Open, Destroyed: s.LacksResults && (s.LostInRecovery == 0 || s.Destroyed > 0), LostInRecovery: s.LostInRecovery > 0,
		DeadTime: s.DeadTime > s.LostInRecovery, Incomplete: s.Incomplete > 0, Masked: !b.masked.Empty(), Empty: s.Events == 0,
		Fallback: len(s.FellBack) > 0, Outage: s.Outage,
	} {
		if has {
			b.Flaws = append(b.Flaws, flaw)
		}
	}
	slices.Sort(b.Flaws)
	return b
}

// addRunsFlaws adds the flaws that the run's record has, and the block's own does not.
func (b *Block) addRunsFlaws(run model.RunInfo) {
	if run.Late {
		b.Flaws = append(b.Flaws, Late)
	}
	if b.BadBoards = run.Flags.BadIn(b.Block); !b.BadBoards.Empty() {
		b.Flaws = append(b.Flaws, BadBoards)
	}
	if b.Live > 0 && run.Flags.Unchecked(b.Block) {
		b.Flaws = append(b.Flaws, Unchecked)
	}
}

// NeedOnly takes away the flaws Masked and BadBoards, unless they concern some of those boards.
func (b *Block) NeedOnly(boards parcel.Set) {
	b.masked, b.BadBoards = b.masked.Intersect(boards), b.BadBoards.Intersect(boards)
	b.Flaws = slices.DeleteFunc(b.Flaws, func(f Flaw) bool { return f == Masked && b.masked.Empty() || f == BadBoards && b.BadBoards.Empty() })
}

// Require gives the block the flaw LineOff unless all those lines were on throughout it.
func (b *Block) Require(lines []string) {
	if slices.ContainsFunc(lines, func(line string) bool { return !b.On(line) }) {
		b.Flaws = append(b.Flaws, LineOff)
	}
}

// Read computes the exposure of one of a run's blocks, and its flaws for the yields of those lines.
func Read(ctx context.Context, r *archive.Reader, run model.RunInfo, block model.Block, lines []string) (Block, error) {
	s, err := r.Summary(ctx, block, false)
	if err != nil {
		return Block{}, err
	}
	b := Of(s)
	b.addRunsFlaws(run)
	if b.Require(lines); b.Debug == 0 || len(lines) == 0 {
		return b, nil
	}
	c, err := r.Read(ctx, block, archive.Stream(archive.DebugStream)) // the ledger does not count failures by line
	if err != nil {
		return Block{}, fmt.Errorf("which lines failed in block %d of run %d: %w", block.Block, block.Run, err)
	}
	b.Failed = map[string]uint64{}
	for _, share := range c.Shares {
		for _, v := range share.Sheet.Verdicts {
			failed := cmp.Or(v.Failed, share.Menu.AllLines()) // under the first rules, a failure cost every line and named none
			for _, line := range share.Menu.LineNames(failed) {
				if slices.Contains(lines, line) {
					b.Failed[line] += v.Len()
				}
			}
		}
	}
	if len(b.Failed) > 0 {
		b.Flaws = append(b.Flaws, LineFailed)
	}
	return b, nil
}

// On reports whether a line was on throughout the block.
func (b Block) On(line string) bool {
	_, found := slices.BinarySearch(b.linesOn, line)
	return found
}

// Good reports whether the block has no flaw but those allowed.
func (b Block) Good(allowed []Flaw) bool {
	return !slices.ContainsFunc(b.Flaws, func(f Flaw) bool { return !slices.Contains(allowed, f) })
}

// GoodList has each run's good blocks as inclusive ranges.
type GoodList map[uint32][][2]uint64

// Add takes a block, which must come after the others of its run.
func (l GoodList) Add(b Block) {
	ranges := l[uint32(b.Run)]
	if n := len(ranges); n > 0 && ranges[n-1][1]+1 == b.Block {
		ranges[n-1][1]++
	} else {
		l[uint32(b.Run)] = append(ranges, [2]uint64{b.Block, b.Block})
	}
}

// CMSNumber is a block's number as a luminosity section. CMS's tools count those from 1, and take 0 for the end of the run.
func CMSNumber(block uint64) uint64 { return block + 1 }
