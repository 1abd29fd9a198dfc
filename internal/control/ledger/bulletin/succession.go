package bulletin

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

const (
	// hostCount is how many farm nodes host the dispatcher.
	hostCount = 2
	// A host counts as lost when it has been silent for hostLostAfter, and the other farm nodes have sent hostLostRounds
	// heartbeats each meanwhile. The second condition keeps a leader that was itself held up from blaming the host.
	hostLostAfter, hostLostRounds = 5 * time.Second, 3
	// fedNewsLasts is half of the time in which a readout can restart and give up on its feeders.
	fedNewsLasts = 15 * time.Second
)

// heartbeats is what the orders take from the nodes' heartbeats. It is not stored.
type heartbeats struct {
	// Farm has the last heartbeat of each farm node, by index. first is the first heartbeat that this leader got from
	// any of them.
	Farm  map[int]farmBeat
	first farmBeat
	count int
	// busyMachines holds the machines that run a readout or a control member.
	busyMachines map[string]bool
	// leftovers has, by readout, the ended fills that it holds.
	leftovers map[int][]ids.Fill
	// FillsEnded has, by readout, the last of the fills whose end it knows of.
	FillsEnded map[int]ids.Fill
	awaited    map[int]ids.Fill // as in each readout's last heartbeat
	fed        map[int]fedBeat  // likewise
}

// fedBeat is a readout's Heartbeat.FedFill, and when it came.
type fedBeat struct {
	fill ids.Fill
	at   time.Time
}

// Fed reports whether a readout is known not to have given up on a fill's feeders.
func (od *Orders) Fed(readout int, fill ids.Fill) bool {
	last := od.Beats.fed[readout]
	return last.fill == fill && od.Now.Sub(last.at) < fedNewsLasts
}

// farmBeat is when a heartbeat came, and how many had come from the whole farm by then.
type farmBeat struct {
	at    time.Time
	count int
}

// Heard records a heartbeat from a node that has joined. It may change the orders.
func (od *Orders) Heard(beat *nodeapi.Heartbeat, now time.Time) {
	od.Now = now
	for _, number := range beat.Leftovers {
		if f := od.fills.Get(number); f != nil && number != beat.Awaited {
			f.HeldAt = now
		}
	}
	if beat.Node.Role == site.Readout && od.Commits.Current() {
		if od.Beats.FillsEnded == nil {
			od.Beats.FillsEnded = map[int]ids.Fill{}
		}
		if od.Beats.awaited == nil {
			od.Beats.awaited, od.Beats.fed = map[int]ids.Fill{}, map[int]fedBeat{}
		}
		od.Beats.fed[beat.Node.Index] = fedBeat{beat.FedFill, now}
		od.Beats.FillsEnded[beat.Node.Index], od.Beats.awaited[beat.Node.Index] = beat.FillsEnded, beat.Awaited
		od.supersede(beat.HeldVersion)
	}
	switch hb, index := &od.Beats, beat.Node.Index; {
	case !od.Commits.Current():
	case beat.Node.Role == site.Farm && od.considerHost(index):
		od.Revise()
	case beat.Node.Role == site.Readout && !slices.Equal(hb.leftovers[index], beat.Leftovers):
		if hb.leftovers == nil {
			hb.leftovers = map[int][]ids.Fill{}
		}
		hb.leftovers[index] = beat.Leftovers
		od.Revise()
	}
}

// considerHost makes a farm node whose heartbeat has just come a host of the dispatcher, if there is a vacancy or the
// node is fitter than one of the hosts. An equally fit node never replaces a host, since every handover raises
// residence. The new host is second in line, unless it is the only one that the site file names.
func (od *Orders) considerHost(index int) (changed bool) {
	hb := &od.Beats
	if hb.count++; hb.Farm == nil {
		hb.Farm, hb.first, hb.busyMachines = map[int]farmBeat{}, farmBeat{od.Now, hb.count}, map[string]bool{}
		for _, m := range od.members.ByName {
			hb.busyMachines[m.Node.Host] = hb.busyMachines[m.Node.Host] || m.Node.Role == site.Readout || m.Node.Role == site.Control
		}
	}
	hb.Farm[index] = farmBeat{od.Now, hb.count}
	candidate, hosts := od.members.WorkingFarmNode(index), od.hosts()
	if candidate == nil || slices.Contains(hosts, *candidate) {
		return false
	}
	best := append(hosts, *candidate)
	if len(hosts) == hostCount {
		best = hosts
		for _, kept := range hosts {
			if pair := []site.Node{kept, *candidate}; slices.Compare(od.fitness(pair), od.fitness(best)) > 0 {
				best = pair
			}
		}
	}
	if len(best) == hostCount && best[1].Dispatcher && !best[0].Dispatcher {
		best = []site.Node{best[1], best[0]}
	}
	if slices.Equal(best, hosts) {
		return false
	}
	od.Head.Hosts = nil
	for _, host := range best {
		od.Head.Hosts = append(od.Head.Hosts, host.Index)
	}
	od.SaveHead()
	return true
}

// fitness scores a pair of hosts, most important criterion first. Both should be running, and both should be named in
// the site file. They should be in different racks and on different machines. Neither should share a machine with a
// readout or a control node, which are short of processor time.
func (od *Orders) fitness(pair []site.Node) []int {
	count := func(conditions ...bool) int {
		return len(slices.DeleteFunc(conditions, func(met bool) bool { return !met }))
	}
	a, b := pair[0], pair[1]
	return []int{
		count(!od.lost(a), !od.lost(b)), count(a.Dispatcher, b.Dispatcher), count(a.Rack != b.Rack), count(a.Host != b.Host),
		count(!od.Beats.busyMachines[a.Host], !od.Beats.busyMachines[b.Host]),
	}
}

func (od *Orders) lost(host site.Node) bool {
	last := cmp.Or(od.Beats.Farm[host.Index], od.Beats.first)
	return od.Now.Sub(last.at) > hostLostAfter && od.Beats.count-last.count > hostLostRounds*len(od.Beats.Farm)
}

// hosts is the farm nodes that host the dispatcher, in their order of succession. One that is retired or drained is left out.
func (od *Orders) hosts() (hosts []site.Node) {
	for _, index := range od.Head.Hosts {
		if node := od.members.WorkingFarmNode(index); node != nil {
			hosts = append(hosts, *node)
		}
	}
	return hosts
}

// late lists the ended fills of which some readout or its former holder still holds events, and apart from them those that are lost.
func (od *Orders) late() (late []model.LateFill, lost []ids.Fill) {
	left := od.leftFills()
	numbers := slices.Concat(append(slices.Collect(maps.Values(od.Beats.leftovers)), left)...)
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		f := od.fills.Get(number)
		if od.fills.IsSkipped(number) || f != nil && f.Lost() {
			lost = append(lost, number)
			continue
		} else if f == nil || !f.Ended {
			continue
		}
		last := f.Runs[0]
		for last.Next != nil && !last.Next.Late {
			last = last.Next
		}
		l := model.LateFill{OpenFill: model.OpenFill{Fill: f.Fill, Schedule: f.FullSchedule()}, Blocks: last.Blocks().End, End: last.Span().End}
		if f.Last != nil {
			l.Blocks, l.End = f.Last.Block+1, f.Last.End
		}
		l.Released, l.AtBoundary, l.Outvoted = min(l.End, *cmp.Or(f.Released, &l.End)), f.EndsAtBoundary, f.Outvoted
		for i, m := range od.members.Readouts() {
			if m.Place.AfterFill >= number && !slices.Contains(l.Outvoted, i) {
				l.Outvoted = append(slices.Clone(l.Outvoted), i)
			}
		}
		l.CutShort, l.Unfed = f.CutShortNs > 0, f.Unfed.Within(ids.Range{End: l.Released})
		if l.EndNs = f.EndNs; l.EndNs == 0 && f.Front.NextID == l.Released {
			l.EndNs = f.Front.BeamNs
		}
		if slices.Contains(left, number) {
			l.Unbuilt = f.UnbuiltBlocks()
		}
		late = append(late, l)
	}
	return late, lost
}
