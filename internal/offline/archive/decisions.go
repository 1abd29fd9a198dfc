package archive

import (
	"context"
	"iter"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// Decision is what became of a range of events, in the names that users see.
type Decision struct {
	Run      uint32          `json:"run"`
	Block    uint64          `json:"block"`
	First    uint64          `json:"first"`
	Last     uint64          `json:"last"` // inclusive
	Decision parcel.Decision `json:"decision"`
	Reason   string          `json:"reason"`
	Menu     string          `json:"menu"`
	Level    int             `json:"prescale_level"`
	Early    bool            `json:"early_prescales,omitempty"`
	Masked   parcel.Set      `json:"masked_boards,omitempty"`

	Stage       int      `json:"stage,omitempty"`        // that made the decision, if one did
	Passed      []string `json:"stage1_lines,omitempty"` // lines that passed stage one
	Fired       []string `json:"lines,omitempty"`        // lines that passed both stages
	Failed      []string `json:"failed_lines,omitempty"` // that could not judge it
	Streams     []string `json:"streams,omitempty"`
	SelectedBy  []string `json:"selected_by,omitempty"` // streams that would have saved it, were it whole
	Unexamined  []string `json:"unexamined,omitempty"`  // streams with a line that was kept from seeing it
	Partly      bool     `json:"partly_built,omitempty"`
	DroppedFrom []string `json:"dropped_from,omitempty"`
	Boards      []uint16 `json:"missing_boards,omitempty"`
	Quarantined bool     `json:"quarantined,omitempty"`
}

// Reasons for IDs that have no verdict.
const (
	ReasonInFlight  = "in_flight" // no result has been committed yet
	ReasonDestroyed = "destroyed" // its verdict was destroyed with all its copies
)

// DebugStream takes the events that crash or hang an algorithm. No menu declares it.
const DebugStream = "debug"

// Final reports whether the events are rejected or saved.
func (d Decision) Final() bool {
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

// Decisions yields, in order, a Decision on every ID of the block that lies in want.
func (c *Contents) Decisions(want ids.Range) iter.Seq[Decision] {
	return func(yield func(Decision) bool) {
		rest := want.Clip(c.Block.Range())
		for v, share := range c.verdicts {
			if v.Range = v.Clip(rest); v.Empty() {
				continue
			}
			if !c.gap(ids.Range{First: rest.First, End: v.First}, yield) || !yield(c.describe(v, share)) {
				return
			}
			rest.First = v.End
		}
		c.gap(rest, yield)
	}
}

// verdicts yields those of all shares, in ID order.
func (c *Contents) verdicts(yield func(parcel.Verdict, *Share) bool) {
	rest := make([][]parcel.Verdict, len(c.Shares))
	for i := range rest {
		rest[i] = c.Shares[i].Sheet.Verdicts
	}
	for {
		next := -1
		for i, list := range rest {
			if len(list) > 0 && (next < 0 || list[0].First < rest[next][0].First) {
				next = i
			}
		}
		if next < 0 || !yield(rest[next][0], &c.Shares[next]) {
			return
		}
		rest[next] = rest[next][1:]
	}
}

// gap yields the IDs of r, which have no verdict.
func (c *Contents) gap(r ids.Range, yield func(Decision) bool) bool {
	for !r.Empty() {
		d := c.decision(r, parcel.DecisionUndecided, ReasonInFlight)
		switch gone := c.Block.Gone.Within(r); {
		case len(gone) == 0:
		case gone[0].First > r.First:
			d.Last = gone[0].First - 1
		default:
			d = c.decision(gone[0], parcel.DecisionDeadTime, ReasonDestroyed)
		}
		if !yield(d) {
			return false
		}
		r.First = d.Last + 1
	}
	return true
}

func (c *Contents) decision(r ids.Range, decision parcel.Decision, reason string) Decision {
	b := &c.Block
	return Decision{Run: b.Run, Block: b.Block, First: r.First, Last: r.End - 1, Decision: decision, Reason: reason, Menu: b.Menu, Level: b.Level}
}

func (c *Contents) describe(v parcel.Verdict, share *Share) Decision {
	m := share.Menu
	d := c.decision(v.Range, v.Reason.Decision(), v.Reason.String())
	d.Menu, d.Level, d.Early, d.Masked = share.Sheet.Menu, share.Sheet.Level, share.Sheet.Early, share.Sheet.Masked
	d.Failed, d.Unexamined, d.Partly, d.Boards = m.LineNames(v.Failed), m.StreamNames(v.Unexamined), v.Partly, v.Boards
	d.Passed, d.Fired, d.Streams = m.LineNames(v.Passed), m.LineNames(v.Fired), Streams(m, v.Outcome)
	switch v.Reason {
	case parcel.Stage1:
		d.Stage = 1
	case parcel.Prescaled:
		d.Stage, d.DroppedFrom = 1, m.StreamNames(v.Streams)
	case parcel.Stage2, parcel.Saved:
		d.Stage = 2
	case parcel.DeadTime:
		if c.Block.Gone.Covers(v.Range) {
			d.Reason = ReasonDestroyed
		}
	case parcel.Incomplete:
		d.SelectedBy, d.Quarantined = m.StreamNames(v.Streams), v.Held
	}
	return d
}

// Lookup gives the Decision on one event. It reads one block, and decodes one
// verdict of it, however long the run is. Run 0 means the newest.
func (r *Reader) Lookup(ctx context.Context, run uint32, id uint64) (Decision, error) {
	info, err := r.Run(ctx, run)
	if err != nil {
		return Decision{}, err
	}
	page, err := r.Ledger.Blocks(ctx, api.BlockQuery{Run: info.Number, ID: &id, Sources: true})
	if err != nil {
		return Decision{}, err
	}
	if len(page.Blocks) == 0 {
		return Decision{}, noEvent(info, id)
	}
	return readCurrent(ctx, r, page.Blocks[0], func(ctx context.Context, b api.Block) (found Decision, err error) {
		c, err := r.Read(ctx, b, ids.One(id))
		if err != nil {
			return found, err
		}
		for d := range c.Decisions(ids.One(id)) {
			found = d
		}
		return found, nil
	})
}

func noEvent(info api.RunInfo, id uint64) error {
	run := info.Number
	switch {
	case !info.Ended && id >= info.IDs.First:
		return api.ErrNotFound.With("run %d has no block with event %d yet: it is still taking data, and its blocks so far hold %d events", run, id, info.IDs.Len())
	case info.IDs.Empty():
		return api.ErrNotFound.With("run %d has no events", run)
	}
	return api.ErrNotFound.With("run %d has no event %d: its IDs go from %d to %d", run, id, info.IDs.First, info.IDs.End-1)
}
