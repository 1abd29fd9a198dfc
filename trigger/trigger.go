// Package trigger is what an algorithm is written against.
//
// An algorithm reads one event and fills a table of candidates, such as muons
// or jets. A menu's lines then cut on the table's columns. To add one, call
// [Register] from an init function of a program that runs cli.Main. The program
// stores itself as a release when it first puts such a menu in force, and then
// runs confined: it can open no file outside its release, so embed any model, or store it with the program.
//
// A decision must come out the same on every machine, years later. So an
// algorithm must not use the clock, random numbers, map order or anything it
// remembers of earlier events. It must also round every product before adding
// it, as in float64(x*y) + z, and avoid math functions that differ between
// processors, such as Exp, Log and Pow. It must turn a float into an integer with
// [Int] or [Bin]. `kestrel menu vet` finds code that breaks these rules.
package trigger

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/event"
)

// Spec describes one version of an algorithm.
type Spec struct {
	// Name is what menus call it: lower-case letters, digits and underscores.
	Name string
	// Version starts at 1. Several versions can be registered side by side, and a menu takes the newest unless it
	// names another. Any change to the program gives a new release, whether or not the version rises.
	Version int
	// Stage is 1 if the algorithm is cheap enough for either stage, and 2 if
	// only stage two may use it.
	Stage int
	// Doc is a sentence for `kestrel menu algorithms`, with the columns' units.
	Doc string
	// Columns names the values in each row of the output.
	Columns []string
	// Needs names the algorithms whose tables this one reads.
	Needs []string
	// Calibration holds the constants that a menu may set, with their
	// defaults. Algorithms that use the same name share its value, and must
	// agree on its default.
	Calibration map[string]float64
	// Ranges gives the allowed values of each constant, so that a menu with a faulty constant is refused. Give a range
	// for every constant. Ranges are not part of the version.
	Ranges map[string]Range
	// ByBoard names those of the constants that a menu may give as a table by board.
	ByBoard []string
	// Conditions names the conditions that the algorithm reads with [Setup.Payload], and gives each one's default payload.
	// The default is used on the release's sample, and until `kestrel conditions put` has stored a payload.
	Conditions map[string][]byte
	// StartBoards may return a new list of the boards that the algorithm reads in every event, given the number of
	// boards in the detector. When the farm is short of capacity these boards are fetched first, and an event is built
	// whole only if an algorithm asks for more.
	StartBoards func(boards int) []int
	// NeedsWhole says that the algorithm reads other boards than those in most events. When
	// the farm is short, an event in which it begins a line is then built whole at once.
	NeedsWhole bool
	// Plot, if it has a name, is a histogram that the farm keeps of saved events.
	Plot Plot
	// Examples returns events of your detector in which the algorithm finds something. A node judges nothing with the
	// algorithm unless it gets the same rows from them as the machine that stored the release did. Package recording makes
	// examples from exported events.
	//
	// If Examples is nil, the algorithm is checked on the examples of the algorithms that it needs, or else on some events
	// of the synthetic detector. A site with its own boards refuses an algorithm that gives no rows, or only zeros, on all
	// those events.
	Examples func() []event.Event
	// Drill marks an algorithm that fails on purpose. Only a site with the synthetic detector accepts it.
	Drill bool
	// New makes an instance, which only one goroutine will use. Each worker process calls it before its first event, and
	// again after the instance has panicked. It may take up to ten minutes, and that time is charged to no event. An
	// instance outlives a change of menu that leaves all constants and payloads as they were, and needs no further algorithm.
	New func(Setup) Algorithm
}

// Range is the numbers from Min to Max, both included.
type Range struct {
	Min float64 `json:"min"`
	Max float64 `json:"max"`
}

// Has reports whether x is in the range.
func (r Range) Has(x float64) bool { return r.Min <= x && x <= r.Max }

func (r Range) String() string { return fmt.Sprintf("%g to %g", r.Min, r.Max) }

// Plot is a histogram of one column, times Scale and rounded down to a whole number. It takes every row of each saved
// event in which a line ran the algorithm, but for negative values and NaNs. Events that have over 8,192 plotted rows may
// be left out whole. Bins are 1 wide below 32, and up to 6% wide above. It is one of the live histograms of each menu that uses
// the algorithm, so `kestrel histograms` shows it. A menu can declare histograms with any bins and events: see docs/histograms.md.
type Plot struct {
	Name, Column string
	Scale        float64
}

// Setup is what an instance is made with.
type Setup struct {
	// Boards is the number of boards in the detector.
	Boards int
	// Calibration has a value for each name in the Spec's Calibration.
	Calibration map[string]float64
	// ByBoard has a value for each board, for each constant that the menu gives as a table.
	ByBoard map[string][]float64
	// Conditions has a payload for each name in the Spec's Conditions.
	Conditions map[string][]byte
}

// Payload returns the bytes of one of the Spec's Conditions, and panics for any other name. The instance may keep the
// bytes, but must not change them. To refuse a malformed payload, panic in New: `kestrel conditions put` then fails
// with that message.
func (s Setup) Payload(condition string) []byte {
	payload, declared := s.Conditions[condition]
	if !declared {
		panic(fmt.Sprintf("the algorithm asks for the condition %q, which is not in its Spec.Conditions", condition))
	}
	return payload
}

// PerBoard is a constant's value for each board, whether or not the menu gives it as a table.
func (s Setup) PerBoard(name string) []float64 {
	if table := s.ByBoard[name]; table != nil {
		return table
	}
	return slices.Repeat([]float64{s.Calibration[name]}, s.Boards)
}

// Algorithm reconstructs candidates from events.
type Algorithm interface {
	// Run adds the event's candidates to out, which starts empty. The rows
	// must be a pure function of in. Run may keep scratch memory between calls,
	// but no pointer into in or out.
	// If it panics, the lines that need it fail on that event, which is saved to the debug stream.
	Run(in *Input, out *Table)
}

// Func makes an [Algorithm] of a function that needs no scratch memory.
type Func func(in *Input, out *Table)

// Run calls f.
func (f Func) Run(in *Input, out *Table) { f(in, out) }

// Input is what an algorithm may read.
type Input struct {
	// Event is the raw event, in read-only memory: a write to it ends the process. A board's
	// payload is nil if it is missing or masked. Data is nil, since it would show other events.
	Event *event.Event
	// Needs holds the tables of the Spec's Needs, in that order. They are the algorithm's own copies.
	Needs []*Table
	// Work is zero when Run starts. The algorithm adds the steps it took, as
	// a measure of the event's cost that is the same on every machine.
	Work uint64
	// Exhausted is false when Run starts. The algorithm sets it if it runs out of
	// steps or of room for candidates. The lines that need it then fail on this
	// event, which is saved to the debug stream instead of being rejected unseen.
	Exhausted bool
}
