package ledger

import (
	"slices"

	"valmont.example/kestrel/internal/proto/model"
)

// RunsOfLastFills describes the runs of the newest fills, oldest first. It leaves out late runs that began after the stop.
func (qu *queries) RunsOfLastFills(fills int) (list []model.RunInfo) {
	var last *fill
	for _, r := range slices.Backward(qu.fills.announced()) {
		if r.unasked() && !r.beforeStop() {
			continue
		}
		if r.fill != last {
			if last, fills = r.fill, fills-1; fills < 0 {
				break
			}
		}
		list = append(list, qu.info(r))
	}
	slices.Reverse(list)
	return list
}
