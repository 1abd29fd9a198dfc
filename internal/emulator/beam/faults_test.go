package beam_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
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

func TestAScaledBoardKeepsItsHitsAndItsPlaceInTheEvent(t *testing.T) {
	const board = 11
	schedule, healthy := beam.NewSchedule(100, nil), newSource(t, smallScenario(), 0, testBoards)
	scaled := healthy.WithFaults([]profile.BoardFault{{Do: string(scenario.ScaleBoard), Board: board, Factor: 3, At: time.Second, For: time.Second}}, schedule)
	var batch beam.Batch
	var room, all []byte
	for _, size := range batch.Draw(scaled, schedule, ids.Range{End: 300}) {
		room = append(room, make([]byte, size)...)
	}
	batch.Emit([]beam.Room{{Range: ids.Range{End: 300}, Bytes: room}}, 1)
	for id := range uint64(300) {
		record := scaled.Append(nil, 1, id, schedule.TimeOf(id))
		all = append(all, record...)
		got, _ := event.Parse(record, 1, id, testBoards)
		sound, _ := event.Parse(healthy.Append(nil, 1, id, schedule.TimeOf(id)), 1, id, testBoards)
		for b := range testBoards {
			want := sound.Payload(b)
			if b == board && id/100 == 1 {
				want = nil
				for i := range len(sound.Payload(b)) / detector.HitBytes {
					h := detector.HitAt(sound.Payload(b), i)
					want = detector.AppendHits(want, detector.NewHit(h.Phi(), h.Z(), int8(h.Time()), 3*h.Amplitude()))
				}
			}
			if !slices.Equal(got.Missing(), sound.Missing()) || !bytes.Equal(got.Payload(b), want) || scaled.Sick(id) != nil {
				t.Fatalf("board %d of event %d has %x, and not %x; boards %v count as sick", b, id, got.Payload(b), want, scaled.Sick(id))
			}
		}
	}
	if !bytes.Equal(room, all) {
		t.Error("a batch makes other records")
	}
}
