package model

import (
	"cmp"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// Schedule is the menus and masks of a fill. Control fixes where each begins, so
// every dispatcher stamps a slice alike, with no word from any other.
type Schedule struct {
	// Menus and Masks are in order. Menus begins with block 0. A change that the next has taken back stays in it, since a
	// dispatcher that got the next one late has used its menu meanwhile.
	Menus []MenuChange `json:"menus,omitempty"`
	Masks []MaskChange `json:"masks,omitempty"`
}

// MenuChange puts a menu in force from the start of a block.
type MenuChange struct {
	FromBlock uint64 `json:"from_block"`
	Menu      string `json:"menu"`
	// Number counts the fill's changes of menu up to this one. A schedule drops those that are over, so an index would not do.
	Number int `json:"number,omitempty"`
	// DueBlock is the original FromBlock of a change that was postponed, because it reached a dispatcher late.
	DueBlock uint64 `json:"due_block,omitempty"`
	// DueAtStart stands for a DueBlock of 0. It needs site version 4.
	DueAtStart bool `json:"due_at_start,omitempty"`
}

// Due is the block for which the change was first ordered.
func (c MenuChange) Due() uint64 {
	if c.DueAtStart {
		return 0
	}
	return cmp.Or(c.DueBlock, c.FromBlock)
}

// MaskChange gives all the boards that are masked from an ID on.
type MaskChange struct {
	FromID uint64     `json:"from_id"`
	Boards parcel.Set `json:"boards"`
	// GivenNs is the fill's beam time at the command. The change begins no earlier, even if the beam was past FromID by then.
	GivenNs int64 `json:"given_ns,omitempty"`
	// Auto means that the site's auto_mask gave the command, and not an operator.
	Auto bool `json:"auto,omitempty"`
	// BeganID, if set, is the later ID at which the change really began, by the decisions in closed blocks.
	BeganID uint64 `json:"began_id,omitempty"`
	// NotBefore is set only in orders. It postpones a change that has reached a dispatcher late.
	NotBefore uint64 `json:"not_before,omitempty"`
}

// Begins is the first ID to which the change applies.
func (c MaskChange) Begins() uint64 { return max(c.FromID, c.BeganID, c.NotBefore) }

// EarliestNs is the beam time that the marks must have reached before the change begins. It is a little after GivenNs,
// since the leader's clock may be slow, and nobody knows where an event lies between two marks.
func (c MaskChange) EarliestNs() int64 {
	const betweenMarks = 120 * time.Millisecond // at most, of those that a dispatcher keeps
	if c.GivenNs == 0 {
		return 0
	}
	return c.GivenNs + int64(ClockTolerance+betweenMarks)
}

// Late is the changes that a dispatcher got only after it had given out events for which they were due.
// The positions of Menus are blocks, and those of Masks are IDs.
type Late struct {
	Menus []Delay `json:"menus,omitempty"`
	Masks []Delay `json:"masks,omitempty"`
}

// Delay says that the changes which were due at one position began at a later one.
type Delay struct {
	Due   uint64 `json:"due"`
	Began uint64 `json:"began"`
	// Change is the first that was late: a mask's index in the schedule, or a menu's Number. Any before it with the same
	// position were in time.
	Change int `json:"change"`
}

// MenuAt is the index in Menus of a block's menu.
func (s *Schedule) MenuAt(block uint64) int {
	return max(sort.Search(len(s.Menus), func(i int) bool { return s.Menus[i].FromBlock > block }), 1) - 1
}

// Superseded reports whether the change at an index of Menus has no block, because the next begins at the same one.
func (s *Schedule) Superseded(i int) bool {
	return i+1 < len(s.Menus) && s.Menus[i+1].FromBlock == s.Menus[i].FromBlock
}

// MenuChanges is how many changes of menu have been ordered.
func (s *Schedule) MenuChanges() int {
	if len(s.Menus) == 0 {
		return 0
	}
	return s.Menus[len(s.Menus)-1].Number
}

// LastMask is the mask that was ordered last.
func (s *Schedule) LastMask() parcel.Set {
	if len(s.Masks) == 0 {
		return ""
	}
	return s.Masks[len(s.Masks)-1].Boards
}

// OpenFill is a fill that has not ended.
type OpenFill struct {
	Fill
	Schedule
	// StopAt is the block at whose start the readouts are to end the fill. It is 0 until control has placed a stop.
	StopAt uint64 `json:"stop_at,omitempty"`
}

// MenuText is what a dispatcher and its builders need of a menu.
type MenuText struct {
	Text []byte `json:"text"`
}

// Epoch orders Orders. Fills count for more than the version, so that a ledger that
// was restored from a backup can take no readout back to a fill that is over.
type Epoch struct {
	Fill    ids.Fill `json:"run"` // the newest
	StartNs int64    `json:"start_ns"`
	Ended   ids.Fill `json:"ended"` // all fills up to this one have ended
	Version uint64   `json:"version"`
}

// Epoch is the orders' place among all others.
func (o *Orders) Epoch() Epoch {
	e := Epoch{Version: o.Version}
	if o.Fill != nil {
		e.Fill, e.StartNs, e.Ended = o.Fill.Number, o.Fill.Start.UnixNano(), o.Fill.Number
	}
	if len(o.Open) > 0 {
		e.Ended = o.Open[0].Number - 1
	}
	return e
}

// Over reports whether a fill has ended.
func (e Epoch) Over(fill ids.Fill) bool { return fill != 0 && fill <= e.Ended }

// Lacks reports whether e comes from a ledger that does not know of a fill's start or end that o knows of.
func (e Epoch) Lacks(o Epoch) bool {
	return e.Fill < o.Fill || e.Fill == o.Fill && (e.StartNs != o.StartNs || e.Ended < o.Ended)
}

// After reports whether orders of epoch e replace those of o.
func (e Epoch) After(o Epoch) bool {
	return !e.Lacks(o) && (e.Fill > o.Fill || e.Ended > o.Ended || e.Version > o.Version)
}

// Front is how far a fill's beam has got: the events before BeamNs are those below NextID.
type Front struct {
	NextID uint64  `json:"next_id"`
	BeamNs int64   `json:"beam_ns"`
	Rate   float64 `json:"rate"` // events a second
	// ClockNs and ClockAgeNs are the dispatcher's [ClockReading].
	ClockNs    int64 `json:"clock_ns,omitempty"`
	ClockAgeNs int64 `json:"clock_age_ns,omitempty"`
	// Stale means that no readout has lately told the dispatcher of its marks, so they may be far past BeamNs.
	Stale bool `json:"stale,omitempty"`
}
