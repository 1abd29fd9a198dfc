package export

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"go-hep.org/x/hep/groot"
	"go-hep.org/x/hep/groot/rtree"
)

// Whether groot's compressor spoils a basket depends on its exact length.
func TestROOTKeepsValuesThatDoNotCompress(t *testing.T) {
	for count := 64; count < 600; count += 7 {
		writeAndReadNoise(t, count)
	}
}

func writeAndReadNoise(t *testing.T, count int) {
	rng := rand.New(rand.NewPCG(1, 2))
	path := filepath.Join(t.TempDir(), "noise.root")
	var value float64
	var written, read []float64
	columns := []column{scalar("noise", func(*row) float64 {
		written = append(written, rng.NormFloat64())
		return written[len(written)-1]
	})}
	w, err := rootWriter(path, columns)
	if err == nil {
		err = writeRows(w, columns, make([]*row, count))
	}
	if err != nil || w.close(nil) != nil {
		t.Fatal(err)
	}
	readTree(t, path, rtree.ReadVar{Name: "noise", Value: &value}, func(int64) { read = append(read, value) })
	if !slices.Equal(read, written) {
		t.Fatalf("read %d values of %d", len(read), len(written))
	}
}

func writeRows(w tableWriter, columns []column, rows []*row) (err error) {
	for _, p := range piecesOf(columns, slices.Clone(rows)) {
		err = errors.Join(err, w.write(p))
	}
	return err
}

// listOf is a column named values, whose length is the column n.
func listOf(values func([]float64, *row) []float64) column {
	return list[float64]("values", "n", func(dst []byte, r *row) []byte {
		for _, value := range values(nil, r) {
			dst = appendValue(dst, value)
		}
		return dst
	})
}

// readTree loads one branch of each entry, and calls each.
func readTree(t *testing.T, path string, branch rtree.ReadVar, each func(entry int64)) (entries int) {
	file, err := groot.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	tree, err := file.Get("events")
	if err != nil {
		t.Fatal(err)
	}
	r, err := rtree.NewReader(tree.(rtree.Tree), []rtree.ReadVar{branch})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = r.Close() }()
	err = r.Read(func(at rtree.RCtx) error {
		each(at.Entry)
		entries++
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return entries
}

func TestROOTTakesListsOfAnyLengthInAnyOrder(t *testing.T) {
	// A long list followed by thousands of short ones fills a basket's table of offsets, and then the grown table.
	lengths := map[uint64]int{0: 126, 1500: 400, 5000: 2000, 9000: 300_000, 9001: 251}
	values := func(dst []float64, r *row) []float64 {
		for i := range lengths[r.id] {
			dst = append(dst, float64(r.id)+float64(i))
		}
		return dst
	}
	var rows []*row
	for id := range uint64(14_000) {
		rows = append(rows, &row{id: id})
	}
	path := filepath.Join(t.TempDir(), "lists.root")
	columns := []column{scalar("n", func(r *row) int32 { return int32(lengths[r.id]) }), listOf(values)}
	w, err := rootWriter(path, columns)
	if err == nil {
		err = writeRows(w, columns, rows)
	}
	if err != nil || w.close(nil) != nil {
		t.Fatal(err)
	}
	var got []float64
	entries := readTree(t, path, rtree.ReadVar{Name: "values", Value: &got}, func(entry int64) {
		if !slices.Equal(got, values(nil, rows[entry])) {
			t.Fatalf("entry %d has %d values, and should have %d", entry, len(got), lengths[uint64(entry)])
		}
	})
	if entries != len(rows) {
		t.Errorf("read %d entries", entries)
	}
}
