package follower

// Once a readout has saved the orders with a change, its journal no longer shows that the change came late. So it saves with
// them what it would tell a new dispatcher. No answer waits for that write, and a change that comes in time causes none.

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// newTenure stands for a dispatcher that has never asked.
const newTenure = math.MaxUint64

// Missed is a wire.Missed in the state file.
type Missed struct {
	Menu   bool   `json:"menu,omitempty"`
	Change int    `json:"change"`
	Until  uint64 `json:"until"`
}

type savedMissed []Missed

func (all savedMissed) find(menu bool, change int) *Missed {
	if at := slices.IndexFunc(all, func(m Missed) bool { return m.Menu == menu && m.Change == change }); at >= 0 {
		return &all[at]
	}
	return nil
}

// begun records where a dispatcher has begun a change.
func (all savedMissed) begun(begun wire.Missed) {
	if m := all.find(begun.Menu, begun.Change); m != nil {
		m.Until = min(m.Until, begun.Until)
	}
}

// keepMissed brings a fill's Missed up to date, once a dispatcher has asked this process about the fill.
func (f *Follower) keepMissed(open *model.OpenFill) {
	told := f.told[wire.FillIDOf(&open.Fill)]
	if told == nil {
		return
	}
	asked := *told // only a real dispatcher's question may leave a trace
	var missed []Missed
	for _, m := range asked.missedByOthers(open, newTenure) {
		missed = append(missed, Missed(m))
	}
	if fill := f.state.fill(open.Number); fill != nil && !slices.Equal(fill.Missed, missed) {
		f.edit(open.Number, func(fill *Fill) { fill.Missed = missed })
	}
}
