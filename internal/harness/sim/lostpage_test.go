package sim

import (
	"path"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

// losePages restarts every store without its copies of the backlog's pages.
func losePages(w *world, down time.Duration) {
	for _, m := range w.stores {
		m.takeSnapshot()
		for _, e := range m.snapshot.list(segment.Page) {
			if id, sealed := sealedAs(e.Name); sealed && m.snapshot.sealed[id] {
				_ = m.snapshot.files.Remove(path.Join(segment.Page.String(), e.Name)) // it has just been listed
				delete(m.snapshot.sealed, id)
			}
		}
		m.takeDiskAway(oldDisk, down)
	}
}

// The drawn schedules lose a page only together with the stores' lists, which the checker excuses.
func TestRecordsOutlastTheirPage(t *testing.T) {
	var outlasted int
	for seed := range uint64(8) {
		outcome, err := play(seed, nil, func(w *world) {
			w.family, w.noAftermath, w.beam, w.rate, w.runs = twoRacks, true, 6*time.Second, 20, 1
			w.bufferBytes, w.sealAfter = 1_000_000, 400*time.Millisecond
			w.build()
			w.plan(fault{"backlog", holdStageTwo}, time.Second, 20*time.Second)
			w.plan(fault{"pages lost", losePages}, 18*time.Second, time.Second/2)
		})
		if err != nil {
			t.Fatal(err)
		}
		if lost := outcome.Seen["record lost with its page"]; lost > 0 {
			t.Errorf("seed %d: no store had saved %d of the records", seed, lost)
		}
		outlasted += outcome.Seen["record outlasts its page"]
	}
	if outlasted == 0 {
		t.Error("no page was lost, so nothing was tested")
	}
}
