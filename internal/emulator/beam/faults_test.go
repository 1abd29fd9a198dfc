package beam_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
)

func TestABoardsFaultHitsJustThatBoardAndItsStretchOfBeam(t *testing.T) {
	sc := smallScenario()
	schedule, healthy := beam.NewSchedule(100, nil), newSource(t, sc, 0, testBoards)
	faults := []profile.BoardFault{
		{Do: string(scenario.SlipBoard), Board: 23, At: 2 * time.Second},
		{Do: string(scenario.SilenceBoard), Board: 0, At: time.Second, For: 500 * time.Millisecond, Every: 2 * time.Second},
		{Do: string(scenario.GarbleBoard), Board: 11, At: 1200 * time.Millisecond, For: 2 * time.Second},
	}
	sick := healthy.WithFaults(faults, schedule)
	halves := []*beam.Source{newSource(t, sc, 0, 12).WithFaults(faults, schedule), newSource(t, sc, 12, 12).WithFaults(faults, schedule)}
	for id := range uint64(400) {
		var hit []uint16
		for board, is := range map[uint16]bool{0: id/50 == 2 || id/50 == 6, 11: id >= 120 && id < 320, 23: id >= 200} {
			if is {
				hit = append(hit, board)
			}
		}
		slices.Sort(hit)
		beamNs := schedule.TimeOf(id)
		record := sick.Append(nil, 1, id, beamNs)
		got, _ := event.Parse(record, 1, id, testBoards)
		want, _ := event.Parse(healthy.Append(nil, 1, id, beamNs), 1, id, testBoards)
		for _, board := range hit {
			want.Offsets[board] = event.Absent
		}
		if slipped := got.Outvote(); !slices.Equal(sick.Sick(id), hit) || (slipped != nil) != (id >= 200) || !bytes.Equal(got.AppendTo(nil), want.AppendTo(nil)) {
			t.Fatalf("event %d lacks boards %v, with %v out of step and %v declared; faults hit %v", id, got.Missing(), slipped, sick.Sick(id), hit)
		}
		if !bytes.Equal(halves[1].Append(halves[0].Append(nil, 1, id, beamNs), 1, id, beamNs), record) {
			t.Fatalf("event %d depends on the cabling", id)
		}
	}
}
