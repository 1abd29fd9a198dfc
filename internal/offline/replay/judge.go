// Package replay judges events again, under the setting that was
// recorded with them, and compares the whole outcome with the record.
package replay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
)

// Options spread the work. They must not change any outcome.
type Options struct {
	Workers int // processes; 0: one for each core
	Batch   int // events handed over at a time; 0: DefaultBatch
	// Releases supplies the releases that the menus name. Cluster takes them from its reader instead.
	Releases release.Source
}

// DefaultBatch is few enough events to stay in a core's cache.
const DefaultBatch = 8

const (
	maxBatchBytes = 16 << 20
	// MaxDifferences bounds the differences that a Tally lists.
	MaxDifferences = 100
)

// Difference is an event whose outcome on replay is not the recorded one.
type Difference struct {
	// Run and Block are the numbers that users see. A sheet does not have them, so Compare leaves them to its caller.
	Run      ids.Run  `json:"run"`
	Block    uint64   `json:"block"`
	Fill     ids.Fill `json:"fill"`
	ID       uint64   `json:"id"`
	Menu     string   `json:"menu"`
	Recorded string   `json:"recorded"`
	Replayed string   `json:"replayed"`
}

func (d Difference) String() string {
	return fmt.Sprintf("event %d is recorded as %s, but menu %s gives %s", d.ID, d.Recorded, d.Menu, d.Replayed)
}

// Tally is the result of a replay.
type Tally struct {
	Events      uint64       `json:"events"`
	Differing   uint64       `json:"differing"`
	Differences []Difference `json:"differences,omitempty"` // the first MaxDifferences
	// NotJudged counts the events on which the watchdog ended an algorithm either under beam or on replay, but not both
	// times, and on which all other lines agree. They are neither identical nor different.
	NotJudged uint64 `json:"not_judged,omitempty"`
	// NotReplayable counts the events of which only a summary is kept. They are not among Events.
	NotReplayable uint64 `json:"not_replayable,omitempty"`
	// Warnings are about menus that replay as they ran, but may not mean what their authors wrote.
	Warnings []string `json:"warnings,omitempty"`
	// Destroyed is the blocks whose results, or some of them, have no copy left to replay.
	Destroyed ids.Set `json:"destroyed_blocks,omitempty"`
}

// inBlock returns the tally of one block, with each difference labelled by that block's run and number.
func (t Tally) inBlock(run ids.Run, block uint64) Tally {
	for i := range t.Differences {
		t.Differences[i].Run, t.Differences[i].Block = run, block
	}
	return t
}

// Add adds o to t.
func (t *Tally) Add(o Tally) {
	t.Events += o.Events
	t.Differing += o.Differing
	t.NotJudged += o.NotJudged
	t.NotReplayable += o.NotReplayable
	t.Destroyed.AddSet(o.Destroyed)
	if len(o.Warnings) > 0 {
		t.Warnings = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Warnings, o.Warnings))))
	}
	if len(o.Differences) == 0 {
		return
	}
	t.Differences = append(t.Differences, o.Differences...)
	slices.SortFunc(t.Differences, func(a, b Difference) int { return cmp.Or(cmp.Compare(a.Fill, b.Fill), cmp.Compare(a.ID, b.ID)) })
	t.Differences = t.Differences[:min(len(t.Differences), MaxDifferences)]
}

// Judge replays events in supervised child processes, so that an event which
// kills or hangs its process ends in Debug as it did online. The program must
// call judge.ChildMain first. A Judge is safe for concurrent use.
type Judge struct {
	Options
	menus    menu.Cache
	boards   int
	replayer *judge.Replayer
	// idle holds the batches not in use. Their number bounds the memory.
	idle chan *batch
}

// batch is copies of events that wait to be judged.
type batch struct {
	events []parcel.Stored
	data   []byte
}

// NewJudge starts the workers for a detector with that many boards.
func NewJudge(boards int, o Options) (*Judge, error) {
	o.Workers, o.Batch = cmp.Or(o.Workers, runtime.GOMAXPROCS(0)), cmp.Or(o.Batch, DefaultBatch)
	replayer, err := judge.NewReplayer(engine.NewHost(o.Releases), o.Workers)
	if err != nil {
		return nil, err
	}
	j := &Judge{Options: o, boards: boards, replayer: replayer, idle: make(chan *batch, 3*o.Workers)}
	for range cap(j.idle) {
		j.idle <- &batch{}
	}
	return j, nil
}

// Close stops the workers.
func (j *Judge) Close() { _ = j.replayer.Close() } // it holds no data to lose

// Compare judges events under the sheet's menu, whose text is given, and
// compares each outcome with its verdict on the sheet. An event that comes with a summary must give that one again.
func (j *Judge) Compare(ctx context.Context, menuText []byte, sheet *parcel.Sheet, events parcel.Events) (Tally, error) {
	m, err := j.menus.ParseStored(sheet.Menu, menuText)
	if err != nil {
		return Tally{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	var (
		mu      sync.Mutex
		total   Tally
		filling *batch
	)
	if warning := m.Warning(); warning != "" {
		total.Warnings = []string{warning}
	}
	send := func() {
		b := filling
		filling = nil
		group.Go(func() error {
			defer func() { j.idle <- b }()
			tally, err := j.compareBatch(ctx, m, sheet, b.events)
			mu.Lock()
			defer mu.Unlock()
			total.Add(tally)
			return err
		})
	}
	group.Go(func() error {
		err := events(func(e parcel.Stored) (err error) {
			if filling == nil {
				if filling, err = j.emptyBatch(ctx); err != nil {
					return err
				}
			}
			if filling.add(e); len(filling.events) >= j.Batch || len(filling.data) >= maxBatchBytes {
				send()
			}
			return nil
		})
		if filling != nil {
			send()
		}
		return err
	})
	err = group.Wait()
	return total, err
}

func (j *Judge) emptyBatch(ctx context.Context) (*batch, error) {
	select {
	case b := <-j.idle:
		b.events, b.data = b.events[:0], b.data[:0]
		return b, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// add copies e. If data grows, earlier events keep the old array, which stays valid.
func (b *batch) add(e parcel.Stored) {
	from := len(b.data)
	b.data = append(append(b.data, e.Data...), e.Summary...)
	b.events = append(b.events, parcel.Stored{ID: e.ID, Data: b.data[from:][:len(e.Data)], Summary: b.data[from+len(e.Data):]})
}

func (j *Judge) compareBatch(ctx context.Context, m *menu.Menu, sheet *parcel.Sheet, events []parcel.Stored) (Tally, error) {
	cases := make([]judge.Case, len(events))
	for i, e := range events {
		cases[i] = judge.Case{Stored: sheet.AsBuilt(e), Fill: sheet.Fill, Menu: m, Setting: sheet.Setting, Boards: j.boards}
	}
	replayed, err := j.replayer.JudgeAll(ctx, cases)
	if err != nil {
		return Tally{}, err
	}
	t := Tally{Events: uint64(len(events))}
	for i, e := range events {
		v, _ := sheet.Find(e.ID)
		again := asRecorded(replayed[i].Verdict, v, m)
		// Earlier versions of Kestrel mistook an algorithm's slow set-up for a hang, both on the fixed events and on real ones.
		// Try again as if the algorithm had hung.
		if !sameVerdict(v, again) && !v.Failed.Empty() && !m.FatalAlgorithms().Empty() {
			cases[i].Failing = m.FatalAlgorithms()
			asThen, err := j.replayer.Replay(ctx, cases[i:i+1])
			if err != nil {
				return Tally{}, err
			}
			if asThen := asRecorded(asThen[0], v, m); sameVerdict(v, asThen) {
				again = asThen
				t.Warnings = []string{fmt.Sprintf("under menu %s some events went to debug only because an algorithm was slow to set up; they replay as they ran", m.Version)}
			}
		}
		switch {
		case len(e.Summary) > 0 && v.Outcome == replayed[i].Outcome && !bytes.Equal(e.Summary, replayed[i].Summary):
			t.Differing++
			t.Differences = append(t.Differences, Difference{Fill: sheet.Fill, ID: e.ID, Menu: m.Version, Recorded: describe(m, v), Replayed: "another summary"})
		case sameVerdict(v, again):
			if again.TimedOut && !slices.Contains(t.Warnings, timedOutWarning) {
				t.Warnings = append(t.Warnings, timedOutWarning)
			}
		case (v.TimedOut || again.TimedOut) && agreeWhereJudged(m, v, again):
			t.NotJudged++
		default:
			t.Differing++
			t.Differences = append(t.Differences, Difference{Fill: sheet.Fill, ID: e.ID, Menu: m.Version, Recorded: describe(m, v), Replayed: describe(m, again)})
		}
	}
	return t, nil
}

// asRecorded is the verdict that the farm would have recorded, had it judged an event as the replay did.
func asRecorded(v, recorded parcel.Verdict, m *menu.Menu) parcel.Verdict {
	if v.Partly = recorded.Partly; v.Partly && len(recorded.Boards) == 0 {
		v.Boards = nil // its lines needed none of those that it lacks
	}
	if recorded.CutDown() { // before site version 4 such an event stayed whole
		v.ExcuseKeptTables()
	}
	v.Finish()
	// The programs that stored menus under the first rules did not judge incomplete events.
	if unjudged := (parcel.Outcome{Reason: parcel.Incomplete}); m.Rules == 1 && recorded.Outcome == unjudged && v.Reason == parcel.Incomplete {
		v.Outcome = unjudged
	}
	return v
}

func describe(m *menu.Menu, v parcel.Verdict) string {
	text := fmt.Sprintf("%s/%s", v.Reason.Decision(), v.Reason)
	if !v.Passed.Empty() {
		text += fmt.Sprintf(" (stage one %v, fired %v, streams %v)", m.LineNames(v.Passed), m.LineNames(v.Fired), m.StreamNames(v.Streams))
	}
	if !v.Failed.Empty() {
		text += fmt.Sprintf(", failing %v", m.LineNames(v.Failed))
	}
	if v.Disputed {
		text += ", since two runs of stage one disagreed"
	}
	if v.TimedOut {
		text += ", not judged within the time limit"
	}
	if !v.Unexamined.Empty() {
		text += fmt.Sprintf(", not examined by %v", m.StreamNames(v.Unexamined))
	}
	if len(v.Boards) > 0 {
		text += ", without boards " + archive.BoardsText(v.Boards)
	}
	return text
}
