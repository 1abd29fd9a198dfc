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

// The causes. The last two are counted by stream.
const (
	DeadTime   Cause = "dead_time"
	Incomplete Cause = "incomplete"
	Prescaled  Cause = "prescaled"
	Unexamined Cause = "unexamined"
)

const (
	// rateWindow is the time over which the rate of dead time is taken. Dead time is named in bursts.
	rateWindow = 3 * time.Second
	// mostRuns bounds the runs that are followed while stage two is behind or nobody acknowledges.
	mostRuns = 64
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
	// Unsettled is one more than the last block with a reported loss, in the run's own numbering.
	Unsettled uint64 `json:"unsettled,omitempty"`
	// Noted means that the crew has acknowledged the total.
	Noted bool `json:"noted,omitempty"`

	dead ids.Set // reported since the count was last complete
}

// counts is events by cause, and then by stream. Dead time and incomplete events are under the stream "".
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

func countsOf(dead, incomplete uint64, prescaled, unexamined map[string]uint64) counts {
	c := counts{}
	c.add(DeadTime, "", dead)
	c.add(Incomplete, "", incomplete)
	for cause, streams := range map[Cause]map[string]uint64{Prescaled: prescaled, Unexamined: unexamined} {
		for stream, events := range streams {
			c.add(cause, stream, events)
		}
	}
	return c
}

// Losses is the run's totals.
func (r *Run) Losses() model.Losses {
	return model.Losses{
		DeadTime: r.Shown.total(DeadTime), Incomplete: r.Shown.total(Incomplete),
		Prescaled: maps.Clone(r.Shown[Prescaled]), Unexamined: maps.Clone(r.Shown[Unexamined]),
	}
}

// Report is a node's count of the losses in one block of a fill.
type Report struct {
	Fill ids.Fill
	nodeapi.BlockLoss
}

// Change is what one update did to the totals of one cause.
type Change struct {
	// Reported counts the events that nodes have just reported, and From is the time of the earliest of their
	// collisions.
	Reported uint64
	From     time.Time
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
		if i == len(runs)-1 || !info.Drained || !r.Noted && r.Losses().Any() {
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
	for _, report := range reports {
		block := report.Block
		if block < closed || info.Ended && block >= info.Blocks || info.Drained { // the ledger has counted it, or it is past the end
			continue
		}
		dead := report.Dead.Minus(r.dead)
		r.dead.AddSet(dead)
		r.Unsettled = max(r.Unsettled, block+1)
		for cause, streams := range countsOf(dead.Len(), report.Incomplete, report.Prescaled, report.Unexamined) {
			c := changes[cause]
			for stream, events := range streams {
				r.Counted.add(cause, stream, events)
				c.Reported += events
			}
			if from := info.Began().Add(time.Duration(block) * length); c.From.IsZero() || from.Before(c.From) {
				c.From = from
			}
			changes[cause] = c
		}
	}

	// The ledger's unexamined events include those of lines that are switched off, so they only cap what prescales caused.
	t, settled := info.Totals, info.Drained || r.Unsettled <= closed
	final := countsOf(t.DeadTime, t.Incomplete, t.Prescaled, nil)
	if settled {
		for stream, events := range r.Counted[Unexamined] {
			final.add(Unexamined, stream, min(events, t.Unexamined[stream]))
		}
		r.Counted, r.dead = final, nil
	}
	shown := counts{}
	for _, cause := range []Cause{DeadTime, Incomplete, Prescaled, Unexamined} {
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
	r.Shown = shown
}

// DeadPerS is the events a second that have lately been reported as dead time.
func (a *Account) DeadPerS() (perS float64) {
	for _, b := range a.recent {
		perS += float64(b.dead) / rateWindow.Seconds()
	}
	return perS
}
