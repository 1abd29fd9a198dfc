package buffer

// A feeder may drop an event once the readout tells it that the event has a result on two stores. If the readout then
// restarted without knowing of that result, it would report the event as lost, and the event would be built again without
// this readout's boards. That verdict normally loses to the whole result. But it wins if old disks in two racks hide the
// whole result, and a decision never changes.
//
// So a readout tells its feeders only what its journal has synced. After a restart it can then bear witness that the event
// has a result, and no lesser verdict is made. The readout's own memory is freed at once, and never waits for the disk.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

const (
	// witnessPatience is how long a disk that hangs or fails may hold back what feeders are told, since they keep their
	// events meanwhile. It is long enough for every other readout to have recorded the result, and one witness is enough.
	witnessPatience = journalPeriod + 250*time.Millisecond
	// rewindPatience is how long a journal that hangs may keep a fill from going on after Rewind.
	rewindPatience = 5 * time.Second
	// releasesMergedWithin bounds the releases that wait for a sick disk, by counting those that are so close as one.
	releasesMergedWithin = 25 * time.Millisecond
	// shortestJournalPeriod bounds how often SaveSoon has the journal written.
	shortestJournalPeriod = 50 * time.Millisecond
)

// witness is what the journal could say after a restart. It is guarded by Buffer.mu.
type witness struct {
	released ids.Set   // as of the last write that has succeeded
	began    time.Time // when the last write began
	recent   []recentRelease
	told     uint64 // the last answer of ReleasedBelow, or what the next may be at the least

	// retractions counts the calls of retract, and written those that came before the last write that has returned.
	retractions, written int
	retractedAt          time.Time
}

// recentRelease says that the IDs below one had been released at some time.
type recentRelease struct {
	at    time.Time
	below uint64
}

// noteRelease must be called after each release.
func (buf *Buffer) noteRelease() {
	w, now, below := &buf.witness, buf.config.Clock.Now(), uint64(0)
	for _, r := range buf.index.Released { // as firstOutside does, but without allocating
		if buf.index.Head.Started && r.Has(buf.index.Boundaries[0]) {
			below = min(r.End, buf.index.Head.NextID)
			break
		}
	}
	if last := len(w.recent) - 1; last >= 0 && now.Sub(w.recent[last].at) < releasesMergedWithin {
		w.recent[last].below = below
		return
	}
	w.endPatience(now)
	w.recent = append(w.recent, recentRelease{now, below})
}

// retract forgets the release of some IDs, so that feeders are told of it only once it has been saved anew.
func (w *witness) retract(now time.Time, s ids.Set) {
	if w.retractions, w.retractedAt = w.retractions+1, now; len(s) > 0 {
		w.released, w.recent, w.told = w.released.Minus(s), nil, min(w.told, s[0].First)
	}
}

// Rewinding reports whether the journal has yet to forget the end and the releases that Rewind has taken back.
func (buf *Buffer) Rewinding() bool {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	w := &buf.witness
	return w.written < w.retractions && buf.config.Clock.Now().Sub(w.retractedAt) < rewindPatience
}

// endPatience lets feeders be told of the releases that have waited long enough for the journal.
func (w *witness) endPatience(now time.Time) {
	for len(w.recent) > 0 && now.Sub(w.recent[0].at) >= witnessPatience {
		w.told = max(w.told, w.recent[0].below)
		w.recent = slices.Delete(w.recent, 0, 1)
	}
}

// ReleasedBelow is the ID below which feeders may drop their events. It follows FirstUnreleased by one write of the
// journal, and never goes back.
func (buf *Buffer) ReleasedBelow() uint64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	w := &buf.witness
	released := w.released
	if w.endPatience(buf.config.Clock.Now()); buf.closed {
		released = buf.index.Released
	}
	w.told = max(w.told, buf.firstOutside(released))
	return min(w.told, buf.firstOutside(buf.index.Released))
}

// SaveSoon has the journal written ahead of its time, for a feeder that keeps its events until ReleasedBelow passes them.
func (buf *Buffer) SaveSoon() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.config.Clock.Now().Sub(buf.witness.began) >= shortestJournalPeriod {
		buf.wakeJournal.Ask()
	}
}
