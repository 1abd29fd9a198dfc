package judge

import (
	"context"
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
	// declarationWait is how long stage two waits for control to declare the histograms of a menu that is new to the node.
	declarationWait = 5 * time.Second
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
	watched []*watched      // the most recently used is last
	parts   map[place]*part // see counts.go
	bytes   int             // of the parts
}

// watched is a menu, without payloads, and the histograms that control has declared for it.
type watched struct {
	menu    *menu.Menu
	edition string
	filler  *menu.Filler // nil until there are any
	// awaited ends with the first declaration, or after declarationWait.
	awaited  context.Context
	declared context.CancelFunc
}

// NewHistograms is for a node with that many workers. The host must serve nothing else, so that no algorithm which only a
// histogram needs is ever set up in a process that decides events.
func NewHistograms(host *engine.Host, workers int) *Histograms {
	h := &Histograms{
		sideWorker: sideWorker{
			host: host, workers: workers, priority: engine.AlwaysIdle, next: make(chan sideCase, asideQueue), benched: map[benchedInstance]time.Time{},
		},
		NewMenu: pace.NewWakeUp(), copies: make(chan []byte, asideQueue), failures: rate.Sometimes{Interval: time.Minute}, parts: map[place]*part{},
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
	return h.watch(m).filler
}

// awaitDeclared keeps a node that has just started from judging a backlog before it knows what to count. The beam never waits.
func (h *Histograms) awaitDeclared(ctx context.Context, b *Batch) {
	h.mu.Lock()
	awaited := h.watch(b.Menu).awaited
	h.mu.Unlock()
	for awaited.Err() == nil && ctx.Err() == nil {
		b.showProgress()
		pace.Sleep(awaited, progressPeriod)
	}
}

// watch notes a use of a menu. The caller holds mu.
func (h *Histograms) watch(m *menu.Menu) (w *watched) {
	if at := h.find(m.BaseVersion()); at >= 0 {
		w = h.watched[at]
		h.watched = slices.Delete(h.watched, at, at+1)
	} else {
		w, h.watched = &watched{menu: m}, slices.Delete(h.watched, 0, max(len(h.watched)+1-mostWatched, 0))
		w.awaited, w.declared = context.WithTimeout(context.Background(), declarationWait)
		h.NewMenu.Ask()
	}
	h.watched = append(h.watched, w)
	return w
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
	w := &watched{declared: func() {}}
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
	w.declared()
	return err
}

// mayFill reports whether a stage, 1 or 2, is within its budget. That depends only on earlier events, so the events that are
// left out are like the others.
func (h *Histograms) mayFill(stage int) bool { return h.budgets[stage-1].Tokens() > 0 }

func (h *Histograms) charge(stage, work int) {
	budget := h.budgets[stage-1]
	budget.ReserveN(time.Now(), min(work, budget.Burst()))
}

// FillBoards enters one event in the built-in histograms of the boards, as [menu.Filler.Boards] does. It must have its ID.
func (h *Histograms) FillBoards(m *menu.Menu, fill ids.Fill, block uint64, e *event.Event, fair parcel.Set) (read int) {
	filler := h.fillerOf(m)
	if filler == nil {
		return 0
	}
	entries, read := filler.Boards(e, fair)
	h.add(place{filler: filler, menu: m.BaseVersion(), stage: 1, fill: fill, block: block}, e.ID, nil, entries)
	return read
}
