package trigger

import (
	"slices"
	"testing"
)

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

func emptyRegistry(t *testing.T) Spec {
	t.Cleanup(func() { registry.specs = nil })
	return Spec{Name: "pions", Version: 1, Stage: 1, Columns: []string{"pt"}, New: func(Setup) Algorithm { return nil }}
}

func TestVersionsLiveSideBySide(t *testing.T) {
	s := emptyRegistry(t)
	for _, s.Version = range []int{2, 3, 1} {
		Register(s)
	}
	if newest, _ := Lookup("pions"); newest.Version != 3 {
		t.Errorf("the newest version is %d", newest.Version)
	}
	if old, _ := LookupVersion("pions", 2); old.Version != 2 {
		t.Errorf("asked for version 2 and got %d", old.Version)
	}
	if _, ok := LookupVersion("pions", 4); ok {
		t.Error("found a version that was never registered")
	}
	if !panics(func() { Register(s) }) {
		t.Error("a version was registered twice")
	}
}

func TestMalformedSpecsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Spec){
		"name":             func(s *Spec) { s.Name = "My Pions" },
		"version":          func(s *Spec) { s.Version = 0 },
		"stage":            func(s *Spec) { s.Stage = 3 },
		"no columns":       func(s *Spec) { s.Columns = nil },
		"repeated column":  func(s *Spec) { s.Columns = []string{"pt", "pt"} },
		"range of nothing": func(s *Spec) { s.Ranges = map[string]Range{"gain": {0, 1}} },
		"default out of range": func(s *Spec) {
			s.Calibration, s.Ranges = map[string]float64{"gain": 2}, map[string]Range{"gain": {0, 1}}
		},
		"no constructor": func(s *Spec) { s.New = nil },
	} {
		s := emptyRegistry(t)
		if spoil(&s); !panics(func() { Register(s) }) {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestTable(t *testing.T) {
	table := Table{Width: 2}
	table.Add(1, 2)
	table.Add(3, 4)
	if table.Len() != 2 || !slices.Equal(table.Row(1), []float64{3, 4}) {
		t.Errorf("table is %v", table)
	}
	if !panics(func() { table.Add(5) }) {
		t.Error("a short row was accepted")
	}
}

func TestATableShowsNothingOfEarlierEvents(t *testing.T) {
	table := Table{Width: 2}
	for range 3 {
		table.Add(7, 7)
	}
	for rows := range 3 {
		table.Reset()
		for range rows {
			table.Add(1, 2)
		}
		if !panics(func() { table.Row(rows) }) || !panics(func() { table.Row(-1) }) {
			t.Errorf("a table of %d rows gives one that it lacks", rows)
		}
		if slices.Contains(table.Values[:cap(table.Values)], 7) || rows > 0 && cap(table.Row(0)) != 2 {
			t.Errorf("a table of %d rows can be sliced beyond them", rows)
		}
	}
}

func TestAddKeepsWhatAnAlgorithmDidToValues(t *testing.T) {
	table := Table{Width: 1}
	table.Add(1)
	table.Values = append(table.Values, 2, 3)
	table.Add(4)
	table.Values = table.Values[1:3]
	table.Add(5)
	table.Values = table.Values[:2]
	if table.Add(6); !slices.Equal(table.Values, []float64{2, 3, 6}) {
		t.Errorf("the table has %v", table.Values)
	}
}
