package packed_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/packed"
	"valmont.example/kestrel/internal/site/scenario"
)

// roundTrip returns the packed form, or nil if the data was refused.
func roundTrip(t testing.TB, data []byte) []byte {
	t.Helper()
	const before = "before"
	small, ok := packed.Append([]byte(before), data)
	small, kept := bytes.CutPrefix(small, []byte(before))
	if !kept || !ok && len(small) > 0 || len(small) > len(data) {
		t.Fatalf("%d bytes became %d, packed %v, with what came before kept: %v", len(data), len(small), ok, kept)
	}
	if !ok {
		return nil
	}
	if back, err := packed.Unpack([]byte(before), small); err != nil || string(back) != before+string(data) {
		t.Fatalf("%x came back as %x, %v", data, back, err)
	}
	return small
}

func syntheticEvents(t testing.TB) (events [][]byte) {
	sc := scenario.Default()
	source, err := beam.NewSource(sc, 0, sc.Detector.Boards)
	if err != nil {
		t.Fatal(err)
	}
	for id := range uint64(64) {
		events = append(events, source.Append(nil, 1, id, int64(id)))
	}
	return events
}

func twoBoards() []byte {
	hits := detector.AppendHits(nil, detector.NewHit(1000, -5, -3, 40), detector.NewHit(1300, 700, 2, 9))
	return event.AppendFragment(event.AppendFragment(nil, 3, 7, 8, 9, hits), 4, 7, 8, 9, nil)
}

func TestStoredFormatStaysReadable(t *testing.T) {
	const golden = "500000000800000000000000090000000000000007000000030291edf9d3e80300c6b02468f70f2011af58020100f0f0bbfe0000004010000000000000000000"
	if got := hex.EncodeToString(roundTrip(t, twoBoards())); got != golden {
		t.Errorf("packed as %s", got)
	}
}

func TestSyntheticEventsShrinkByAQuarter(t *testing.T) {
	for _, e := range syntheticEvents(t) {
		if small := roundTrip(t, e); small == nil || 4*len(small) > 3*len(e) {
			t.Errorf("%d bytes became %d", len(e), len(small))
		}
	}
}

func TestWordsOfEveryWidthComeBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		var data []byte
		for range 2 + random.IntN(4) {
			var payload []byte
			phi, rise, z, time, amplitude := random.Int(), 1<<random.IntN(25), 1<<random.IntN(21), 1<<random.IntN(9), 1<<random.IntN(13)
			for range random.IntN(20) {
				phi += random.IntN(rise)
				word := uint64(phi)<<40 | uint64(random.IntN(z)-z/2)&0xfffff<<20 | uint64(uint8(random.IntN(time)-time/2))<<12 | uint64(random.IntN(amplitude))
				payload = binary.LittleEndian.AppendUint64(payload, word)
			}
			data = event.AppendFragment(data, uint16(random.Uint32()), 1, 2, 3, payload)
		}
		if roundTrip(t, data) == nil {
			t.Fatalf("refused %x", data)
		}
	}
}

func TestIrregularEventsAreRefused(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty": nil, "cut short": twoBoards()[:72], "another time": event.AppendFragment(twoBoards(), 5, 7, 8, 10, nil),
		"no fragment": append(twoBoards(), make([]byte, 32)...),
	} {
		if roundTrip(t, data) != nil {
			t.Errorf("%s: packed", name)
		}
	}
}

func FuzzAnyBytes(f *testing.F) {
	f.Add(twoBoards())
	f.Add(roundTrip(f, twoBoards()))
	f.Fuzz(func(t *testing.T, data []byte) {
		roundTrip(t, data)
		if back, err := packed.Unpack(nil, data); err == nil {
			roundTrip(t, back)
		}
	})
}

func BenchmarkEvent(b *testing.B) {
	data := syntheticEvents(b)[0]
	small, _ := packed.Append(nil, data)
	b.Run("pack", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		for b.Loop() {
			small, _ = packed.Append(small[:0], data)
		}
		b.ReportMetric(float64(len(small))/float64(len(data)), "ratio")
	})
	b.Run("unpack", func(b *testing.B) {
		b.SetBytes(int64(len(data)))
		for b.Loop() {
			data, _ = packed.Unpack(data[:0], small)
		}
	})
}
