// Package menu reads trigger menus and judges events by them.
//
// An outcome is a pure function of the event's bytes, its run and ID, the
// menu's version and the rest of the setting. Nothing here reads a clock or counts
// the events it has seen.
package menu

import (
	"fmt"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/formula"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/trigger"
)

// The limits of a menu. Lines and streams are bits of a [parcel.Outcome].
const (
	MaxLines     = 4096
	MaxStreams   = 256
	MaxLevels    = 32
	MaxTextBytes = 2 << 20

	maxRequirements = 16 // in one stage of a line
	maxCuts         = 32 // in one requirement
	maxFactor       = 1e9
)

// None is the text of the menu that rejects every event without looking at it.
var None = []byte("name: none\n")

// Menu is a checked menu. It never changes, so goroutines may share it.
type Menu struct {
	// Name is a label for people, and no part of the version.
	Name string
	// Version is a hash of everything that can affect an outcome.
	Version string
	// Rules says how an algorithm's failure is judged, and is part of the version. It is 2, except in menus that
	// earlier versions of Kestrel stored, whose decisions must replay unchanged. Under Rules 1, a failing algorithm takes the
	// event away from every line, and running out of steps is not a failure.
	Rules int
	// Release has the release that each stage takes its algorithms from. An empty hash stands for the running program.
	Release [2]release.Hash
	// Fingerprints is for the algorithms that belong to no release. It has the hash of each instance's output on its sample, as the
	// program named in FingerprintedBy found it. They are no part of the version.
	Fingerprints    map[string]string
	FingerprintedBy string
	// Text is the menu as it is to be stored: as written, plus the version of
	// each algorithm, each calibration constant that was left to default, and the hash of each release.
	// Any binary either parses it to the same Version or refuses it.
	Text []byte
	// Doubts says where a stored menu may not mean what its author wrote. A new menu
	// is refused for any of them, but a stored one judges as it always has.
	Doubts []string
	// Respelled is the first value, such as TRUE, that the programs of site version 2 could not read.
	Respelled string
	// HasHistograms means that Text has the key `histograms`. They are no part of the version: see [Menu.WatchText].
	HasHistograms bool
	// Streams is sorted by name. An index is that stream's bit.
	Streams []Stream
	// Lines is in the order written. An index is that line's bit.
	Lines []Line
	// Algorithms holds those that the lines use or the streams keep, and those that they need in
	// turn, sorted by name.
	Algorithms []trigger.Spec
	// KeptTables holds the tables that some stream keeps, sorted by name. An index is that table's number in summaries.
	KeptTables []KeptTable
	// Batch is the largest batch of events that any of those algorithms takes in one call, or 0.
	Batch int
	// Calibration has every constant of those algorithms, and StageTwoCalibration
	// those that have another value in stage two.
	Calibration, StageTwoCalibration map[string]Constant
	// Conditions has a rule for each condition that those algorithms read, sorted by name.
	Conditions []conditions.Rule
	// Payloads has the payloads that each stage uses for them. It is empty in a menu as it is stored.
	Payloads conditions.Sets

	// gainedConstants names those that the algorithms have gained since the menu was stored. They are no part of its version.
	gainedConstants []string
	// rewritten means that lists of boards were changed in the document, so Text is not yet the text to store.
	rewritten bool
	// used has the algorithms that each stage's lines need, by name.
	used [2]map[string]usedAlgorithm
	// histogramsErr is why a new menu's histograms are refused. It counts only once the menu's release has been chosen.
	histogramsErr error
	// catalogs is kept only until a new menu is pinned.
	catalogs [2]*catalog
}

// Stream is a named share of the selected events.
type Stream struct {
	Name string
	// Protected streams are never prescaled.
	Protected bool
	// Prescales has the factor for each level. It starts with 1, never falls,
	// and its last entry holds for all higher levels.
	Prescales []uint64
	// Keep is nil if the stream saves whole events. Otherwise it says what the stream's summaries have.
	Keep *Keep
}

// Line selects an event for its streams if all its requirements hold.
type Line struct {
	Name string
	// Owner names who is responsible for the line. It is only a label, and no part of the version.
	Owner string
	// Streams are indexes into the menu's Streams, in order.
	Streams []int
	// Sample is N if the line looks at only one event in N, at every level.
	Sample uint64
	// Blind means that the line has no requirements, so what it saves is unbiased.
	Blind bool
	// Switchable lets control switch the line off, though it feeds a protected stream,
	// if one of its algorithms keeps failing.
	Switchable bool
	// Off means that the line is switched off. The events that it would have seen count as unexamined.
	Off bool
	// Stage1 and Stage2 are tried in order, as far as the first that fails.
	Stage1, Stage2 []Requirement
}

// Requirement holds if at least Count of an algorithm's candidates pass all Cuts,
// or else, if it has a Formula, if that does.
type Requirement struct {
	Algorithm string
	Count     int
	Cuts      []Cut
	Formula   *formula.Formula
}

// Algorithms names the algorithms that run when a line reaches the requirement.
func (r Requirement) Algorithms() []string {
	if r.Formula != nil {
		return r.Formula.Algorithms()
	}
	return []string{r.Algorithm}
}

// Algorithms names the algorithms of all the line's requirements, sorted by name.
func (l *Line) Algorithms() (all []string) {
	for _, r := range slices.Concat(l.Stage1, l.Stage2) {
		all = append(all, r.Algorithms()...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Warning tells users of the menu's Doubts. It is empty if there are none.
func (m *Menu) Warning() string {
	const most = 5
	if len(m.Doubts) == 0 {
		return ""
	}
	text := strings.Join(m.Doubts[:min(len(m.Doubts), most)], "; ")
	if len(m.Doubts) > most {
		text += fmt.Sprintf("; and %d more", len(m.Doubts)-most)
	}
	return fmt.Sprintf("menu %s judges as it always has, which may not be what its author meant: %s", m.Version, text)
}

// Levels is the number of prescale levels that differ. It is at least 1.
func (m *Menu) Levels() int {
	levels := 1
	for _, s := range m.Streams {
		levels = max(levels, len(s.Prescales))
	}
	return levels
}

// Prescale is N if the stream keeps one event in N at the level.
func (m *Menu) Prescale(stream, level int) uint64 {
	factors := m.Streams[stream].Prescales
	return factors[min(max(level, 0), len(factors)-1)]
}

// StreamNames names some streams.
func (m *Menu) StreamNames(set parcel.Set) []string {
	return names(m.Streams, set, func(s Stream) string { return s.Name })
}

// StreamNumber returns a stream's index, or -1 if the menu has no such stream.
func (m *Menu) StreamNumber(name string) int {
	return slices.IndexFunc(m.Streams, func(s Stream) bool { return s.Name == name })
}

// LineNames names some lines.
func (m *Menu) LineNames(set parcel.Set) []string {
	return names(m.Lines, set, func(l Line) string { return l.Name })
}

func names[T any](items []T, set parcel.Set, name func(T) string) []string {
	out := []string{}
	for i := range set.All() {
		if i < len(items) {
			out = append(out, name(items[i]))
		}
	}
	return out
}

// StreamsOf is the streams that the given lines feed.
func (m *Menu) StreamsOf(lines parcel.Set) parcel.Set {
	var streams [MaxStreams / 8]byte
	for i := range lines.All() {
		for _, s := range m.Lines[i].Streams {
			streams[s/8] |= 1 << (s % 8)
		}
	}
	return parcel.SetOfBytes(streams[:])
}

// AllLines is the set of all the menu's lines.
func (m *Menu) AllLines() parcel.Set { return parcel.SetBelow(len(m.Lines)) }

// AllStreams is the set of all the menu's streams.
func (m *Menu) AllStreams() parcel.Set { return parcel.SetBelow(len(m.Streams)) }
