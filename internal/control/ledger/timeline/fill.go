package timeline

// Before site version 2, `kestrel fill` did not mark its runs as rehearsals, nor its transfer policy as a rehearsal's. So
// nobody but the operator knows whether a run of the synthetic detector from that time belongs in long-term storage,
// or whether the policy beside it was meant to last. Until the policy has `from_run`, the site copies no such run, and frees
// nothing by itself.

import (
	"sort"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// ending is what a fill's record says of its end.
type ending struct {
	// Settling means that the readouts have ended the fill, and the stores have yet to show how far it goes.
	Settling bool              `json:"settling,omitempty"`
	Last     *model.BlockCut   `json:"last,omitempty"`    // the readouts' last block, while settling
	GivenUp  persist.PackedSet `json:"given_up,omitzero"` // blocks that are not to wait for more claims
	// Released is the ID at which the dispatcher ended the fill, after releasing all IDs before it. The fill can reach
	// further, if an earlier dispatcher had gone past that ID, or if the next fill could not wait for a spilled backlog.
	Released *uint64 `json:"released,omitempty"`
	// Unfed is as in nodeapi.BlockReport. It is stored from site version 3 on.
	Unfed ids.Set `json:"unfed,omitempty"`
	// FeedersAwaited is those of Unfed whose dead time must not be freed yet, and on which a verdict that lacks boards is deferred (custody/unfed.go).
	FeedersAwaited ids.Set `json:"feeders_awaited,omitempty"`
	// EndNs is the beam time of the mark at Released. It is stored from site version 2 on.
	EndNs int64 `json:"end_ns,omitempty"`
	// EndsAtBoundary means that the last block is known to have its full length.
	EndsAtBoundary bool  `json:"ends_at_boundary,omitempty"`
	Gaps           []Gap `json:"gaps,omitempty"`
	// Outvoted is the readouts whose own ends were outvoted.
	Outvoted []int `json:"outvoted,omitempty"`
}

// Gap is a range of unclaimed IDs at the start of a block whose bounds the ledger inferred from claims. The boards'
// marks may place those IDs in an earlier block. So a result that turns up for them is assigned to a block by its IDs,
// and not by the number in its sheet.
type Gap struct {
	IDs   ids.Range `json:"ids"`
	Block uint64    `json:"block"`
}

// Final reports whether the ledger has the range of the fill's last block.
func (f *Fill) Final() bool { return f.Ended && !f.Settling }

// Expects reports whether a block must still wait for claims.
func (f *Fill) Expects(number uint64) bool { return !f.Heard || !f.Final() && !f.GivenUp.Has(number) }

// NeedsRound reports whether a fill waits for the stores to offer all that they hold.
func (f *Fill) NeedsRound() bool {
	return !f.Heard && (f.Settling || len(f.GivenUp.Set) > 0 || f.Ended && !f.Drained() && !f.Claimed.Covers(f.Span()))
}

// ReopenEnd makes the ledger ask the stores once more how far the fill reaches.
func (f *Fill) ReopenEnd() { f.Settling, f.Heard, f.Asked = true, false, 0 }

func (f *Fill) FullSchedule() model.Schedule {
	s := f.Schedule
	if len(s.Menus) == 0 {
		s.Menus = []model.MenuChange{{Menu: f.Menu}}
	}
	return s
}

// Fill is the beam from one start to its stop, in which the boards count IDs and beam time without a break.
type Fill struct {
	FillRecord
	Runs     []*Run    // in order, and never empty
	Started  time.Time // on the monotonic clock
	Front    front
	Evidence beamEvidence
	recoveryHold
	waitClock
	// Claimed is every ID that some segment has won, or that is dead time. It is kept forever, since a parcel can turn up
	// at any time. It includes the dead time so that it is one range once the fill has drained; see DeadIn for which IDs those are.
	Claimed ids.Set
	Log     ClaimLog
	// Each block whose range is known is either in a volume or in blocks.
	Volumes []*Volume // in order
	Blocks  map[uint64]*BlockRecord
	Reach   map[uint64]uint64 // for blocks whose range is not known: where their claimed IDs end
	Open    map[uint64]*Work  // by block, whether its range is known or not

	fillPages
	packedBlocks

	// Asked is the serial at which the stores were asked to offer all that they hold, so that the fill or a block could
	// end. Heard means that they have done so.
	Asked uint64
	Heard bool
	// AskedEarly means that a readout may have held some of the fill at that time.
	AskedEarly bool
	// AskedFinally means that no readout held any of it at that time, not even one that has no say.
	AskedFinally bool
	// AskedForRefed is like asked, for the results of the events that feeders have sent again.
	AskedForRefed uint64
	// LateHeard is the time of the last sign that more IDs are coming for a late run.
	LateHeard time.Time
	// HeldAt is when a readout last said that it still holds the fill, which has ended.
	HeldAt time.Time

	// These fields are derived from volumes and blocks.
	cuts       uint64
	IDs        ids.Range
	FirstOpen  uint64
	RecountDue bool // an archive was destroyed or has returned since the last count
}

type FillRecord struct {
	model.Fill // its first run
	Origin
	Schedule model.Schedule `json:"schedule,omitzero"`
	StopRecord
	decidedMasks
	LateMenus  []LateMenu `json:"late_menus,omitempty"`
	MoveRecord            // of its first run
	ending
	unconfirmed
	LostResults []LostResult `json:"lost_results,omitempty"`
	// BoardCheck is set until the fill's boards have been checked (steering/boardflags.go).
	BoardCheck *model.BoardCheck `json:"board_check,omitempty"`
	// Gained has the events that blocks have gained since their boards were checked, until those events are checked too.
	Gained map[uint64]persist.PackedSet `json:"gained,omitempty"`
}

// Count is the number of blocks whose range is known.
func (f *Fill) Count() uint64 { return f.cuts }

// Include extends the fill's count and span by blocks whose range has become known.
func (f *Fill) Include(blocks, span ids.Range) {
	if blocks.First == 0 {
		f.IDs.First = span.First
	}
	if blocks.End > f.cuts {
		f.cuts, f.IDs.End = blocks.End, span.End
	}
}

func (f *Fill) FindVolume(number uint64) (at int, found bool) {
	at = sort.Search(len(f.Volumes), func(i int) bool { return f.Volumes[i].Blocks.End > number })
	return at, at < len(f.Volumes) && f.Volumes[at].Blocks.Has(number)
}

// VolumeOf returns the volume that a block is filed in, or nil.
func (f *Fill) VolumeOf(number uint64) *Volume {
	if at, found := f.FindVolume(number); found {
		return f.Volumes[at]
	}
	return nil
}

// BlockAt returns a block's record, or nil if the block is filed or not known.
func (f *Fill) BlockAt(number uint64) *BlockRecord { return f.Blocks[number] }

// ClosedWhole reports whether every ID of a closed block got a decision.
func (f *Fill) ClosedWhole(number uint64) bool {
	if v := f.VolumeOf(number); v != nil {
		return !v.Damaged.Has(number)
	}
	return f.Blocks[number] != nil && f.Blocks[number].Whole()
}

func (f *Fill) Drained() bool { return f.Final() && f.FirstOpen == f.Count() }

// Span is the IDs of the blocks whose range is known.
func (f *Fill) Span() ids.Range { return f.IDs }

func (f *Fill) IsRehearsal() bool { return strings.HasPrefix(f.Token, model.RehearsalToken) }
