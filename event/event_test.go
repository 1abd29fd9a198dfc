package event

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/util/uncached"
)

const testRun, testID = 3, 1000

func fragmentOf(board, payloadBytes int) []byte {
	payload := make([]byte, payloadBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(board), byte(payloadBytes)}).Read(payload)
	return AppendFragment(nil, uint16(board), testRun, testID, 25000, payload)
}

// The golden file was written by the Python example in docs/formats/fragment.md.
func TestGoldenFragment(t *testing.T) {
	golden, err := os.ReadFile("testdata/v1.fragment")
	if err != nil {
		t.Fatal(err)
	}
	e, whole := Parse(golden, testRun, testID, 8)
	if whole || string(e.Payload(7)) != "hits!\x00\x00\x00" || e.Payload(6) != nil || e.Fragment(8) != nil {
		t.Errorf("whole %v, payload %q", whole, e.Payload(7))
	}
	if made := AppendFragment([]byte{1}, 7, testRun, testID, 25000, []byte("hits!")); !bytes.Equal(made[1:], golden) {
		t.Errorf("made %x, want %x", made[1:], golden)
	}
}

func TestIrregularRecords(t *testing.T) {
	a, b, c := fragmentOf(0, 0), fragmentOf(1, 200), fragmentOf(2, 700)
	for name, test := range map[string]struct {
		parts   [][]byte
		missing []uint16
	}{
		"in order":      {[][]byte{a, b, c}, nil},
		"any order":     {[][]byte{c, a, b}, nil},
		"repeated":      {[][]byte{a, b, b, c, a}, nil},
		"stranger":      {[][]byte{a, fragmentOf(3, 8), b, c}, nil},
		"torn, resent":  {[][]byte{a, b[:64], b, c}, nil},
		"nothing":       {nil, []uint16{0, 1, 2}},
		"left out":      {[][]byte{a, c}, []uint16{1}},
		"cut short":     {[][]byte{a, b, c[:len(c)-1]}, []uint16{2}},
		"two versions":  {[][]byte{a, b, c, fragmentOf(1, 8), b}, []uint16{1}},
		"another run":   {[][]byte{a, AppendFragment(nil, 1, testRun+1, testID, 0, nil), c}, []uint16{1}},
		"another event": {[][]byte{a, AppendFragment(nil, 1, testRun, testID+1<<32, 0, nil), c}, []uint16{1}},
		"posing":        {[][]byte{a, fragmentOf(2, 200), c}, []uint16{1, 2}},
	} {
		e, whole := Parse(slices.Concat(test.parts...), testRun, testID, 3)
		var want []byte
		for board, f := range [][]byte{a, b, c} {
			if !slices.Contains(test.missing, uint16(board)) {
				want = append(want, f...)
			}
		}
		if whole != (test.missing == nil) || !slices.Equal(e.Missing(), test.missing) || !bytes.Equal(e.AppendTo(nil), want) || e.Size() != len(want) {
			t.Errorf("%s: whole %v, missing %v, %d bytes", name, whole, e.Missing(), e.Size())
		}
	}
}

func TestAnyFlippedBitCostsExactlyItsFragment(t *testing.T) {
	fragments := [][]byte{fragmentOf(0, 216), fragmentOf(1, 0), fragmentOf(2, 1000), fragmentOf(3, 288)}
	record, at := slices.Concat(fragments...), 0
	for board, f := range fragments {
		for bit := range 8 * len(f) {
			record[at+bit/8] ^= 1 << (bit % 8)
			if e, whole := Parse(record, testRun, testID, 4); whole || !slices.Equal(e.Missing(), []uint16{uint16(board)}) {
				t.Fatalf("bit %d of board %d: missing %v", bit, board, e.Missing())
			}
			checkKernels(t, record, 0, 0, 4)
			record[at+bit/8] ^= 1 << (bit % 8)
		}
		at += len(f)
	}
}

func TestIndexDoesNotAllocate(t *testing.T) {
	record, offsets := slices.Concat([]byte("before"), fragmentOf(5, 80), fragmentOf(6, 8), []byte("after")), make([]uint32, 2)
	allocs := testing.AllocsPerRun(10, func() { Index(record, 6, len(record)-5, testRun, testID, 5, offsets) })
	if allocs != 0 || !slices.Equal(offsets, []uint32{6, 118}) {
		t.Errorf("%v allocations, offsets %v", allocs, offsets)
	}
}

// checkKernels requires that each kernel that this machine can run accepts the
// regular records and no others, with the offsets of the portable code, both in place and while they are copied.
func checkKernels(t *testing.T, data []byte, from, firstBoard, boards int) {
	t.Helper()
	want := make([]uint32, boards)
	e := Event{Data: data, Offsets: want}
	regular := indexAnyOrder(data, from, testRun, testID, firstBoard, want) && bytes.Equal(e.AppendTo(nil), data[from:]) && e.Outvote() == nil
	for name, kernel := range kernels() {
		for _, copied := range []bool{false, true} {
			got, memory := make([]uint32, boards), make([]byte, len(data)+300)
			w := walk{
				records: data[from:], lengths: []uint32{uint32(len(data) - from)}, place: from, fill: testRun, id: testID,
				offsets: got, firstBoard: firstBoard, boards: boards,
			}
			if copied {
				w.copying = copying(uncached.Begin(memory[from:], w.records))
			}
			if kernel(&w); (w.regular == 1) != regular || regular && !slices.Equal(got, want) {
				t.Fatalf("%s on %d bytes: %v, %v; want %v, %v", name, len(data), w.regular, got, regular, want)
			}
			if (*uncached.Copying)(&w.copying).Finish(); copied && !bytes.Equal(memory, slices.Concat(make([]byte, from), data[from:], make([]byte, 300))) {
				t.Fatalf("%s copied %d bytes to %d wrongly", name, len(data)-from, from)
			}
		}
	}
}

type kernel func(*walk)

func TestKernelsAtEveryLength(t *testing.T) {
	for n := 0; n <= MaxPayloadBytes; n += 8 {
		if n > 2000 && (n < 1<<16-440 || n > 1<<16) && n < MaxPayloadBytes-8 {
			continue
		}
		record := slices.Concat(make([]byte, n%67), fragmentOf(9, n), fragmentOf(10, 16))
		checkKernels(t, record, n%67, 9, 2)
		checkKernels(t, record[:len(record)-48], n%67, 9, 1)
		checkKernels(t, record[:len(record)-8], n%67, 9, 2)
	}
}

func FuzzIndex(f *testing.F) {
	f.Add(slices.Concat(fragmentOf(0, 8), fragmentOf(1, 400)), uint8(2))
	f.Add(slices.Concat(fragmentOf(1, 0), fragmentOf(0, 0), fragmentOf(1, 0)), uint8(2))
	f.Fuzz(func(t *testing.T, data []byte, boards uint8) {
		checkKernels(t, data, 0, 0, int(boards))
		e, whole := Parse(data, testRun, testID, int(boards))
		again, wholeAgain := Parse(e.AppendTo(nil), testRun, testID, int(boards))
		if whole != wholeAgain || !bytes.Equal(again.AppendTo(nil), again.Data) {
			t.Error("an event's bytes do not parse to themselves")
		}
	})
}
