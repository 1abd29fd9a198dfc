package judge

import (
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// Batch is events in the arena, to be judged under one setting. Boards that are
// missing or masked must be Absent in their offsets.
type Batch struct {
	Menu    *menu.Menu
	Setting parcel.Setting
	Fill    ids.Fill
	// Block is that of the fill to which the events belong. Only histograms use it.
	Block uint64
	// Boards is the number in the fill's detector.
	Boards int
	// Partly says that some offsets are [event.Unfetched]. An event that stage one does not reject from that part must
	// be built further and judged again.
	Partly bool
	// Asked, unless nil, has a place for each ID. If an event of a Partly batch is left Unjudged because its algorithms asked
	// for unfetched boards, its place gets those boards. Otherwise its place is emptied.
	Asked []parcel.Set
	// Full asks for both stages, and not only the first.
	Full bool
	IDs  []uint64
	// OffsetsAt is the place in the arena, a multiple of 4, of a table with a
	// row for each ID: the event's Offsets, as places in the arena.
	OffsetsAt int
	// Skip, unless nil, marks events to leave out. Their outcomes are not written.
	Skip []bool
	// Progress, unless nil, rises every few hundredths of a second while workers
	// are on this batch or on those ahead of it.
	Progress *atomic.Uint64
	// Borrow, unless nil, lets Judge return while a worker that is slow to replace still reads an event. Judge then calls it
	// first. The batch's offsets and fragments must stay as they are until giveBack is called, from any goroutine.
	// It may refuse by returning nil, which costs that worker a set-up.
	// Without Borrow, Judge waits for such a worker for as long as a replacement would take.
	Borrow func() (giveBack func())

	alone      bool                        // it has a worker to itself, and gets its full time
	usedWorker bool                        // that worker has judged other events, so its failures count for nothing
	repeated   bool                        // the events have been counted before
	blocks     []uint64                    // unless empty, each event's block, in place of Block
	stream     uint64                      // differs for each call of a pool's pipelines
	fatal      parcel.Set                  // instances that fail without running
	examine    []func(*menu.Evaluator)     // unless empty, each event's [Case.Examine]
	onProbe    func(longest time.Duration) // unless nil, gets the time of each judgement alone
	onSummary  func([]byte)                // unless nil, gets the summary that each judgement alone makes, or nil
	summaryTo  []func([]byte)              // unless empty, each event's [Case.KeepSummary]
	onResult   func(i int, r *result)
}

// judgesWhole reports whether the batch's events are judged with all the boards that they will ever have.
func (b *Batch) judgesWhole() bool { return !b.Partly && len(b.examine) == 0 }

func (b *Batch) showProgress() {
	if b.Progress != nil {
		b.Progress.Add(1)
	}
}

func (b *Batch) skips(i int) bool { return b.Skip != nil && b.Skip[i] }

func (b *Batch) blockOf(i int) uint64 {
	if len(b.blocks) > 0 {
		return b.blocks[i]
	}
	return b.Block
}

// offsetsAt is the place in the arena of event i's offsets.
func (b *Batch) offsetsAt(i int) int { return b.OffsetsAt + 4*b.Boards*i }

// part is the batch of events from up to to.
func (b Batch) part(from, to int) Batch {
	b.IDs, b.OffsetsAt = b.IDs[from:to], b.offsetsAt(from)
	if b.Skip != nil {
		b.Skip = b.Skip[from:to]
	}
	if len(b.blocks) > 0 {
		b.blocks = b.blocks[from:to]
	}
	if len(b.examine) > 0 {
		b.examine = b.examine[from:to]
	}
	if len(b.summaryTo) > 0 {
		b.summaryTo = b.summaryTo[from:to]
	}
	return b
}
