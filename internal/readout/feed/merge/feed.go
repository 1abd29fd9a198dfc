// Package merge is the state machine that turns what a readout's feeders send into the events of its buffers. An event
// enters a buffer only with the mark that covers it, and marks never go back. A bad packet, mark or ring costs only its
// own events.
//
// A *feeder* is a program that sends the fragments of some boards. A *mark* is its statement of which IDs precede a
// beam time. A *lane* is one feeder's share of the boards' events. The *head* is the newest mark that the buffer has
// taken. The *inbox* is the readout's own ring, into which packets from TCP are read.
//
// The package does no I/O, starts no goroutine, waits only in Config.SaveOutages, and gets the time from its caller. Package feed runs it
// on sockets, and the simulation runs it on simulated boards.
package merge

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Readout is what a Feed needs from the process around it. Its methods must not call the Feed.
type Readout interface {
	// Now is the time. Unlike the time that Feed.Tick counts, it goes on while the process is paused.
	Now() time.Time
	// StopOf is called before each mark. It returns the block at whose start the fill stops, or 0, and whether a mark
	// may follow the one at headNs.
	StopOf(fill ids.Fill, headNs int64) (stopBlock uint64, mayMark bool)
	// MasksOf returns a fill's changes of mask, oldest first.
	MasksOf(fill ids.Fill) []model.MaskChange
	// MayDrop is asked before masked feeders' packets below an ID are dropped, so that no unmask begins among them.
	// knownMasks is how many changes MasksOf has returned.
	MayDrop(fill ids.Fill, knownMasks int, below uint64) bool
	// Barred reports whether a fill's feeders must wait for their welcome, because an earlier program had given up on them.
	Barred(fill ids.Fill) bool
	// Resumable reports whether the site has gone on past the end that this readout's feeders gave a fill. Resume then
	// opens the fill's buffer again, unless that is no longer so.
	Resumable(fill ids.Fill) bool
	Resume(fill ids.Fill) bool
	// NoteOutage is told of a block in which all feeders were away for a while, before the buffer takes that time's mark.
	NoteOutage(fill ids.Fill, block uint64, lostIDs bool)
	// Announce is called when feeders should hear at once that a fill has opened or ended.
	Announce()
}

// Config describes a readout's boards and surroundings.
type Config struct {
	FirstBoard, Boards int
	Readout            Readout
	Metrics            *telemetry.Set
	// SaveOutages returns once a restart would find what NoteOutage has been told. It may be nil.
	SaveOutages func()
}

// Feed is one readout process's state, for all the fills that it takes. It is safe for concurrent use.
type Feed struct {
	config   Config
	frozen   atomic.Bool
	refusals refusals

	unmarked, unfed *telemetry.Gauge

	mu    sync.Mutex
	fills []*Fill // oldest first; never changed in place
}

// New returns a Feed with no fill.
func New(c Config) *Feed {
	return &Feed{config: c, unmarked: c.Metrics.Gauge("unmarked_s"), unfed: c.Metrics.Gauge("unfed_boards")}
}

// Fills lists the fills that feeders write to, oldest first. The caller must not change the list.
func (feed *Feed) Fills() []*Fill {
	feed.mu.Lock()
	defer feed.mu.Unlock()
	return feed.fills
}

// Take makes these the fills that feeders write to, oldest first, each with its buffer. When it returns, nothing
// writes to any other buffer. Calls must not overlap.
func (feed *Feed) Take(orders []model.Fill, buffers []*buffer.Buffer) {
	was := feed.Fills()
	var fills []*Fill
	for i, order := range orders {
		if at := slices.IndexFunc(was, func(f *Fill) bool { return f.Buffer == buffers[i] }); at >= 0 {
			fills = append(fills, was[at])
		} else {
			fills = append(fills, feed.newFill(order, buffers[i]))
		}
		fills[i].obey(order)
	}
	for _, f := range was {
		if !slices.Contains(fills, f) {
			f.retire(slices.ContainsFunc(orders, func(o model.Fill) bool { return o.Number == f.Order.Number && o.Start.Equal(f.Order.Start) }))
		}
	}
	feed.mu.Lock()
	feed.fills = fills
	feed.mu.Unlock()
	feed.config.Readout.Announce()
}

// Freeze stops all freeing of the feeders' rings, whatever the buffers give back from now on, so that the next process
// finds their contents. A readout calls it before it closes the buffers of fills that are not over.
func (feed *Feed) Freeze() { feed.frozen.Store(true) }

// Tick tells the feed for how long the process has run since the last Tick. All patience with feeders is counted in
// this time, so a feeder is not blamed for a pause of the readout. Tick should be called about ten times a second, or more.
func (feed *Feed) Tick(elapsed time.Duration) {
	var longest time.Duration
	var boards int
	for _, f := range feed.Fills() {
		still, silent := f.tick(elapsed)
		longest, boards = max(longest, still), max(boards, silent)
	}
	feed.unmarked.Set(longest.Seconds())
	feed.unfed.Set(float64(boards))
}
