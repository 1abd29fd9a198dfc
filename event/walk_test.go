package event

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/util/uncached"
)

// flawedRecords is the records of some events, with a flaw of one of many kinds in the one numbered spoilt, if there is one.
func flawedRecords(random *rand.Rand, events, firstBoard, boards, spoilt int) (records []byte, lengths []uint32) {
	for i := range events {
		start, flaw := len(records), -1
		if i == spoilt {
			flaw = random.IntN(8)
		}
		for board := firstBoard; board < firstBoard+boards; board++ {
			id, beamNs, payload := testID+uint64(i), int64(100+i), bytes.Repeat([]byte{byte(board)}, 8*random.IntN(90))
			if last := board == firstBoard+boards-1; last && flaw == 0 {
				id--
			} else if last && flaw == 1 {
				break
			} else if last && flaw == 2 { // a repeat that is out of step
				records = AppendFragment(records, uint16(board), testRun, id, beamNs+1, payload)
			}
			records = AppendFragment(records, uint16(board), testRun, id, beamNs, payload)
		}
		switch flaw {
		case 3:
			records[start+random.IntN(len(records)-start)] ^= 1 << random.IntN(8)
		case 4:
			records = append(records, make([]byte, 8)...)
		case 5:
			records = records[:len(records)-8]
		case 6, 7:
			records = records[:start]
		}
		if lengths = append(lengths, uint32(len(records)-start)); flaw == 7 {
			lengths[i] = 1<<32 - 1 - random.Uint32N(2)
		}
	}
	return records, lengths
}

func TestKernelsPassExactlyTheRecordsBeforeAFlaw(t *testing.T) {
	const events, firstBoard, stride, untouched = 9, 2, 7, 12345
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		boards, spoilt := 1+random.IntN(4), random.IntN(events+1)
		records, lengths := flawedRecords(random, events, firstBoard, boards, spoilt)
		want, at := slices.Repeat([]uint32{untouched}, events*stride), 0
		for i, length := range lengths[:spoilt] {
			indexAnyOrder(records[:at+int(length)], at, testRun, testID+uint64(i), firstBoard, want[i*stride:][:boards])
			at += int(length)
		}
		for name, kernel := range kernels() {
			got := slices.Repeat([]uint32{untouched}, events*stride)
			w := walk{records: records, lengths: lengths, fill: testRun, id: testID, offsets: got, stride: stride, firstBoard: firstBoard, boards: boards}
			if kernel(&w); spoilt < events {
				copy(got[spoilt*stride:][:boards], want[spoilt*stride:])
			}
			if w.regular != spoilt || !slices.Equal(got, want) {
				t.Fatalf("%s passed %d records with %v, want %d with %v", name, w.regular, got, spoilt, want)
			}
		}
	}
}

func TestAnArrivalIsCopiedIndexedAndTimed(t *testing.T) {
	if len(kernels()) == 0 {
		t.Skip("with no kernel, every record is left to Clock.Index")
	}
	const events, skipped, firstBoard, boards, stride, place = 20, 3, 1, 2, 4, 72
	records, lengths := flawedRecords(rand.New(rand.NewPCG(3, 4)), events, firstBoard, boards, -1)
	a := Arrival{
		Fill: testRun, FirstBoard: firstBoard, Boards: boards, FirstID: testID - skipped,
		Offsets: make([]uint32, (skipped+events)*stride), Clocks: make([]Clock, skipped+events),
	}
	for i := range events { // another readout has given each event a time, and one of them the wrong one
		a.Clocks[skipped+i].note(int64(100 + i))
	}
	a.Clocks[skipped+5] = Clock{}
	a.Clocks[skipped+5].note(1)
	data := make([]byte, place+len(records))
	a.Begin(data, place, records)
	done, size := a.IndexRegular(place, placesFrom(skipped, events), lengths)
	if a.Finish(); done != events || size != len(records) || !bytes.Equal(data[place:], records) {
		t.Fatalf("%d records with %d bytes are done, want a true copy of %d with %d", done, size, events, len(records))
	}
	var found []byte
	for i := range events {
		e := Event{Data: data, Offsets: a.Offsets[(skipped+i)*stride+firstBoard:][:boards]}
		if found = e.AppendTo(found); a.Clocks[skipped+i].Agrees() == (i == 5) {
			t.Errorf("the clock of event %d is wrong", i)
		}
	}
	if !bytes.Equal(found, records) {
		t.Error("the offsets do not lead to the fragments")
	}
}

func TestKernelsTellWhetherAnyClockLacksItsRecordsTime(t *testing.T) {
	const events = 5
	for name, kernel := range kernels() {
		for odd := range events + 1 {
			for _, c := range []struct{ beamNs, noted int64 }{{7, 8}, {7, math.MinInt64}, {math.MinInt64, math.MinInt64}} {
				w := walk{fill: testRun, id: testID, offsets: make([]uint32, events), stride: 1, boards: 1, clocks: make([]Clock, events), places: placesFrom(0, events)}
				for i := range events {
					beamNs, noted := int64(i), int64(i)
					if i == odd {
						beamNs, noted = c.beamNs, c.noted // the least time leaves a clock blank
					}
					w.clocks[i].note(noted)
					w.records, w.lengths = AppendFragment(w.records, 0, testRun, testID+uint64(i), beamNs, nil), append(w.lengths, MinFragmentBytes)
				}
				if kernel(&w); w.regular != events || w.end != len(w.records) || (w.news != 0) != (odd < events) {
					t.Errorf("%s passed %d records to byte %d, with news %x, when record %d had the times %v", name, w.regular, w.end, w.news, odd, c)
				}
			}
		}
	}
}

func TestKernelsCopyAsTheyGo(t *testing.T) {
	const events = 40
	records, lengths := flawedRecords(rand.New(rand.NewPCG(5, 6)), events, 0, 1, -1)
	for name, kernel := range kernels() {
		data := make([]byte, len(records))
		w := walk{records: records, lengths: lengths, fill: testRun, id: testID, offsets: make([]uint32, events), stride: 1, boards: 1}
		w.copying = copying(uncached.Begin(data, records))
		kernel(&w)
		if (*uncached.Copying)(&w.copying).Finish(); w.regular != events || !bytes.Equal(data, records) {
			t.Errorf("%s passed %d records, or did not make a true copy", name, w.regular)
		}
	}
}

func placesFrom(first, count uint32) (places []uint32) {
	for i := range count {
		places = append(places, first+i)
	}
	return places
}

func TestKernelsTakeScatteredEventsAndStopAtOneThatHasNoRow(t *testing.T) {
	const rows, untouched = 6, 12345
	for name, kernel := range kernels() {
		w := walk{fill: testRun, id: testID, stride: 1, boards: 1, clocks: make([]Clock, rows), places: []uint32{1, 2, 5, rows}}
		for _, place := range w.places {
			w.records, w.lengths = AppendFragment(w.records, 0, testRun, testID+uint64(place), 1, nil), append(w.lengths, MinFragmentBytes)
		}
		w.offsets = slices.Repeat([]uint32{untouched}, rows+1)
		want := []uint32{untouched, 0, MinFragmentBytes, untouched, untouched, 2 * MinFragmentBytes, untouched}
		if kernel(&w); w.regular != 3 || !slices.Equal(w.offsets, want) {
			t.Errorf("%s passed %d records with %v, want 3 with %v", name, w.regular, w.offsets, want)
		}
	}
}
