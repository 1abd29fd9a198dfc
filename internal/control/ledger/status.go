package ledger

import (
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// Status fills in the parts of a status that come from the ledger.
func (l *Ledger) Status(now time.Time) api.Status {
	status := api.Status{
		Time: now, Menu: l.head.Menu, MenuName: l.menu(l.head.Menu).Name, Level: l.head.Level, MaxLevel: l.topLevel(),
		Backlog: l.backlog(now), Storage: l.storage(),
	}
	status.Buffer, _ = l.buffer()
	if r := l.run(uint32(len(l.announcedRuns()))); r != nil {
		status.Run = new(l.info(r))
		status.DeadTimeEvents = r.Totals.DeadTime
	}
	return status
}

// Trouble is the last failure of a task that keeps failing, or zero.
func (l *Ledger) Trouble() Trouble { return l.tasks.trouble }

// buffer adds up the stores that take writes, and reports whether all have told
// their room.
func (l *Ledger) buffer() (b api.Buffer, complete bool) {
	complete = true
	for _, st := range l.stores {
		if st.takesWrites() {
			complete = complete && st.begun
			b.Bytes += st.room.BufferBytes
			b.UsedBytes += st.room.UsedBytes
		}
	}
	if b.Bytes <= 0 {
		return b, false
	}
	b.Fill, b.FillPerS = min(float64(b.UsedBytes)/float64(b.Bytes), 1), l.governor.FillPerS()
	if b.FillPerS > 0 {
		b.FullInS = (1 - b.Fill) / b.FillPerS
	} else if b.FillPerS < 0 {
		b.EmptyInS = b.Fill / -b.FillPerS
	}
	return b, complete
}

func (l *Ledger) backlog(now time.Time) api.Backlog {
	b := api.Backlog{Held: l.head.Held, Offers: len(l.offers), Segments: l.unjudged, Leases: len(l.tasks.leases), Awaited: l.awaited()}
	l.describeLeases(&b)
	for _, r := range l.runs {
		if open := r.count() - r.complete - r.damaged; open > 0 {
			b.OpenBlocks += open
			ended := r.Start.Add(time.Duration(r.firstOpen+1) * r.Block)
			b.OldestOpenS = max(b.OldestOpenS, now.Sub(ended).Seconds())
		}
	}
	return b
}
