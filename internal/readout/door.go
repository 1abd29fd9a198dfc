package readout

import (
	"sync"
	"time"
)

// standbyPatience is how long a feeder waits at a readout that has no place. That is long enough for control to hear of the
// feeder, which can be a reason to move the place. The door then stays shut for as long again.
const standbyPatience = time.Second

// door decides when a readout that has no place sends its TCP feeders away. To hang up is not enough, since a feeder may
// always dial this address first. So the door shuts for a while, which makes that dial fail. It is safe for concurrent use.
type door struct {
	mu sync.Mutex
	// since is when a feeder began to wait, or when the door shut. It is zero if the door is open and no feeder waits.
	since time.Time
	shut  bool
	// untold means that no heartbeat has been sent since the door shut.
	untold bool
}

// step advances the door's time, and reports whether to hang up on the feeders now.
func (d *door) step(ousted, fed bool, now time.Time) (hangUp bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case !ousted:
		d.since, d.shut, d.untold = time.Time{}, false, false
	case !d.shut && !fed:
		d.since = time.Time{}
	case d.since.IsZero():
		d.since = now
	case now.Sub(d.since) < standbyPatience:
	case d.shut:
		d.since, d.shut = time.Time{}, false
	default:
		d.since, d.shut, d.untold = now, true, true
		return true
	}
	return false
}

func (d *door) open() { d.step(false, false, time.Time{}) }

func (d *door) isShut() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.shut
}

// hadFeeder tells a heartbeat whether a feeder has just been sent away. That feeder still counts, so that a shut door does
// not delay the replacement of a dead holder.
func (d *door) hadFeeder() (had bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	had, d.untold = d.shut || d.untold, false
	return had
}
