package ledger

import (
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// ending is what a fill's record says of its end.
type ending struct {
	// Settling means that the readouts have ended the fill, and the stores have yet to show how far it goes.
	Settling bool            `json:"settling,omitempty"`
	Last     *model.BlockCut `json:"last,omitempty"`    // the readouts' last block, while settling
	GivenUp  packedSet       `json:"given_up,omitzero"` // blocks that are not to wait for more claims
	// Released is the ID at which the dispatcher ended the fill, after releasing all IDs before it. The fill can reach
	// further, if an earlier dispatcher had gone past that ID.
	Released *uint64 `json:"released,omitempty"`
	// Unfed is as in nodeapi.BlockReport. It is stored from site version 3 on.
	Unfed ids.Set `json:"unfed,omitempty"`
	// FeedersAwaited is those of Unfed on which a verdict that lacks boards is still deferred (unfed.go).
	FeedersAwaited ids.Set `json:"feeders_awaited,omitempty"`
	// EndNs is the beam time of the mark at Released. It is stored from site version 2 on.
	EndNs int64 `json:"end_ns,omitempty"`
	// EndsAtBoundary means that the last block is known to have its full length.
	EndsAtBoundary bool  `json:"ends_at_boundary,omitempty"`
	Gaps           []gap `json:"gaps,omitempty"`
	// Outvoted is the readouts whose own ends were outvoted.
	Outvoted []int `json:"outvoted,omitempty"`
}

// gap is a range of unclaimed IDs at the start of a block whose bounds the ledger inferred from claims. The boards'
// marks may place those IDs in an earlier block. So a result that turns up for them is assigned to a block by its IDs,
// and not by the number in its sheet.
type gap struct {
	IDs   ids.Range `json:"ids"`
	Block uint64    `json:"block"`
}

// final reports whether the ledger has the range of the fill's last block.
func (f *fill) final() bool { return f.Ended && !f.Settling }

// expects reports whether a block must still wait for claims.
func (f *fill) expects(number uint64) bool { return !f.heard || !f.final() && !f.GivenUp.Has(number) }

// needsRound reports whether a fill waits for the stores to offer all that they hold.
func (f *fill) needsRound() bool {
	return !f.heard && (f.Settling || len(f.GivenUp.Set) > 0 || f.Ended && !f.drained() && !f.claimed.Covers(f.span()))
}

// reopenEnd makes the ledger ask the stores once more how far the fill reaches.
func (f *fill) reopenEnd() { f.Settling, f.heard, f.asked = true, false, 0 }

func (f *fill) schedule() model.Schedule {
	s := f.Schedule
	if len(s.Menus) == 0 {
		s.Menus = []model.MenuChange{{Menu: f.Menu}}
	}
	return s
}

// fill is the beam from one start to its stop, in which the boards count IDs and beam time without a break.
type fill struct {
	fillRecord
	runs     []*run    // in order, and never empty
	start    time.Time // on the monotonic clock
	front    front
	evidence beamEvidence
	recoveryHold
	waitClock
	// claimed is every ID that some segment has won, or that is dead time. It is kept forever, since a parcel can turn up
	// at any time. It includes the dead time so that it is one range once the fill has drained; see deadIn for which IDs those are.
	claimed ids.Set
	log     claimLog
	// Each block whose range is known is either in a volume or in blocks.
	volumes []*volume // in order
	blocks  map[uint64]*block
	reach   map[uint64]uint64 // for blocks whose range is not known: where their claimed IDs end
	open    map[uint64]*work  // by block, whether its range is known or not

	fillPages
	packedBlocks

	// asked is the serial at which the stores were asked to offer all that they hold, so that the fill or a block could
	// end. heard means that they have done so.
	asked uint64
	heard bool
	// askedEarly means that a readout may have held some of the fill at that time.
	askedEarly bool
	// askedFinally means that no readout held any of it at that time, not even one that has no say.
	askedFinally bool
	// askedForRefed is like asked, for the results of the events that feeders have sent again.
	askedForRefed uint64
	// lateHeard is the time of the last sign that more IDs are coming for a late run.
	lateHeard time.Time
	// heldAt is when a readout last said that it still holds the fill, which has ended.
	heldAt time.Time

	// These fields are derived from volumes and blocks.
	cuts       uint64
	ids        ids.Range
	firstOpen  uint64
	recountDue bool // an archive was destroyed or has returned since the last count
}

type fillRecord struct {
	model.Fill // its first run
	origin
	Schedule model.Schedule `json:"schedule,omitzero"`
	stopRecord
	decidedMasks
	LateMenus  []lateMenu `json:"late_menus,omitempty"`
	moveRecord            // of its first run
	ending
	unconfirmed
	LostResults []lostResult `json:"lost_results,omitempty"`
	// BoardCheck is set until the fill's boards have been checked (boardflags.go).
	BoardCheck *model.BoardCheck `json:"board_check,omitempty"`
}

// count is the number of blocks whose range is known.
func (f *fill) count() uint64 { return f.cuts }

// include extends the fill's count and span by blocks whose range has become known.
func (f *fill) include(blocks, span ids.Range) {
	if blocks.First == 0 {
		f.ids.First = span.First
	}
	if blocks.End > f.cuts {
		f.cuts, f.ids.End = blocks.End, span.End
	}
}

func (f *fill) findVolume(number uint64) (at int, found bool) {
	at = sort.Search(len(f.volumes), func(i int) bool { return f.volumes[i].Blocks.End > number })
	return at, at < len(f.volumes) && f.volumes[at].Blocks.Has(number)
}

// volumeOf returns the volume that a block is filed in, or nil.
func (f *fill) volumeOf(number uint64) *volume {
	if at, found := f.findVolume(number); found {
		return f.volumes[at]
	}
	return nil
}

// block returns a block's record, or nil if the block is filed or not known.
func (f *fill) block(number uint64) *block { return f.blocks[number] }

// closedWhole reports whether every ID of a closed block got a decision.
func (f *fill) closedWhole(number uint64) bool {
	if v := f.volumeOf(number); v != nil {
		return !v.Damaged.Has(number)
	}
	return f.blocks[number] != nil && f.blocks[number].whole()
}

func (f *fill) drained() bool { return f.final() && f.firstOpen == f.count() }

// span is the IDs of the blocks whose range is known.
func (f *fill) span() ids.Range { return f.ids }
