package ledger

import (
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// Status fills in the parts of a status that come from the ledger.
func (l *Ledger) Status(now time.Time) api.Status {
	status := api.Status{
		Time: now, Menu: l.head.Menu, MenuName: l.menu(l.head.Menu).Name, MaxLevel: l.topLevel(),
		Backlog: l.backlog(now), Storage: l.storage(),
	}
	status.Buffer = l.buffer()
	if r := l.run(uint32(len(l.announcedRuns()))); r != nil {
		status.Run = new(l.info(r))
		status.DeadTimeEvents = r.Totals.DeadTime
	}
	return status
}

// Trouble is the last failure of a task that keeps failing, or zero.
func (l *Ledger) Trouble() Trouble { return l.tasks.trouble }

// buffer adds up the stores that take writes.
func (l *Ledger) buffer() (b api.Buffer) {
	for _, st := range l.stores {
		if st.takesWrites() {
			b.Bytes += st.room.BufferBytes
			b.UsedBytes += st.room.UsedBytes
		}
	}
	b.Fill = min(float64(b.UsedBytes)/float64(max(b.Bytes, 1)), 1)
	return b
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
