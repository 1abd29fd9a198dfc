package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// The unmask was due at ID 150, and a second dispatcher has reported that it began at 280.
func TestAMaskOnRecordFollowsTheResultsOfTheFirstDispatcher(t *testing.T) {
	seven := parcel.SetOf(7)
	for name, c := range map[string]struct {
		unmasked   ids.Set // in block 1
		nextMasked bool    // block 2 has closed under the mask
		want       uint64
	}{
		"in time":                    {ids.Of(ids.Range{First: 150, End: 200}), false, 150},
		"less late":                  {ids.Of(ids.Range{First: 170, End: 200}), false, 170},
		"masked results in between":  {ids.Of(ids.Range{First: 150, End: 160}, ids.Range{First: 190, End: 200}), false, 190},
		"masked results at its end":  {ids.Of(ids.Range{First: 150, End: 160}), false, 280},
		"masked results in the next": {ids.Of(ids.Range{First: 150, End: 200}), true, 280},
	} {
		r := newRig(t, 1)
		r.cut(3, false)
		f := r.fills.get(1)
		f.Schedule.Masks = []model.MaskChange{{Boards: seven}, {FromID: 150, BeganID: 280}}
		if b := f.block(2); c.nextMasked {
			b.Closed, b.Shares = r.clock, []model.Share{{Setting: parcel.Setting{Masked: seven}}}
		}
		r.schedules.noteJudged(f, 1, parcel.Setting{}, c.unmasked)
		r.schedules.noteJudged(f, 1, parcel.Setting{Masked: seven}, c.unmasked.Missing(f.block(1).Range()))
		f.block(1).Closed = r.clock
		r.schedules.noteLate(f, nodeapi.BlockReport{Late: model.Late{Masks: []model.Delay{{Due: min(c.want, 199), Began: 280, Change: 1}}}})
		if masks := f.Schedule.Masks; masks[0].Begins() != 0 || masks[1].Begins() != c.want {
			t.Errorf("%s: the masks are %+v, and the unmask should begin at %d", name, masks, c.want)
		}
	}
}
