package histogram

import (
	"encoding/hex"
	"math"
	"slices"
	"testing"
)

func TestAValueFindsItsCell(t *testing.T) {
	even, uneven := Axis{Bins: 4, Low: -1, High: 1}, UnevenAxis("x", []float64{-1, -0.5, 0, 0.5, 1})
	for value, want := range map[float64]int{
		math.Inf(-1): 0, -1.01: 0, -1: 1, -0.5: 2, -0.01: 2, 0: 3, math.Nextafter(1, 0): 4, 1: 5, math.Inf(1): 5, math.NaN(): 5,
	} {
		if even.Cell(value) != want || uneven.Cell(value) != want {
			t.Errorf("%v is in cells %d and %d, want %d", value, even.Cell(value), uneven.Cell(value), want)
		}
	}
	for _, boards := range []int{49, 480, 4096} {
		for board, axis := 0, (Axis{Bins: boards, High: float64(boards)}); board < boards; board++ {
			if axis.Cell(float64(board)) != board+1 {
				t.Fatalf("board %d of %d is in its neighbour's bin", board, boards)
			}
		}
	}
}

// A run's record holds these bytes, and finds a histogram by this ID.
func TestTheEncodingAndTheIDStayAsTheyAre(t *testing.T) {
	spec := Spec{Name: "jpsi", Of: "dimuons", Axes: []Axis{{Column: "mass", Bins: 3, Low: 2.9, High: 3.3}}, Line: "jpsi", Stage: 2}
	thinner := spec
	thinner.Sample, thinner.Reference = 10, 41
	cells := []uint64{0, 300, 0, 0, 1}
	encoded := Append(Append(nil, 1, 0, 0, cells), thinner.ID(), 7, 70, cells)
	if got := hex.EncodeToString(encoded); got != "24a1248e4ff4e73b0746070001ac02000201" {
		t.Errorf("the bytes are %s", got)
	}
	entries, err := Entries(encoded)
	sum := []uint64{1, 1, 1, 1, 1}
	if err != nil || len(entries) != 1 || entries[0].ID != spec.ID() || entries[0].Events != 7 || entries[0].Eligible != 70 || entries[0].AddTo(sum) != nil || !slices.Equal(sum, []uint64{1, 301, 1, 1, 2}) {
		t.Errorf("got %+v, %v and the sum %v", entries, err, sum)
	}
	if entries[0].AddTo(sum[:4]) == nil {
		t.Error("a cell beyond the histogram is taken")
	}
}

func FuzzEntries(f *testing.F) {
	f.Add(Append(nil, 1, 2, 3, []uint64{0, 3, 0, 1 << 40}))
	f.Fuzz(func(_ *testing.T, counts []byte) {
		entries, _ := Entries(counts)
		for _, e := range entries {
			_ = e.AddTo(make([]uint64, 4))
		}
	})
}

func TestEvenBinsAgreeWithTheirPrintedEdges(t *testing.T) {
	for _, axis := range []Axis{{Bins: 100, High: 1}, {Bins: 100, Low: -2.5, High: 2.5}, {Bins: 24, Low: -2.4, High: 2.4}, {Bins: 480, High: 480}, {Bins: 700, Low: 1e9, High: 1e9 + 0.07}} {
		for bin, edge := range axis.Edges() {
			values, cells := []float64{math.Nextafter(edge, math.Inf(-1)), edge}, make([]uint32, 2)
			if axis.AddCells(cells, values, 1, 1); int(cells[0]) != bin || int(cells[1]) != bin+1 || axis.Cell(edge) != bin+1 {
				t.Fatalf("on %+v, edge %d and the value before it are in cells %d and %d", axis, bin, cells[1], cells[0])
			}
		}
	}
}

func BenchmarkAddCells(b *testing.B) {
	axis, values, cells := Axis{Bins: 100, Low: -2.5, High: 2.5}, make([]float64, 1000), make([]uint32, 1000)
	for i := range values {
		values[i] = 2.4 * math.Sin(float64(i))
	}
	for b.Loop() {
		axis.AddCells(cells, values, 1, 1)
	}
}

func TestEdgesAreTheDecimalNumbersThatWereMeant(t *testing.T) {
	for i, edge := range (&Axis{Bins: 24, Low: -2.4, High: 2.4}).Edges() {
		if want := float64(2*i-24) / 10; edge != want {
			t.Errorf("edge %d is %v, want %v", i, edge, want)
		}
	}
}
