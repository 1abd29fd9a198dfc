package steering

import (
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// MaskBoards takes boards out of the detector, which has the given number of boards, or puts them back. The ID at which
// the change begins is recorded here before any dispatcher hears of it, so no dispatcher can choose an earlier one.
func (sd *Schedules) MaskBoards(who string, request userapi.MaskBoards, boards int, now time.Time) (model.Mask, error) {
	return sd.changeMask(maskAuthor{who: who, note: func() { sd.Head.AutoMask.Disown(parcel.SetOf(request.Boards...)) }}, request, boards, now)
}

// maskAuthor is whoever changes the mask: an operator, or the site's auto_mask.
type maskAuthor struct {
	who string
	// why is the policy's reason. It is empty for an operator.
	why string
	// note updates the policy's state. It is called once the change is certain.
	note func()
}

func (sd *Schedules) changeMask(by maskAuthor, request userapi.MaskBoards, boards int, now time.Time) (model.Mask, error) {
	sd.Now = now
	unknown := func(board int) bool { return board < 0 || board >= boards && !sd.Head.Masked.Has(board) } // a mask outlives its board
	if i := slices.IndexFunc(request.Boards, unknown); i >= 0 {
		return model.Mask{}, rpc.ErrInvalid.With("there is no board %d; the detector has boards 0 to %d", request.Boards[i], boards-1)
	}
	named, action := parcel.SetOf(request.Boards...), "board mask"
	masked := sd.Head.Masked.Union(named)
	if !request.Masked {
		masked, action = sd.Head.Masked.Minus(named), "board unmask"
	}
	switch {
	case masked == sd.Head.Masked:
		return sd.mask(), sd.takeOverMask(by, named)
	case parcel.SetBelow(boards).Minus(masked).Empty():
		return model.Mask{}, rpc.ErrConflict.With("that would mask every board of the detector")
	case request.Masked && len(sd.members.Suppliers(masked)) == 0:
		return model.Mask{}, rpc.ErrConflict.With("that would leave only the boards of absent readouts, so every event would be lost; first take one back with `kestrel node present`")
	}
	if err := sd.answers.Announce(commitlog.NoRun); err != nil {
		return model.Mask{}, err
	}
	sd.Head.Masked = masked
	by.note()
	sd.SaveHead()
	for _, f := range sd.fills.Open() {
		sd.beginScheduling(f)
		change := model.MaskChange{FromID: sd.dueID(f), GivenNs: int64(max(sd.givenAt(f), 0)), Boards: masked, Auto: by.why != ""}
		if len(f.Schedule.Masks) > 0 {
			change.FromID = max(change.FromID, f.Schedule.Masks[len(f.Schedule.Masks)-1].Begins())
		}
		f.Schedule.Masks = append(slices.Clip(f.Schedule.Masks), change)
		sd.fills.Save(f)
	}
	mask := sd.mask()
	if request.Masked {
		mask.CoversFromID = sd.firstWaiting(mask.FromID)
	}
	detail := boardsText(named)
	if by.why != "" {
		detail += " (" + by.why + ")"
	}
	sd.history.Record(by.who, action, detail+", "+mask.Since())
	sd.orders.Revise()
	return mask, nil
}

// takeOverMask handles a command that leaves the mask as it is. If the site's auto_mask had masked some of the named boards,
// they now stay masked until an operator puts them back.
func (sd *Schedules) takeOverMask(by maskAuthor, named parcel.Set) error {
	taken := named.Intersect(sd.Head.AutoMask.Masked)
	if err := sd.answers.BeginChange(); err != nil || taken.Empty() {
		return err
	}
	by.note()
	sd.SaveHead()
	sd.history.Record(by.who, "board mask", boardsText(taken)+", taken over from auto_mask")
	sd.orders.Revise()
	return nil
}

func boardsText(boards parcel.Set) string {
	return english.PluralWord(boards.Len(), "board", "") + " " + boards.Ranges()
}

// firstWaiting returns the first ID of the open fill that has no result yet, if that is before the given ID. Otherwise it
// returns nil.
func (sd *Schedules) firstWaiting(before uint64) *uint64 {
	for _, f := range sd.fills.Open() {
		first := ids.Of(f.Span(), f.Claimed.Span()).Span().First
		if waiting := f.Claimed.Missing(ids.Range{First: max(first, f.ClosedBelow()), End: before}); len(waiting) > 0 {
			return &waiting[0].First
		}
	}
	return nil
}

// Masked returns the boards that are out of the detector.
func (sd *Schedules) Masked() parcel.Set { return sd.Head.Masked }

// mask returns the newest mask, with the run and ID at which it begins. It loops because an earlier release may have
// left two fills open.
func (sd *Schedules) mask() model.Mask {
	mask := model.Mask{Boards: sd.Head.Masked}
	for _, f := range sd.fills.Open() {
		var fromID uint64
		if masks := f.Schedule.Masks; len(masks) > 0 {
			fromID = masks[len(masks)-1].FromID
		}
		if mask.Run == 0 || fromID > 0 {
			mask.Run, mask.FromID = f.RunOfID(fromID).Number, fromID
			if fromID >= f.Span().End { // it is in the run that is being taken, even if that begins at a coming block
				mask.Run = f.LastRun().Number
			}
		}
	}
	return mask
}

// first returns the schedule with which a new fill starts.
func (sd *Schedules) first() (s model.Schedule) {
	if !sd.Head.Masked.Empty() {
		s.Masks = []model.MaskChange{{Boards: sd.Head.Masked}}
	}
	return s
}
