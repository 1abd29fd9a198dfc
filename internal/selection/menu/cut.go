package menu

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Cut compares one column of a candidate, or its absolute value, with a
// number. A NaN passes no cut.
type Cut struct {
	Column string
	Abs    bool
	Op     string
	Value  float64
}

func (c Cut) String() string {
	column := c.Column
	if c.Abs {
		column = "abs(" + column + ")"
	}
	return column + " " + c.Op + " " + formatNumber(c.Value)
}

func formatNumber(f float64) string { return strconv.FormatFloat(f, 'g', -1, 64) }

// relation is a set of the ways in which two numbers can compare.
type relation uint8

const (
	below relation = 1 << iota
	equal
	above
)

var (
	relations = map[string]relation{
		"<": below, "<=": below | equal, "==": equal, "!=": below | above, ">=": above | equal, ">": above,
	}
	mirror          = strings.NewReplacer("<", ">", ">", "<")
	operatorPattern = regexp.MustCompile(`<=|>=|==|!=|<|>`)
	columnPattern   = regexp.MustCompile(`^(?:([A-Za-z_]\w*)|abs\s*\(\s*([A-Za-z_]\w*)\s*\))$`)
)

func (r relation) holds(x, y float64) bool {
	return x < y && r&below != 0 || x > y && r&above != 0 || x == y && r&equal != 0
}

var errWindow = errors.New("a window is written `low < column < high`")

// parseCut reads `pt > 3`, `3 < pt`, `abs(eta) < 2.4`, or a window such as
// `60 < mass < 120`, which makes two cuts.
func parseCut(text string, columns []string) ([]Cut, error) {
	operators, terms := operatorPattern.FindAllString(text, -1), operatorPattern.Split(text, -1)
	at := slices.IndexFunc(terms, func(term string) bool { return columnPattern.MatchString(strings.TrimSpace(term)) })
	if at < 0 || len(terms) != 2 && (len(terms) != 3 || at != 1) {
		return nil, fmt.Errorf("%q is not a cut such as `pt > 3`, `abs(eta) < 2.4`, `charge == 0` or `60 < mass < 120`", text)
	}
	match := columnPattern.FindStringSubmatch(strings.TrimSpace(terms[at]))
	column := match[1] + match[2]
	if !slices.Contains(columns, column) {
		return nil, fmt.Errorf("cut %q: no column %q; the columns are: %s", text, column, strings.Join(columns, ", "))
	}
	var cuts []Cut
	for i, op := range operators {
		term := terms[i+1]
		if i < at {
			term, op = terms[i], mirror.Replace(op)
		}
		value, err := parseNumber(term)
		if err != nil {
			return nil, fmt.Errorf("cut %q: %w", text, err)
		}
		cuts = append(cuts, Cut{Column: column, Abs: match[2] != "", Op: op, Value: value})
	}
	if len(cuts) == 2 && !isWindow(cuts[0], cuts[1]) && !isWindow(cuts[1], cuts[0]) {
		return nil, fmt.Errorf("cut %q: %w", text, errWindow)
	}
	return cuts, nil
}

func isWindow(low, high Cut) bool {
	return low.Op[0] == '>' && high.Op[0] == '<' && low.Value <= high.Value
}

func parseNumber(text string) (float64, error) {
	text = strings.TrimSpace(text)
	f, err := strconv.ParseFloat(strings.ReplaceAll(text, "_", ""), 64)
	if err != nil || math.IsNaN(f) || math.IsInf(f, 0) {
		return 0, fmt.Errorf("%q is not a plain number such as 3 or 2.4", text)
	}
	if f == 0 {
		return 0, nil // -0 would give another version
	}
	return f, nil
}
