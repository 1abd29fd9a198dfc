package judge

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// gapForEachLine is the CPU time, for each line of the menu, between the events whose cost is apportioned among the
	// lines. To apportion every event would slow a wide menu down (journal/cost-by-algorithm.md).
	gapForEachLine = 20 * time.Microsecond
	// costPeriod is how often a pool passes its costs on to the node's heartbeats.
	costPeriod = 500 * time.Millisecond
)

// laneCosts is what a lane has measured on its current events, in nanoseconds.
type laneCosts struct {
	total             int64
	algorithms, lines []int64
	apportioned       bool // some of lines are not 0
	unapportioned     time.Duration
}

// note is called after each event is judged, with the time that it took. It picks the events to apportion by their cost,
// so that no expensive line is missed.
func (c *laneCosts) note(ev *menu.Evaluator, took time.Duration) {
	m := ev.Menu()
	if len(c.algorithms) < len(m.Algorithms) || len(c.lines) < len(m.Lines) {
		c.algorithms, c.lines = make([]int64, len(m.Algorithms)), make([]int64, len(m.Lines))
	}
	c.total += int64(took)
	for algorithm, took := range ev.Times {
		c.algorithms[algorithm] += int64(took)
	}
	if c.unapportioned += took; took > 0 && c.unapportioned > gapForEachLine*time.Duration(len(m.Lines)) {
		weight := float64(c.unapportioned) / float64(took)
		ev.Apportion(func(line int, part time.Duration) { c.lines[line] += int64(weight * float64(part)) })
		c.unapportioned, c.apportioned = 0, true
	}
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

// add takes a lane's costs, and zeroes them.
func (c *costs) add(from *laneCosts, m *menu.Menu) {
	if from.total == 0 {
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
	c.total += from.total
	for i := range to.algorithms {
		to.algorithms[i], from.algorithms[i] = to.algorithms[i]+from.algorithms[i], 0
	}
	for i := 0; i < len(to.lines) && from.apportioned; i++ {
		to.lines[i], from.lines[i] = to.lines[i]+from.lines[i], 0
	}
	from.total, from.apportioned = 0, false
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
