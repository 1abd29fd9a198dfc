package export

import (
	"fmt"
	"math"
	"path"
	"reflect"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// column is one branch of a ROOT tree, or one column of a Parquet file.
type column struct {
	name      string
	count     string // for a list, the column that gives its length
	algorithm string // that must run for it
	marks     bool   // it says which candidates fired a line
	of        string // what gave it its name, for messages
	kind      reflect.Type
	// load sets what value points to, and returns its size in bytes.
	load func(value any, r *row) int
}

func scalar[T any](name string, get func(*row) T) column {
	kind := reflect.TypeFor[T]()
	return column{name: name, kind: kind, of: "a column that every file has", load: func(value any, r *row) int {
		*value.(*T) = get(r)
		return int(kind.Size())
	}}
}

func list[T any](name, count string, get func(dst []T, r *row) []T) column {
	return column{name: name, count: count, kind: reflect.TypeFor[[]T](), of: "a column that every file has", load: func(value any, r *row) int {
		values := value.(*[]T)
		*values = get((*values)[:0], r)
		return len(*values) * int(reflect.TypeFor[T]().Size())
	}}
}

func boardColumns(name string, get func(*row) parcel.Set) []column {
	return []column{
		scalar("n_"+name, func(r *row) int32 { return int32(get(r).Len()) }),
		list(name, "n_"+name, func(dst []int32, r *row) []int32 {
			for board := range get(r).All() {
				dst = append(dst, int32(board))
			}
			return dst
		}),
	}
}

func eventColumns() []column {
	return slices.Concat([]column{
		scalar("run", func(r *row) uint32 { return r.sheet.Run }),
		scalar("block", func(r *row) uint64 { return r.sheet.Block }),
		scalar("event", func(r *row) uint64 { return r.id }),
		scalar("beam_ns", func(r *row) int64 { return r.beamNs }),
		scalar("menu", func(r *row) string { return r.sheet.Menu }),
		scalar("prescale_level", func(r *row) int32 { return int32(r.sheet.Level) }),
		scalar("stream_debug", func(r *row) bool { return r.Reason == parcel.Debug }),
	},
		boardColumns("missing_boards", func(r *row) parcel.Set { return parcel.SetOf(r.Boards...) }),
		boardColumns("masked_boards", func(r *row) parcel.Set { return r.sheet.Masked }))
}

// lineColumns are false or 0 for an event whose menu has no such line.
func lineColumns(name string) []column {
	return []column{
		scalar("line_"+name, func(r *row) bool { return r.Fired.Has(r.menu.line(name)) }),
		scalar("stage1_"+name, func(r *row) bool { return r.Passed.Has(r.menu.line(name)) }),
		scalar("weight_"+name, func(r *row) float64 {
			if line := r.menu.line(name); r.Fired.Has(line) {
				return r.weight * float64(r.menu.Lines[line].Sample)
			}
			return 0
		}),
		scalar("prescale_"+name, func(r *row) uint64 {
			if line := r.menu.line(name); line >= 0 {
				return uint64(math.Round(r.menu.LinePrescale(line, r.sheet.Level)))
			}
			return 0
		}),
	}
}

// firedColumn says for each of an algorithm's candidates whether it is one by which a line fired.
func firedColumn(line, algorithm string) column {
	c := list(algorithm+"_fired_"+line, "n_"+algorithm, func(dst []bool, r *row) []bool {
		marks := r.marks[mark{r.menu.line(line), algorithm}]
		for i := range r.candidates(algorithm).Len() {
			dst = append(dst, marks != nil && marks[i])
		}
		return dst
	})
	c.algorithm, c.marks = algorithm, true
	return c
}

func candidateColumns(algorithm string, names []string) []column {
	columns := []column{scalar("n_"+algorithm, func(r *row) int32 { return int32(r.candidates(algorithm).Len()) })}
	for _, name := range names {
		columns = append(columns, list(algorithm+"_"+name, "n_"+algorithm, func(dst []float64, r *row) []float64 {
			return appendColumn(dst, r.candidates(algorithm), name)
		}))
	}
	for i := range columns {
		columns[i].algorithm = algorithm
	}
	return columns
}

// identifier makes a menu's name usable in an expression in ROOT or Python.
var identifier = strings.NewReplacer(".", "_", "-", "_")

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
		for _, stream := range m.Streams {
			s.add("stream "+stream.Name, []column{scalar("stream_"+stream.Name, func(r *row) bool { return r.Streams.Has(r.menu.stream(stream.Name)) })})
		}
		for _, line := range m.Lines {
			s.add("line "+line.Name, lineColumns(line.Name))
		}
		for _, spec := range m.Algorithms {
			s.add("algorithm "+spec.Name, candidateColumns(spec.Name, spec.Columns))
		}
		for _, line := range m.Lines {
			for _, name := range line.Algorithms() {
				s.add("algorithm "+name, []column{firedColumn(line.Name, name)})
			}
		}
	}
	return s
}

// add takes the columns that the owner lacks so far. A name that is taken gets a number.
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

// choose is the columns that match any of the patterns, with the lengths of those that are lists. No patterns mean all.
func (s *schema) choose(patterns []string) ([]column, error) {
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
			if matches {
				found, chosen[c.name], chosen[c.count] = true, true, true
			}
		}
		if !found {
			return nil, fmt.Errorf("no column matches %q; names are like event, line_NAME, weight_NAME and ALGORITHM_COLUMN, and * stands for any letters", pattern)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.columns), func(c column) bool { return !chosen[c.name] }), nil
}

// CheckNames fails if two of a menu's names would give one column.
func CheckNames(m *menu.Menu) error { return newSchema(m).clash }
