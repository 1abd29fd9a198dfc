package particles

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"valmont.example/kestrel/internal/selection/exact"
)

const muonPDG = 13

// csvHeader finds the header by its first particle's momentum, and with that
// the delimiter. Titles and notes may come before it.
// If that column is the last, the pattern's second group has the delimiter before it.
var csvHeader = regexp.MustCompile(`(?im)^(?:(?:.*[,;\t|])?` + momentumCell + `([,;\t|]).*|.*([,;\t|])` + momentumCell + `\r?$)`)

const momentumCell = `[` + commentMarks + ` "]*p[xt]1?[ "]*`

// commentMarks begin a note. They may also begin the header, as they do in files from numpy.savetxt.
const commentMarks = "#%"

// findHeader returns the offset of the header's line, and the delimiter. It passes over notes that only mention
// columns, such as "# px, py and pz are in GeV".
func findHeader(text []byte) (offset int, delimiter rune, err error) {
	err = errors.New("this is not HepMC or LHE text, nor a CSV file whose header has px1, py1, pz1 and Q1 between commas, semicolons or tabs")
	for {
		rest := text[offset:]
		at := csvHeader.FindSubmatchIndex(rest)
		if at == nil {
			return 0, 0, err
		}
		delimiter = rune(rest[max(at[2], at[4])])
		row := tidy(strings.Split(string(rest[at[0]:at[1]]), string(delimiter)))
		mayBeTitle := at[4] >= 0 // such as "Muons, pt"
		if _, err = newTable(row); err == nil || !isNote(row) && !mayBeTitle {
			return offset + at[0], delimiter, nil
		}
		offset += at[1]
	}
}

// cellError matches what spreadsheets write for a formula that has failed, in any language: #NUM!, #¡VALOR!, #NAME?, #N/A or #NV.
var cellError = regexp.MustCompile(`^#(?:\S+[!?]|\pL[/.]\pL\.?|nv|saknas|yok|##+)$`)

func isNote(row []string) bool {
	return strings.IndexAny(row[0], commentMarks) == 0 && (len(row) == 1 || !cellError.MatchString(row[0]))
}

// tidy puts a row's cells in lower case, and drops spaces around them and empty cells at the end.
func tidy(row []string) []string {
	for i := range row {
		row[i] = strings.ToLower(strings.TrimSpace(row[i]))
	}
	for len(row) > 0 && row[len(row)-1] == "" {
		row = row[:len(row)-1]
	}
	return row
}

// table reads a CSV file that has one collision in each row. Particle N is in
// the columns whose names end in N.
type table struct {
	names    []string // lower case
	suffixes []string
	row      []string
	// mark is the decimal mark, once a number has shown one.
	mark string
}

func readCSV(text []byte, each func(Collision) error) error {
	header, delimiter, err := findHeader(text)
	if err != nil {
		return err
	}
	skipped := bytes.Count(text[:header], []byte("\n"))
	reader := csv.NewReader(bytes.NewReader(text[header:]))
	reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes = delimiter, -1, true
	reader.TrimLeadingSpace = reader.Comma != '\t'
	var t table
	for {
		row, err := reader.Read()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return err
		}
		line, _ := reader.FieldPos(0)
		if err := t.add(tidy(row), each); err != nil {
			return fmt.Errorf("line %d: %w", skipped+line, err)
		}
	}
}

func (t *table) add(row []string, each func(Collision) error) error {
	if t.names == nil || slices.ContainsFunc(row, func(cell string) bool { return strings.HasPrefix(cell, "p") }) {
		// A header can come again where files were joined, perhaps with its columns in another order.
		if next, err := newTable(row); err == nil || t.names == nil {
			*t = next
			return err
		}
	}
	switch {
	case len(row) == 0 || isNote(row):
		return nil
	case len(row) > len(t.names):
		return fmt.Errorf("the row has %d fields and the header %d: is a comma both delimiter and decimal mark?", len(row), len(t.names))
	}
	t.row = row
	particles := make([]Particle, len(t.suffixes))
	for i, suffix := range t.suffixes {
		var err error
		if particles[i], err = t.particle(suffix); err != nil {
			return err
		}
	}
	if !t.has("", "weight") {
		return each(Collision{Particles: particles, Weight: 1})
	}
	weight, err := t.number("weight")
	if err != nil {
		return err
	}
	return each(Collision{Particles: particles, Weight: weight})
}

var momentumColumn = regexp.MustCompile(`^(?:px|py|pz|pt|eta|phi|q|pid)(\d*)$`)

func newTable(header []string) (t table, err error) {
	for _, cell := range header {
		name := strings.TrimRight(strings.TrimLeft(cell, commentMarks+` "`), `"`)
		match := momentumColumn.FindStringSubmatch(name)
		if (match != nil || name == "weight") && slices.Contains(t.names, name) {
			return t, fmt.Errorf("the header names %s twice", name)
		}
		t.names = append(t.names, name)
		if match != nil && !slices.Contains(t.suffixes, match[1]) {
			t.suffixes = append(t.suffixes, match[1])
		}
	}
	if slices.Contains(t.suffixes, "1") { // then a bare pt or Q is the whole system's
		t.suffixes = slices.DeleteFunc(t.suffixes, func(suffix string) bool { return suffix == "" })
	}
	slices.Sort(t.suffixes)
	for _, n := range t.suffixes {
		if !t.has(n, "px", "py", "pz") && !t.has(n, "pt", "eta", "phi") {
			return t, fmt.Errorf("the header needs px%[1]s, py%[1]s and pz%[1]s, or pt%[1]s, eta%[1]s and phi%[1]s", n)
		}
		if !t.has(n, "q") && !t.has(n, "pid") {
			return t, fmt.Errorf("the header needs Q%[1]s or PID%[1]s", n)
		}
	}
	if len(t.suffixes) == 0 {
		return t, errors.New("the header has no momentum column: check its quotes")
	}
	return t, nil
}

func (t *table) has(suffix string, names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(t.names, name+suffix) })
}

func (t *table) particle(suffix string) (p Particle, err error) {
	number := func(name string) (value float64) {
		if err == nil {
			value, err = t.number(name + suffix)
		}
		return value
	}
	if t.has(suffix, "px", "py", "pz") {
		p.Px, p.Py, p.Pz = number("px"), number("py"), number("pz")
	} else {
		pt := number("pt")
		v := exact.NewVector(pt, number("phi"), pt*exact.Sinh(number("eta")), 0)
		p.Px, p.Py, p.Pz = v.X, v.Y, v.Z
	}
	if t.has(suffix, "pid") {
		code := number("pid")
		if err == nil && (code != math.Trunc(code) || math.Abs(code) > math.MaxInt32) {
			return p, fmt.Errorf("column PID%s is %g, which is no particle's code", suffix, code)
		}
		p.PDG = int(code)
		return p, err
	}
	charge := number("q")
	if err == nil && math.Abs(charge) != 1 {
		return p, fmt.Errorf("column Q%s is %g, and a muon's charge is 1 or -1", suffix, charge)
	}
	p.PDG = -muonPDG * int(charge)
	return p, err
}

// number reads a cell. The decimal mark may be a point or a comma, but only one
// of them may appear in a file's numbers: the other would be grouping thousands.
func (t *table) number(name string) (float64, error) {
	at := slices.Index(t.names, name)
	if at >= len(t.row) || t.row[at] == "" {
		return 0, fmt.Errorf("there is no value for %s", name)
	}
	cell := t.row[at]
	for _, mark := range []string{".", ","} {
		if !strings.Contains(cell, mark) {
			continue
		}
		if t.mark != "" && t.mark != mark {
			return 0, fmt.Errorf("%s is %q, but numbers in this file also have %q: save it with one decimal mark and no thousands separator", name, cell, t.mark)
		}
		t.mark = mark
	}
	value, err := strconv.ParseFloat(strings.ReplaceAll(strings.ReplaceAll(cell, ",", "."), "\u2212", "-"), 64)
	if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
		return 0, fmt.Errorf("%s is %q, which is not a plain number", name, cell)
	}
	return value, nil
}
