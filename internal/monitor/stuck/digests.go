package stuck

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// mostLate is how many steps of beam a digest may lie behind those that have been heard, since nodes report in turn. An older one
// is being sent again, or is of a backlog, and says nothing of the present.
const mostLate = int64(2 * time.Second / nodeapi.SampleStep)

// Digests compares the farm's digests as they are heard, for the alarm, which cannot wait for a block to be built. Its zero value is ready.
type Digests struct {
	fill ids.Fill
	step int64    // the newest that had a digest
	last []digest // by board
}

// Hear adds to each board what a record's digest shows.
func (d *Digests) Hear(r nodeapi.BoardSamples, boards []Board) {
	if r.Fill > d.fill || len(d.last) != len(boards) {
		*d = Digests{fill: r.Fill, last: make([]digest, len(boards))}
	}
	switch {
	case r.Fill < d.fill || r.Step < d.step-mostLate:
	case len(r.Digests) > 0:
		d.step = max(d.step, r.Step)
		heard := &step{digests: []nodeapi.BoardSamples{r}}
		for board := range boards {
			samples, changes, _, _ := d.last[board].follow(heard, board, r.Block)
			boards[board].Add(samples, changes)
		}
	case r.Step > d.step+mostLate: // the next digest would be compared across a long time that has other samples
		clear(d.last)
	}
}
