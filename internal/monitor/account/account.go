// Package account keeps the one count of each run's losses, from which the banner, the alarms,
// the metrics and the history all take their totals.
//
// The ledger is exact, but learns of a loss only when its block closes, which may be hours later.
// So the nodes' reports are added as they come, and the ledger's count replaces theirs as soon as
// every block that they have named is closed. The invariant is that a run's total is never below
// the ledger's, and equals it whenever no reported loss lies in an open block. The package reads no clock.
package account

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// Cause is a way in which events are lost.
type Cause string

// The causes. The last three are counted by stream.
const (
	DeadTime   Cause = "dead_time"
	Incomplete Cause = "incomplete"
	Masked     Cause = "masked"
	Prescaled  Cause = "prescaled"
	Unexamined Cause = "unexamined"
	LinesOff   Cause = "lines_off"
)

var causes = []Cause{DeadTime, Incomplete, Masked, Prescaled, Unexamined, LinesOff}

const (
	// rateWindow is the time over which the rate of dead time is taken. Dead time is named in bursts.
	rateWindow = 3 * time.Second
	// mostRuns bounds the runs that are followed while stage two is behind or nobody acknowledges.
	mostRuns = 64
	// An acknowledgement covers a trickle of further losses: so many events in one update, or a tenth of the total.
	trickle = 10
)

// Account is stored as JSON, so that a new leader goes on with it. Its zero value is ready.
type Account struct {
	// Runs has the newest run last. An earlier one stays until it has drained and its losses are acknowledged.
	Runs []*Run `json:"runs"`

	recent []burst
}

type burst struct {
	at   time.Time
	dead uint64
}

// Run is one run's losses.
type Run struct {
	Number ids.Run `json:"run"`
	// Shown is the total that users see. Counted is the ledger's count when that was last complete, plus what the nodes
	// have reported since.
	Shown   counts `json:"shown,omitempty"`
	Counted counts `json:"counted,omitempty"`
	// Unsettled is, for each cause, one more than the last block with a reported loss, in the run's own numbering. The
	// causes settle apart, since a mask may last for the whole run.
	Unsettled map[Cause]uint64 `json:"unsettled_by_cause,omitempty"`
	// AllUnsettled is the same for all causes together, as earlier versions stored it.
	AllUnsettled uint64 `json:"unsettled,omitempty"`
	// Noted means that the crew has acknowledged the total.
	Noted bool `json:"noted,omitempty"`

	dead ids.Set // reported since the count was last complete
	// cutShort means that the run lacks the events of some time before its stop. It is nil until the first update.
	cutShort *bool
}

// counts is events by cause, and then by stream. Causes that cost all streams are under the stream "".
type counts map[Cause]map[string]uint64

func (c counts) add(cause Cause, stream string, events uint64) {
	if events == 0 {
		return
	}
	if c[cause] == nil {
		c[cause] = map[string]uint64{}
	}
	c[cause][stream] += events
}

func (c counts) total(cause Cause) (sum uint64) {
	for _, events := range c[cause] {
		sum += events
	}
	return sum
}

func countsOf(l model.Losses) counts {
	c := counts{}
	c.add(DeadTime, "", l.DeadTime)
	c.add(Incomplete, "", l.Incomplete)
	c.add(Masked, "", l.Masked)
	for cause, streams := range map[Cause]map[string]uint64{Prescaled: l.Prescaled, Unexamined: l.Unexamined, LinesOff: l.LinesOff} {
		for stream, events := range streams {
			c.add(cause, stream, events)
		}
	}
	return c
}

// Losses is the run's totals.
func (r *Run) Losses() model.Losses {
	return model.Losses{
		DeadTime: r.Shown.total(DeadTime), Incomplete: r.Shown.total(Incomplete), Masked: r.Shown.total(Masked),
		Prescaled: maps.Clone(r.Shown[Prescaled]), Unexamined: maps.Clone(r.Shown[Unexamined]), LinesOff: maps.Clone(r.Shown[LinesOff]),
	}
}

// HasLost reports whether the run has a loss that the crew is asked to acknowledge.
func (r *Run) HasLost() bool { return r.Losses().Any() || r.cutShort != nil && *r.cutShort }

// lost adds up the losses that the crew is asked to acknowledge.
func (r *Run) lost() uint64 {
	return r.Shown.total(DeadTime) + r.Shown.total(Incomplete) + r.Shown.total(Prescaled) + r.Shown.total(Unexamined)
}

// Report is a node's count of the losses in one block of a fill.
type Report struct {
	Fill ids.Fill
	nodeapi.BlockLoss
}

// Change is what one update did to the totals of one cause.
type Change struct {
	// Reported counts the events that nodes have just reported, and that the ledger had not counted yet.
	Reported uint64
	// From and To bound the beam time of the blocks that the reports have named.
	From, To time.Time
	// Events is the change of the total, which includes the ledger's corrections.
	Events int64
}

// Followed lists the runs that Update must be given, besides the newest.
func (a *Account) Followed() (runs []ids.Run) {
	for _, r := range a.Runs {
		runs = append(runs, r.Number)
	}
	return runs
}

// Noted counts the runs whose losses the crew has acknowledged.
func (a *Account) Noted() (runs int) {
	for _, r := range a.Runs {
		if r.Noted {
			runs++
		}
	}
	return runs
}

// Losses has the totals of each run that is followed.
func (a *Account) Losses() map[ids.Run]model.Losses {
	losses := map[ids.Run]model.Losses{}
	for _, r := range a.Runs {
		losses[r.Number] = r.Losses()
	}
	return losses
}

// Update takes the nodes' new reports and what the ledger knows of the runs, oldest first. Every
// collision before closedUntil is in a closed block. The result is empty if nothing has changed.
func (a *Account) Update(now, closedUntil time.Time, runs []model.RunInfo, reports []Report) map[Cause]Change {
	changes, before := map[Cause]Change{}, a.Runs
	a.Runs = nil
	runs = runs[max(len(runs)-mostRuns, 0):]
	byRun := make([][]nodeapi.BlockLoss, len(runs))
	for _, report := range reports {
		for i, info := range slices.Backward(runs) {
			if first := uint64(info.OffsetNs / int64(max(info.Block, 1))); report.Fill == info.Fill && report.Block >= first {
				report.Block -= first
				byRun[i] = append(byRun[i], report.BlockLoss)
				break
			}
		}
	}
	for i, info := range runs {
		r := &Run{Number: info.Number}
		if at := slices.IndexFunc(before, func(r *Run) bool { return r.Number == info.Number }); at >= 0 {
			r = before[at]
		}
		r.update(info, closedUntil, byRun[i], changes)
		if i == len(runs)-1 || !info.Drained || !r.Noted && r.HasLost() {
			a.Runs = append(a.Runs, r)
		}
	}
	a.recent = slices.DeleteFunc(append(a.recent, burst{now, changes[DeadTime].Reported}), func(b burst) bool { return now.Sub(b.at) >= rateWindow })
	return changes
}

// update applies the nodes' reports, whose block numbers count from the run's start, and the ledger's totals.
func (r *Run) update(info model.RunInfo, closedUntil time.Time, reports []nodeapi.BlockLoss, changes map[Cause]Change) {
	length := max(info.Block, 1)
	closed := min(info.Complete+info.Damaged, uint64(max(closedUntil.Sub(info.Began()), 0)/length))
	if r.Counted == nil {
		r.Counted = counts{}
	}
	if r.Unsettled == nil {
		r.Unsettled = map[Cause]uint64{}
	}
	for _, report := range reports {
		if info.Ended && report.Block >= info.Blocks { // it is past the end
			continue
		}
		from := info.Began().Add(time.Duration(report.Block) * length)
		r.take(report, report.Block < closed || info.Drained, from, from.Add(length), changes)
	}

	final, shown := countsOf(info.Totals.Losses()), counts{}
	for _, cause := range causes {
		if info.Drained || max(r.Unsettled[cause], r.AllUnsettled) <= closed {
			if r.Counted[cause] = final[cause]; cause == DeadTime {
				r.dead = nil
			}
		}
		for _, c := range []counts{final, r.Counted} {
			for stream, events := range c[cause] {
				shown.add(cause, stream, events-min(events, shown[cause][stream]))
			}
		}
		if by := int64(shown.total(cause) - r.Shown.total(cause)); by != 0 {
			c := changes[cause]
			c.Events += by
			changes[cause] = c
		}
	}
	before := r.lost()
	if r.Shown = shown; r.lost() > before+max(before/10, trickle) || info.CutShortNs > 0 && r.cutShort != nil && !*r.cutShort {
		r.Noted = false
	}
	r.cutShort = new(info.CutShortNs > 0)
}

// take enters a report on the block with the given beam time. If the ledger has counted that block already, the report
// only tells when the loss happened.
func (r *Run) take(report nodeapi.BlockLoss, counted bool, from, to time.Time, changes map[Cause]Change) {
	dead := report.Dead.Minus(r.dead)
	r.dead.AddSet(dead)
	lost := model.Losses{DeadTime: dead.Len(), Incomplete: report.Incomplete, Masked: report.Masked, Prescaled: report.Prescaled, Unexamined: report.Unexamined, LinesOff: report.LinesOff}
	for cause, streams := range countsOf(lost) {
		c := changes[cause]
		if c.From.IsZero() || from.Before(c.From) {
			c.From = from
		}
		if to.After(c.To) {
			c.To = to
		}
		if !counted {
			r.Unsettled[cause] = max(r.Unsettled[cause], report.Block+1)
			for stream, events := range streams {
				r.Counted.add(cause, stream, events)
				c.Reported += events
			}
		}
		changes[cause] = c
	}
}

// DeadPerS is the events a second that have lately been reported as dead time.
func (a *Account) DeadPerS() (perS float64) {
	for _, b := range a.recent {
		perS += float64(b.dead) / rateWindow.Seconds()
	}
	return perS
}
