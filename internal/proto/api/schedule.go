package api

import (
	"math"
	"sort"

	"valmont.example/kestrel/internal/format/parcel"
)

// Schedule is the menus and masks of a run. Control fixes where each begins, so
// every dispatcher stamps a slice alike, with no word from any other.
type Schedule struct {
	// Menus and Masks are in order. Menus begins with block 0.
	Menus []MenuChange `json:"menus,omitempty"`
	Masks []MaskChange `json:"masks,omitempty"`
}

// MenuChange puts a menu in force from the start of a block.
type MenuChange struct {
	FromBlock uint64 `json:"from_block"`
	Menu      string `json:"menu"`
}

// MaskChange gives all the boards that are masked from an ID on.
type MaskChange struct {
	FromID uint64     `json:"from_id"`
	Boards parcel.Set `json:"boards"`
}

// MenuAt is the index in Menus of a block's menu.
func (s *Schedule) MenuAt(block uint64) int {
	return max(sort.Search(len(s.Menus), func(i int) bool { return s.Menus[i].FromBlock > block }), 1) - 1
}

// MaskAt is the mask of an ID, and the first later ID that may have another.
func (s *Schedule) MaskAt(id uint64) (masked parcel.Set, until uint64) {
	for _, change := range s.Masks {
		if change.FromID > id {
			return masked, change.FromID
		}
		masked = change.Boards
	}
	return masked, math.MaxUint64
}

// LastMask is the mask that was ordered last.
func (s *Schedule) LastMask() parcel.Set {
	masked, _ := s.MaskAt(math.MaxUint64)
	return masked
}

// OpenRun is a run that has not ended.
type OpenRun struct {
	Run
	Schedule
	// BlocksAtStop is how many blocks the ledger had when it was asked to stop the run. The readouts that marked them may be gone.
	BlocksAtStop uint64 `json:"blocks_at_stop,omitempty"`
}

// MenuText is what a dispatcher and its builders need of a menu.
type MenuText struct {
	Text []byte `json:"text"`
	// Levels is its number of prescale levels, or 0 if it has no streams.
	Levels int `json:"levels"`
}

// Epoch orders Orders. Runs count for more than the version, so that a ledger that
// was restored from a backup can take no readout back to a run that is over.
type Epoch struct {
	Run     uint32 `json:"run"` // the newest
	StartNs int64  `json:"start_ns"`
	Ended   uint32 `json:"ended"` // all runs up to this one have ended
	Version uint64 `json:"version"`
}

// Epoch is the orders' place among all others.
func (o *Orders) Epoch() Epoch {
	e := Epoch{Version: o.Version}
	if o.Run != nil {
		e.Run, e.StartNs, e.Ended = o.Run.Number, o.Run.Start.UnixNano(), o.Run.Number
	}
	if len(o.Open) > 0 {
		e.Ended = o.Open[0].Number - 1
	}
	return e
}

// Over reports whether a run has ended.
func (e Epoch) Over(run uint32) bool { return run != 0 && run <= e.Ended }

// Lacks reports whether e comes from a ledger that does not know of a run's start or end that o knows of.
func (e Epoch) Lacks(o Epoch) bool {
	return e.Run < o.Run || e.Run == o.Run && (e.StartNs != o.StartNs || e.Ended < o.Ended)
}

// After reports whether orders of epoch e replace those of o.
func (e Epoch) After(o Epoch) bool {
	return !e.Lacks(o) && (e.Run > o.Run || e.Ended > o.Ended || e.Version > o.Version)
}

// Front is how far a run's beam has got: the events before BeamNs are those below NextID.
type Front struct {
	NextID uint64  `json:"next_id"`
	BeamNs int64   `json:"beam_ns"`
	Rate   float64 `json:"rate"` // events a second
}
