package beam_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site/scenario"
)

const testBoards = 24

func smallScenario() scenario.Scenario {
	sc := scenario.Default()
	sc.Detector.Boards, sc.Detector.EventBytes = testBoards, 8000
	sc.Bad = scenario.Bad{Corrupt: 0.2, Missing: 0.1, Duplicate: 0.1, Poison: 0.05, Fatal: 0.05}
	return sc
}

func newSource(t testing.TB, sc scenario.Scenario, firstBoard, boards int) *beam.Source {
	t.Helper()
	src, err := beam.NewSource(sc, firstBoard, boards)
	if err != nil {
		t.Fatal(err)
	}
	return src
}

func TestRecordsAreTheLibrarysPayloadsSpoiledAsDeclared(t *testing.T) {
	sc := smallScenario()
	src := newSource(t, sc, 0, testBoards)
	library, err := collision.NewLibrary(sc, 0, testBoards)
	if err != nil {
		t.Fatal(err)
	}
	const run, events = 0xfeedbeef, 4000
	kinds, traps, damaged := map[beam.BadKind]int{}, map[collision.TrapKind]int{}, map[string]int{}
	for i := range uint64(events) {
		id, beamNs := i<<40|i, int64(i)*1e13
		bad, record := src.Bad(id), src.Append(nil, run, id, beamNs)
		kinds[bad.Kind]++
		var want []byte
		for board := range testBoards {
			payload := library.Payload(library.Pick(id), board)
			fragment := event.AppendFragment(nil, uint16(board), run, id, beamNs, payload)
			if bad.Kind != beam.None && board == bad.Board {
				fragment = spoiled(bad.Kind, fragment, record[len(want):], damaged, func(trap collision.TrapKind) []byte {
					trapped := event.AppendFragment(nil, uint16(board), run, id, beamNs, collision.Trap(trap, payload))
					if bytes.Contains(record, trapped) {
						traps[trap]++
					}
					return trapped
				})
			}
			want = append(want, fragment...)
		}
		if !bytes.Equal(record, want) {
			t.Fatalf("event %d, %+v: wrong bytes", id, bad)
		}
		var missing []uint16
		if bad.Kind == beam.Corrupt || bad.Kind == beam.Missing {
			missing = []uint16{uint16(bad.Board)}
		}
		if e, _ := event.Parse(record, run, id, testBoards); !slices.Equal(e.Missing(), missing) {
			t.Fatalf("event %d, %+v: boards %v are missing", id, bad, e.Missing())
		}
	}
	for kind, share := range map[beam.BadKind]float64{beam.Corrupt: 0.2, beam.Missing: 0.1, beam.Duplicate: 0.1, beam.Poison: 0.05, beam.Fatal: 0.05} {
		if mean := share * events; math.Abs(float64(kinds[kind])-mean) > 4*math.Sqrt(mean) {
			t.Errorf("%d events are %v, want about %v", kinds[kind], kind, mean)
		}
	}
	if traps[collision.TrapExit] < kinds[beam.Fatal]/3 || traps[collision.TrapHang] < kinds[beam.Fatal]/3 || len(damaged) != 3 {
		t.Errorf("traps %v and damage %v leave something out", traps, damaged)
	}
}

// spoiled is what should stand in place of fragment, given what does.
func spoiled(kind beam.BadKind, fragment, got []byte, damaged map[string]int, trapped func(collision.TrapKind) []byte) []byte {
	switch kind {
	case beam.Missing:
		return nil
	case beam.Duplicate:
		return bytes.Repeat(fragment, 2)
	case beam.Poison:
		return trapped(collision.TrapPanic)
	case beam.Fatal:
		if exit := trapped(collision.TrapExit); bytes.HasPrefix(got, exit) {
			return exit
		}
		return trapped(collision.TrapHang)
	}
	at := 0
	for at < len(fragment)-1 && fragment[at] == got[at] {
		at++
	}
	switch fragment[at] = got[at]; {
	case at < event.HeadBytes:
		damaged["head"]++
	case at < len(fragment)-event.TailBytes:
		damaged["payload"]++
	default:
		damaged["tail"]++
	}
	return fragment
}

func TestEmitAndAnySplitGiveTheSameBytes(t *testing.T) {
	sc, schedule := smallScenario(), beam.NewSchedule(12345, nil)
	const first, end = 1 << 33, 1<<33 + 2000
	whole := newSource(t, sc, 0, testBoards)
	parts := []*beam.Source{newSource(t, sc, 0, 1), newSource(t, sc, 1, 23)}
	for id := uint64(first); id < end; id++ {
		split := parts[1].Append(parts[0].Append(nil, 7, id, 99), 7, id, 99)
		if !bytes.Equal(split, whole.Append(nil, 7, id, 99)) {
			t.Fatalf("event %d depends on how boards are split", id)
		}
	}
	for i, src := range append(parts, whole) {
		var want []byte
		for id := uint64(first); id < end; id++ {
			want = src.Append(want, 7, id, schedule.TimeOf(id))
		}
		for _, skew := range []int{0, 3, 8} {
			memory := bytes.Repeat([]byte{0xAA}, skew+len(want)+128)
			var batch beam.Batch
			events, size := ids.Range{First: first, End: end}, 0
			for _, n := range batch.Draw(src, schedule, events) {
				size += int(n)
			}
			batch.Emit([]beam.Room{{Range: events, Bytes: memory[skew:][:size]}}, 7) // end to end, and so at every alignment
			if !bytes.Equal(memory[skew:][:len(want)], want) {
				t.Errorf("source %d, skew %d: Emit differs from Append", i, skew)
			}
			if bytes.Count(append(memory[:skew:skew], memory[skew+len(want):]...), []byte{0xAA}) != skew+128 {
				t.Errorf("source %d, skew %d: Emit wrote outside its records", i, skew)
			}
		}
	}
}
