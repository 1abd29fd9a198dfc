package follower

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// writeHangsAfter is how long a write of the state may take before the disk counts as hung.
const writeHangsAfter = 5 * time.Second

// State is what a readout keeps on disk, so that it can go on with control down.
// It is never changed in place.
type State struct {
	Orders model.Orders `json:"orders"`
	// Fills lists the fills that the readout holds, oldest first. Those that have already ended in the ledger come
	// before those of Orders.Open.
	Fills []Fill `json:"runs"`
	// LastLetGo is the fill that the readout has let go last. An earlier program ignores it.
	LastLetGo letGo `json:"last_let_go,omitzero"`
	// Ousted means that another machine had the readout's place, when this one last heard. An earlier program ignores it.
	Ousted bool `json:"ousted,omitempty"`
}

// letGo is a fill, and the end of the IDs that the readout took of it.
type letGo struct {
	Fill ids.Fill `json:"run"`
	End  uint64   `json:"end"`
}

// Fill is a fill that a readout takes.
type Fill struct {
	// Fill's StopBlock is the block at whose start the fill is to end here, or 0.
	model.Fill
	// End is set once the fill has ended here. No ID from it on is served.
	End *uint64 `json:"end,omitempty"`
	// Unfed, Lacked and Refed are about a fill that an earlier program gave up on (inherited.go). Unfed means that it ended
	// the fill because no feeder had come back after a restart, and that none has ended it since.
	Unfed bool `json:"unfed,omitempty"`
	// Lacked is as in wire.FillStatus.
	Lacked ids.Set `json:"lacked,omitempty"`
	// Refed means that a feeder has since brought events that the fill lacked.
	Refed   bool         `json:"refed,omitempty"`
	Dating  Dating       `json:"dating,omitzero"`
	Outages wire.Outages `json:"outages,omitzero"`
	// Missed and Places are what the readout would tell a new dispatcher of the changes that came late.
	Missed []wire.Missed `json:"missed,omitempty"`
	Places wire.Places   `json:"places,omitzero"`

	// current means that this process vouches for the buffer of a fill that it gave up on. See noteCurrent.
	current bool
}

func (s *State) fill(number ids.Fill) *Fill {
	if i := slices.IndexFunc(s.Fills, func(f Fill) bool { return f.Number == number }); i >= 0 {
		return &s.Fills[i]
	}
	return nil
}

// MasksOf returns an open fill's changes of mask, oldest first.
func (s *State) MasksOf(fill ids.Fill) []model.MaskChange {
	for _, open := range s.Orders.Open {
		if open.Number == fill {
			return open.Masks
		}
	}
	return nil
}

// State is what must be written to disk, and a number that rises when it changes.
func (f *Follower) State() (state State, edit uint64) { return f.state, f.edits }

// Saving returns the State, whose write begins now.
func (f *Follower) Saving(now time.Time) State {
	f.saving = now
	return f.state
}

// noteHungWrite counts a write that does not return as failed, so that the fill's end does not wait for this disk.
func (f *Follower) noteHungWrite(now time.Time) {
	f.unsaved = f.unsaved || !f.saving.IsZero() && now.Sub(f.saving) > writeHangsAfter
}

// Saved is called with the outcome of writing a State. A failed write must be tried again.
func (f *Follower) Saved(state State, err error) {
	f.saving = time.Time{}
	if f.unsaved = err != nil; err == nil {
		f.synced = state
	}
}

// adopt takes orders, from control or a dispatcher, if they are newer than those known.
func (f *Follower) adopt(orders *model.Orders) {
	if orders == nil || !orders.Epoch().After(f.state.Orders.Epoch()) {
		return
	}
	fills := slices.DeleteFunc(slices.Clone(f.state.Fills), func(held Fill) bool { return !orders.Epoch().Over(held.Number) })
	for _, open := range orders.Open {
		fill := Fill{Fill: open.Fill}
		fill.StopBlock = 0 // an earlier release's control could have put a request there
		if old := f.state.fill(open.Number); old != nil && old.Start.Equal(open.Start) {
			fill.StopBlock, fill.Abandoned, fill.End, fill.Unfed, fill.Dating = old.StopBlock, old.Abandoned, old.End, old.Unfed, old.Dating
			fill.Outages, fill.Lacked, fill.Missed, fill.Places = old.Outages, old.Lacked, old.Missed, old.Places
		}
		fills = append(fills, fill)
	}
	f.state = State{Orders: *orders, Fills: fills, LastLetGo: f.state.LastLetGo, Ousted: f.state.Ousted}
	f.edits++
	for i, open := range orders.Open {
		f.stopAt(open.Number, open.StopAt)
		f.keepMissed(&orders.Open[i])
	}
	f.settleLeftovers()
	f.noteCurrent()
}

// noteEnds records where fills have ended here.
func (f *Follower) noteEnds() {
	for _, fill := range f.state.Fills {
		if own, _ := f.Buffers.Progress(fill.Number, 0, 0); own.Ended && (fill.End == nil || *fill.End != own.NextID) {
			f.edit(fill.Number, func(fill *Fill) { fill.End = new(own.NextID) })
		} else if fill.End != nil && own.NextID > *fill.End && f.unstopped(&fill) { // the last process had resumed it, and saved only its marks
			f.edit(fill.Number, func(fill *Fill) { fill.End = nil })
		}
	}
}
