package menu

import (
	"fmt"
	"math/bits"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/boardwatch"
	"valmont.example/kestrel/trigger"
)

// Filler turns the events of one menu into entries of histograms. It never changes, so goroutines may share it.
//
// Judging never computes a table for a histogram, because an algorithm that hung would change the decision. So a histogram
// is filled *in passing* only if the lines compute its table in every event that it chooses. Any other is filled *aside*,
// from a copy of the event, by an evaluator of the [Watch]'s own menu.
//
// An entry is a place in a list of Size counts. The list has each histogram's cells, and counts of the events that they saw.
type Filler struct {
	// Watch is nil if no histogram can be filled aside.
	Watch *Watch
	Size  int
	// AlarmInStageTwo says that one of stage two's histograms has an alarm.
	AlarmInStageTwo bool

	placed         []placedHistogram
	passing, aside [2]chosenGroups // by the stage that chooses the events
	boards         *histogramGroup // those that are built in, or nil
	// eligible has, for each stage, the places that count all its events and then those of each line. A 0 stands for none.
	eligible [2][]uint32
}

type placedHistogram struct {
	id                             histogram.ID
	events, eligible, first, cells int // places in the list, and the number of cells
}

// chosenGroups lets an event reach its histograms without a look at those of the lines that it has not passed.
type chosenGroups struct {
	byLine map[int][]*histogramGroup
	others []*histogramGroup
}

// histogramGroup is the histograms that take the same table from the same events.
type histogramGroup struct {
	groupKey
	events, eligible uint32 // the places that count those that it has seen, and those that it could have
	members          []groupMember
	rowWork          int // of all the members, for one row of the table
}

type groupKey struct {
	aside, saved          bool
	filledIn, line        int // line is -1 for none
	sample                uint64
	stage, algorithm      int // of the table in the menu that judges, unless it is computed aside
	watchedStage, watched int // the same in the watch's menu, if it may be computed aside
	// carrier is -1, or the line that computes the table in every event that its early prescales keep.
	carrier int
	// ofStageOne marks stage two's histograms of a table that their line computes only in stage one. They must have stage
	// two's constants, like an export, and payloads can change whether those differ. So they are filled in passing from stage
	// one's table if the stages share it, and otherwise aside.
	ofStageOne bool
}

type groupMember struct {
	requirement // has only the cuts
	first       int
	axes        []histogram.Axis
	columns     [2]int
}

// Entries gathers the entries of whole events.
type Entries struct {
	// Places has each entry's place in the list of counts.
	Places []uint32
	// Work is what they have cost. Its unit is one row that a histogram with even bins looks at, whether or not the row passes
	// its cuts. That takes about 10 ns.
	Work int
}

// mostWork keeps one event with a huge table from holding up its batch for more than some milliseconds. The
// histograms that would pass it leave the event out.
const mostWork = 1 << 20

// rowWork is the [Entries.Work] of one row.
func (m *groupMember) rowWork() int {
	const comparisonsInUnit = 3
	comparisons := len(m.cuts)
	for _, axis := range m.axes {
		comparisons += bits.Len(uint(len(axis.Uneven)))
	}
	return 1 + comparisons/comparisonsInUnit
}

// sampleLottery serves all histograms, so those with a thinner sample take some of the same events.
var sampleLottery = newLottery("histograms", "")

// NewFiller binds histograms to the menu that judges their events, or to one that differs from it only in payloads. The
// watch may be nil if all the specs are plots. It leaves out a histogram whose line the menu lacks.
func NewFiller(m *Menu, specs []histogram.Spec, watch *Watch) (*Filler, error) {
	f, groups := &Filler{}, map[groupKey]*histogramGroup{}
	for _, s := range specs {
		if s.BuiltIn {
			if f.boards == nil {
				sampled := f.newCounter() // it is not meant to see more, so it skips none
				f.boards = &histogramGroup{events: sampled, eligible: sampled}
			}
			if err := f.place(&s, &trigger.Spec{Name: s.Of, Columns: boardwatch.Columns}, f.boards); err != nil {
				return nil, err
			}
			continue
		}
		key := m.groupKeyOf(&s)
		if s.Line != "" && key.line < 0 {
			continue
		}
		of, err := f.findTable(&key, &s, m, watch)
		if err != nil {
			return nil, err
		}
		f.AlarmInStageTwo = f.AlarmInStageTwo || s.Alarm > 0 && s.Stage == 2
		if groups[key] == nil {
			groups[key] = f.addGroup(key)
		}
		if err := f.place(&s, of, groups[key]); err != nil {
			return nil, err
		}
	}
	return f, nil
}

// findTable completes a histogram's key, and returns the algorithm of its table.
func (f *Filler) findTable(key *groupKey, s *histogram.Spec, m *Menu, watch *Watch) (of *trigger.Spec, _ error) {
	var known bool
	if key.aside || key.ofStageOne {
		at := -1
		if watch != nil {
			at = slices.IndexFunc(watch.Specs, func(w histogram.Spec) bool { return w.Name == s.Name })
			key.watched, known = watch.Menu.algorithmIndex(s.Of)
		}
		if at < 0 || !known {
			return nil, fmt.Errorf("nothing computes the table of histogram %s", s.Name)
		}
		if f.Watch, key.watchedStage = watch, watch.stages[at]; key.aside {
			return &watch.Menu.Algorithms[key.watched], nil
		}
	}
	if key.algorithm, known = m.algorithmIndex(s.Of); !known {
		return nil, fmt.Errorf("histogram %s needs algorithm %s, which menu %s lacks", s.Name, s.Of, m.Version)
	}
	return &m.Algorithms[key.algorithm], nil
}

// place adds a histogram to its group, and its cells to the list of counts.
func (f *Filler) place(s *histogram.Spec, of *trigger.Spec, g *histogramGroup) error {
	member, err := bindHistogram(s, of)
	member.first, f.Size, g.rowWork = f.Size, f.Size+s.Cells(), g.rowWork+member.rowWork()
	g.members, f.placed = append(g.members, member), append(f.placed, placedHistogram{s.ID(), int(g.events), int(g.eligible), member.first, s.Cells()})
	return err
}

func (m *Menu) groupKeyOf(s *histogram.Spec) groupKey {
	key := groupKey{saved: s.Saved, filledIn: s.Stage, sample: s.Sample, stage: s.Stage, carrier: -1}
	key.line = slices.IndexFunc(m.Lines, func(l Line) bool { return l.Name == s.Line })
	table, known := m.algorithmIndex(s.Of)
	compute := func(requirements []Requirement) bool {
		return known && slices.ContainsFunc(requirements, func(r Requirement) bool { return slices.Contains(m.withNeeds(r.Algorithms()...), table) })
	}
	switch {
	case s.Saved:
	case key.line < 0:
		for i, l := range m.Lines {
			if !l.Off && l.Sample == 1 && len(l.Stage1) > 0 && compute(l.Stage1[:1]) {
				if key.carrier = i; slices.ContainsFunc(l.Streams, func(s int) bool { return m.Streams[s].Protected }) {
					break
				}
			}
		}
		key.aside = key.carrier < 0
	case s.Stage == 2 && compute(m.Lines[key.line].Stage2):
	default:
		key.stage, key.aside = 1, !compute(m.Lines[key.line].Stage1)
		// With two releases, an export too has stage one's table, unless some line uses the algorithm in stage two.
		key.ofStageOne = !key.aside && s.Stage == 2 && (!m.split() || m.uses(2, s.Of))
	}
	return key
}

func bindHistogram(s *histogram.Spec, of *trigger.Spec) (groupMember, error) {
	member := groupMember{axes: s.Axes}
	for i, axis := range s.Axes {
		if member.columns[i] = slices.Index(of.Columns, axis.Column); member.columns[i] < 0 {
			return member, fmt.Errorf("histogram %s: %s has no column %q", s.Name, of.Name, axis.Column)
		}
	}
	for _, text := range s.Cuts {
		cuts, err := parseCut(text, of.Columns)
		if err != nil {
			return member, fmt.Errorf("histogram %s: %w", s.Name, err)
		}
		for _, c := range cuts {
			member.cuts = append(member.cuts, cut{slices.Index(of.Columns, c.Column), c.Abs, relations[c.Op], c.Value})
		}
	}
	return member, nil
}

func (f *Filler) addGroup(key groupKey) *histogramGroup {
	g := &histogramGroup{groupKey: key, events: f.newCounter(), eligible: f.eligibleCounter(key)}
	if key.aside || key.ofStageOne {
		f.aside[key.filledIn-1].add(g)
	}
	if !key.aside {
		f.passing[key.filledIn-1].add(g)
	}
	return g
}

// goesAside reports whether the group's table is to be computed aside for the events of an evaluator.
func (g *histogramGroup) goesAside(ev *Evaluator) bool {
	return g.aside || g.ofStageOne && ev.stages[0].tables[g.algorithm] != ev.stages[1].tables[g.algorithm]
}

func (c *chosenGroups) add(g *histogramGroup) {
	if g.line < 0 {
		c.others = append(c.others, g)
		return
	} else if c.byLine == nil {
		c.byLine = map[int][]*histogramGroup{}
	}
	c.byLine[g.line] = append(c.byLine[g.line], g)
}

func (f *Filler) newCounter() uint32 {
	f.Size++
	return uint32(f.Size - 1)
}

// eligibleCounter is shared by the groups of a line. It is never the list's first place, since a group counts its events first.
func (f *Filler) eligibleCounter(key groupKey) uint32 {
	if key.saved {
		return f.newCounter()
	}
	places, at := &f.eligible[key.filledIn-1], 1+key.line
	if *places = append(*places, make([]uint32, max(at+1-len(*places), 0))...); (*places)[at] == 0 {
		(*places)[at] = f.newCounter()
	}
	return (*places)[at]
}

// AppendEligible adds the entries that count the event which a stage, 1 or 2, has just judged, whether or not any histogram
// gets to see it.
func (f *Filler) AppendEligible(entries []uint32, stage int, ev *Evaluator) []uint32 {
	places := f.eligible[stage-1]
	if len(places) > 0 && places[0] != 0 {
		entries = append(entries, places[0])
	}
	for _, line := range ev.linesAfter(stage) {
		if 1+line < len(places) && places[1+line] != 0 {
			entries = append(entries, places[1+line])
		}
	}
	if stage == 2 && ev.result.Reason == parcel.Saved {
		for _, g := range f.passing[1].others {
			if ev.Filled(g.algorithm) != nil {
				entries = append(entries, g.eligible)
			}
		}
	}
	return entries
}

// linesAfter lists the lines that the current event has passed as far as a stage, 1 or 2.
func (ev *Evaluator) linesAfter(stage int) []int {
	if stage == 2 {
		return ev.result.Fired
	}
	return ev.result.Passed
}

// Fills reports whether any histogram takes the events of a stage, 1 or 2.
func (f *Filler) Fills(stage int) bool {
	passing, aside := &f.passing[stage-1], &f.aside[stage-1]
	return len(passing.others)+len(passing.byLine)+len(aside.others)+len(aside.byLine) > 0
}

// each visits the groups that choose the event which a stage has just judged. Each group that it asks adds to the work.
func (c *chosenGroups) each(to *Entries, stage int, ev *Evaluator, visit func(*histogramGroup)) {
	sampled := func(groups []*histogramGroup) {
		to.Work += len(groups)
		for _, g := range groups {
			if sampleLottery.keeps(ids.Fill(ev.event.Fill), ev.event.ID, g.sample) {
				visit(g)
			}
		}
	}
	if sampled(c.others); c.byLine == nil {
		return
	}
	for _, line := range ev.linesAfter(stage) {
		sampled(c.byLine[line])
	}
}

// Append adds the entries of the event that a stage, 1 or 2, has just judged, for the histograms that are filled
// in passing. It computes nothing, and changes nothing in the evaluator.
func (f *Filler) Append(to *Entries, stage int, ev *Evaluator) {
	limit := to.Work + mostWork
	f.passing[stage-1].each(to, stage, ev, func(g *histogramGroup) {
		switch t := ev.stages[g.stage-1].tables[g.algorithm]; {
		case g.goesAside(ev):
		case g.saved:
			if filled := ev.Filled(g.algorithm); filled != nil && ev.result.Reason == parcel.Saved {
				g.append(to, filled, limit)
			}
		case g.carrier >= 0 && ev.lines[g.carrier].dropped: // the table is there only if another line has passed the event
		case t.serial == ev.serial && t.state == usable:
			g.append(to, &t.Table, limit)
		}
	})
}

// append leaves the event out if the work would pass a limit.
func (g *histogramGroup) append(to *Entries, t *trigger.Table, limit int) {
	rows := t.Len()
	if to.Work+rows*g.rowWork > limit {
		return
	}
	entries := append(to.Places, g.events)
	for i := 0; i < len(g.members) && rows > 0; i++ {
		m, from := &g.members[i], len(entries)
		entries = slices.Grow(entries, rows)[:from+rows]
		own := entries[from:]
		for row := range own {
			own[row] = uint32(m.first)
		}
		factor := 1
		if len(m.axes) == 2 {
			m.axes[1].AddCells(own, t.Values[m.columns[1]:], t.Width, 1)
			factor = m.axes[1].Bins + 2
		}
		if m.axes[0].AddCells(own, t.Values[m.columns[0]:], t.Width, factor); m.cuts == nil {
			continue
		}
		entries = entries[:from]
		for row, entry := range own {
			if m.accepts(t.Row(row)) {
				entries = append(entries, entry)
			}
		}
	}
	to.Places, to.Work = entries, to.Work+rows*g.rowWork
}

// Boards returns the entries of one event for the built-in histograms. Only the boards in fair are looked at. read is how
// many bytes of payload that took.
func (f *Filler) Boards(e *event.Event, fair parcel.Set) (entries []uint32, read int) {
	if f.boards == nil {
		return nil, 0
	}
	withHits := slices.ContainsFunc(f.boards.members, func(m groupMember) bool { return boardwatch.NeedsHits(m.axes[1].Column) })
	table, read := boardwatch.Table(e, fair, withHits)
	var made Entries
	f.boards.append(&made, table, mostWork)
	return made.Places, read
}

// Aside is the histograms that want a copy of one event.
type Aside []*histogramGroup

// Aside returns those that want the event which a stage has just judged. It leaves out those with no line, unless withSample is set.
// The search adds to the work of the entries.
func (f *Filler) Aside(to *Entries, stage int, ev *Evaluator, withSample bool) (wanted Aside) {
	if f.Watch != nil {
		f.aside[stage-1].each(to, stage, ev, func(g *histogramGroup) {
			if (withSample || g.line >= 0) && g.goesAside(ev) {
				wanted = append(wanted, g)
			}
		})
	}
	return wanted
}

// OfLine reports whether any of the histograms takes a line's events.
func (a Aside) OfLine() bool {
	return slices.ContainsFunc(a, func(g *histogramGroup) bool { return g.line >= 0 })
}

// Entries asks an evaluator of the watch's menu for the tables of its current event, and returns their entries. It returns
// none while the evaluator is Waiting.
func (a Aside) Entries(ev *Evaluator) (entries Entries) {
	for _, g := range a {
		ev.fill(ev.stages[g.watchedStage-1].tables[g.watched])
	}
	for _, g := range a {
		if t := ev.stages[g.watchedStage-1].tables[g.watched]; t.state == usable && !ev.Waiting() {
			g.append(&entries, &t.Table, mostWork)
		}
	}
	return entries
}

// Encode appends a list of Size counts, as package histogram encodes them.
func (f *Filler) Encode(dst []byte, counts []uint64) []byte {
	for _, h := range f.placed {
		dst = histogram.Append(dst, h.id, counts[h.events], counts[h.eligible], counts[h.first:][:h.cells])
	}
	return dst
}
