package dispatch

// A builder that has no work pings the dispatcher regularly. When a rack falls silent, its idle builders
// stop doing so. Without this file each of them would be found out only by holding up a slice, and that slice's retry
// could go to another of them (journal/two-thousand-nodes.md).

import "time"

// pingSlack is how much later than its time an idle builder's ping may come.
const pingSlack = 150 * time.Millisecond

// Ping records a sign of life from a builder. It counts only if the builder is idle, since one with work must report on it.
// every is the time between the pings of an idle builder.
func (d *Dispatcher) Ping(now time.Duration, b *Builder, every time.Duration) {
	if b.open == 0 {
		b.heard, b.pings, d.builders.pingAfter = now, true, every
	}
}

// noteQuiet ranks the idle builders that have stopped pinging behind the others. It compares each with the builder that
// spoke last, so a dispatcher that was itself held up or cut off blames nobody.
func (f *farm) noteQuiet() {
	var newest time.Duration
	for _, b := range f.ranking {
		newest = max(newest, b.heard)
	}
	quietAfter := f.pingAfter + pingSlack
	var changed []*Builder
	for _, b := range f.ranking {
		if quiet := b.pings && b.open == 0 && newest-b.heard > quietAfter; quiet != b.quiet {
			changed = append(changed, b)
		}
	}
	for _, b := range changed {
		b.quiet = !b.quiet
		f.reorder(b)
	}
}
