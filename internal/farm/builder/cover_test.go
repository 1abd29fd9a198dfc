package builder

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestALaterMaskCoversOnlyWhatTheReadoutsCannotSupply(t *testing.T) {
	first := parcel.SetOf(0, 1, 2, 3)
	for name, c := range map[string]struct {
		assign wire.Assign
		masked parcel.Set
		grade  parcel.Grade
	}{
		"the readout is gone":         {wire.Assign{Skip: []int{0}, Cover: first}, first, parcel.ProvisionalMasked},
		"and events take two steps":   {wire.Assign{Skip: []int{0}, Cover: first, Setting: parcel.Setting{Early: true}}, first, parcel.ProvisionalMasked},
		"the readout has the events":  {wire.Assign{Cover: first}, "", parcel.Firm},
		"some boards stay unmasked":   {wire.Assign{Skip: []int{0}, Cover: parcel.SetOf(1, 5)}, parcel.SetOf(1), parcel.ProvisionalIncomplete},
		"the mask had begun in order": {wire.Assign{Skip: []int{0}, Cover: first, Setting: parcel.Setting{Masked: first}}, first, parcel.Firm},
	} {
		t.Run(name, func(t *testing.T) {
			sheet := new(driver).run(c.assign).Parcel.Sheet
			read, err := parcel.DecodeSheet(sheet.Append(nil))
			if err != nil || read.Masked != c.masked || read.Graded(c.grade).Len() != sliceEvents {
				t.Errorf("boards %v are masked, and %v have grade %d (%v); want %v and all", read.Masked, read.Graded(c.grade), c.grade, err, c.masked)
			}
		})
	}
}

func TestACoveredBoardLeavesNoBytesInASavedEvent(t *testing.T) {
	garbled := &driver{spoil: func(_ uint64, board int, fragment []byte) []byte {
		if board == 2 {
			fragment[len(fragment)-1]++
		}
		return fragment
	}}
	p := garbled.run(wire.Assign{Cover: parcel.SetOf(2)}).Parcel
	if p.Sheet.Masked != parcel.SetOf(2) || len(p.Events) == 0 || len(p.Events[0].Data) != 7*fragmentBytes {
		t.Errorf("boards %v are masked, and the kept events are %v", p.Sheet.Masked, p.Events)
	}
}
