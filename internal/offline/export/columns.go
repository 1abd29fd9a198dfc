package export

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path"
	"reflect"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/selection/menu"
)

// column is one branch of a ROOT tree, or one column of a Parquet file.
type column struct {
	name      string
	count     string // for a list, the column that gives its length
	algorithm string // that must run for it
	marks     bool   // it says which candidates fired a line
	always    bool   // no choice of columns leaves it out
	ofKind    bool   // it has one value for all the rows of a kind
	of        string // what gave it its name, for messages
	kind      reflect.Type
	// encode appends a row's value, in the form that values.data has.
	encode func(dst []byte, r *row) []byte
	// field is set in place of encode for a column of the algorithm's table, and is that column's name there.
	field string
}

// varies reports whether the column's rows can differ in size.
func (c *column) varies() bool { return c.count != "" || c.kind.Kind() == reflect.String }

// value is the types that columns and their lists can have.
type value interface {
	bool | int32 | uint32 | int64 | uint64 | float64 | string
}

func appendValue[T value](dst []byte, value T) []byte {
	switch v := any(value).(type) {
	case bool:
		if v {
			return append(dst, 1)
		}
		return append(dst, 0)
	case int32:
		return binary.BigEndian.AppendUint32(dst, uint32(v))
	case uint32:
		return binary.BigEndian.AppendUint32(dst, v)
	case int64:
		return binary.BigEndian.AppendUint64(dst, uint64(v))
	case uint64:
		return binary.BigEndian.AppendUint64(dst, v)
	case float64:
		return binary.BigEndian.AppendUint64(dst, math.Float64bits(v))
	case string: // only a menu's version, which is short
		return append(append(dst, byte(len(v))), v...)
	}
	panic("export: a value of no known type")
}

func scalar[T value](name string, get func(*row) T) column {
	encode := func(dst []byte, r *row) []byte { return appendValue(dst, get(r)) }
	return column{name: name, kind: reflect.TypeFor[T](), of: "a column that every file has", encode: encode}
}

func list[T value | byte](name, count string, encode func(dst []byte, r *row) []byte) column {
	return column{name: name, count: count, kind: reflect.TypeFor[[]T](), of: "a column that every file has", encode: encode}
}

func boardColumns(name string, get func(*row) parcel.Set) []column {
	return []column{
		scalar("n_"+name, func(r *row) int32 { return int32(get(r).Len()) }),
		list[int32](name, "n_"+name, func(dst []byte, r *row) []byte {
			for board := range get(r).All() {
				dst = appendValue(dst, int32(board))
			}
			return dst
		}),
	}
}

func eventColumns() []column {
	return slices.Concat(ofKind([]column{
		scalar("run", func(r *row) uint32 { return uint32(r.block.Run) }),
		scalar("block", func(r *row) uint64 { return r.block.Block }),
		scalar("luminosityBlock", func(r *row) uint32 { return uint32(lumi.CMSNumber(r.block.Block)) }),
	}), []column{
		scalar("event", func(r *row) uint64 { return r.id }),
		scalar("beam_ns", func(r *row) int64 { return r.beamNs }),
	}, ofKind([]column{
		scalar("fill", func(r *row) uint32 { return uint32(r.block.Fill) }),
		scalar("offset_ns", func(r *row) int64 { return r.offsetNs }),
		scalar("menu", func(r *row) string { return r.sheet.Menu }),
		scalar("prescale_level", func(r *row) int32 { return int32(r.sheet.Level) }),
		scalar("stream_debug", func(r *row) bool { return r.Reason == parcel.Debug }),
	}),
		boardColumns("missing_boards", func(r *row) parcel.Set { return parcel.SetOf(r.Boards...) }),
		ofKind(boardColumns("masked_boards", func(r *row) parcel.Set { return r.sheet.Masked })))
}

// lineColumns returns a line's columns. They are false or 0 for an event whose menu has no such line.
func lineColumns(name string) []column {
	return ofKind([]column{
		scalar("line_"+name, func(r *row) bool { return r.Fired.Has(r.menu.line(name)) }),
		scalar("stage1_"+name, func(r *row) bool { return r.Passed.Has(r.menu.line(name)) }),
		scalar("weight_"+name, func(r *row) float64 { return r.lineWeight(r.menu.line(name)) }),
		scalar("prescale_"+name, func(r *row) uint64 {
			if line := r.menu.line(name); line >= 0 {
				return uint64(math.Round(r.menu.LinePrescale(line, r.sheet.Level)))
			}
			return 0
		}),
	})
}

// ofKind marks columns that depend only on a row's block, menu, setting and outcome.
func ofKind(columns []column) []column {
	for i := range columns {
		columns[i].ofKind = true
	}
	return columns
}

// firedColumn says for each of an algorithm's candidates whether it passed the whole of a line that fired.
func firedColumn(line, algorithm string) column {
	c := list[bool](algorithm+"_fired_"+line, "n_"+algorithm, func(dst []byte, r *row) []byte {
		from := len(dst)
		dst = append(dst, make([]byte, r.foundBy(algorithm).rows)...)
		for row := range r.marked(line, algorithm).All() {
			if from+row < len(dst) {
				dst[from+row] = 1
			}
		}
		return dst
	})
	c.algorithm, c.marks = algorithm, true
	return c
}

func candidateColumns(algorithm string, names []string) []column {
	columns := []column{
		scalar("n_"+algorithm, func(r *row) int32 { return int32(r.foundBy(algorithm).rows) }),
		scalar("failed_"+algorithm, func(r *row) bool { return r.foundBy(algorithm).failure != "" }),
	}
	for _, name := range names {
		c := list[float64](algorithm+"_"+name, "n_"+algorithm, nil)
		c.field = name
		columns = append(columns, c)
	}
	for i := range columns {
		columns[i].algorithm = algorithm
	}
	return columns
}

// payloadColumns returns the columns for a board's bytes. The list is empty if the board is missing or masked, or
// is not among the row's kept_boards.
func payloadColumns(board int) []column {
	name := fmt.Sprint("payload_", board)
	return []column{
		scalar("n_"+name, func(r *row) int32 { return int32(len(r.payloads[board])) }),
		list[byte](name, "n_"+name, func(dst []byte, r *row) []byte { return append(dst, r.payloads[board]...) }),
	}
}

// identifier makes a menu's name usable in an expression in ROOT or Python.
var identifier = strings.NewReplacer(".", "_", "-", "_")

// addSpellings lets each name of one menu be found as its columns spell it, unless two are spelt alike. So a line that
// is di-mu in one menu and di_mu in the next keeps its columns.
func addSpellings(places map[string]int) {
	alike := map[string][]int{}
	for name, at := range places {
		alike[identifier.Replace(name)] = append(alike[identifier.Replace(name)], at)
	}
	for spelt, at := range alike {
		if len(at) == 1 {
			places[spelt] = at[0]
		}
	}
}

// spelling is the name by which columns find a line or stream in every menu.
func spelling(places map[string]int, name string) string {
	if spelt := identifier.Replace(name); places[spelt] == places[name] {
		return spelt
	}
	return name
}

// schema is the columns of some menus together.
type schema struct {
	columns []column
	byName  map[string]int
	seen    map[[2]string]string // the names given, by owner and name wanted
	clash   error                // the first two columns that wanted one name
}

func newSchema(menus ...*menu.Menu) *schema {
	s := &schema{byName: map[string]int{}, seen: map[[2]string]string{}}
	s.add("", eventColumns())
	for _, m := range menus {
		x := index(m)
		for _, stream := range m.Streams {
			name := spelling(x.streams, stream.Name)
			s.add("stream "+name, ofKind([]column{scalar("stream_"+name, func(r *row) bool {
				number := r.menu.stream(name)
				return r.Reason != parcel.Incomplete && (r.Streams.Has(number) || r.standsForSummary() && r.Summaries.Has(number))
			})}))
		}
		for _, line := range m.Lines {
			name := spelling(x.lines, line.Name)
			s.add("line "+name, lineColumns(name))
		}
		for _, spec := range m.Algorithms {
			s.add("algorithm "+spec.Name, candidateColumns(spec.Name, spec.Columns))
		}
		for _, line := range m.Lines {
			for _, name := range line.Algorithms() {
				s.add("algorithm "+name, []column{firedColumn(spelling(x.lines, line.Name), name)})
			}
		}
	}
	return s
}

// add adds those of the columns that the owner does not have yet. If a name is already taken, a number is appended to
// it.
func (s *schema) add(owner string, columns []column) {
	for _, c := range columns {
		key, wanted := [2]string{owner, c.name}, identifier.Replace(c.name)
		if s.seen[key] != "" {
			continue
		}
		if c.name, c.count = wanted, s.seen[[2]string{owner, c.count}]; owner != "" {
			c.of = owner
		}
		for n := 2; s.has(c.name); n++ {
			if s.clash == nil {
				s.clash = fmt.Errorf("%s and %s would both be exported as the column %s; rename one", s.columns[s.byName[wanted]].of, c.of, wanted)
			}
			c.name = fmt.Sprintf("%s_%d", wanted, n)
		}
		s.seen[key], s.byName[c.name], s.columns = c.name, len(s.columns), append(s.columns, c)
	}
}

func (s *schema) has(name string) bool {
	_, found := s.byName[name]
	return found
}

var errNoColumn = errors.New("no column matches")

// choose returns the columns that match any of the patterns, or all columns if there are no patterns. A list always
// comes with its length, and an algorithm's column with the column that says where the algorithm failed.
// If a pattern matches nothing, the error is errNoColumn, and the other patterns' columns come with it.
func (s *schema) choose(patterns []string) (_ []column, unmatched error) {
	if len(patterns) == 0 {
		return s.columns, nil
	}
	chosen := map[string]bool{}
	for _, pattern := range patterns {
		found := false
		for _, c := range s.columns {
			matches, err := path.Match(strings.TrimSpace(pattern), c.name)
			if err != nil {
				return nil, fmt.Errorf("columns %q: %w", pattern, err)
			}
			if found = found || matches; matches || c.always {
				chosen[c.name], chosen[c.count], chosen[s.seen[[2]string{"algorithm " + c.algorithm, "failed_" + c.algorithm}]] = true, true, true
			}
		}
		if !found && unmatched == nil {
			unmatched = fmt.Errorf("%w %q; names are like event, line_NAME, weight_NAME and ALGORITHM_COLUMN, and * stands for any letters", errNoColumn, pattern)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.columns), func(c column) bool { return !chosen[c.name] }), unmatched
}

// CheckNames fails if two of a menu's names would give one column.
func CheckNames(m *menu.Menu) error { return newSchema(m).clash }
