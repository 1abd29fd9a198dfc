package release

import (
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/trigger"
)

// These are the limits of a release's algorithms.
const (
	MaxAlgorithms = 4096
	MaxBatch      = 1024
)

// Algorithm describes one of a release's algorithms. Most fields mean what they do in a [trigger.Spec].
type Algorithm struct {
	Name      string     `yaml:"name"`
	Version   int        `yaml:"version"`
	Stage     int        `yaml:"stage"`
	Doc       string     `yaml:"doc,omitempty"`
	Columns   []string   `yaml:"columns,flow"`
	Needs     []string   `yaml:"needs,flow,omitempty"`
	Constants []Constant `yaml:"constants,flow,omitempty"`
	// Conditions names the payloads that the algorithm reads when it is set up.
	Conditions []string `yaml:"conditions,flow,omitempty"`
	// HasDefaults means that the program has its own default payloads, so the release's folder need not.
	HasDefaults bool `yaml:"has_defaults,omitempty"`
	// StartBoards is empty if the algorithm does not say which boards it reads in every event.
	StartBoards Numbers `yaml:"start_boards,omitempty"`
	NeedsWhole  bool    `yaml:"needs_whole,omitempty"`
	// Batch is the most events that the algorithm takes in one call. Zero means one.
	Batch   int          `yaml:"batch,omitempty"`
	Plot    trigger.Plot `yaml:"plot,flow,omitempty"`
	Drill   bool         `yaml:"drill,omitempty"`
	BuiltIn bool         `yaml:"built_in,omitempty"`
	Sample  Sample       `yaml:"sample,flow,omitempty"`
}

// Constant is a number that a menu may set.
type Constant struct {
	Name    string         `yaml:"name"`
	Default float64        `yaml:"default"`
	Range   *trigger.Range `yaml:"range,omitempty"`
	// ByBoard means that a menu may give each board its own value.
	ByBoard bool `yaml:"by_board,omitempty"`
}

// Sample records what an algorithm gave on the release's sample when the release was sealed. Its constants had their
// defaults. A machine must give the same before it judges any event with the algorithm.
type Sample struct {
	// Events has the places, in the file at SamplePath, of the events on which the algorithm is checked.
	Events Numbers `yaml:"events,omitempty"`
	// Rows is a hash of the algorithm's tables on those events.
	Rows     string   `yaml:"rows,omitempty"`
	Evidence Evidence `yaml:"evidence,omitempty"`
	// Fault, unless it is empty, says why no menu may use the algorithm.
	Fault string `yaml:"fault,omitempty"`
	// Problem, unless it is empty, says why the algorithm gave no rows.
	Problem string `yaml:"problem,omitempty"`
}

// Evidence says how much an algorithm's rows on its sample show of what the algorithm does.
type Evidence string

// These are the grades of evidence.
const (
	NoRows     Evidence = ""       // on each event it failed, gave no rows, or gave only zeros and NaNs
	SameRows   Evidence = "same"   // it gave the same rows on every event on which it did not fail
	VariedRows Evidence = "varied" // its rows depend on the event
)

// Describe describes a Go algorithm, for a detector with that many boards.
func Describe(s trigger.Spec, boards int) Algorithm {
	a := Algorithm{
		Name: s.Name, Version: s.Version, Stage: s.Stage, Doc: s.Doc, Columns: s.Columns, Needs: s.Needs,
		NeedsWhole: s.NeedsWhole, Plot: s.Plot, Drill: s.Drill,
		Conditions: slices.Sorted(maps.Keys(s.Conditions)), HasDefaults: len(s.Conditions) > 0,
	}
	for _, name := range slices.Sorted(maps.Keys(s.Calibration)) {
		c := Constant{Name: name, Default: s.Calibration[name], ByBoard: slices.Contains(s.ByBoard, name)}
		if r, limited := s.Ranges[name]; limited {
			c.Range = &r
		}
		a.Constants = append(a.Constants, c)
	}
	if s.StartBoards != nil {
		start := slices.DeleteFunc(s.StartBoards(boards), func(board int) bool { return board < 0 || board >= boards })
		a.StartBoards = slices.Compact(slices.Sorted(slices.Values(start)))
	}
	return a
}

// Spec is the reverse of Describe. The result has no New function, and its conditions have no default payloads.
func (a *Algorithm) Spec() trigger.Spec {
	s := trigger.Spec{
		Name: a.Name, Version: a.Version, Stage: a.Stage, Doc: a.Doc, Columns: a.Columns, Needs: a.Needs,
		NeedsWhole: a.NeedsWhole, Plot: a.Plot, Drill: a.Drill, Calibration: map[string]float64{}, Ranges: map[string]trigger.Range{},
	}
	for _, c := range a.Constants {
		if s.Calibration[c.Name] = c.Default; c.Range != nil {
			s.Ranges[c.Name] = *c.Range
		}
		if c.ByBoard {
			s.ByBoard = append(s.ByBoard, c.Name)
		}
	}
	if len(a.Conditions) > 0 {
		s.Conditions = map[string][]byte{}
	}
	for _, name := range a.Conditions {
		s.Conditions[name] = nil
	}
	if len(a.StartBoards) > 0 {
		s.StartBoards = func(int) []int { return slices.Clone(a.StartBoards) }
	}
	return s
}

// CheckAlgorithms fails if a description is malformed or repeated.
func CheckAlgorithms(algorithms []Algorithm) error {
	if len(algorithms) == 0 || len(algorithms) > MaxAlgorithms {
		return fmt.Errorf("a release must have 1 to %d algorithms, and this one has %d", MaxAlgorithms, len(algorithms))
	}
	for i, a := range algorithms {
		err := a.Spec().Check()
		switch {
		case err != nil:
			return fmt.Errorf("algorithm %q: %w", a.Name, err)
		case a.Batch < 0 || a.Batch > MaxBatch:
			return fmt.Errorf("algorithm %q: a batch may have at most %d events", a.Name, MaxBatch)
		case slices.ContainsFunc(algorithms[:i], func(other Algorithm) bool { return other.Name == a.Name && other.Version == a.Version }):
			return fmt.Errorf("version %d of algorithm %q is declared twice", a.Version, a.Name)
		}
	}
	return nil
}
