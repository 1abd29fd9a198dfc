// Package parts reads lists of boards, such as "7, 120-179, ecal". It is the only place that does, so that every
// command, file and menu takes the same lists.
package parts

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"valmont.example/kestrel/internal/format/parcel"
)

// Names gives the boards of each named part of a detector, as numbers and ranges. Parts may overlap.
type Names map[string]string

// UnknownError is a well-formed name that no part has.
type UnknownError struct {
	Name  string
	Known Names
}

func (e UnknownError) Error() string {
	known := slices.DeleteFunc(slices.Sorted(maps.Keys(e.Known)), readoutName.MatchString)
	if readouts := len(e.Known) - len(known); readouts > 0 {
		known = append(known, fmt.Sprint("readout-0 to readout-", readouts-1))
	}
	return fmt.Sprintf("the detector has no part named %q; it has: %s", e.Name, cmp.Or(strings.Join(known, ", "), "none (a site file names them under `parts`)"))
}

var (
	partName    = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_.-]{0,63}$`)
	readoutName = regexp.MustCompile(`^(?i)readout-[0-9]+$`)
	boardRange  = regexp.MustCompile(`^([0-9]+|0[xX][[:xdigit:]]+)(?:-([0-9]+|0[xX][[:xdigit:]]+))?$`)
)

// Parse returns the boards in some lists. A list has numbers, ranges and names, with commas or spaces between them.
// It is an error to name no board at all.
func (n Names) Parse(lists ...string) (parcel.Set, error) {
	return parse(lists, func(name string) (parcel.Set, error) {
		list, known := n[name]
		if !known {
			return "", UnknownError{name, n}
		}
		return Names(nil).Parse(list)
	})
}

// ParseWithin is Parse for a detector with so many boards.
func (n Names) ParseWithin(detector int, lists ...string) (parcel.Set, error) {
	boards, err := n.Parse(lists...)
	if err != nil {
		return "", err
	}
	return boards, Within(detector, boards)
}

// Within fails unless a detector with so many boards has all of these.
func Within(detector int, boards parcel.Set) error {
	for board := range boards.Minus(parcel.SetBelow(detector)).All() {
		return fmt.Errorf("there is no board %d; the detector has boards 0 to %d", board, detector-1)
	}
	return nil
}

// Ask is Parse for a caller to whom the names cost something. It asks for them only if a list has one.
func Ask(ask func() (Names, error), lists ...string) (parcel.Set, error) {
	boards, err := Names(nil).Parse(lists...)
	unknown, named := errors.AsType[UnknownError](err)
	if !named || ask == nil {
		return boards, err
	}
	names, err := ask()
	if err != nil {
		return "", fmt.Errorf("cannot look up the part %q: %w", unknown.Name, err)
	}
	return names.Parse(lists...)
}

func parse(lists []string, named func(string) (parcel.Set, error)) (boards parcel.Set, _ error) {
	for _, item := range strings.FieldsFunc(strings.Join(lists, ","), func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
		read := parseRange
		if partName.MatchString(item) {
			read = named
		}
		more, err := read(item)
		if err != nil {
			return "", err
		}
		boards = boards.Union(more)
	}
	if boards.Empty() {
		return "", errors.New("no board is given; give numbers, ranges or parts, such as 7, 120-179 or ecal")
	}
	return boards, nil
}

func parseRange(item string) (parcel.Set, error) {
	ends := boardRange.FindStringSubmatch(item)
	if ends == nil {
		return "", fmt.Errorf("%.70q is not a board, such as 7, a range, such as 120-179, or a part's name", item)
	}
	first, firstErr := parseBoard(ends[1])
	last, lastErr := parseBoard(cmp.Or(ends[2], ends[1]))
	if firstErr != nil || lastErr != nil {
		return "", fmt.Errorf("%.70q is not a board: no detector has numbers above %d", item, parcel.MaxMember)
	} else if first > last {
		return "", fmt.Errorf("%q is not a board or a range: it runs backwards", item)
	}
	return parcel.SetBelow(int(last) + 1).Minus(parcel.SetBelow(int(first))), nil
}

// parseBoard reads a decimal or hexadecimal number. A leading zero does not make it octal.
func parseBoard(text string) (uint64, error) {
	if digits, hexadecimal := strings.CutPrefix(strings.ToLower(text), "0x"); hexadecimal {
		return strconv.ParseUint(digits, 16, 16)
	}
	return strconv.ParseUint(text, 10, 16)
}

// Over returns the names of both. Where both have a name, n's holds.
func (n Names) Over(under Names) Names {
	if len(n)+len(under) == 0 {
		return nil
	}
	both := Names{}
	maps.Copy(both, under)
	maps.Copy(both, n)
	return both
}

// WithReadouts adds the name of each readout, given how many boards each one serves.
func (n Names) WithReadouts(cabling []int) Names {
	readouts, first := Names{}, 0
	for i, boards := range cabling {
		readouts[fmt.Sprint("readout-", i)] = fmt.Sprint(first, "-", first+boards-1)
		first += boards
	}
	return readouts.Over(n)
}
