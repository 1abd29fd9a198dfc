package sim

import (
	"bytes"
	"io"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

// Stage two keeps up in most schedules, so they have few pages. Some seeds are therefore played a second time, with stage
// two on hold while most of the faults strike.

// backlogEvery is how many seeds there are to one that is also played with a backlog. It shares no factor with the ten
// digits that choose a seed's family.
const backlogEvery = 7

// withBacklog names that second playing where a family is expected.
const withBacklog family = "backlog"

func playWithBacklog(seed uint64, trace io.Writer) (Outcome, error) {
	return play(seed, trace, func(w *world) {
		w.logf("the schedule is played with a backlog")
		w.bufferBytes, w.sealAfter = 1_000_000, 400*time.Millisecond
		w.draw(variant{})
		w.plan(fault{"backlog", holdStageTwo}, time.Second, w.between(w.calmAt/2, w.calmAt+3*time.Second))
	})
}

// mayKeepPage reports whether a segment is a page that the ledger cannot prove to be obsolete. That is so after a
// recovery which may have lost commits, since one of those could have written the page.
func (w *world) mayKeepPage(id segment.ID) bool {
	return id.Kind == segment.Page && bytes.Contains(w.quorum.records["mirror"], []byte(`"lossy":true`))
}
