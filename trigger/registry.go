package trigger

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/conditions"
)

var registry struct {
	sync.RWMutex
	specs []Spec // by name, then by falling version
}

var identifier = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)

// Register makes an algorithm available to menus. Call it from an init
// function, because events are judged in child processes that run the same
// program again. It panics if the spec is malformed or already registered.
func Register(s Spec) {
	if err := s.Check(); err != nil {
		panic(fmt.Sprintf("trigger: algorithm %q: %v", s.Name, err))
	} else if s.New == nil {
		panic(fmt.Sprintf("trigger: algorithm %q: it needs a New function", s.Name))
	}
	registry.Lock()
	defer registry.Unlock()
	at, found := slices.BinarySearchFunc(registry.specs, s, func(a, b Spec) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(b.Version, a.Version))
	})
	if found {
		panic(fmt.Sprintf("trigger: version %d of algorithm %q is registered twice", s.Version, s.Name))
	}
	registry.specs = slices.Insert(registry.specs, at, s)
}

// Check fails if the spec's names, stage, columns or constants are malformed.
func (s Spec) Check() error {
	switch {
	case !identifier.MatchString(s.Name):
		return errors.New("a name is lower-case letters, digits and underscores")
	case s.Version < 1:
		return errors.New("versions start at 1")
	case s.Stage != 1 && s.Stage != 2:
		return errors.New("the stage must be 1 or 2")
	case len(s.Columns) == 0:
		return errors.New("it needs at least one column")
	case s.Plot.Name != "" && (!identifier.MatchString(s.Plot.Name) || !slices.Contains(s.Columns, s.Plot.Column) || s.Plot.Scale <= 0):
		return errors.New("a plot needs a name in lower-case letters, digits and underscores, one of the columns, and a scale above 0")
	}
	for _, name := range s.ByBoard {
		if _, ok := s.Calibration[name]; !ok {
			return fmt.Errorf("ByBoard names %q, which is not in Calibration", name)
		}
	}
	for name := range s.Conditions {
		if err := conditions.CheckName(name); err != nil {
			return err
		}
	}
	for name, r := range s.Ranges {
		if value, ok := s.Calibration[name]; !ok || !r.Has(value) {
			return fmt.Errorf("%q needs a default in Calibration that is within its range, %v", name, r)
		}
	}
	for i, column := range s.Columns {
		if !identifier.MatchString(column) || slices.Contains(s.Columns[:i], column) {
			return fmt.Errorf("column %q must be distinct, in lower-case letters, digits and underscores", column)
		}
	}
	return nil
}

// Lookup finds the newest version of an algorithm.
func Lookup(name string) (Spec, bool) {
	return find(func(s Spec) bool { return s.Name == name })
}

// LookupVersion finds one version of an algorithm.
func LookupVersion(name string, version int) (Spec, bool) {
	return find(func(s Spec) bool { return s.Name == name && s.Version == version })
}

func find(match func(Spec) bool) (Spec, bool) {
	registry.RLock()
	defer registry.RUnlock()
	if at := slices.IndexFunc(registry.specs, match); at >= 0 {
		return registry.specs[at], true
	}
	return Spec{}, false
}

// All lists every registered version, by name and then newest first.
func All() []Spec {
	registry.RLock()
	defer registry.RUnlock()
	return slices.Clone(registry.specs)
}
