package fetch

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// mostGroups bounds the requests that AskBoards makes of one readout. A readout with more boards is asked for groups of neighbours.
const mostGroups = 16

// AskBoards begins a step between the first and the last, which brings each event the boards that it wants. wanted has a
// place for each event of the slice. AskBoards returns how many fragments it has asked for.
func (j *Job) AskBoards(wanted []parcel.Set) (fragments int) {
	j.begin()
	for _, readout := range j.partly {
		r := j.Readouts[readout]
		size := (r.Boards + mostGroups - 1) / mostGroups
		var groups [mostGroups]ids.Set
		for i, boards := range wanted {
			for board := range boards.All() {
				if place := board - r.FirstBoard; place >= 0 && place < r.Boards {
					groups[place/size].Add(ids.One(j.Range.First + uint64(i)))
				}
			}
		}
		for group, events := range groups {
			boards := min(size, r.Boards-group*size)
			j.ask(readout, events, j.placesOf(events), r.FirstBoard+group*size, boards)
			fragments += boards * int(events.Len())
		}
	}
	j.finishIfWhole()
	return fragments
}

// CanAskBoards reports whether the first step has left out boards of a readout that has several.
func (j *Job) CanAskBoards() bool {
	return slices.ContainsFunc(j.partly, func(readout int) bool { return j.Readouts[readout].Boards > 1 })
}
