package menu

import (
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/boundary"
)

// MayNarrow returns the lines whose stage two might reject an event under the second menu that it selects under the first,
// or keep less of it. Such a line has a requirement that is new, or the algorithm of a requirement or of a table that its
// summaries keep has other code, constants or fallbacks. Both menus must have the same stage one.
func MayNarrow(from, to *Menu) parcel.Set {
	before, after := from.stageTwoKeys(), to.stageTwoKeys()
	otherFallback := slices.ContainsFunc(to.Conditions, func(is conditions.Rule) bool {
		was, _ := conditions.RuleFor(from.Conditions, is.Name)
		return is.ReadIn[1] && is.FallbackToDefault != was.FallbackToDefault
	})
	changed := func(algorithm string) bool {
		return from.Release[1] != to.Release[1] || otherFallback || before[algorithm] != after[algorithm]
	}
	var lines []int
	for i, l := range to.Lines {
		isNew := func(r Requirement) bool {
			same := func(old Requirement) bool { return old.String() == r.String() }
			return !slices.ContainsFunc(from.Lines[i].Stage2, same) || slices.ContainsFunc(r.Algorithms(), changed)
		}
		kept, _ := from.Kept(to.Summarising(l))
		if !l.Off && (slices.ContainsFunc(l.Stage2, isNew) || slices.ContainsFunc(from.TableNames(kept), changed)) {
			lines = append(lines, i)
		}
	}
	return parcel.SetOf(lines...)
}

// stageTwoKeys identifies the instance of each algorithm that stage two uses, by the algorithm's name.
func (m *Menu) stageTwoKeys() map[string]boundary.Key {
	keys, described := map[string]boundary.Key{}, m.DescribeInstances()
	for name := range m.used[1] {
		i, _ := m.algorithmIndex(name)
		keys[name] = described[m.instanceIn(2, i)].Key()
	}
	return keys
}
