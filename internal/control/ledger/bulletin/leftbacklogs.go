package bulletin

// The orders list an ended fill while a readout says that it holds the fill, and the dispatcher takes the fill's blocks
// from that readout's marks. But every place may have moved since, as on a site with one readout. The ledger then lists
// the fill by itself, and gives the blocks too.

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// HasBacklog reports whether some fill has ended with a backlog that is not all built.
func (od *Orders) HasBacklog() bool {
	return slices.ContainsFunc(od.fills.List, func(f *timeline.Fill) bool { return len(f.UnbuiltBlocks()) > 0 })
}

// onlyFormerHoldersHave reports whether every readout that is present fetches a fill's backlog from a former holder. One
// that is masked in that fill and does not hold it has no marks to give, and so does not count.
func (od *Orders) onlyFormerHoldersHave(f *timeline.Fill) (only bool) {
	if !f.Settling {
		return false
	}
	for _, m := range od.members.Readouts() {
		switch {
		case m.Standing != model.Present:
		case m.Place.Left.Fill >= f.Number && !m.Place.Left.GivenUp:
			only = true
		case slices.Contains(od.Beats.leftovers[m.Node.Index], f.Number), !model.AllMasked(m.Node, f.Schedule.LastMask()):
			return false
		}
	}
	return only && len(f.UnbuiltBlocks()) > 0
}

// leftFills lists the fills of which that is so.
func (od *Orders) leftFills() (numbers []ids.Fill) {
	for _, f := range od.fills.List {
		if od.onlyFormerHoldersHave(f) {
			numbers = append(numbers, f.Number)
		}
	}
	return numbers
}

// ReviewLeftFills takes such a fill out of the orders once its backlog is built.
func (od *Orders) ReviewLeftFills() {
	built := func(late model.LateFill) bool {
		f := od.fills.Get(late.Number)
		return len(late.Unbuilt) > 0 && (f == nil || !od.onlyFormerHoldersHave(f))
	}
	if slices.ContainsFunc(od.current.Late, built) {
		od.Revise()
	}
}
