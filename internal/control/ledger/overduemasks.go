package ledger

// The ID of a change of mask is a guess at where the beam will be in about a second. If the rate falls, the beam can take
// minutes to get there. So the ledger orders an overdue change again, for the ID that the beam has reached, and an
// operator's answer waits until its ID is final.

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// maskOverdueAfter is the beam time after its command by which a change must have begun. It is above the longest notice.
const maskOverdueAfter = 2500 * time.Millisecond

// advanceOverdueMasks brings forward the changes of mask whose IDs the marks have not reached in time.
func (sd *schedules) advanceOverdueMasks(f *fill) {
	if f.Ended || len(f.Schedule.Masks) == 0 {
		return
	}
	beamTime := min(time.Duration(f.front.BeamNs), sd.givenAt(f))
	overdue := func(c model.MaskChange) bool { return beamTime >= time.Duration(c.GivenNs)+maskOverdueAfter }
	reached, timeline := max(f.front.NextID, f.claimed.Span().End), f.orderedMasks()
	for i, change := range f.Schedule.Masks {
		if change.FromID > reached && overdue(change) && !timeline.withdrawn(i+1) {
			if sd.answers.staleError() == nil && sd.answers.uncheckedError() == nil && !sd.orders.commits.Stalled(sd.now) {
				sd.orderAgain(f, i, reached, overdue)
			}
			return
		}
		reached = max(reached, change.Begins())
	}
}

// orderAgain withdraws the changes of mask from an index on, and appends them again, with the given ID for those that
// are overdue. They are not edited in place, because nodes tell who had an order in time by the number of changes known.
func (sd *schedules) orderAgain(f *fill, from int, id uint64, overdue func(model.MaskChange) bool) {
	sd.orders.commits.Announce(commitlog.NoRun)
	sd.beginScheduling(f)
	masks, inForce := slices.Clone(f.Schedule.Masks), f.orderedMasks()[from].Boards
	for i, change := range f.Schedule.Masks[from:] {
		masks[from+i] = model.MaskChange{FromID: id, Boards: inForce}
		if overdue(change) && change.FromID > id {
			sd.history.record("ledger", "mask advanced", fmt.Sprintf("the mask [%s] was ordered for ID %d, which the beam had not reached after %v, so it is now due at ID %d",
				change.Boards.Ranges(), change.FromID, maskOverdueAfter, id))
			change.FromID = id
		}
		masks = append(masks, change)
	}
	f.Schedule.Masks = masks
	sd.fills.save(f)
	sd.orders.revise()
}

// withdrawn reports whether entry i only keeps the number of a change that was ordered again.
func (t maskTimeline) withdrawn(i int) bool { return t[i].Boards == t[i-1].Boards }

// MaskOrder is the answer to a change of mask, with an ID that may still be brought forward.
type MaskOrder struct {
	model.Mask
	GivenNs int64 `json:"given_ns,omitempty"` // identifies the change in the schedule
}

// MaskOnce is AwaitFront and MaskBoards under Once.
func (l *Ledger) MaskOnce(token, who string, request userapi.MaskBoards, boards int, now time.Time) (MaskOrder, error) {
	return Once(l, token, func() (order MaskOrder, err error) {
		if err := l.AwaitFront(now); err != nil {
			return order, err
		}
		order.Mask, err = l.MaskBoards(who, request, boards, now)
		for _, f := range l.fills.open() {
			if masks := f.Schedule.Masks; len(masks) > 0 {
				order.GivenNs = masks[len(masks)-1].GivenNs
			}
		}
		return order, err
	})
}

// AwaitMask returns ErrAgain until the beam has reached an order's ID, and then the answer with that ID. It does not wait
// for marks that stand still or lag.
func (sd *schedules) AwaitMask(order MaskOrder, now time.Time) (model.Mask, error) {
	sd.now = now
	for _, f := range sd.fills.open() {
		for _, change := range slices.Backward(f.Schedule.Masks) {
			if change.GivenNs != order.GivenNs || change.Boards != order.Boards || change.FromID > order.FromID {
				continue
			}
			patient := sd.givenAt(f)-time.Duration(change.GivenNs) < maskOverdueAfter+frontIsFresh
			if change.FromID > f.front.NextID && f.front.BeamNs > 0 && sd.frontIsFresh(f) && patient {
				return model.Mask{}, ErrAgain
			}
			order.FromID = change.FromID
			break
		}
	}
	return order.Mask, nil
}
