package histogramfile

import (
	"encoding/json"
	"slices"

	"github.com/google/renameio/v2"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

type object = map[string]any

// writeJSON writes an object with each histogram under its name, in version 1 of the schema of the Unified Histogram Interface.
func writeJSON(file *renameio.PendingFile, run ids.Run, histograms []model.Histogram) error {
	all := object{}
	for _, h := range histograms {
		var axes []object
		for i, a := range h.Spec.Axes {
			name := a.Column
			if i == 1 && name == h.Spec.Axes[0].Column { // hist wants distinct names
				name += "_y"
			}
			axis := object{"underflow": true, "overflow": true, "circular": false, "metadata": object{"name": name, "label": a.Label()}}
			if a.Uneven != nil {
				axis["type"], axis["edges"] = "variable", a.Uneven
			} else {
				axis["type"], axis["bins"], axis["lower"], axis["upper"] = "regular", a.Bins, a.Low, a.High
			}
			axes = append(axes, axis)
		}
		var values any = h.Cells
		if len(axes) == 2 {
			values = slices.Collect(slices.Chunk(h.Cells, h.Spec.Axes[1].Bins+2))
		}
		metadata := object{"name": h.Spec.Name, "label": title(run, &h), "run": run, "events": h.Events, "exact": h.Exact}
		if h.Eligible > 0 {
			metadata["eligible"] = h.Eligible
		}
		all[h.Spec.Name] = object{"uhi_schema": 1, "axes": axes, "storage": object{"type": "int", "values": values}, "metadata": metadata}
	}
	return json.NewEncoder(file).Encode(all)
}
