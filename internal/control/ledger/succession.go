package ledger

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
)

// heartbeats is what the orders take from the nodes' heartbeats. It is not stored.
type heartbeats struct {
	// farm has the last heartbeat of each farm node, by index. first is the first heartbeat that this leader got from
	// any of them.
	farm  map[int]farmBeat
	first farmBeat
	count int
	// busyMachines holds the machines that run a readout or a control member.
	busyMachines map[string]bool
	// leftovers has, by readout, the ended fills that it holds.
	leftovers map[int][]ids.Fill
	// fillsEnded has, by readout, the last of the fills whose end it knows of.
	fillsEnded map[int]ids.Fill
	awaited    map[int]ids.Fill // as in each readout's last heartbeat
	fed        map[int]ids.Fill // likewise; see Heartbeat.FedFill
}

// farmBeat is when a heartbeat came, and how many had come from the whole farm by then.
type farmBeat struct {
	at    time.Time
	count int
}

// Heard records a heartbeat from a node that has joined. It may change the orders.
func (od *orders) Heard(beat *nodeapi.Heartbeat, now time.Time) {
	od.now = now
	for _, number := range beat.Leftovers {
		if f := od.fills.get(number); f != nil && number != beat.Awaited {
			f.heldAt = now
		}
	}
	if beat.Node.Role == site.Readout && od.commits.Current() {
		if od.beats.fillsEnded == nil {
			od.beats.fillsEnded = map[int]ids.Fill{}
		}
		if od.beats.awaited == nil {
			od.beats.awaited, od.beats.fed = map[int]ids.Fill{}, map[int]ids.Fill{}
		}
		od.beats.fed[beat.Node.Index] = beat.FedFill
		od.beats.fillsEnded[beat.Node.Index], od.beats.awaited[beat.Node.Index] = beat.FillsEnded, beat.Awaited
		od.supersede(beat.HeldVersion)
	}
	switch hb, index := &od.beats, beat.Node.Index; {
	case !od.commits.Current():
	case beat.Node.Role == site.Farm && od.considerHost(index):
		od.revise()
	case beat.Node.Role == site.Readout && !slices.Equal(hb.leftovers[index], beat.Leftovers):
		if hb.leftovers == nil {
			hb.leftovers = map[int][]ids.Fill{}
		}
		hb.leftovers[index] = beat.Leftovers
		od.revise()
	}
}

// considerHost makes a farm node whose heartbeat has just come a host of the dispatcher, if there is a vacancy or the
// node is fitter than one of the hosts. An equally fit node never replaces a host, since every handover raises
// residence. The new host is second in line, unless it is the only one that the site file names.
func (od *orders) considerHost(index int) (changed bool) {
	hb := &od.beats
	if hb.count++; hb.farm == nil {
		hb.farm, hb.first, hb.busyMachines = map[int]farmBeat{}, farmBeat{od.now, hb.count}, map[string]bool{}
		for _, m := range od.members.byName {
			hb.busyMachines[m.Node.Host] = hb.busyMachines[m.Node.Host] || m.Node.Role == site.Readout || m.Node.Role == site.Control
		}
	}
	hb.farm[index] = farmBeat{od.now, hb.count}
	candidate, hosts := od.members.workingFarmNode(index), od.hosts()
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
	od.head.Hosts = nil
	for _, host := range best {
		od.head.Hosts = append(od.head.Hosts, host.Index)
	}
	od.saveHead()
	return true
}

// fitness scores a pair of hosts, most important criterion first. Both should be running, and both should be named in
// the site file. They should be in different racks and on different machines. Neither should share a machine with a
// readout or a control node, which are short of processor time.
func (od *orders) fitness(pair []site.Node) []int {
	count := func(conditions ...bool) int {
		return len(slices.DeleteFunc(conditions, func(met bool) bool { return !met }))
	}
	a, b := pair[0], pair[1]
	return []int{
		count(!od.lost(a), !od.lost(b)), count(a.Dispatcher, b.Dispatcher), count(a.Rack != b.Rack), count(a.Host != b.Host),
		count(!od.beats.busyMachines[a.Host], !od.beats.busyMachines[b.Host]),
	}
}

func (od *orders) lost(host site.Node) bool {
	last := cmp.Or(od.beats.farm[host.Index], od.beats.first)
	return od.now.Sub(last.at) > hostLostAfter && od.beats.count-last.count > hostLostRounds*len(od.beats.farm)
}

// hosts is the farm nodes that host the dispatcher, in their order of succession. One that is retired or drained is left out.
func (od *orders) hosts() (hosts []site.Node) {
	for _, index := range od.head.Hosts {
		if node := od.members.workingFarmNode(index); node != nil {
			hosts = append(hosts, *node)
		}
	}
	return hosts
}

func (ms *members) workingFarmNode(index int) *site.Node {
	if m := ms.byName[site.Node{Role: site.Farm, Index: index}.Name()]; m != nil && ms.getsWork(m) {
		return &m.Node
	}
	return nil
}

// succession is the order in which the present readouts take over as dispatcher. Those that the site file names come first.
// The racks then take turns, so that the loss of one leaves a readout near the front. Those whose boards are all masked
// may well be switched off, and go last.
func (ms *members) succession() []int {
	line, turn, inRack := ms.indexes(site.Readout, true), map[int]int{}, map[int]int{}
	for _, i := range line {
		if node := ms.byName[site.Node{Role: site.Readout, Index: i}.Name()].Node; model.AllMasked(node, ms.head.Masked) {
			turn[i] = len(line) + 1
		} else if !node.Dispatcher {
			inRack[node.Rack]++
			turn[i] = inRack[node.Rack]
		}
	}
	slices.SortStableFunc(line, func(a, b int) int { return cmp.Compare(turn[a], turn[b]) })
	return line
}

// late lists the ended fills of which some readout still holds events, and apart from them those that are lost.
func (od *orders) late() (late []model.LateFill, lost []ids.Fill) {
	numbers := slices.Concat(slices.Collect(maps.Values(od.beats.leftovers))...)
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		f := od.fills.get(number)
		if od.fills.isSkipped(number) || f != nil && f.lost() {
			lost = append(lost, number)
			continue
		} else if f == nil || !f.Ended {
			continue
		}
		last := f.runs[0]
		for last.next != nil && !last.next.Late {
			last = last.next
		}
		l := model.LateFill{OpenFill: model.OpenFill{Fill: f.Fill, Schedule: f.schedule()}, Blocks: last.blocks().End, End: last.span().End}
		if f.Last != nil {
			l.Blocks, l.End = f.Last.Block+1, f.Last.End
		}
		l.Released, l.AtBoundary, l.Outvoted = min(l.End, *cmp.Or(f.Released, &l.End)), f.EndsAtBoundary, f.Outvoted
		l.CutShort, l.Unfed = f.CutShortNs > 0, f.Unfed.Within(ids.Range{End: l.Released})
		if l.EndNs = f.EndNs; l.EndNs == 0 && f.front.NextID == l.Released {
			l.EndNs = f.front.BeamNs
		}
		late = append(late, l)
	}
	return late, lost
}
