package ledger

import (
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// Status fills in the parts of a status that come from the ledger.
func (qu *queries) Status(now time.Time) api.Status {
	status := api.Status{
		Time: now, Menu: qu.head.Menu, MenuName: qu.menus.get(qu.head.Menu).Name, MaxLevel: qu.menus.topLevel(),
		Backlog: qu.backlog(now), Storage: qu.allClear.storage(),
	}
	status.Buffer = qu.buffer()
	if r := qu.runs.get(uint32(len(qu.runs.announced()))); r != nil {
		status.Run = new(qu.info(r))
		status.DeadTimeEvents = r.Totals.DeadTime
	}
	return status
}

// buffer adds up the stores that take writes.
func (qu *queries) buffer() (b api.Buffer) {
	for _, st := range qu.members.stores {
		if st.takesWrites() {
			b.Bytes += st.room.BufferBytes
			b.UsedBytes += st.room.UsedBytes
		}
	}
	b.Fill = min(float64(b.UsedBytes)/float64(max(b.Bytes, 1)), 1)
	return b
}

func (qu *queries) backlog(now time.Time) api.Backlog {
	b := api.Backlog{Held: qu.head.Held, Offers: len(qu.segments.offers), Segments: qu.segments.unjudged, Leases: len(qu.leases.byNumber), Awaited: qu.allClear.awaited()}
	qu.leases.describe(&b)
	for _, r := range qu.runs.list {
		if open := r.count() - r.complete - r.damaged; open > 0 {
			b.OpenBlocks += open
			ended := r.Start.Add(time.Duration(r.firstOpen+1) * r.Block)
			b.OldestOpenS = max(b.OldestOpenS, now.Sub(ended).Seconds())
		}
	}
	return b
}
