package judge

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

// To time every algorithm on every event would slow stage one by 2 to 13%, so children take a sample.
// journal/cost-by-algorithm.md has the measurements.
const (
	// timingGap is the CPU time between timed events. Each timed event stands for all the events since the previous
	// one.
	timingGap = 200 * time.Microsecond
	// gapForEachLine is the CPU time, for each line of the menu, between the events whose cost is apportioned among the
	// lines. That takes longer than timing does.
	gapForEachLine = 20 * time.Microsecond
	// costPeriod is how often a pool passes its costs on to the node's heartbeats.
	costPeriod = 500 * time.Millisecond
)

// slotCosts is what children have measured on a slot's events, in nanoseconds.
type slotCosts struct {
	total      atomic.Int64
	lines      [menu.MaxLines]atomic.Int64
	algorithms [parcel.MaxMember + 1]atomic.Int64
}

// clear zeroes the entries that a menu uses, where an abandoned batch may have left counts.
func (c *slotCosts) clear(m *menu.Menu) {
	c.total.Store(0)
	clear(c.lines[:len(m.Lines)])
	clear(c.algorithms[:len(m.Algorithms)])
}

// sampler chooses the events that an evaluator times. It chooses each before it is judged, so the sample is unbiased.
// It then picks the events to apportion by their cost, so that no expensive line is missed.
type sampler struct {
	events        int64         // since the last timed one
	spent         time.Duration // on them
	unapportioned time.Duration
}

// noteCost is called after each event is judged, with the time that it took.
func (ev *evaluator) noteCost(took time.Duration, costs *slotCosts) {
	s := &ev.sampler
	if s.events++; !ev.Timed {
		s.spent += took
		ev.Timed = s.spent >= timingGap
		return
	}
	costs.total.Add(s.events * int64(took))
	for algorithm, took := range ev.Times {
		costs.algorithms[algorithm].Add(s.events * int64(took))
	}
	if s.unapportioned += time.Duration(s.events) * took; s.unapportioned > gapForEachLine*time.Duration(len(ev.menu.Lines)) {
		weight := float64(s.unapportioned) / float64(took)
		ev.Apportion(func(line int, part time.Duration) { costs.lines[line].Add(int64(weight * float64(part))) })
		s.unapportioned = 0
	}
	s.events, s.spent, ev.Timed = 0, took, took >= timingGap
}

// costs gathers a pool's measured costs until they are next reported.
type costs struct {
	mu       sync.Mutex
	byMenu   map[string]*menuCosts // by version
	total    int64
	reported time.Time
}

type menuCosts struct {
	menu              *menu.Menu
	algorithms, lines []int64
}

func (c *costs) add(from *slotCosts, m *menu.Menu) {
	total := from.total.Load()
	if total == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byMenu == nil {
		c.byMenu = map[string]*menuCosts{}
	}
	to := c.byMenu[m.Version]
	if to == nil {
		to = &menuCosts{m, make([]int64, len(m.Algorithms)), make([]int64, len(m.Lines))}
		c.byMenu[m.Version] = to
	}
	c.total += total
	for i := range to.algorithms {
		to.algorithms[i] += from.algorithms[i].Load()
	}
	for i := range to.lines {
		to.lines[i] += from.lines[i].Load()
	}
}

// report passes on what has been gathered, unless the last report is more recent than gap.
func (c *costs) report(metrics *telemetry.Set, gap time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.total == 0 || time.Since(c.reported) < gap {
		return
	}
	algorithms, lines, owners := map[string]int64{}, map[string]int64{}, map[string]int64{}
	for _, m := range c.byMenu {
		for i, ns := range m.algorithms {
			algorithms[m.menu.Algorithms[i].Name] += ns
		}
		for i, ns := range m.lines {
			lines[m.menu.Lines[i].Name] += ns
			owners[m.menu.Lines[i].Owner] += ns
		}
	}
	delete(owners, "")
	metrics.AddTally(model.TallyJudgingNs, map[int]int64{0: c.total})
	for family, ns := range map[string]map[string]int64{model.TallyAlgorithmNs: algorithms, model.TallyLineNs: lines, model.TallyOwnerNs: owners} {
		maps.DeleteFunc(ns, func(_ string, ns int64) bool { return ns == 0 })
		dearest := slices.SortedFunc(maps.Keys(ns), func(a, b string) int { return cmp.Compare(ns[b], ns[a]) })
		for _, name := range dearest[:min(len(dearest), model.MostCosts)] {
			metrics.AddTally(telemetry.Labelled(family, name), map[int]int64{0: ns[name]})
		}
	}
	c.byMenu, c.total, c.reported = nil, 0, time.Now()
}
