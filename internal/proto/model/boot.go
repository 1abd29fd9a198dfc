package model

import "time"

// Boot is one run of a machine's kernel. Its clock is never stepped, and outlives a node's process.
type Boot struct {
	ID string    // empty if it is not known
	At time.Time // on this process's monotonic clock
}

// Dating is a fill's start as it is saved, in the time since a Boot. Without it, nobody would have the old time if all
// processes restarted after a step of the wall clocks.
type Dating struct {
	Boot  string        `json:"boot"`
	Start time.Duration `json:"start_ns"`
	// Dated is when that start was found.
	Dated time.Duration `json:"dated_ns"`
}

// Date gives two times on the monotonic clock in the form that is saved.
func (b Boot) Date(start, dated time.Time) Dating {
	return Dating{b.ID, start.Sub(b.At), dated.Sub(b.At)}
}

// Recall undoes Date. It fails unless the machine has stayed up since.
func (b Boot) Recall(d Dating) (start, dated time.Time, ok bool) {
	if d.Boot == "" || d.Boot != b.ID {
		return start, dated, false
	}
	return b.At.Add(d.Start), b.At.Add(d.Dated), true
}
