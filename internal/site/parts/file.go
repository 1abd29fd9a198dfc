package parts

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site/yamlfile"
)

// maxBytes bounds the names and their lists, which every run's record and every raw file carries.
const maxBytes = 64 << 10

// List is boards as a file gives them: one value, such as `0-15, ecal`, or a list of such values.
type List []string

// SetShort takes one value.
func (l *List) SetShort(text string) error {
	*l = List{text}
	return nil
}

// MarshalYAML writes one value.
func (l List) MarshalYAML() (any, error) { return strings.Join(l, ", "), nil }

// Definitions is the key `parts` of a file. A part's list may name other parts.
type Definitions map[string]List

// Names works out the boards of each part. It leaves out those that Check would refuse.
func (d Definitions) Names() Names {
	r := resolver{defined: d, found: map[string]found{}}
	var names Names
	for name := range d {
		if boards, err := r.boards(name); err == nil {
			if names == nil {
				names = Names{}
			}
			names[name] = boards.Ranges()
		}
	}
	return names
}

// Check checks the definitions, which a file has under key, for a detector with so many boards.
func (d Definitions) Check(c *yamlfile.Checker, key string, detector int) {
	r := resolver{defined: d, found: map[string]found{}}
	r.check = func(name string, f found) { // a part is checked after those that it names, so a mistake is laid where it is
		if f.err == nil {
			f.err = Within(detector, f.boards)
		}
		c.Require(f.err == nil, key+"."+name, "%v", f.err)
	}
	folded, bytes := map[string]string{}, 0
	for _, name := range slices.Sorted(maps.Keys(d)) {
		at, other := key+"."+name, folded[strings.ToLower(name)]
		folded[strings.ToLower(name)] = name
		c.Require(partName.MatchString(name), at, "a part's name is a letter followed by up to 63 letters, digits, `_`, `.` or `-`")
		c.Require(!readoutName.MatchString(name), at, "that name already means the boards of a readout")
		c.Require(other == "", at, "it differs from the part %s only in case", other)
		if c.Err != nil {
			return
		}
		boards, _ := r.boards(name)
		bytes += len(name) + len(boards.Ranges())
		c.Require(bytes <= maxBytes, key, "the parts may take at most %d KiB, with their boards written as ranges", maxBytes>>10)
	}
}

// resolver follows definitions that name each other.
type resolver struct {
	defined Definitions
	found   map[string]found
	check   func(name string, f found) // if set, is told of each part once it is worked out
}

type found struct {
	boards parcel.Set
	err    error
}

func (r resolver) boards(name string) (parcel.Set, error) {
	list, known := r.defined[name]
	if !known {
		names := Names{}
		for name := range r.defined {
			names[name] = ""
		}
		return "", UnknownError{name, names}
	}
	f, seen := r.found[name]
	if !seen {
		r.found[name] = found{err: fmt.Errorf("the part %s is defined in terms of itself", name)}
		f.boards, f.err = parse(list, r.boards)
		r.found[name] = f
	}
	if r.check != nil {
		r.check(name, f)
	}
	return f.boards, f.err
}
