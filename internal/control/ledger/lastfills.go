package ledger

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// RunStarts says where each run of a fill begins. It is empty if there is no such fill.
func (qu *queries) RunStarts(number ids.Fill) (starts model.RunStarts) {
	if f := qu.fills.Get(number); f != nil {
		for _, r := range f.Runs {
			starts = append(starts, model.RunStart{Run: r.Number, Block: r.First})
		}
	}
	return starts
}

// RunsOfLastFills describes the runs of the newest fills, oldest first. It leaves out late runs that began after the stop.
func (qu *queries) RunsOfLastFills(fills int) (list []model.RunInfo) {
	var last *timeline.Fill
	for _, r := range slices.Backward(qu.fills.Announced()) {
		if r.Unasked() && !r.BeforeStop() {
			continue
		}
		if r.OwnFill != last {
			if last, fills = r.OwnFill, fills-1; fills < 0 {
				break
			}
		}
		list = append(list, qu.info(r))
	}
	slices.Reverse(list)
	return list
}
