package trial

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// A change is gross if the yield changes by grossFactor or more, and by more than grossSigmas standard deviations
// of the sample's noise.
const grossFactor, grossSigmas = 2, 3

// Yield counts a sample's events that are selected only before a move of the backlog, only after it, and both times.
// It counts the rows and values of summaries in the same way.
type Yield struct {
	Of     string `json:"of"`
	Lost   int    `json:"lost"`
	Gained int    `json:"gained"`
	Kept   int    `json:"kept"`
}

func (y *Yield) add(before, after bool) {
	switch {
	case before && after:
		y.Kept++
	case before:
		y.Lost++
	case after:
		y.Gained++
	}
}

func (y *Yield) addCounts(before, after int) {
	y.Kept += min(before, after)
	y.Lost += max(before-after, 0)
	y.Gained += max(after-before, 0)
}

func (y Yield) change() int { return max(y.Lost-y.Gained, y.Gained-y.Lost) }

func (y Yield) halves() bool { return y.Kept+y.Lost >= grossFactor*(y.Kept+y.Gained) }

// allStreams names the yield of all saved events.
const allStreams = "all streams"

// gross never puts a fall in all saved events down to noise, since a small sample must not excuse a ruinous move.
func (y Yield) gross() bool {
	return y.Kept+max(y.Lost, y.Gained) >= grossFactor*(y.Kept+min(y.Lost, y.Gained)) &&
		(y.Of == allStreams && y.Lost > y.Gained || y.beyondNoise())
}

func (y Yield) beyondNoise() bool {
	return float64(y.change()) > grossSigmas*math.Sqrt(float64(y.Lost+y.Gained))
}

func (y Yield) falls() bool { return y.gross() && y.Lost > y.Gained }

// Shift is what a move of the backlog does to a sample of one menu's events.
type Shift struct {
	// From is the version of the menu that would decide the events without the move.
	From string
	// Blocks is set if the shift is only that of one stretch. It has its open blocks, or else the first that is to come.
	Blocks       ids.Set
	Events       int
	Saved, Debug Yield
	Lines        []Yield
	Tables       []KeptTable
	// Discards means that a yield falls grossly in the sample, or that its events go to debug instead.
	Discards bool
	// KeepsLess says which stream would keep less of each event, if any would. That discards too, and needs no sample.
	KeepsLess string
	// AtRisk has the lines that the move may narrow, by their places in Lines.
	AtRisk parcel.Set
}

// newShift has what can be said of a move without a sample.
func newShift(from, to *menu.Menu) Shift {
	s := Shift{
		Saved: Yield{Of: allStreams}, Debug: Yield{Of: "debug"}, Tables: keptTables(from, to),
		AtRisk: menu.MayNarrow(from, to), KeepsLess: menu.KeepsLess(from, to),
	}
	for _, l := range to.Lines {
		s.Lines = append(s.Lines, Yield{Of: "line " + l.Name})
	}
	s.Discards = s.discards()
	return s
}

// yields lists all that the move must not make fall.
func (s Shift) yields() []Yield {
	yields := append([]Yield{s.Saved}, s.Lines...)
	for _, t := range s.Tables {
		yields = append(yields, t.yields()...)
	}
	return yields
}

func (s Shift) discards() bool {
	return s.KeepsLess != "" || s.failing() || slices.ContainsFunc(s.yields(), Yield.falls)
}

// provesLoss is discards without the falls that may be chance.
func (s Shift) provesLoss() bool {
	return s.failing() || slices.ContainsFunc(s.yields(), func(y Yield) bool { return y.falls() && y.beyondNoise() })
}

// Blind means that neither menu saves any of the sample, which would look just the same if the new menu rejected every event.
func (s Shift) Blind() bool { return s.Saved.Kept+s.Saved.Lost+s.Saved.Gained == 0 }

// Rare describes the lines at risk of which the sample keeps no more than half, if only because it has none of their
// events, and the tables of theirs of which it keeps no more than half. It is empty if there are none.
func (s Shift) Rare() string {
	var rare []Yield
	for line := range s.AtRisk.All() {
		if y := s.Lines[line]; y.halves() {
			rare = append(rare, y)
		}
	}
	for _, t := range s.Tables {
		if s.AtRisk.Has(t.Line) {
			rare = append(rare, t.halving()...)
		}
	}
	return describeYields(rare)
}

// halving returns those of a table's yields of which the sample keeps no more than half.
func (t *KeptTable) halving() []Yield {
	return slices.DeleteFunc(t.yields(), func(y Yield) bool { return y.Lost == 0 || !y.halves() })
}

// restoreVouched takes borrowed events out of the yields of which a stretch's own events keep more than half. They were
// judged with payloads that were not made for them, so they must not outvote the events that those were made for.
func (s *Shift) restoreVouched(own Shift) {
	if !own.Saved.halves() {
		s.Saved = own.Saved
	}
	for line, y := range own.Lines {
		if !y.halves() {
			s.Lines[line] = y
		}
	}
	for i, t := range own.Tables {
		if !own.Lines[t.Line].halves() && len(t.halving()) == 0 {
			s.Tables[i] = t
		}
	}
}

// clone returns a shift that shares no counts with this one.
func (s Shift) clone() Shift {
	s.Lines, s.Tables = slices.Clone(s.Lines), slices.Clone(s.Tables)
	for i, t := range s.Tables {
		s.Tables[i].Finite, s.Tables[i].Values = slices.Clone(t.Finite), slices.Clone(t.Values)
	}
	return s
}

func (s Shift) failing() bool { return s.Debug.gross() && s.Debug.Gained > s.Debug.Lost }

// Gross describes the yields that the move changes grossly, most changed first. It is empty if there are none.
func (s Shift) Gross() string {
	return describeYields(slices.DeleteFunc(slices.Insert(s.yields(), 1, s.Debug), func(y Yield) bool { return !y.gross() }))
}

func describeYields(yields []Yield) string {
	const most = 6
	slices.SortStableFunc(yields, func(a, b Yield) int { return cmp.Compare(b.change(), a.change()) })
	var parts []string
	for _, y := range yields[:min(len(yields), most)] {
		parts = append(parts, fmt.Sprintf("%s from %d to %d", y.Of, y.Kept+y.Lost, y.Kept+y.Gained))
	}
	if len(yields) > most {
		parts = append(parts, fmt.Sprintf("and %d more", len(yields)-most))
	}
	return strings.Join(parts, ", ")
}
