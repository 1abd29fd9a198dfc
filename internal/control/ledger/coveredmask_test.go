package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// The mask was due at ID 150, and a second dispatcher has reported that it began at 280.
func TestAMaskThatTheFirstDispatcherBeganInTimeIsRecordedSo(t *testing.T) {
	both := parcel.SetOf(3, 7)
	for name, before := range map[string][]model.MaskChange{"the first": nil, "a wider one": {{Boards: parcel.SetOf(3)}}} {
		r := newRig(t, 1)
		r.cut(3, false)
		f := r.fills.get(1)
		f.Schedule.Masks = append(before, model.MaskChange{FromID: 150, BeganID: 280, Boards: both})
		r.schedules.noteJudged(f, 1, parcel.Setting{Masked: both}, ids.Of(ids.Range{First: 150, End: 200}))
		if masks := f.Schedule.Masks; masks[len(before)].Begins() != 150 {
			t.Errorf("%s: the masks are %+v", name, masks)
		}
	}
}

// A board is unmasked at ID 120 and masked again at 250, and IDs up to 160 have the mask.
func TestALateUnmaskIsToldFromAMaskThatReachedBack(t *testing.T) {
	seven := parcel.SetOf(7)
	for grade, want := range map[parcel.Grade]uint64{parcel.Firm: 160, parcel.ProvisionalMasked: 120, parcel.ProvisionalIncomplete: 120} {
		r := newRig(t, 1)
		r.cut(3, false)
		r.fills.get(1).Schedule.Masks = []model.MaskChange{{Boards: seven}, {FromID: 120}, {FromID: 250, Boards: seven}}
		r.fills.save(r.fills.get(1))
		r.park(graded(grade, span(100, 160)), 0, 1)
		r.drain(0, 1)
		r.elect()
		f := r.fills.get(1)
		r.schedules.noteJudged(f, 1, parcel.Setting{Masked: seven}, ids.Of(ids.Range{First: 100, End: 160}))
		if masks := f.Schedule.Masks; masks[1].Begins() != want {
			t.Errorf("with verdicts of grade %d the masks are %+v, and the unmask should begin at %d", grade, masks, want)
		}
		r.park(span(160, 200), 0, 1)
		if r.drain(0, 1); len(f.Coverable.Set) > 0 {
			t.Errorf("after the block has closed, the fill's record still lists %v", f.Coverable.Set)
		}
	}
}
