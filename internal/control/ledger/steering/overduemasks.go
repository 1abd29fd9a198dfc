package steering

// The ID of a change of mask is a guess at where the beam will be in about a second. If the rate falls, the beam can take
// minutes to get there. So the ledger orders an overdue change again, for the ID that the beam has reached, and an
// operator's answer waits until its ID is final.

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/proto/model"
)

// maskOverdueAfter is the beam time after its command by which a change must have begun. It is above the longest notice.
const maskOverdueAfter = 2500 * time.Millisecond

// advanceOverdueMasks brings forward the changes of mask whose IDs the marks have not reached in time.
func (sd *Schedules) advanceOverdueMasks(f *timeline.Fill) {
	if f.Ended || len(f.Schedule.Masks) == 0 {
		return
	}
	beamTime := min(time.Duration(f.Front.BeamNs), sd.givenAt(f))
	overdue := func(c model.MaskChange) bool { return beamTime >= time.Duration(c.GivenNs)+maskOverdueAfter }
	reached, timeline := max(f.Front.NextID, f.Claimed.Span().End), f.OrderedMasks()
	for i, change := range f.Schedule.Masks {
		if change.FromID > reached && overdue(change) && !timeline.Withdrawn(i+1) {
			if sd.answers.StaleError() == nil && sd.answers.UncheckedError() == nil && !sd.orders.Commits.Stalled(sd.Now) {
				sd.orderAgain(f, i, reached, overdue)
			}
			return
		}
		reached = max(reached, change.Begins())
	}
}

// orderAgain withdraws the changes of mask from an index on, and appends them again, with the given ID for those that
// are overdue. They are not edited in place, because nodes tell who had an order in time by the number of changes known.
func (sd *Schedules) orderAgain(f *timeline.Fill, from int, id uint64, overdue func(model.MaskChange) bool) {
	sd.orders.Commits.Announce(commitlog.NoRun)
	sd.beginScheduling(f)
	masks, inForce := slices.Clone(f.Schedule.Masks), f.OrderedMasks()[from].Boards
	for i, change := range f.Schedule.Masks[from:] {
		masks[from+i] = model.MaskChange{FromID: id, Boards: inForce}
		if overdue(change) && change.FromID > id {
			sd.history.Record("ledger", "mask advanced", fmt.Sprintf("the mask [%s] was ordered for ID %d, which the beam had not reached after %v, so it is now due at ID %d",
				change.Boards.Ranges(), change.FromID, maskOverdueAfter, id))
			change.FromID = id
		}
		masks = append(masks, change)
	}
	f.Schedule.Masks = masks
	sd.fills.Save(f)
	sd.orders.Revise()
}

// MaskOrder is the answer to a change of mask, with an ID that may still be brought forward.
type MaskOrder struct {
	model.Mask
	GivenNs int64 `json:"given_ns,omitempty"` // identifies the change in the schedule
}

// AwaitMask returns ErrAgain until the beam has reached an order's ID, and then the answer with that ID. It does not wait
// for marks that stand still or lag.
func (sd *Schedules) AwaitMask(order MaskOrder, now time.Time) (model.Mask, error) {
	sd.Now = now
	for _, f := range sd.fills.Open() {
		for _, change := range slices.Backward(f.Schedule.Masks) {
			if change.GivenNs != order.GivenNs || change.Boards != order.Boards || change.FromID > order.FromID {
				continue
			}
			patient := sd.givenAt(f)-time.Duration(change.GivenNs) < maskOverdueAfter+timeline.FrontIsFresh
			if change.FromID > f.Front.NextID && f.Front.BeamNs > 0 && sd.frontIsFresh(f) && patient {
				return model.Mask{}, catalog.ErrAgain
			}
			order.FromID = change.FromID
			break
		}
	}
	return order.Mask, nil
}
