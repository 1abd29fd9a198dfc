package judge

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// mostWatched is how many menus a node fills histograms for at a time.
	mostWatched = 2 * menu.CachedMenus
	// mostParts bounds the blocks whose counts are kept apart while they wait for control. A further block joins the nearest.
	mostParts = 32
	// workPerWorker is the [menu.Entries.Work] that a stage may do in a second for each worker. That takes about 2% of its time.
	workPerWorker = 2_000_000
)

// Histograms fills the live histograms of one farm node, for both its stages, and holds the counts until they are
// taken. It is safe for concurrent use. A nil Histograms fills none.
type Histograms struct {
	sideWorker
	// NewMenu is asked when events are coming under a menu that is not yet among the Menus.
	NewMenu  pace.WakeUp
	budgets  [2]*rate.Limiter // of work, by stage
	copies   chan []byte      // memory for events, since a new allocation costs more than the copy
	failures rate.Sometimes   // paces the log

	mu      sync.Mutex
	watched []*watched // the most recently used is last
	parts   []*part
}

// watched is a menu, without payloads, and the histograms that control has declared for it.
type watched struct {
	menu    *menu.Menu
	edition string
	filler  *menu.Filler // nil until there are any
}

// place says to which counts an event adds.
type place struct {
	filler *menu.Filler
	menu   string
	stage  int // 1 or 2
	fill   ids.Fill
	block  uint64
}

type part struct {
	place
	counts []uint64
}

// NewHistograms is for a node with that many workers. The host must serve nothing else, so that no algorithm which only a
// histogram needs is ever set up in a process that decides events.
func NewHistograms(host *engine.Host, workers int) *Histograms {
	h := &Histograms{
		sideWorker: sideWorker{
			host: host, workers: workers, priority: engine.AlwaysIdle, next: make(chan sideCase, asideQueue), benched: map[benchedInstance]time.Time{},
		},
		NewMenu: pace.NewWakeUp(), copies: make(chan []byte, asideQueue), failures: rate.Sometimes{Interval: time.Minute},
	}
	for stage := range h.budgets {
		h.budgets[stage] = rate.NewLimiter(rate.Limit(workers*workPerWorker), workers*workPerWorker)
	}
	return h
}

// fillerOf returns nil if a menu has no histograms, as far as the node knows.
func (h *Histograms) fillerOf(m *menu.Menu) *menu.Filler {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	var w *watched
	if at := h.find(m.BaseVersion()); at >= 0 {
		w = h.watched[at]
		h.watched = slices.Delete(h.watched, at, at+1)
	} else {
		w, h.watched = &watched{menu: m}, slices.Delete(h.watched, 0, max(len(h.watched)+1-mostWatched, 0))
		h.NewMenu.Ask()
	}
	h.watched = append(h.watched, w)
	return w.filler
}

func (h *Histograms) find(version string) int {
	return slices.IndexFunc(h.watched, func(w *watched) bool { return w.menu.BaseVersion() == version })
}

// Menus gives the edition that was last declared for each menu in use, by version. It is empty if none was.
func (h *Histograms) Menus() map[string]string {
	h.mu.Lock()
	defer h.mu.Unlock()
	editions := map[string]string{}
	for _, w := range h.watched {
		editions[w.menu.BaseVersion()] = w.edition
	}
	return editions
}

// Declare gives one of the Menus its histograms. If it fails, the menu has none until another edition is declared.
func (h *Histograms) Declare(version, edition string, specs []histogram.Spec, watchText []byte) (err error) {
	h.mu.Lock()
	w := &watched{}
	if at := h.find(version); at >= 0 {
		w = h.watched[at]
	}
	h.mu.Unlock()
	var watch *menu.Watch
	var filler *menu.Filler
	if len(watchText) > 0 {
		watch, err = menu.ParseWatch(watchText)
	}
	if err == nil && w.menu != nil && len(specs) > 0 {
		filler, err = menu.NewFiller(w.menu, specs, watch)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	w.edition, w.filler = edition, filler
	return err
}

// mayFill reports whether a stage, 1 or 2, is within its budget. That depends only on earlier events, so the events that are
// left out are like the others.
func (h *Histograms) mayFill(stage int) bool { return h.budgets[stage-1].Tokens() > 0 }

func (h *Histograms) charge(stage, work int) {
	budget := h.budgets[stage-1]
	budget.ReserveN(time.Now(), min(work, budget.Burst()))
}

func (h *Histograms) add(to place, eligible, entries []uint32) {
	if len(eligible)+len(entries) == 0 {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if p := h.partFor(to); p != nil {
		for _, entry := range slices.Concat(eligible, entries) {
			p.counts[entry]++
		}
	}
}

// FillBoards enters one event in the built-in histograms of the boards, as [menu.Filler.Boards] does.
func (h *Histograms) FillBoards(m *menu.Menu, fill ids.Fill, block uint64, e *event.Event, fair parcel.Set) (read int) {
	filler := h.fillerOf(m)
	if filler == nil {
		return 0
	}
	entries, read := filler.Boards(e, fair)
	h.add(place{filler, m.BaseVersion(), 1, fill, block}, nil, entries)
	return read
}

// partFor returns nil if there is no room for a place's counts.
func (h *Histograms) partFor(to place) (nearest *part) {
	distance := func(p *part) uint64 { return max(p.block, to.block) - min(p.block, to.block) }
	for _, p := range h.parts {
		if p.filler == to.filler && p.fill == to.fill && (nearest == nil || distance(p) < distance(nearest)) {
			nearest = p
		}
	}
	if nearest != nil && (distance(nearest) == 0 || len(h.parts) >= mostParts) || len(h.parts) >= 2*mostParts {
		return nearest
	}
	h.parts = append(h.parts, &part{to, make([]uint64, to.filler.Size)})
	return h.parts[len(h.parts)-1]
}

// Gathered is the counts that a node has made, by block.
type Gathered []*part

// Take returns the counts that have been made since the last call.
func (h *Histograms) Take() (taken Gathered) {
	h.mu.Lock()
	defer h.mu.Unlock()
	taken, h.parts = h.parts, nil
	return taken
}

// Fills lists the fills that the counts are of.
func (g Gathered) Fills() (fills []ids.Fill) {
	for _, p := range g {
		fills = append(fills, p.fill)
	}
	slices.Sort(fills)
	return slices.Compact(fills)
}

// ByRun adds up the blocks of each run, and gives the encoded sum for each menu to send. It drops the blocks for which runOf
// returns 0. It may be called only once.
func (g Gathered) ByRun(runOf func(fill ids.Fill, block uint64) ids.Run, send func(run ids.Run, menu string, counts []byte)) {
	type key struct {
		filler *menu.Filler
		run    ids.Run
	}
	sums := map[key]*part{}
	for _, p := range g {
		k := key{p.filler, runOf(p.fill, p.block)}
		if sums[k] = cmp.Or(sums[k], p); sums[k] != p {
			sum := sums[k].counts
			for i, count := range p.counts {
				sum[i] += count
			}
		}
	}
	for k, sum := range sums {
		if k.run != 0 {
			send(k.run, sum.menu, k.filler.Encode(nil, sum.counts))
		}
	}
}
