package menu

// This file reads what a stream keeps in place of whole events, and says which streams get an event whole.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
)

const (
	maxKeptTables = 256 // by one stream
	// keptColumnsKey is the key under which a stored menu lists the columns of its kept tables. So its summaries can be
	// read by a program that lacks the algorithms.
	keptColumnsKey = "kept_columns"
)

// Keep is what a stream keeps of each event that it selects.
type Keep struct {
	Tables parcel.Set // by their places in the menu's KeptTables
	Boards parcel.Set
	// WholeOneIn is N if the stream also saves one in N of those events whole, and 0 if it saves none.
	WholeOneIn uint64

	whole lottery
}

// KeptTable is an algorithm's table that some stream keeps.
type KeptTable struct {
	Name    string
	Columns []string
}

// keep reads a stream's `keep` and `whole_one_in`. It returns nil for a stream that saves whole events.
func (p *parser) keep(stream string, of map[string]*yaml.Node) *Keep {
	if of["keep"] == nil {
		if of["whole_one_in"] != nil {
			p.failf(of["whole_one_in"], "stream %s has no `keep`, so it saves all its events whole, and `whole_one_in` would do nothing", stream)
		}
		return nil
	}
	k, fields := &Keep{whole: newLottery("whole", stream)}, p.fields(of["keep"], "keep", "tables", "boards")
	if of["whole_one_in"] != nil {
		k.WholeOneIn = uint64(p.count(of["whole_one_in"], "whole_one_in"))
	}
	if tables := resolve(fields["tables"]); tables != nil && tables.Kind == yaml.ScalarNode {
		p.kept[k] = []*yaml.Node{tables}
	} else {
		p.kept[k] = p.list(tables, "tables", maxKeptTables)
	}
	if fields["boards"] != nil {
		k.Boards = p.boards(fields["boards"], "boards")
	}
	if len(p.kept[k]) == 0 && k.Boards.Empty() {
		p.failf(of["keep"], "stream %s keeps nothing: give `keep` some `tables` or `boards`, or leave it out to save whole events", stream)
	}
	return k
}

// numberKeptTables adds the algorithms that streams keep to stage two, and gives their tables numbers.
func (p *parser) numberKeptTables(pinned *yaml.Node) {
	m, columns := p.menu, map[string][]string{}
	for _, s := range m.Streams {
		for _, n := range p.kept[s.Keep] {
			if name := p.text(n, "a table"); p.outline {
				columns[name] = p.pinnedColumns(n, pinned, name)
			} else if p.err == nil {
				columns[name] = p.use(n, name, 2, nil).Columns
			}
		}
	}
	sorted := slices.Sorted(maps.Keys(columns))
	for _, name := range sorted {
		m.KeptTables = append(m.KeptTables, KeptTable{name, columns[name]})
	}
	for k, tables := range p.kept {
		for _, n := range tables {
			number, _ := slices.BinarySearch(sorted, p.text(n, "a table"))
			k.Tables = k.Tables.Union(parcel.SetOf(number))
		}
	}
}

func (p *parser) pinnedColumns(at, pinned *yaml.Node, table string) (columns []string) {
	for _, e := range p.entries(pinned, keptColumnsKey) {
		if e.key.Value == table && e.value.Decode(&columns) == nil && len(columns) > 0 {
			return columns
		}
	}
	p.failf(at, "`%s` does not list the columns of %s", keptColumnsKey, table)
	return nil
}

// pinKeptColumns writes the columns of the kept tables into a document, in place of any that came with a copy of a
// stored menu. It returns the number of changes.
func (m *Menu) pinKeptColumns(root *yaml.Node) (changes int) {
	if valueOf(root, keptColumnsKey) != nil {
		remove(root, keptColumnsKey)
		changes++
	}
	if len(m.KeptTables) == 0 {
		return changes
	}
	section := addSection(root, keptColumnsKey)
	for _, t := range m.KeptTables {
		list := &yaml.Node{Kind: yaml.SequenceNode, Style: yaml.FlowStyle}
		for _, column := range t.Columns {
			list.Content = append(list.Content, quoted(column))
		}
		section.Content = append(section.Content, scalar(t.Name), list)
	}
	return changes + 1
}

// addKeeps adds the facts on what streams keep. A menu in which no stream has `keep` gets none, and so keeps its version.
func (m *Menu) addKeeps(facts map[string]string) {
	for _, s := range m.Streams {
		if s.Keep == nil {
			continue
		}
		if !s.Keep.Tables.Empty() {
			facts["stream "+s.Name+" keeps tables"] = strings.Join(m.TableNames(s.Keep.Tables), ", ")
		}
		if !s.Keep.Boards.Empty() {
			facts["stream "+s.Name+" keeps boards"] = s.Keep.Boards.Ranges()
		}
		if s.Keep.WholeOneIn > 0 {
			facts["stream "+s.Name+" saves whole"] = fmt.Sprint("1 in ", s.Keep.WholeOneIn)
		}
	}
}

// TableNames names some of the KeptTables.
func (m *Menu) TableNames(set parcel.Set) []string {
	return names(m.KeptTables, set, func(t KeptTable) string { return t.Name })
}

// KeepsSummaries reports whether any stream has `keep`.
func (m *Menu) KeepsSummaries() bool {
	return slices.ContainsFunc(m.Streams, func(s Stream) bool { return s.Keep != nil })
}

// FitsBlocks fails unless a block of that many events has room for its summaries, even if every line's cuts let every
// event through. So no stream can pass the limit, however hot it runs.
func (m *Menu) FitsBlocks(events float64) error {
	var share float64
	for _, l := range m.Lines {
		if slices.ContainsFunc(l.Streams, func(s int) bool { return m.Streams[s].Keep != nil }) {
			share += 1 / float64(l.Sample)
		}
	}
	if most := min(share, 1) * events; most > segment.MaxSummaries {
		return fmt.Errorf("menu %s could keep %.0f summaries in a block of %.0f events, and a block has room for %d: "+
			"take shorter blocks, or give a `sample` to the lines that feed its streams with `keep`", m.Name, most, events, segment.MaxSummaries)
	}
	return nil
}

// KeepsLess describes the first stream that keeps less of each event under one menu than under another, whose streams
// must be the same. It is empty if there is none.
func KeepsLess(from, to *Menu) string {
	for i, s := range to.Streams {
		was, is := from.Streams[i].Keep, s.Keep
		if s.savesAllWhole() {
			continue
		} else if was == nil {
			return fmt.Sprintf("stream %s would keep summaries in place of whole events", s.Name)
		}
		switch dropped := droppedFrom(from, to, i); {
		case len(dropped) > 0:
			return fmt.Sprintf("stream %s would no longer keep %s", s.Name, strings.Join(dropped, ", or "))
		case !was.Boards.Minus(is.Boards).Empty():
			return fmt.Sprintf("stream %s would no longer keep boards %s", s.Name, was.Boards.Minus(is.Boards).Ranges())
		case was.WholeOneIn > 0 && (is.WholeOneIn == 0 || is.WholeOneIn > was.WholeOneIn):
			return fmt.Sprintf("stream %s would save fewer than 1 in %d of its events whole", s.Name, was.WholeOneIn)
		}
	}
	return ""
}

// droppedFrom describes the tables and columns that a stream keeps only under the first of two menus.
func droppedFrom(from, to *Menu, stream int) (dropped []string) {
	kept := map[string][]string{}
	for number := range to.Streams[stream].Keep.Tables.All() {
		kept[to.KeptTables[number].Name] = to.KeptTables[number].Columns
	}
	for number := range from.Streams[stream].Keep.Tables.All() {
		t := from.KeptTables[number]
		columns, isKept := kept[t.Name]
		gone := slices.DeleteFunc(slices.Clone(t.Columns), func(name string) bool { return slices.Contains(columns, name) })
		if !isKept {
			dropped = append(dropped, t.Name)
		} else if len(gone) > 0 {
			dropped = append(dropped, fmt.Sprintf("the columns %s of %s", strings.Join(gone, ", "), t.Name))
		}
	}
	return dropped
}

func (s Stream) savesAllWhole() bool { return s.Keep == nil || s.Keep.WholeOneIn == 1 }

// Summarising returns those of a line's streams that keep only a summary of some events.
func (m *Menu) Summarising(l Line) parcel.Set {
	return parcel.SetOf(slices.DeleteFunc(slices.Clone(l.Streams), func(s int) bool { return m.Streams[s].savesAllWhole() })...)
}

// Kept returns all the tables and boards that some streams keep in their summaries.
func (m *Menu) Kept(streams parcel.Set) (tables, boards parcel.Set) {
	for s := range streams.All() {
		if s < len(m.Streams) && m.Streams[s].Keep != nil {
			tables, boards = tables.Union(m.Streams[s].Keep.Tables), boards.Union(m.Streams[s].Keep.Boards)
		}
	}
	return tables, boards
}

// Route returns the streams that save an event whole, and those that keep a summary of it, given the lines that fired.
// A stream is in both sets if the event is in its whole share.
func (m *Menu) Route(fired parcel.Set, fill ids.Fill, id uint64) (whole, summaries parcel.Set) {
	w, s := m.route(nil, nil, slices.Collect(fired.All()), fill, id)
	return parcel.SetOf(w...), parcel.SetOf(s...)
}

// route appends to the lists what Route returns. It may repeat a stream.
func (m *Menu) route(whole, summaries, fired []int, fill ids.Fill, id uint64) (_, _ []int) {
	for _, line := range fired {
		for _, s := range m.Lines[line].Streams {
			k := m.Streams[s].Keep
			if k != nil {
				summaries = append(summaries, s)
			}
			if k == nil || k.WholeOneIn > 0 && k.whole.keeps(fill, id, k.WholeOneIn) {
				whole = append(whole, s)
			}
		}
	}
	return whole, summaries
}
