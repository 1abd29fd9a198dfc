package ledger

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
)

// MaskBoards takes boards out of a detector of so many, or puts them back. The ID from which
// that holds is recorded here before any dispatcher hears of it, so none can choose an earlier one.
func (sd *schedules) MaskBoards(who string, request api.MaskBoards, boards int, now time.Time) (api.Mask, error) {
	sd.now = now
	if i := slices.IndexFunc(request.Boards, func(board int) bool { return board < 0 || board >= boards }); i >= 0 {
		return api.Mask{}, api.ErrInvalid.With("there is no board %d; the detector has boards 0 to %d", request.Boards[i], boards-1)
	}
	named, action := parcel.SetOf(request.Boards...), "board mask"
	masked := sd.head.Masked.Union(named)
	if !request.Masked {
		masked, action = sd.head.Masked.Minus(named), "board unmask"
	}
	switch {
	case masked == sd.head.Masked:
		return sd.mask(), sd.answers.beginChange()
	case parcel.SetBelow(boards).Minus(masked).Empty():
		return api.Mask{}, api.ErrConflict.With("that would mask every board of the detector")
	}
	if err := sd.answers.announce(noRun); err != nil {
		return api.Mask{}, err
	}
	sd.head.Masked = masked
	sd.saveHead()
	for _, r := range sd.runs.open() {
		change := api.MaskChange{Boards: masked}
		if beamTime, nextID := sd.runs.ahead(r, sd.members.notice()); beamTime > 0 {
			change.FromID = nextID
		}
		if len(r.Schedule.Masks) > 0 {
			change.FromID = max(change.FromID, r.Schedule.Masks[len(r.Schedule.Masks)-1].FromID)
		}
		r.Schedule.Masks = append(slices.Clip(r.Schedule.Masks), change)
		sd.runs.save(r)
	}
	mask := sd.mask()
	sd.history.record(who, action, fmt.Sprintf("boards %v, %s", named, mask.Since()))
	sd.orders.revise()
	return mask, nil
}

// Masked is the boards that are out of the detector.
func (sd *schedules) Masked() parcel.Set { return sd.head.Masked }

// mask is the newest one, and where it begins. Of two open runs that is in the later, if the beam had reached it.
func (sd *schedules) mask() api.Mask {
	mask := api.Mask{Boards: sd.head.Masked}
	for _, r := range sd.runs.open() {
		var fromID uint64
		if masks := r.Schedule.Masks; len(masks) > 0 {
			fromID = masks[len(masks)-1].FromID
		}
		if mask.Run == 0 || fromID > 0 {
			mask.Run, mask.FromID = r.Number, fromID
		}
	}
	return mask
}

// first is that of a new run.
func (sd *schedules) first() (s api.Schedule) {
	if !sd.head.Masked.Empty() {
		s.Masks = []api.MaskChange{{Boards: sd.head.Masked}}
	}
	return s
}
