package ledger

import (
	"hash/crc64"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// front is a dispatcher's last word on how far a run has got. It is not stored.
type front struct {
	api.Front
	heard time.Time
}

// Orders is what the nodes are to follow now.
func (l *Ledger) Orders() *api.Orders { return l.orders }

// reviseOrders rebuilds the orders. Their version goes by their content, so it
// also rises when a new leader has another site file, and not otherwise. It follows
// the clock, so that a ledger that was restored does not use a version twice.
func (l *Ledger) reviseOrders() {
	orders := &api.Orders{
		Menu:       l.head.Menu,
		Masked:     l.head.Masked,
		Succession: l.succession(),
		Moved:      l.head.Moved,
		Revoked:    l.head.Revoked,
		Absent:     l.indexes(site.Readout, false),
		Retired:    l.indexes(site.Farm, false),
	}
	if r := l.newest(); r != nil {
		orders.Run = new(r.Run)
	}
	for _, r := range l.openRuns() {
		orders.Open = append(orders.Open, api.OpenRun{Run: r.Run, Schedule: r.schedule()})
	}
	for _, st := range l.stores {
		if st.Standing != api.Absent {
			orders.AllStores = append(orders.AllStores, st.Node)
		}
		if st.Standing == api.Present {
			orders.Stores = append(orders.Stores, st.Node)
		}
	}
	if sum := crc64.Checksum(mustJSON(orders), sumTable); sum != l.head.OrdersSum {
		l.head.OrdersSum = sum
		l.head.OrdersVersion = max(l.head.OrdersVersion+1, uint64(max(l.now.UnixMicro(), 0)))
		l.saveHead()
	}
	orders.Version, orders.Menus = l.head.OrdersVersion, map[string]api.MenuText{}
	l.attachMenu(orders, orders.Menu)
	for _, r := range orders.Open {
		for _, change := range r.Menus {
			l.attachMenu(orders, change.Menu)
		}
	}
	l.orders = orders
}

func (l *Ledger) attachMenu(orders *api.Orders, version string) {
	if menu := l.menu(version); len(menu.Streams) > 0 {
		orders.Menus[version] = api.MenuText{Text: menu.Text, Levels: menu.Levels}
	} else if version != "" {
		orders.Menus[version] = api.MenuText{Text: menu.Text}
	}
}

// succession is the order in which the present readouts take over as dispatcher: by index,
// with those first that the site file names for that.
func (l *Ledger) succession() []int {
	var named, rest []int
	for _, i := range l.indexes(site.Readout, true) {
		if l.members[site.Node{Role: site.Readout, Index: i}.Name()].Node.Dispatcher {
			named = append(named, i)
		} else {
			rest = append(rest, i)
		}
	}
	return append(named, rest...)
}

// openRuns lists the runs that have not ended, oldest first. There are two while one gives way to the next.
func (l *Ledger) openRuns() []*run {
	return slices.DeleteFunc(slices.Clone(l.runs), func(r *run) bool { return r == nil || r.Ended })
}

func (r *run) schedule() api.Schedule {
	s := r.Schedule
	if len(s.Menus) == 0 {
		s.Menus = []api.MenuChange{{Menu: r.Menu}}
	}
	return s
}

// noteFront takes a dispatcher's word on the beam and the readouts, and returns the blocks of its
// report that count. One that has not heard of a stop may have followed the marks past the run's end.
func (l *Ledger) noteFront(r *run, report api.BlockReport) []api.BlockCut {
	if report.Front.BeamNs >= r.front.BeamNs {
		r.front = front{report.Front, l.now}
	}
	if !r.Ended && slices.ContainsFunc(report.Skipped, func(i int) bool { return !slices.Contains(r.Absent, i) }) {
		r.Absent = slices.Concat(r.Absent, report.Skipped)
		l.noteAbsent(r)
	}
	if r.Stop && report.Unstopped {
		return nil
	}
	return report.Blocks
}

// notice is how long orders take to reach the dispatcher, with some to spare.
func (l *Ledger) notice() time.Duration {
	return 600*time.Millisecond + time.Duration(min(len(l.members), 2000))*time.Millisecond/2
}

// ahead is where a run's beam will be after a time. Feeders need not keep to the clock,
// so it goes by the dispatcher's word if there is one.
func (l *Ledger) ahead(r *run, after time.Duration) (beamTime time.Duration, nextID uint64) {
	if r.front.BeamNs == 0 {
		if beamTime = l.now.Sub(r.Start) + after; r.External && !r.front.heard.IsZero() {
			beamTime = min(beamTime, after) // its feeders have yet to begin
		}
		return max(beamTime, time.Duration(r.count())*r.Block), max(r.span().End, r.claimed.Span().End)
	}
	after += min(l.now.Sub(r.front.heard), time.Second)
	return time.Duration(r.front.BeamNs) + after, r.front.NextID + uint64(r.front.Rate*after.Seconds())
}

// scheduleMenu has the open runs change to the menu in force, at the first boundary of which the dispatcher will hear in time.
func (l *Ledger) scheduleMenu() {
	for _, r := range l.openRuns() {
		change, s := api.MenuChange{Menu: l.head.Menu}, r.schedule()
		if beamTime, _ := l.ahead(r, l.notice()); beamTime > 0 {
			change.FromBlock = max(uint64(beamTime/r.Block)+1, s.Menus[len(s.Menus)-1].FromBlock)
		}
		kept := slices.Clone(s.Menus[s.MenuAt(r.firstOpen):])
		kept = slices.DeleteFunc(kept, func(c api.MenuChange) bool { return c.FromBlock == change.FromBlock })
		r.Schedule.Menus = append(kept, change)
		l.saveRun(r)
	}
}
