package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

const (
	// moveEvents gives 30 saved events under the reference menu, whose stage two keeps 1 in 333.
	moveEvents = 10_000
	// If fewer than fewParked events are parked, saved events are tried too. They can show a fall in yield, but not a
	// rise.
	fewParked = 1000
	// If fewer than fewSelected of a run's events are selected, the fill's earlier runs are tried too.
	fewSelected = 100
	// A sample of fewer than fewEvents cannot do without them.
	fewEvents = 100
	// A change is gross if the yield changes by grossFactor or more, and by more than grossSigmas standard deviations
	// of the sample's noise.
	grossFactor, grossSigmas = 2, 3
)

// Yield counts a sample's events that are selected only before a move of the backlog, only after it, and both times.
type Yield struct {
	Of     string `json:"of"`
	Lost   int    `json:"lost"`
	Gained int    `json:"gained"`
	Kept   int    `json:"kept"`
}

func (y *Yield) add(before, after bool) {
	switch {
	case before && after:
		y.Kept++
	case before:
		y.Lost++
	case after:
		y.Gained++
	}
}

func (y Yield) change() int { return max(y.Lost-y.Gained, y.Gained-y.Lost) }

func (y Yield) halves() bool { return y.Kept+y.Lost >= grossFactor*(y.Kept+y.Gained) }

// allStreams names the yield of all saved events.
const allStreams = "all streams"

// gross never puts a fall in all saved events down to noise, since a small sample must not excuse a ruinous move.
func (y Yield) gross() bool {
	return y.Kept+max(y.Lost, y.Gained) >= grossFactor*(y.Kept+min(y.Lost, y.Gained)) &&
		(y.Of == allStreams && y.Lost > y.Gained || float64(y.change()) > grossSigmas*math.Sqrt(float64(y.Lost+y.Gained)))
}

// Shift is what a move of the backlog does to a sample.
type Shift struct {
	Events       int
	Saved, Debug Yield
	Lines        []Yield
	// Discards means that a yield falls grossly in the sample, or that its events go to debug instead.
	Discards bool
	// AtRisk has the lines that the move may narrow, by their places in Lines.
	AtRisk parcel.Set
}

func emptyShift(to *menu.Menu) Shift {
	s := Shift{Saved: Yield{Of: allStreams}, Debug: Yield{Of: "debug"}}
	for _, l := range to.Lines {
		s.Lines = append(s.Lines, Yield{Of: "line " + l.Name})
	}
	return s
}

func (s Shift) discards() bool {
	return s.failing() || slices.ContainsFunc(append([]Yield{s.Saved}, s.Lines...), func(y Yield) bool { return y.gross() && y.Lost > y.Gained })
}

// Blind means that neither menu saves any of the sample, which would look just the same if the new menu rejected every event.
func (s Shift) Blind() bool { return s.Saved.Kept+s.Saved.Lost+s.Saved.Gained == 0 }

// Rare describes the lines at risk of which the sample keeps no more than half, if only because it has none of their
// events. It is empty if there are none.
func (s Shift) Rare() string {
	var rare []Yield
	for line := range s.AtRisk.All() {
		if y := s.Lines[line]; y.halves() {
			rare = append(rare, y)
		}
	}
	return describeYields(rare)
}

func (s Shift) failing() bool { return s.Debug.gross() && s.Debug.Gained > s.Debug.Lost }

// Gross describes the yields that the move changes grossly, most changed first. It is empty if there are none.
func (s Shift) Gross() string {
	return describeYields(slices.DeleteFunc(append([]Yield{s.Saved, s.Debug}, s.Lines...), func(y Yield) bool { return !y.gross() }))
}

func describeYields(yields []Yield) string {
	const most = 6
	slices.SortStableFunc(yields, func(a, b Yield) int { return cmp.Compare(b.change(), a.change()) })
	var parts []string
	for _, y := range yields[:min(len(yields), most)] {
		parts = append(parts, fmt.Sprintf("%s from %d to %d", y.Of, y.Kept+y.Lost, y.Kept+y.Gained))
	}
	if len(yields) > most {
		parts = append(parts, fmt.Sprintf("and %d more", len(yields)-most))
	}
	return strings.Join(parts, ", ")
}

// Move judges a sample of a run's backlog under the menus that would decide it after the run's earlier moves, and under
// another. Like a move, it leaves out events whose stage one differs from that menu's.
func Move(ctx context.Context, to *menu.Menu, reader *archive.Reader, run ids.Run, earlier ...model.Move) (_ Shift, err error) {
	m := &move{to: to, earlier: earlier, movedTo: map[string]*menu.Menu{}, shift: emptyShift(to)}
	if m.payloads, err = reader.LastPayloads(ctx, run); err != nil {
		return Shift{}, err
	}
	for _, e := range earlier {
		if m.movedTo[e.To], err = reader.Menu(ctx, e.To); err != nil {
			return Shift{}, err
		}
	}
	if m.replayer, err = judge.NewReplayer(engine.NewHost(reader.Releases), runtime.GOMAXPROCS(0)); err != nil {
		return Shift{}, err
	}
	if err = m.tryRun(ctx, reader, run, m.suits); err == nil {
		err = m.tryEarlierRuns(ctx, reader, run)
	}
	if err == nil {
		err = m.tryLaterMenus(ctx, reader, run)
	}
	if errors.Is(err, errFailing) {
		err = nil
	}
	return m.shift, errors.Join(err, m.replayer.Close())
}

// tryRun adds a run's parked events to the shift, and its saved ones if those are few.
func (m *move) tryRun(ctx context.Context, reader *archive.Reader, run ids.Run, suits func(*menu.Menu) bool) error {
	before := m.shift.Events
	err := m.try(ctx, reader, run, archive.ParkedSample, &sample{left: moveEvents, suits: suits})
	if m.shift.Discards = m.shift.Discards || m.shift.discards(); err == nil && m.shift.Events-before < fewParked {
		err = m.try(ctx, reader, run, "", &sample{left: fewParked, suits: suits})
		m.shift.Discards = m.shift.Discards || m.shift.discards() // they stand for what the run has yet to park
	}
	return err
}

// tryEarlierRuns adds to the sample of a young run what its fill has recorded before under the same menu.
func (m *move) tryEarlierRuns(ctx context.Context, reader *archive.Reader, number ids.Run) error {
	run, err := reader.Run(ctx, number)
	if err != nil || run.Ended { // it parks no more than it has
		return err
	}
	runs, err := reader.Ledger.Runs(ctx)
	same := func(was *menu.Menu) bool { return was.BaseVersion() == conditions.Base(run.Menu) && m.suits(was) }
	for _, r := range slices.Backward(runs) {
		if err == nil && r.Fill == run.Fill && r.Number < run.Number && m.shift.Saved.Kept+m.shift.Saved.Lost < fewSelected && m.shift.Events < moveEvents {
			err = m.tryRun(ctx, reader, r.Number, same)
		}
	}
	if m.shift.Events >= fewEvents { // their events may have been freed to a place that cannot be read from here
		return ctx.Err()
	}
	return err
}

// try adds a sample of a stream to the shift.
func (m *move) try(ctx context.Context, reader *archive.Reader, run ids.Run, stream string, s *sample) error {
	judging, ctx := errgroup.WithContext(ctx)
	judging.SetLimit(2 * runtime.GOMAXPROCS(0))
	s.instead, s.take = m.moved, func(c judge.Case, _ parcel.Verdict) error {
		c.Data = slices.Clone(c.Data)
		judging.Go(func() error { return m.judge(ctx, c) })
		return nil
	}
	err := s.readRun(ctx, reader, run, stream)
	return cmp.Or(judging.Wait(), err)
}

// errFailing ends a move's trial early, since each event that hangs a process costs seconds.
var errFailing = errors.New("the new menu's algorithms keep failing")

// move is a Shift while it is being measured.
type move struct {
	to       *menu.Menu
	earlier  []model.Move
	movedTo  map[string]*menu.Menu // their menus, by version
	payloads conditions.Set        // for the events to which stage two has not given any
	replayer *judge.Replayer
	menus    menu.Cache
	deciding sync.Map // by version: the *menu.Menu that would decide its events, or a nil one

	mu    sync.Mutex
	shift Shift
}

// moved is the menu to which a sheet's events have been moved already, or nil.
func (m *move) moved(sheet *parcel.Sheet) *menu.Menu {
	for _, e := range m.earlier {
		if len(e.Covers(sheet)) > 0 {
			return m.movedTo[e.To]
		}
	}
	return nil
}

func (m *move) suits(was *menu.Menu) bool {
	to, known := m.deciding.Load(was.BaseVersion())
	if !known {
		to = m.to // if this program cannot run the menu, judge says so
		if from, err := m.menus.ParseStored(was.BaseVersion(), conditions.Sets{}.Before(was.Text)); err == nil {
			to = m.decidingFor(from)
		}
		m.deciding.Store(was.BaseVersion(), to)
	}
	return to.(*menu.Menu) != nil
}

// decidingFor returns the menu that would decide another's events, or nil, and notes the lines that this puts at risk.
func (m *move) decidingFor(from *menu.Menu) *menu.Menu {
	to, err := m.to.Deciding(from)
	if err != nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shift.AtRisk = m.shift.AtRisk.Union(menu.MayNarrow(from, to))
	return to
}

func (m *move) judge(ctx context.Context, before judge.Case) (err error) {
	if !m.suits(before.Menu) {
		return nil
	}
	after := before
	to, _ := m.deciding.Load(before.Menu.BaseVersion())
	after.Menu = to.(*menu.Menu)
	if before.Menu, err = m.menus.ParseStored(before.Menu.Version, before.Menu.TextWithPayloads()); err != nil {
		return err
	}
	for _, c := range []*judge.Case{&after, &before} {
		c.Menu = c.Menu.WithPayloads(before.Menu.Payloads.Completed(c.Menu.Conditions, m.payloads, 2))
	}
	verdicts, err := m.replayer.Replay(ctx, []judge.Case{before, after})
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shift.Events++
	was, is := verdicts[0], verdicts[1]
	m.shift.Saved.add(!was.Fired.Empty(), !is.Fired.Empty())
	m.shift.Debug.add(was.Reason == parcel.Debug, is.Reason == parcel.Debug)
	for line := range was.Fired.Union(is.Fired).All() {
		m.shift.Lines[line].add(was.Fired.Has(line), is.Fired.Has(line))
	}
	if m.shift.failing() {
		return errFailing
	}
	return nil
}
