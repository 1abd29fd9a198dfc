package histogramfile

import (
	"slices"
	"testing"

	"go-hep.org/x/hep/groot/rhist"
	"go-hep.org/x/hep/hbook"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/proto/model"
)

func TestOnlyAnUnevenAxisListsItsEdges(t *testing.T) {
	even, uneven := histogram.Axis{Bins: 24, Low: -2.4, High: 2.4}, histogram.UnevenAxis("pt", []float64{0, 1, 5})
	for _, axes := range [][]histogram.Axis{{even}, {uneven}, {even, uneven}, {uneven, even}} {
		h := &model.Histogram{Spec: histogram.Spec{Axes: axes}}
		h.Cells = make([]uint64, h.Spec.Cells())
		var made []rhist.Axis
		switch h := rootHistogram(h, hbook.Annotation{}).(type) {
		case *rhist.H1D:
			made = []rhist.Axis{h.XAxis()}
		case *rhist.H2D:
			made = []rhist.Axis{h.XAxis(), h.YAxis()}
		}
		for i, want := range axes {
			if got := made[i]; got.NBins() != want.Bins || got.XMin() != want.Low || got.XMax() != want.High || !slices.Equal(got.XBins(), want.Uneven) {
				t.Errorf("%+v has %d bins from %v to %v, with the edges %v", want, got.NBins(), got.XMin(), got.XMax(), got.XBins())
			}
		}
	}
}
