package buffer

// A feeder may drop an event once the readout tells it that the event has a result on two stores. If the readout then
// restarted without knowing of that result, it would report the event as lost, and the event would be built again without
// this readout's boards. That verdict normally loses to the whole result. But it wins if old disks in two racks hide the
// whole result, and a decision never changes.
//
// So a readout tells its feeders only what its journal has synced. After a restart it can then bear witness that the event
// has a result, and no lesser verdict is made. The readout's own memory is freed at once, and never waits for the disk.

import (
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

const (
	// witnessPatience is how long one write of the journal may hold back what feeders are told. They keep their events
	// meanwhile, so a disk that hangs or fails must not make them wait for long.
	witnessPatience = 250 * time.Millisecond
	// shortestJournalPeriod bounds how often SaveSoon has the journal written.
	shortestJournalPeriod = 50 * time.Millisecond
)

// witness is what the journal could say after a restart. It is guarded by Buffer.mu.
type witness struct {
	released ids.Set   // as of the last write that has ended, whether or not it succeeded
	began    time.Time // when the last write began
	writing  bool
	told     uint64 // the last answer of ReleasedBelow
}

// ReleasedBelow is the ID below which feeders may drop their events. It follows FirstUnreleased by one write of the
// journal, and never goes back.
func (buf *Buffer) ReleasedBelow() uint64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	w := &buf.witness
	released := w.released
	if buf.closed || w.writing && buf.config.Clock.Now().Sub(w.began) > witnessPatience {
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
