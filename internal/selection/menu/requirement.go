package menu

import "math"

// requirement is a [Requirement] bound to its table. Lines that have the same one
// share it, and it is worked out once for each event.
type requirement struct {
	table *table
	count int
	cuts  []cut

	serial uint64 // of the event that held is about
	held   bool
}

type cut struct {
	column   int
	abs      bool
	relation relation
	value    float64
}

func (ts *tables) compile(requirements []Requirement, shared map[string]*requirement) []*requirement {
	var compiled []*requirement
	for _, r := range requirements {
		key := r.String()
		if shared[key] == nil {
			next := &requirement{table: ts.named(r.Algorithm), count: r.Count}
			for _, c := range r.Cuts {
				next.cuts = append(next.cuts, cut{next.table.Column(c.Column), c.Abs, relations[c.Op], c.Value})
			}
			shared[key] = next
		}
		compiled = append(compiled, shared[key])
	}
	return compiled
}

// holds looks at a table that has been filled for the current event.
func (r *requirement) holds() bool {
	if r.serial != r.table.serial {
		wanted := r.count
		for rows, width := r.table.Values, r.table.Width; len(rows) >= width && wanted > 0; rows = rows[width:] {
			if r.accepts(rows) {
				wanted--
			}
		}
		r.serial, r.held = r.table.serial, wanted == 0
	}
	return r.held
}

func (r *requirement) accepts(row []float64) bool {
	for _, c := range r.cuts {
		x := row[c.column]
		if c.abs {
			x = math.Abs(x)
		}
		if !c.relation.holds(x, c.value) {
			return false
		}
	}
	return true
}
