package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// Status fills in the parts of a status that come from the ledger.
func (qu *queries) Status(now time.Time) model.Status {
	status := model.Status{
		Time: now, Menu: qu.Head.Menu, MenuName: qu.menus.Get(qu.Head.Menu).Name, MaxLevel: qu.menus.TopLevel(),
		Backlog: qu.backlog(now), Storage: qu.allClear.Storage(),
	}
	status.Buffer = qu.buffer()
	status.LostReleases, status.Conditions = qu.releases.Lost(), qu.conditionsStatus()
	if r := timeline.CurrentOf(qu.fills.Announced()); r != nil {
		status.Run = new(qu.timedInfo(r, now))
		status.DeadTimeEvents = r.Totals.DeadTime
	}
	return status
}

func (qu *queries) timedInfo(r *timeline.Run, now time.Time) model.RunInfo {
	info := qu.info(r)
	info.Step = now.Sub(r.OwnFill.Start) - now.Sub(r.OwnFill.Started)
	return info
}

// RunsBefore describes the runs before newest whose losses are to be followed. Those are the followed ones, given in
// order, and all that have begun since. If none is followed yet, they are those that have not drained.
func (qu *queries) RunsBefore(newest ids.Run, followed []ids.Run) (list []model.RunInfo) {
	for _, r := range qu.fills.Announced() {
		wanted := len(followed) == 0 && !r.Drained() || len(followed) > 0 && r.Number > followed[len(followed)-1]
		if r.Number < newest && (wanted || slices.Contains(followed, r.Number)) {
			list = append(list, qu.timedInfo(r, qu.Now))
		}
	}
	return list
}

func (qu *queries) buffer() model.Buffer { return qu.members.BufferOf((*tracker.Store).TakesWrites) }

func (qu *queries) backlog(now time.Time) model.Backlog {
	b := model.Backlog{Held: qu.Head.Held, Offers: len(qu.segments.Offers), Segments: qu.segments.Unjudged + qu.pages.Count, Leases: len(qu.leases.ByNumber), Awaited: qu.allClear.Awaited()}
	b.Pages, b.HeldByRecovery = len(qu.pages.List), qu.fills.RunsHeldByRecovery()
	b.HeldForFeeders = qu.heldForFeeders()
	b.MayLackCommits = qu.gates.History.MayLackCommits()
	qu.leases.Describe(&b)
	for _, r := range qu.fills.Runs {
		b.OpenBlocks += r.OpenBlocks()
	}
	var oldestDueS float64
	someOpen := len(qu.fills.Open()) > 0
	for _, f := range qu.fills.List {
		if f.FirstOpen < f.Count() {
			openS := now.Sub(f.Started.Add(time.Duration(f.Marked(f.FirstOpen)+1) * f.Block)).Seconds()
			b.OldestOpenS = max(b.OldestOpenS, openS)
			if left := f.Released != nil && *f.Released < f.Span().End; !left || !someOpen {
				oldestDueS = max(oldestDueS, openS)
			}
		}
	}
	b.LeftForS = b.OldestOpenS - oldestDueS
	return b
}

// heldForFeeders lists, by run, the events whose verdicts are deferred in step 2.
func (qu *queries) heldForFeeders() (list []model.HeldEvents) {
	for _, f := range qu.fills.List {
		if len(f.FeedersAwaited) == 0 {
			continue
		}
		held := map[ids.Run]ids.Set{}
		for s := range qu.segments.Deferring {
			for _, p := range s.Deferred {
				if p.Fill == f.Number && !s.Gone && f.AwaitsFeedersFor(p.IDs) {
					run, _ := f.Place(p.Block)
					held[run] = persist.Union(held[run], p.IDs.Intersect(f.DeadIn(p.Block)))
				}
			}
		}
		for _, r := range f.Runs {
			if events := held[r.Number].Len(); events > 0 {
				list = append(list, model.HeldEvents{Run: r.Number, Events: events})
			}
		}
	}
	return list
}
