package ledger

import (
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

// ending is what a run's record says of its end.
type ending struct {
	// Settling means that the readouts have ended the run, and the stores have yet to show how far it goes.
	Settling bool          `json:"settling,omitempty"`
	Last     *api.BlockCut `json:"last,omitempty"`    // the readouts' last block, while settling
	GivenUp  packedSet     `json:"given_up,omitzero"` // blocks that are not to wait for more claims
	// Released is the ID at which the readouts ended the run, having released all before it.
	// The run can reach further, if an earlier dispatcher went on past that.
	Released *uint64 `json:"released,omitempty"`
}

// final reports whether the ledger has the range of the run's last block.
func (r *run) final() bool { return r.Ended && !r.Settling }

// expects reports whether a block must still wait for claims.
func (r *run) expects(number uint64) bool { return !r.heard || !r.final() && !r.GivenUp.Has(number) }

// needsRound reports whether a run waits for the stores to offer all that they hold.
func (r *run) needsRound() bool {
	return !r.heard && (r.Settling || len(r.GivenUp.Set) > 0 || r.Ended && !r.drained() && !r.claimed.Covers(r.span()))
}

// reopenEnd has the stores show, once more, how far the run goes.
func (r *run) reopenEnd() { r.Settling, r.heard, r.asked = true, false, 0 }

// front is a dispatcher's last word on how far a run has got. It is not stored.
type front struct {
	api.Front
	heard time.Time
}

func (r *run) schedule() api.Schedule {
	s := r.Schedule
	if len(s.Menus) == 0 {
		s.Menus = []api.MenuChange{{Menu: r.Menu}}
	}
	return s
}

type run struct {
	runRecord
	start time.Time // on the monotonic clock
	front front
	// claimed is every ID that some segment has won. It is kept forever, since a
	// parcel can turn up at any time, and is one range once the run has drained.
	claimed ids.Set
	log     claimLog
	// Each block whose range is known is either in a volume or in blocks.
	volumes []*volume // in order
	blocks  map[uint64]*block
	reach   map[uint64]uint64 // for the others: where their claimed IDs end
	open    map[uint64]*work  // by block, whether its range is known or not

	// asked is when the stores were asked for all that they hold, so that the run or a
	// block could end, and heard means that they have given it.
	asked uint64
	heard bool

	// These follow from volumes and blocks.
	cuts              uint64
	ids               ids.Range
	firstOpen         uint64
	complete, damaged uint64
	closedSum
	recountDue bool // an archive was destroyed or has returned since
}

type runRecord struct {
	api.Run
	Token     string       `json:"token"`
	StartedBy string       `json:"started_by"`
	Absent    []int        `json:"absent,omitempty"`
	Schedule  api.Schedule `json:"schedule,omitzero"`
	// BlocksAtStop is as in [api.OpenRun].
	BlocksAtStop uint64 `json:"blocks_at_stop,omitempty"`
	// Moves has the menu that decides the events parked under another.
	Moves map[string]string `json:"moves,omitempty"`
	ending
	unconfirmed
}

// count is the number of blocks whose range is known.
func (r *run) count() uint64 { return r.cuts }

// include takes note of blocks whose range has become known.
func (r *run) include(blocks, span ids.Range) {
	if blocks.First == 0 {
		r.ids.First = span.First
	}
	if blocks.End > r.cuts {
		r.cuts, r.ids.End = blocks.End, span.End
	}
}

func (r *run) findVolume(number uint64) (at int, found bool) {
	at = sort.Search(len(r.volumes), func(i int) bool { return r.volumes[i].Blocks.End > number })
	return at, at < len(r.volumes) && r.volumes[at].Blocks.Has(number)
}

// volumeOf returns the volume that a block is filed in, or nil.
func (r *run) volumeOf(number uint64) *volume {
	if at, found := r.findVolume(number); found {
		return r.volumes[at]
	}
	return nil
}

// block returns one that is not filed.
func (r *run) block(number uint64) *block { return r.blocks[number] }

// closedWhole reports whether every ID of a closed block got a decision.
func (r *run) closedWhole(number uint64) bool {
	if v := r.volumeOf(number); v != nil {
		return !v.Damaged.Has(number)
	}
	return r.blocks[number] != nil && r.blocks[number].whole()
}

func (r *run) drained() bool { return r.final() && r.firstOpen == r.count() }

// span is the IDs of the blocks whose range is known.
func (r *run) span() ids.Range { return r.ids }
