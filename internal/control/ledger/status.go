package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Status fills in the parts of a status that come from the ledger.
func (qu *queries) Status(now time.Time) model.Status {
	status := model.Status{
		Time: now, Menu: qu.head.Menu, MenuName: qu.menus.get(qu.head.Menu).Name, MaxLevel: qu.menus.topLevel(),
		Backlog: qu.backlog(now), Storage: qu.allClear.storage(),
	}
	status.Buffer = qu.buffer()
	status.LostReleases, status.Conditions = qu.releases.lost(), qu.conditionsStatus()
	if r := currentOf(qu.fills.announced()); r != nil {
		status.Run = new(qu.timedInfo(r, now))
		status.DeadTimeEvents = r.Totals.DeadTime
	}
	return status
}

func (qu *queries) timedInfo(r *run, now time.Time) model.RunInfo {
	info := qu.info(r)
	info.Step = now.Sub(r.fill.Start) - now.Sub(r.fill.start)
	return info
}

// RunsBefore describes the runs before newest whose losses are to be followed. Those are the followed ones, given in
// order, and all that have begun since. If none is followed yet, they are those that have not drained.
func (qu *queries) RunsBefore(newest ids.Run, followed []ids.Run) (list []model.RunInfo) {
	for _, r := range qu.fills.announced() {
		wanted := len(followed) == 0 && !r.drained() || len(followed) > 0 && r.Number > followed[len(followed)-1]
		if r.Number < newest && (wanted || slices.Contains(followed, r.Number)) {
			list = append(list, qu.timedInfo(r, qu.now))
		}
	}
	return list
}

func (qu *queries) buffer() model.Buffer { return qu.members.bufferOf((*store).takesWrites) }

// bufferOf adds up the stores that count. Each event is parked on two racks, so its fill is of the
// room that can be paired: one rack's free room is of no use once all the others are full.
func (ms *members) bufferOf(counts func(*store) bool) (b model.Buffer) {
	const usable = model.ParkingStopsAtPercent / 100.0
	room, free := site.RackRoom{}, site.RackRoom{}
	for _, st := range ms.stores {
		if counts(st) {
			b.Bytes += st.room.BufferBytes
			b.UsedBytes += st.room.UsedBytes
			room[st.Node.Rack] += usable * float64(st.room.BufferBytes)
			free[st.Node.Rack] += max(usable*float64(st.room.BufferBytes)-float64(st.room.UsedBytes), 0)
		}
	}
	b.Fill = min(float64(b.UsedBytes)/float64(max(b.Bytes, 1)), 1)
	if all := room.Usable(); all > 0 {
		b.Fill = max(b.Fill, usable*(1-free.Usable()/all))
	}
	return b
}

func (qu *queries) backlog(now time.Time) model.Backlog {
	b := model.Backlog{Held: qu.head.Held, Offers: len(qu.segments.offers), Segments: qu.segments.unjudged + qu.pages.count, Leases: len(qu.leases.byNumber), Awaited: qu.allClear.awaited()}
	b.Pages, b.HeldByRecovery = len(qu.pages.list), qu.fills.runsHeldByRecovery()
	b.HeldForFeeders = qu.heldForFeeders()
	qu.leases.describe(&b)
	for _, r := range qu.fills.runs {
		b.OpenBlocks += r.openBlocks()
	}
	for _, f := range qu.fills.list {
		if f.firstOpen < f.count() {
			ended := f.start.Add(time.Duration(f.marked(f.firstOpen)+1) * f.Block)
			b.OldestOpenS = max(b.OldestOpenS, now.Sub(ended).Seconds())
		}
	}
	return b
}
