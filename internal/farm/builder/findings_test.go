package builder

import (
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// sicken silences board 4, garbles board 5 and puts board 6 out of step. It also drops one fragment of board 1.
func sicken(id uint64, board int, fragment []byte) []byte {
	switch {
	case board == 4, board == 1 && id == 2:
		return nil
	case board == 5:
		fragment[event.HeadBytes] ^= 1
	case board == 6:
		return event.AppendFragment(nil, 6, 1, id, 8, []byte("the hits"))
	}
	return fragment
}

func TestASliceNamesTheBoardsThatMostOfItsEventsLack(t *testing.T) {
	for _, early := range []bool{false, true} {
		d := (&driver{spoil: sicken}).run(wire.Assign{Setting: parcel.Setting{Masked: parcel.SetOf(0), Early: early}})
		if want := (wire.Findings{EndID: sliceEvents, Sick: parcel.SetOf(4, 5, 6), Unchecked: parcel.SetOf(0)}); d.Result.Findings != want {
			t.Errorf("in two steps %v: %+v", early, d.Result.Findings)
		}
	}
	d := new(driver).run(wire.Assign{Skip: []int{1}})
	if want := (wire.Findings{EndID: sliceEvents, Unchecked: parcel.SetOf(4, 5, 6, 7)}); d.Result.Findings != want {
		t.Errorf("without a readout: %+v", d.Result.Findings)
	}
}

func TestAProbePassesOnlyBoardsThatAreWholeAndInStep(t *testing.T) {
	watched := parcel.SetOf(4, 5, 6, 7)
	d := new(driver).run(wire.Assign{Setting: parcel.Setting{Masked: watched}, Skip: []int{1}})
	var index []uint32
	var records []byte
	for id := range uint64(3) {
		before := len(records)
		for board := range watched.All() {
			records = append(records, sicken(id, board, event.AppendFragment(nil, uint16(board), 1, id, 7, []byte("the hits")))...)
		}
		index = append(index, uint32(len(records)-before))
	}
	for fetched, want := range map[bool][2]parcel.Set{true: {watched, parcel.SetOf(4, 5, 6)}, false: {}} {
		p := &probe{grant: wire.Grant{Fill: 1, Events: ids.Of(ids.Range{End: 3})}, watched: watched, fetched: make(chan struct{})}
		p.learnTimes(&d.Job, fetched)
		if checked, sick := p.verify(twoReadouts[1], index, records); [2]parcel.Set{checked, sick} != want {
			t.Errorf("with the slice fetched %v, the boards %v are checked and %v sick", fetched, checked, sick)
		}
	}
}

// Boards 0 and 1 are the whole first step. They are outvoted in event 0, and most events are rejected on their word alone.
func TestAFirstStepThatHasSlippedAsAWholeDoesNotVouchForItself(t *testing.T) {
	for builtWhole, want := range map[int]parcel.Set{1: parcel.SetOf(0, 1), 2: ""} {
		s := slice{readouts: []site.Node{{Boards: 8}}, missing: map[uint64][]uint16{0: {0, 1}}}
		s.sheet.Early = true
		s.Job = &fetch.Job{Range: ids.Range{End: 10}, Offsets: make([]uint32, 80)}
		for at := 8 * builtWhole; at < len(s.Offsets); at++ {
			if at%8 > 1 {
				s.Offsets[at] = event.Unfetched
			}
		}
		if sick := s.findings(builtWhole).Sick; sick != want {
			t.Errorf("with %d events built whole, the boards [%s] are sick", builtWhole, sick.Ranges())
		}
	}
}
