package export

import (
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
	w, err := rootWriter(path, []column{scalar("noise", func(*row) float64 {
		written = append(written, rng.NormFloat64())
		return written[len(written)-1]
	})})
	if err == nil {
		_, err = w.write(make([]*row, count))
	}
	if err != nil || w.close(nil) != nil {
		t.Fatal(err)
	}
	file, err := groot.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	tree, err := file.Get("events")
	if err != nil {
		t.Fatal(err)
	}
	r, err := rtree.NewReader(tree.(rtree.Tree), []rtree.ReadVar{{Name: "noise", Value: &value}})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = r.Close() }()
	err = r.Read(func(rtree.RCtx) error {
		read = append(read, value)
		return nil
	})
	if err != nil || !slices.Equal(read, written) {
		t.Fatalf("read %d values of %d, with error %v", len(read), len(written), err)
	}
}
