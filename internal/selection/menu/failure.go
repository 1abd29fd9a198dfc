package menu

import "fmt"

// FailureKind is a way in which an algorithm fails on an event.
type FailureKind uint8

// The kinds of failure.
const (
	Panicked  FailureKind = iota // or threw an exception, or reported a failure
	Exhausted                    // ran out of steps or candidates
	Fatal                        // killed or hung its process
)

// Failure is an algorithm's failure on one event.
type Failure struct {
	Algorithm int // its place in the menu's Algorithms
	Instance  int // see [Menu.Instances]
	Kind      FailureKind
	name      string
	message   string
	line      string // set if it was a line's formula that ran out of steps
	unkept    bool   // its table is sound, and too large for the event's summary
}

func (f Failure) Error() string {
	switch {
	case f.line != "":
		return fmt.Sprintf("line %s ran out of steps on the candidates of %s", f.line, f.name)
	case f.unkept:
		return fmt.Sprintf("the table of %s does not fit in the event's summary", f.name)
	case f.Kind == Panicked:
		return fmt.Sprintf("algorithm %s panicked: %s", f.name, f.message)
	case f.Kind == Exhausted:
		return fmt.Sprintf("algorithm %s ran out of steps or candidates", f.name)
	default:
		return fmt.Sprintf("algorithm %s killed or hung its process", f.name)
	}
}

// Failures lists the algorithms that have failed on the current event, but not
// those that only needed one of them. It is valid until the next event.
func (ts *tables) Failures() []Failure { return ts.failures }

// Failure is the first of Failures, or nil.
func (ts *tables) Failure() error {
	if len(ts.failures) == 0 {
		return nil
	}
	return ts.failures[0]
}

func (t *table) failure(kind FailureKind) Failure {
	return Failure{Algorithm: t.index, Instance: t.instance, Kind: kind, name: t.spec.Name}
}
