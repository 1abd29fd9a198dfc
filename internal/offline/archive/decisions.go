package archive

import (
	"context"
	"iter"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
)

// Decision is what became of a range of events, in the names that users see.
type Decision struct {
	Run      ids.Run         `json:"run"`
	Block    uint64          `json:"block"`
	First    uint64          `json:"first"`
	Last     uint64          `json:"last"` // inclusive
	Decision parcel.Decision `json:"decision"`
	Reason   string          `json:"reason"`
	Menu     string          `json:"menu"`
	Level    int             `json:"prescale_level"`
	Early    bool            `json:"early_prescales,omitempty"`
	Masked   parcel.Set      `json:"masked_boards,omitempty"`
	// FetchedLast is as in a Summary.
	FetchedLast parcel.Set `json:"boards_fetched_last,omitempty"`

	Stage       int      `json:"stage,omitempty"`        // that made the decision, if one did
	Passed      []string `json:"stage1_lines,omitempty"` // lines that passed stage one
	Fired       []string `json:"lines,omitempty"`        // lines that passed both stages
	Failed      []string `json:"failed_lines,omitempty"` // that could not judge it
	Disputed    bool     `json:"disputed,omitempty"`     // two runs of stage one disagreed on those lines
	TimedOut    bool     `json:"not_judged,omitempty"`   // the watchdog ended an algorithm that those lines needed
	Streams     []string `json:"streams,omitempty"`
	Summaries   []string `json:"summaries,omitempty"`   // streams that keep a summary of it
	SelectedBy  []string `json:"selected_by,omitempty"` // streams that would have saved it, were it whole
	Unexamined  []string `json:"unexamined,omitempty"`  // streams with a line that was kept from seeing it
	Partly      bool     `json:"partly_built,omitempty"`
	DroppedFrom []string `json:"dropped_from,omitempty"`
	Boards      []uint16 `json:"missing_boards,omitempty"`
	Quarantined bool     `json:"quarantined,omitempty"`
	// Known is what the site does know, if the reason is ReasonLostInRecovery.
	Known string `json:"known,omitempty"`
}

// Reasons for IDs that have no verdict.
const (
	ReasonInFlight  = "in_flight" // no result has been committed yet
	ReasonDestroyed = "destroyed" // its verdict was destroyed with all its copies
	// ReasonUnknown takes the place of ReasonInFlight in an open block that has lost results, which may have had the ID.
	ReasonUnknown = "unknown"
	// ReasonLostInRecovery means that the outcome is not known. See model.LostOutcomes.
	ReasonLostInRecovery = "lost_in_recovery"
)

// DebugStream takes the events that some line could not judge. No menu declares it.
const DebugStream = "debug"

// Final reports whether the events are rejected or saved.
func (d *Decision) Final() bool {
	return d.Decision == parcel.DecisionRejected || d.Decision == parcel.DecisionSaved
}

// Streams names the streams that an outcome saves an event to.
func Streams(m *menu.Menu, o parcel.Outcome) []string {
	switch o.Reason {
	case parcel.Saved:
		return m.StreamNames(o.Streams)
	case parcel.Debug:
		return append(m.StreamNames(o.Streams), DebugStream)
	}
	return nil
}

// Span is a range of IDs with one decision. Many spans share one Outcome, in which First and Last are not set.
type Span struct {
	ids.Range
	Outcome *Decision
}

// Decision is the span's outcome with its IDs.
func (s Span) Decision() Decision {
	d := *s.Outcome
	d.First, d.Last = s.First, s.End-1
	return d
}

// Decisions calls each, in order, with spans that cover every ID that was fetched.
// Its memory does not grow with the block.
func (e *Encoded) Decisions(ctx context.Context, each func(Span) error) error {
	if lost := e.Block.LostInRecovery; len(lost.IDs) > 0 {
		each = markingLost(lost, each)
	}
	w := walk{block: &e.Block, each: each, next: e.want.First, outcomes: map[outcomeKey]*Decision{}}
	err := e.stretches(func(bySource [][]parcel.Sheet) error {
		shares, err := e.reader.join(ctx, e.Block, slices.Concat(bySource...))
		if err != nil {
			return err
		}
		return w.stretch(shares)
	})
	if err == nil {
		err = w.flush()
	}
	if err != nil {
		return err
	}
	return w.gap(e.want.End)
}

// markingLost passes spans on, and gives the IDs whose outcome is lost their reason.
func markingLost(lost model.LostOutcomes, each func(Span) error) func(Span) error {
	return func(s Span) error {
		if s.Outcome.Decision == parcel.DecisionDeadTime && lost.IDs.Overlaps(s.Range) {
			marked := *s.Outcome
			marked.Reason, marked.Known = ReasonLostInRecovery, lost.Known
			s.Outcome = &marked
		}
		return each(s)
	}
}

// walk turns a block's verdicts into spans.
type walk struct {
	block *model.Block
	each  func(Span) error
	next  uint64 // the first ID that no span has covered

	// last is the final verdict of a stretch. It is held back because the next stretch may continue it.
	last      parcel.Verdict
	lastShare Share
	outcomes  map[outcomeKey]*Decision // of this stretch
}

// outcomeKey is all that a verdict's Decision depends on, besides its IDs.
type outcomeKey struct {
	share *Share
	parcel.Outcome
	boards          parcel.Set
	held, destroyed bool
}

func (w *walk) stretch(shares []Share) error {
	var before *parcel.Verdict
	var beforeShare *Share
	for v, share := range inOrder(shares) {
		var err error
		switch {
		case before != nil:
			err = w.verdict(before, beforeShare)
		case !w.last.Empty() && share.Sheet.Setting == w.lastShare.Sheet.Setting && v.Continues(&w.last):
			v.First = w.last.First
		default:
			err = w.flush()
		}
		if before, beforeShare = v, share; err != nil {
			return err
		}
	}
	if clear(w.outcomes); before != nil {
		w.last, w.lastShare = *before, *beforeShare
	}
	return nil
}

func (w *walk) flush() error {
	if w.last.Empty() {
		return nil
	}
	return w.verdict(&w.last, new(w.lastShare))
}

// inOrder yields the verdicts of all shares, in ID order.
func inOrder(shares []Share) iter.Seq2[*parcel.Verdict, *Share] {
	return func(yield func(*parcel.Verdict, *Share) bool) {
		rest := make([][]parcel.Verdict, len(shares))
		for i := range rest {
			rest[i] = shares[i].Sheet.Verdicts
		}
		for {
			next := -1
			for i, list := range rest {
				if len(list) > 0 && (next < 0 || list[0].First < rest[next][0].First) {
					next = i
				}
			}
			if next < 0 || !yield(&rest[next][0], &shares[next]) {
				return
			}
			rest[next] = rest[next][1:]
		}
	}
}

func (w *walk) verdict(v *parcel.Verdict, share *Share) error {
	if err := w.gap(v.First); err != nil {
		return err
	}
	key := outcomeKey{share, v.Outcome, parcel.SetOf(v.Boards...), v.Held, v.Reason == parcel.DeadTime && w.block.Gone.Covers(v.Range)}
	outcome := w.outcomes[key]
	if outcome == nil {
		outcome = w.describe(v, share, key.destroyed)
		w.outcomes[key] = outcome
	}
	w.next = v.End
	return w.each(Span{v.Range, outcome})
}

// gap emits spans for the IDs up to end, which have no verdict.
func (w *walk) gap(end uint64) error {
	for w.next < end {
		s := Span{ids.Range{First: w.next, End: end}, w.outcome(parcel.DecisionUndecided, ReasonInFlight)}
		if w.block.Lacks() == model.LacksUnknown {
			s.Outcome.Reason = ReasonUnknown
		}
		switch gone := w.block.Gone.Within(s.Range); {
		case len(gone) == 0:
		case gone[0].First > s.First:
			s.End = gone[0].First
		default:
			s = Span{gone[0], w.outcome(parcel.DecisionDeadTime, ReasonDestroyed)}
		}
		if err := w.each(s); err != nil {
			return err
		}
		w.next = s.End
	}
	return nil
}

func (w *walk) outcome(decision parcel.Decision, reason string) *Decision {
	return &Decision{Run: w.block.Run, Block: w.block.Block, Decision: decision, Reason: reason, Menu: w.block.Menu, Level: w.block.Level}
}

func (w *walk) describe(v *parcel.Verdict, share *Share, destroyed bool) *Decision {
	m := share.Menu
	d := w.outcome(v.Reason.Decision(), v.Reason.String())
	d.Menu, d.Level, d.Early, d.Masked = share.Sheet.Menu, share.Sheet.Level, share.Sheet.Early, share.Sheet.Masked
	d.FetchedLast = share.Sheet.FetchedLast
	d.Failed, d.Unexamined, d.Partly, d.Boards = m.LineNames(v.Failed), m.StreamNames(v.Unexamined), v.Partly, v.Boards
	d.Passed, d.Fired, d.Streams = m.LineNames(v.Passed), m.LineNames(v.Fired), Streams(m, v.Outcome)
	d.Disputed, d.TimedOut = v.Disputed, v.TimedOut
	if !v.Summaries.Empty() {
		d.Summaries = m.StreamNames(v.Summaries)
	}
	switch v.Reason {
	case parcel.Stage1:
		d.Stage = 1
	case parcel.Prescaled:
		d.Stage, d.DroppedFrom = 1, m.StreamNames(v.Streams)
	case parcel.Stage2, parcel.Saved, parcel.Summarised:
		d.Stage = 2
	case parcel.DeadTime:
		if destroyed {
			d.Reason = ReasonDestroyed
		}
	case parcel.Incomplete:
		d.SelectedBy, d.Quarantined = m.StreamNames(v.Streams), v.Held
	}
	return d
}

// Lookup gives the Decision on one event. It reads one block, and decodes one
// verdict of it, however long the run is. Run 0 means the newest.
func (r *Reader) Lookup(ctx context.Context, run ids.Run, id uint64) (Decision, error) {
	info, err := r.Run(ctx, run)
	if err != nil {
		return Decision{}, err
	}
	page, err := r.Ledger.Blocks(ctx, userapi.BlockQuery{Run: info.Number, ID: &id, Sources: true})
	if err != nil {
		return Decision{}, err
	}
	if len(page.Blocks) == 0 {
		return Decision{}, r.noEvent(ctx, info, id)
	}
	return readCurrent(ctx, r, page.Blocks[0], func(ctx context.Context, b model.Block) (found Decision, err error) {
		e, err := r.Fetch(ctx, b, ids.One(id))
		if err == nil {
			err = e.Decisions(ctx, func(s Span) error {
				found = s.Decision()
				return nil
			})
		}
		return found, err
	})
}

// noEvent says why a run has no event with an ID. IDs go on through a fill, so another of its runs may have it.
func (r *Reader) noEvent(ctx context.Context, info model.RunInfo, id uint64) error {
	runs, err := r.Ledger.Runs(ctx)
	run, other := info.Number, slices.IndexFunc(runs, func(o model.RunInfo) bool { return o.Fill == info.Fill && o.Number != info.Number && o.IDs.Has(id) })
	switch {
	case err != nil:
		return err
	case other >= 0:
		return rpc.ErrNotFound.With("run %d has no event %d: it is in run %d, of the same fill", run, id, runs[other].Number)
	case !info.Ended && id >= info.IDs.First:
		return rpc.ErrNotFound.With("run %d has no block with event %d yet: it is still taking data, and its blocks so far hold %d events", run, id, info.IDs.Len())
	case id >= info.IDs.End && info.LostInRecovery.Known != "":
		return rpc.ErrNotFound.With("whether run %d had an event %d is not known here: %s", run, id, info.LostInRecovery.Known)
	case info.IDs.Empty():
		return rpc.ErrNotFound.With("run %d has no events", run)
	}
	return rpc.ErrNotFound.With("run %d has no event %d: its IDs go from %d to %d", run, id, info.IDs.First, info.IDs.End-1)
}
