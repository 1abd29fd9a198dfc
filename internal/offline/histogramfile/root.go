package histogramfile

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/google/renameio/v2"
	"go-hep.org/x/hep/groot/rcont"
	"go-hep.org/x/hep/groot/rhist"
	"go-hep.org/x/hep/groot/riofs"
	"go-hep.org/x/hep/groot/root"
	"go-hep.org/x/hep/hbook"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// writeROOT writes a TH1D or a TH2D for each histogram.
func writeROOT(pending *renameio.PendingFile, run ids.Run, histograms []model.Histogram) (err error) {
	file, err := riofs.Create(pending.Name())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, h := range histograms {
		if err := file.Put(h.Spec.Name, rootHistogram(&h, hbook.Annotation{"name": h.Spec.Name, "title": title(run, &h)})); err != nil {
			return fmt.Errorf("histogram %s: %w", h.Spec.Name, err)
		}
	}
	return nil
}

// rootHistogram sets the cells directly. Package hbook would take a count for one entry's weight, and keeps no
// underflow or overflow for each bin of the other axis.
func rootHistogram(h *model.Histogram, names hbook.Annotation) root.Object {
	x := &h.Spec.Axes[0]
	if len(h.Spec.Axes) == 1 {
		booked := hbook.NewH1DFromEdges(x.Edges())
		booked.Ann, booked.Binning.Dist = names, moments(h).X
		made := rhist.NewH1DFrom(booked)
		for cell, count := range h.Cells {
			made.Array().Data[cell], made.SumW2s()[cell] = float64(count), float64(count)
		}
		finishAxis(made.XAxis(), x)
		return made
	}
	y := &h.Spec.Axes[1]
	booked := hbook.NewH2DFromEdges(x.Edges(), y.Edges())
	booked.Ann, booked.Binning.Dist = names, moments(h)
	made := rhist.NewH2DFrom(booked)
	for cell, count := range h.Cells {
		at := cell%(y.Bins+2)*(x.Bins+2) + cell/(y.Bins+2) // in ROOT, x varies fastest
		made.Array().Data[at], made.SumW2s()[at] = float64(count), float64(count)
	}
	finishAxis(made.XAxis(), x)
	finishAxis(made.YAxis(), y)
	return made
}

// finishAxis labels an axis. It takes the list of edges from an even one, since ROOT does not compare an axis that has
// such a list with one that has none. Package rhist always makes the list, and has no method that removes it.
func finishAxis(made rhist.Axis, of *histogram.Axis) {
	made.(interface{ SetTitle(string) }).SetTitle(of.Label())
	if of.Uneven == nil {
		(*rcont.ArrayD)(reflect.ValueOf(made).Elem().FieldByName("xbins").Addr().UnsafePointer()).Data = nil
	}
}

// moments returns the sums from which ROOT gives the mean and the width. As in ROOT, only the number of entries includes
// those that lie outside the bins. The others are taken to lie at their bins' centres.
func moments(h *model.Histogram) (d hbook.Dist2D) {
	xEdges, yEdges, yCells := h.Spec.Axes[0].Edges(), []float64(nil), 1
	if len(h.Spec.Axes) == 2 {
		yEdges, yCells = h.Spec.Axes[1].Edges(), h.Spec.Axes[1].Bins+2
	}
	centre := func(edges []float64, cell int) (_ float64, inside bool) {
		if cell == 0 || cell >= len(edges) {
			return 0, edges == nil
		}
		return (edges[cell-1] + edges[cell]) / 2, true
	}
	var sums hbook.Dist0D
	for cell, count := range h.Cells {
		x, xInside := centre(xEdges, cell/yCells)
		y, yInside := centre(yEdges, cell%yCells)
		if sums.N += int64(count); xInside && yInside {
			n := float64(count)
			sums.SumW, sums.SumW2 = sums.SumW+n, sums.SumW2+n
			d.X.Stats.SumWX, d.X.Stats.SumWX2 = d.X.Stats.SumWX+n*x, d.X.Stats.SumWX2+n*x*x
			d.Y.Stats.SumWX, d.Y.Stats.SumWX2 = d.Y.Stats.SumWX+n*y, d.Y.Stats.SumWX2+n*y*y
			d.Stats.SumWXY += n * x * y
		}
	}
	d.X.Dist, d.Y.Dist = sums, sums
	return d
}
