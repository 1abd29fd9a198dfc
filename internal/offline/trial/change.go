package trial

// A trial can judge each event under a second menu too. The two menus mostly agree event by event, so their difference is
// known far better than either one's rate.

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// Changes says how the tried menu differs from another on the same events. Lines and streams are matched by their names.
type Changes struct {
	Against string   `json:"against"` // the other menu's version
	Total   Change   `json:"total"`
	Lines   []Change `json:"lines"`
	Streams []Change `json:"streams"`
	// Parked is the change in the share that passes stage one.
	Parked Change `json:"parked"`
	// Panics is the number of events on which an algorithm of the other menu has failed.
	Panics int `json:"panics"`
}

// Change is the difference in what one line or stream saves.
type Change struct {
	Name string `json:"name"`
	// Before is the share that the other menu saves.
	Before float64 `json:"before"`
	// Gained is the share that only the tried menu saves, and Lost is the share that only the other does.
	Gained float64 `json:"gained"`
	Lost   float64 `json:"lost"`
	// Net is what the tried menu saves, less what the other does.
	Net Output `json:"net"`
}

// The two sides of a comparison.
const otherSide, triedSide = 0, 1

// changeSums adds up a Change.
type changeSums struct {
	Change
	net   outputSums
	reach float64
}

func (s *changeSums) add(e weighed, amounts [2]amount) {
	tried, other := amounts[triedSide], amounts[otherSide]
	by := tried.chance - other.chance
	s.Before += e.weight * other.chance
	s.Gained += e.weight * max(by, 0)
	s.Lost += e.weight * max(-by, 0)
	s.net.add(e, amount{by, tried.bytes - other.bytes})
}

func (s *changeSums) change(all totals) Change {
	c := s.Change
	divide(all.weights.sum, &c.Before, &c.Gained, &c.Lost)
	c.Net = s.net.output(all, s.reach)
	return c
}

// matched pairs the lines of two menus, or their streams.
type matched struct {
	all     []*changeSums
	byName  map[string]*changeSums
	byIndex [2][]*changeSums // for each side
}

// enter adds a side's next line or stream.
func (m *matched) enter(side int, name string, reach float64) {
	sums := m.byName[name]
	if sums == nil {
		sums = &changeSums{Change: Change{Name: name}}
		m.all, m.byName[name] = append(m.all, sums), sums
	}
	sums.reach = max(sums.reach, reach)
	m.byIndex[side] = append(m.byIndex[side], sums)
}

func (m *matched) changes(all totals) (changes []Change) {
	for _, sums := range m.all {
		changes = append(changes, sums.change(all))
	}
	return changes
}

// pairing adds up Changes.
type pairing struct {
	menus [2]*menu.Menu

	mu             sync.Mutex
	lines, streams matched
	total, parked  changeSums
	panics, fatal  int
	err            error // why the comparison was given up
}

func newPairing(menus Menus) *pairing {
	p := &pairing{menus: [2]*menu.Menu{otherSide: menus.Against, triedSide: menus.Tried}}
	p.lines.byName, p.streams.byName = map[string]*changeSums{}, map[string]*changeSums{}
	p.total.Name, p.parked.Name = "all", "parked"
	for _, side := range []int{triedSide, otherSide} {
		m := p.menus[side]
		every := slices.Collect(m.AllLines().All())
		for i, l := range m.Lines {
			p.lines.enter(side, l.Name, reach(m, 2, i))
		}
		feeding := byStream(m, every)
		for i, s := range m.Streams {
			p.streams.enter(side, s.Name, reach(m, 2, feeding[i]...))
		}
		p.total.reach, p.parked.reach = max(p.total.reach, reach(m, 2, every...)), max(p.parked.reach, reach(m, 1, every...))
	}
	return p
}

// examine fills in the other menu's findings on some events. If that menu cannot be run, the trial goes on without it.
func (p *pairing) examine(others []finding, examine func(*menu.Menu) ([]finding, error)) {
	p.mu.Lock()
	givenUp := p.err != nil
	p.mu.Unlock()
	if givenUp {
		return
	}
	found, err := examine(p.menus[otherSide])
	copy(others, found)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range others {
		if f.Fatal {
			if p.fatal++; p.fatal == maxFatal {
				err = errors.New(f.Failure)
			}
		}
	}
	p.err = cmp.Or(p.err, err)
}

func (p *pairing) add(e weighed, found [2]finding) {
	amounts := map[*changeSums][2]amount{}
	for side, m := range p.menus {
		note := func(sums *changeSums, a amount) {
			both := amounts[sums]
			both[side] = a
			amounts[sums] = both
		}
		f, everyStream := found[side], m.AllStreams()
		passed, fired := f.lines(m)
		note(&p.parked, parked(m, e, passed...))
		note(&p.total, f.kept(m, e, everyStream, fired...))
		for _, i := range fired {
			note(p.lines.byIndex[side][i], f.kept(m, e, everyStream, i))
		}
		for i, lines := range byStream(m, fired) {
			note(p.streams.byIndex[side][i], f.kept(m, e, parcel.SetOf(i), lines...))
		}
	}
	for sums, both := range amounts {
		sums.add(e, both)
	}
	if found[otherSide].Failure != "" {
		p.panics++
	}
}

func (p *pairing) changes(all totals) *Changes {
	return &Changes{
		Against: p.menus[otherSide].Version, Total: p.total.change(all), Parked: p.parked.change(all),
		Lines: p.lines.changes(all), Streams: p.streams.changes(all), Panics: p.panics,
	}
}
