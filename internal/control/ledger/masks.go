package ledger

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
	"valmont.example/kestrel/internal/site"
)

// MaskBoards takes boards out of the detector, which has the given number of boards, or puts them back. The ID at which
// the change begins is recorded here before any dispatcher hears of it, so no dispatcher can choose an earlier one.
func (sd *schedules) MaskBoards(who string, request userapi.MaskBoards, boards int, now time.Time) (model.Mask, error) {
	return sd.changeMask(maskAuthor{who: who, note: func() { sd.head.AutoMask.Disown(parcel.SetOf(request.Boards...)) }}, request, boards, now)
}

// maskAuthor is whoever changes the mask: an operator, or the site's auto_mask.
type maskAuthor struct {
	who string
	// why is the policy's reason. It is empty for an operator.
	why string
	// note updates the policy's state. It is called once the change is certain.
	note func()
}

func (sd *schedules) changeMask(by maskAuthor, request userapi.MaskBoards, boards int, now time.Time) (model.Mask, error) {
	sd.now = now
	unknown := func(board int) bool { return board < 0 || board >= boards && !sd.head.Masked.Has(board) } // a mask outlives its board
	if i := slices.IndexFunc(request.Boards, unknown); i >= 0 {
		return model.Mask{}, rpc.ErrInvalid.With("there is no board %d; the detector has boards 0 to %d", request.Boards[i], boards-1)
	}
	named, action := parcel.SetOf(request.Boards...), "board mask"
	masked := sd.head.Masked.Union(named)
	if !request.Masked {
		masked, action = sd.head.Masked.Minus(named), "board unmask"
	}
	switch {
	case masked == sd.head.Masked:
		return sd.mask(), sd.takeOverMask(by, named)
	case parcel.SetBelow(boards).Minus(masked).Empty():
		return model.Mask{}, rpc.ErrConflict.With("that would mask every board of the detector")
	case request.Masked && len(sd.members.suppliers(masked)) == 0:
		return model.Mask{}, rpc.ErrConflict.With("that would leave only the boards of absent readouts, so every event would be lost; first take one back with `kestrel node present`")
	}
	if err := sd.answers.announce(commitlog.NoRun); err != nil {
		return model.Mask{}, err
	}
	sd.head.Masked = masked
	by.note()
	sd.saveHead()
	for _, f := range sd.fills.open() {
		sd.beginScheduling(f)
		change := model.MaskChange{FromID: sd.dueID(f), GivenNs: int64(max(sd.givenAt(f), 0)), Boards: masked, Auto: by.why != ""}
		if len(f.Schedule.Masks) > 0 {
			change.FromID = max(change.FromID, f.Schedule.Masks[len(f.Schedule.Masks)-1].Begins())
		}
		f.Schedule.Masks = append(slices.Clip(f.Schedule.Masks), change)
		sd.fills.save(f)
	}
	mask := sd.mask()
	if request.Masked {
		mask.CoversFromID = sd.firstWaiting(mask.FromID)
	}
	detail := boardsText(named)
	if by.why != "" {
		detail += " (" + by.why + ")"
	}
	sd.history.record(by.who, action, detail+", "+mask.Since())
	sd.orders.revise()
	return mask, nil
}

// takeOverMask handles a command that leaves the mask as it is. If the site's auto_mask had masked some of the named boards,
// they now stay masked until an operator puts them back.
func (sd *schedules) takeOverMask(by maskAuthor, named parcel.Set) error {
	taken := named.Intersect(sd.head.AutoMask.Masked)
	if err := sd.answers.beginChange(); err != nil || taken.Empty() {
		return err
	}
	by.note()
	sd.saveHead()
	sd.history.record(by.who, "board mask", boardsText(taken)+", taken over from auto_mask")
	sd.orders.revise()
	return nil
}

func boardsText(boards parcel.Set) string {
	return english.PluralWord(boards.Len(), "board", "") + " " + boards.Ranges()
}

// firstWaiting returns the first ID of the open fill that has no result yet, if that is before the given ID. Otherwise it
// returns nil.
func (sd *schedules) firstWaiting(before uint64) *uint64 {
	for _, f := range sd.fills.open() {
		first := ids.Of(f.span(), f.claimed.Span()).Span().First
		if waiting := f.claimed.Missing(ids.Range{First: max(first, f.closedBelow()), End: before}); len(waiting) > 0 {
			return &waiting[0].First
		}
	}
	return nil
}

// suppliers lists the readouts that are present, and have a board outside a mask.
func (ms *members) suppliers(masked parcel.Set) []int {
	return slices.DeleteFunc(ms.indexes(site.Readout, true), func(i int) bool {
		return model.AllMasked(ms.byName[site.Node{Role: site.Readout, Index: i}.Name()].Node, masked)
	})
}

// Masked returns the boards that are out of the detector.
func (sd *schedules) Masked() parcel.Set { return sd.head.Masked }

// mask returns the newest mask, with the run and ID at which it begins. It loops because an earlier release may have
// left two fills open.
func (sd *schedules) mask() model.Mask {
	mask := model.Mask{Boards: sd.head.Masked}
	for _, f := range sd.fills.open() {
		var fromID uint64
		if masks := f.Schedule.Masks; len(masks) > 0 {
			fromID = masks[len(masks)-1].FromID
		}
		if mask.Run == 0 || fromID > 0 {
			mask.Run, mask.FromID = f.runOfID(fromID).Number, fromID
			if fromID >= f.span().End { // it is in the run that is being taken, even if that begins at a coming block
				mask.Run = f.lastRun().Number
			}
		}
	}
	return mask
}

// first returns the schedule with which a new fill starts.
func (sd *schedules) first() (s model.Schedule) {
	if !sd.head.Masked.Empty() {
		s.Masks = []model.MaskChange{{Boards: sd.head.Masked}}
	}
	return s
}
