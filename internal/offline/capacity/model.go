package capacity

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"valmont.example/kestrel/internal/dispatch/planner"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/storeclient/placement"
)

// cost is a role's CPU time, apart from judging.
type cost struct{ perGB, perMessage, perNodeS float64 }

// These are fitted to fills on 129 and 500 one-core machines. A readout's includes the generator.
var (
	readoutCost = cost{perGB: 0.53, perMessage: 190e-6, perNodeS: 0.016}
	farmCost    = cost{perGB: 0.75, perMessage: 46e-6}
	storeCost   = cost{perGB: 0.66, perNodeS: 0.09}
)

func (c cost) cores(bytesPerS, messagesPerS, nodes float64) float64 {
	return c.perGB*bytesPerS/1e9 + c.perMessage*messagesPerS + c.perNodeS*nodes
}

const (
	// testedSlicesPerS and testedSegments are as far as the benchmarks take the dispatcher and the ledger.
	testedSlicesPerS = 62_000
	testedSegments   = 1_700_000
	// packedBytesPerS is about what one readout packs in the quarter of its time that it gives to that.
	packedBytesPerS = 0.6e9
	// repairShare is the share of each disk's speed that a plan leaves for repair after a rack's loss, within its
	// load. The rest of model.RepairShare comes from the slack above the load.
	repairShare = 0.1
	// scoutingBytes is the mean size of a summary of the reference menu, as `menu try` measures it.
	scoutingBytes = 400
	// mostNodes ends the search for a number of farm nodes or stores.
	mostNodes = 50_000
	// bytesPerGbit converts a link's speed.
	bytesPerGbit = 1e9 / 8
)

// sizing is the flows that follow from the needs, each for one second of beam.
type sizing struct {
	Needs
	rate, bytes, parkedBytes, keptBytes float64
	stage1S, stage2S                    float64 // for the mean event
	keepUp                              float64 // the share of the parked events that stage two judges under beam
}

func newModel(n Needs) sizing {
	sc := n.Scenario
	n.DisksPerMachine = cmp.Or(n.DisksPerMachine, sc.Cluster.Disks, 1)
	n.Given = n.Given || n.OneMachineCores > 0
	m := sizing{Needs: n, rate: sc.PeakRate(), keepUp: 1 - n.Lag.Seconds()/n.Fill.Seconds()}
	m.bytes = m.rate * float64(sc.Detector.EventBytes)
	if m.BoardBytes = slices.Clone(n.BoardBytes); m.BoardBytes == nil {
		m.BoardBytes = sc.BoardBytes()
	} else {
		scale := float64(sc.Detector.EventBytes) / sum(m.BoardBytes)
		for board := range m.BoardBytes {
			m.BoardBytes[board] *= scale
		}
	}
	if !sc.Menu.None {
		m.parkedBytes = m.bytes * sc.Menu.Stage1Pass
		m.stage1S = max(n.Stage1, sc.Cost.Stage1).Seconds() * (1 + sc.Busy.Fraction*(sc.Busy.Factor-1))
		m.stage2S = max(n.Stage2, sc.Cost.Stage2).Seconds() * sc.Menu.Stage1Pass
		if m.keptBytes = m.bytes * sc.Menu.Saved; sc.Menu.Summaries {
			m.keptBytes += m.rate * sc.Menu.Stage1Pass * scoutingBytes
		}
	}
	if n.KeptBytes != nil {
		m.keptBytes = m.rate * *n.KeptBytes
	}
	return m
}

// Make plans a site. A plan that falls short is not an error, and has Warnings.
func Make(n Needs) (Plan, error) {
	if err := n.check(); err != nil {
		return Plan{}, err
	}
	m, nodes := newModel(n), n.Scenario.Cluster
	nodes.Store *= max(nodes.Disks, 1) // each disk is a store
	if !m.Given {
		nodes = m.chooseNodes()
	}
	p := Plan{
		Rate: m.rate, KeptBytesPerS: m.keptBytes, SliceEvents: m.sliceEvents(nodes.Readout), Basis: n.Basis, Warnings: []string{},
		Readout: m.readouts(nodes.Readout), Farm: m.farm(nodes.Readout, nodes.Farm), Store: m.stores(nodes.Store),
		StoreRackLost: m.storesRackLost(nodes.Store), PiecesPerS: m.piecesPerS(nodes.Readout),
	}
	if m.OneMachineCores > 0 {
		p.OneMachine = new(m.oneMachine(nodes.Readout))
	}
	p.CeilingRate, p.Bottleneck = m.ceiling(nodes)
	p.SliceBytes, p.SlicesPerS = float64(p.SliceEvents)*m.bytes/m.rate, m.rate/float64(p.SliceEvents)
	m.addOutage(&p)
	m.addFarmLoss(&p)
	m.addBacklog(&p)
	m.addRepair(&p)
	m.warn(&p)
	return p, nil
}

// ceiling searches for the lowest rate that exhausts some resource. It cannot simply scale the loads at the planned
// rate, because an idle node has a cost too, and the slices of a slow beam leave before they are full.
func (m sizing) ceiling(nodes scenario.Cluster) (rate float64, first Bottleneck) {
	const mostRate = 1e12
	scarcest := func(rate int) demand {
		at, factor := m, float64(rate)/m.rate
		at.rate, at.bytes, at.parkedBytes = float64(rate), m.bytes*factor, m.parkedBytes*factor
		all := demands(at.readouts(nodes.Readout), at.farm(nodes.Readout, nodes.Farm), at.stores(nodes.Store))
		if m.OneMachineCores > 0 {
			all = oneMachineDemands(at.oneMachine(nodes.Readout))
		}
		return slices.MaxFunc(all, func(a, b demand) int { return cmp.Compare(a.share, b.share) })
	}
	most := sort.Search(mostRate, func(rate int) bool { return scarcest(rate+1).share > 1 })
	return float64(most), scarcest(most + 1).Bottleneck
}

// chooseNodes finds the fewest nodes that stay within the load. The stores do so with a rack lost.
func (m sizing) chooseNodes() scenario.Cluster {
	fewest := func(most int, role func(int) Role) int {
		return 1 + sort.Search(most-1, func(i int) bool { return role(i+1).busiest() <= m.Load })
	}
	c := m.Scenario.Cluster
	c.Readout = fewest(m.Scenario.Detector.Boards, m.readouts)
	c.Farm = max(2, fewest(mostNodes, func(nodes int) Role { return m.farm(c.Readout, nodes) }))
	c.Store = c.Racks * fewest(mostNodes/c.Racks, func(each int) Role { return m.storesRackLost(each * c.Racks) })
	return c
}

// sliceEvents is where the dispatcher cuts: by size, by the builder's time, by stage one's time, or by age.
func (m sizing) sliceEvents(readouts int) uint64 {
	cores, seconds := float64(m.Farm.Cores), timing.For(readouts, m.Scenario.ReadoutBuffer).SliceTime().Seconds()
	byCores := (seconds*cores - farmCost.cores(0, float64(readouts), 0)) / (farmCost.cores(1, 0, 0) + m.stage1S*m.rate/m.bytes)
	inTime := int(min(byCores, seconds*m.Farm.LinkGbitS*bytesPerGbit))
	sliceBytes := min(timing.SliceBytes(readouts), timing.BuilderSliceBytes(m.Farm.Cores), max(inTime, timing.ModestSliceBytes))
	full := planner.SliceEvents(sliceBytes, m.bytes/m.rate, m.stage1S*1e9/float64(m.Farm.Cores))
	gathered := m.rate * timing.For(readouts, m.Scenario.ReadoutBuffer).Gather.Seconds()
	return min(full, uint64(math.Ceil(gathered)))
}

// readoutBytes returns each readout's bytes a second. It shares the boards out as a site does.
func (m sizing) readoutBytes(readouts int) (bytes []float64) {
	nodes, next := make([]site.Node, readouts), 0
	if m.Given && m.Cabling != nil {
		for i, boards := range m.Cabling {
			nodes[i].FirstBoard, nodes[i].Boards, next = next, boards, next+boards
		}
	} else {
		sitefile.AssignBoards(nodes, m.BoardBytes)
	}
	for _, n := range nodes {
		bytes = append(bytes, sum(m.BoardBytes[n.FirstBoard:][:n.Boards])*m.rate)
	}
	return bytes
}

// piecesOf returns the pieces a second of a readout that has the given bytes a second. A builder asks for a readout's
// part of a slice in several pieces if the part is larger than any piece.
func (m sizing) piecesOf(bytesPerS float64, readouts int) float64 {
	slicesPerS := m.rate / float64(m.sliceEvents(readouts))
	sentBytesPerS := bytesPerS - m.PackingSaves*min(bytesPerS, packedBytesPerS)
	return slicesPerS * math.Ceil(sentBytesPerS/slicesPerS/fetch.MostPieceBytes)
}

// piecesPerS counts the pieces of all readouts together.
func (m sizing) piecesPerS(readouts int) (pieces float64) {
	for _, bytesPerS := range m.readoutBytes(readouts) {
		pieces += m.piecesOf(bytesPerS, readouts)
	}
	return pieces
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// carried is the fragments' bytes a second that fill links of this speed in all, when so many readouts pack them.
func (m sizing) carried(gbitS float64, readouts int) float64 {
	link := gbitS * bytesPerGbit
	return min(link/(1-m.PackingSaves), link+m.PackingSaves*packedBytesPerS*float64(readouts))
}

func (m sizing) readouts(nodes int) Role {
	bytes := slices.Max(m.readoutBytes(nodes))
	return Role{
		Nodes: nodes, Cores: readoutCost.cores(m.bytes, m.piecesPerS(nodes), float64(nodes)),
		CPUShare:  readoutCost.cores(bytes, m.piecesOf(bytes, nodes), 1) / float64(m.Readout.Cores),
		LinkShare: bytes / m.carried(m.Readout.LinkGbitS, 1),
	}
}

func (m sizing) farm(readouts, nodes int) Role {
	cores := farmCost.cores(m.bytes, m.piecesPerS(readouts), float64(nodes)) + m.rate*(m.stage1S+m.keepUp*m.stage2S)
	links := float64(nodes) * m.Farm.LinkGbitS
	return Role{
		Nodes: nodes, Cores: cores, CPUShare: cores / float64(nodes*m.Farm.Cores),
		LinkShare: max((m.bytes+m.keepUp*m.parkedBytes)/m.carried(links, readouts), 2*m.parkedBytes/(links*bytesPerGbit)),
	}
}

// stores counts two writes and one read of each parked byte. Stage two's reads come from the disk, since a backlog is
// far larger than a store's memory. The disks are sized to let stage two keep pace, so only the farm sets the lag.
func (m sizing) stores(nodes int) Role {
	read := m.parkedBytes / float64(nodes)
	written, sharing := 2*read, float64(m.DisksPerMachine)
	cores := storeCost.cores(written, 0, 1) // the fitted cost of a written byte includes reading it
	return Role{
		Nodes: nodes, Cores: cores * float64(nodes), CPUShare: sharing * cores / float64(m.Store.Cores),
		LinkShare: sharing * written / (m.Store.LinkGbitS * bytesPerGbit), DiskShare: (written + read) / (m.Store.DiskMBS * 1e6),
	}
}

// storesRackLost is the load on the stores that outlive the largest rack, with a share of each disk set aside for
// repair. A site of two racks cannot write at all without both, so its stores are given as they are.
func (m sizing) storesRackLost(nodes int) Role {
	racks := min(m.Scenario.Cluster.Racks, nodes)
	if racks <= 2 {
		return m.stores(nodes)
	}
	left := m.stores(nodes - (nodes+racks-1)/racks)
	left.DiskShare += min(repairShare, m.Load/2)
	return left
}

// addOutage follows the busiest readout. Its memory overflows once the spill is
// full, or sooner if its disk is slower than its boards.
func (m sizing) addOutage(p *Plan) {
	sc, bytes, disk := m.Scenario, slices.Max(m.readoutBytes(p.Readout.Nodes)), m.Readout.DiskMBS*1e6
	memoryS := sc.ReadoutBuffer.Seconds()
	p.ReadoutMemoryBytes = bytes * site.RingLasts(sc.ReadoutBuffer).Seconds()
	p.SpillAfterS = timing.For(p.Readout.Nodes, sc.ReadoutBuffer).Live.Seconds()
	p.OutageS = memoryS + float64(sc.SpillBytes)/bytes
	if disk < bytes {
		p.OutageS = min(p.OutageS, p.SpillAfterS+(memoryS-p.SpillAfterS)*bytes/(bytes-disk))
	}
}

// The reference menu's protected lines start from startBytes of an event, and take protectedWork of stage one.
const startBytes, protectedWork = 0.12, 0.5

// addFarmLoss compares the farm with what the beam needs of it, without stage two. In two steps, the events
// that protected lines keep are fetched whole and judged again, and each readout is asked up to twice.
func (m sizing) addFarmLoss(p *Plan) {
	m.keepUp = 0
	nodes := float64(p.Farm.Nodes)
	spare := func(nodesNeeded float64) float64 { return max(0, 1-math.Ceil(nodesNeeded)/nodes) }
	p.FarmSpare = spare(nodes * m.farm(p.Readout.Nodes, p.Farm.Nodes).busiest())
	if p.FarmMayLose = p.FarmSpare; m.Scenario.Menu.None {
		return
	}
	kept := m.Scenario.Menu.Stage1Pass * (1 - m.Scenario.Menu.LowPriority)
	fetched := min(1, startBytes+kept)
	messages := max((1+startBytes)*p.SlicesPerS*float64(p.Readout.Nodes), fetched*p.PiecesPerS)
	bytes := m.bytes * fetched
	cores := farmCost.cores(bytes, messages, 0) + m.rate*m.stage1S*(protectedWork+kept)
	link := max(bytes, 2*kept*m.bytes) / (m.Farm.LinkGbitS * bytesPerGbit)
	p.FarmMayLose = max(p.FarmSpare, spare(max(cores/float64(m.Farm.Cores), link)))
}

// onDisk is the room that a backlog takes in a buffer. Its first part is not packed.
func (m sizing) onDisk(backlogBytes, bufferBytes float64) float64 {
	return backlogBytes - m.PackingSaves*max(backlogBytes-placement.PackFromFill*bufferBytes, 0)
}

// addBacklog sizes the buffer so that the lag, and the segments on their way in and out, shed nothing.
func (m sizing) addBacklog(p *Plan) {
	sealAfter := timing.SealAfter(p.Farm.Nodes)
	sealS, lagS := sealAfter.Seconds(), m.Lag.Seconds()
	p.BufferBytesPerS = 2 * m.parkedBytes
	p.SegmentsPerS = max(float64(p.Farm.Nodes)/sealS, m.parkedBytes/float64(placement.SegmentBytes(sealAfter)))
	p.WaitingSegments = p.SegmentsPerS * lagS
	reserveBytes := p.BufferBytesPerS * (1 - m.Scenario.Menu.LowPriority) * m.Scenario.WithDefaults().ProtectedReserve.Seconds()
	backlogBytes := p.BufferBytesPerS * (lagS + 3*sealS)
	all := planner.BufferToHold(backlogBytes, reserveBytes)
	for range 3 { // what is packed depends a little on the buffer's size, so this closes in on the least size from above
		all = planner.BufferToHold(m.onDisk(backlogBytes, all), reserveBytes)
	}
	p.BufferBytes = all / float64(p.Store.Nodes)
	if m.Given {
		p.BufferBytes = float64(m.Scenario.BufferBytes)
	}
	if m.parkedBytes == 0 {
		return
	}
	secondsTo := func(fill float64) float64 {
		unpacked := placement.PackFromFill + (fill-placement.PackFromFill)/(1-m.PackingSaves)
		return unpacked * p.BufferBytes * float64(p.Store.Nodes) / p.BufferBytesPerS
	}
	p.PrescalesAt = planner.PrescalesBeginAt(p.BufferBytes*float64(p.Store.Nodes), reserveBytes)
	p.ShedAfterS, p.FullAfterS = secondsTo(p.PrescalesAt), secondsTo(1)
	judging := m.rate * m.stage2S / float64(p.Farm.Nodes*m.Farm.Cores)
	reading := m.parkedBytes / float64(p.Farm.Nodes) / (m.Farm.LinkGbitS * bytesPerGbit)
	serving := max(p.Store.CPUShare/2, p.Store.LinkShare/2, p.Store.DiskShare/3) // the reads, without the beam's two writes
	p.DrainS = lagS * max(judging, reading, serving)
}

func (m sizing) warn(p *Plan) {
	warn := func(short bool, format string, args ...any) {
		if short {
			p.Warnings = append(p.Warnings, fmt.Sprintf(format, args...))
		}
	}
	overloaded := func(all []demand) {
		for _, d := range all {
			warn(d.share > m.Load, "%s needs %.0f%% of its %s", busiest[d.Resource], 100*d.share, d.Part)
		}
	}
	if p.OneMachine != nil {
		overloaded(oneMachineDemands(*p.OneMachine))
		return
	}
	overloaded(demands(p.Readout, p.Farm, p.Store))
	for _, d := range demands(Role{}, Role{}, p.StoreRackLost) {
		warn(d.share > m.Load, "with a rack lost, each store needs %.0f%% of its %s", 100*d.share, d.Part)
	}
	warn(m.parkedBytes > 0 && p.ShedAfterS < m.Lag.Seconds(), "prescales rise before stage two is %v behind", m.Lag)
	warn(p.ReadoutMemoryBytes/site.RingLasts(m.Scenario.ReadoutBuffer).Seconds() > m.Readout.DiskMBS*1e6, "the busiest readout's disk is slower than its boards, so spill adds little")
	warn(p.Repair.ScrubShare > model.ScrubShare, "the scrub needs %.0f%% of each disk to go round in scrub_period, and only %.0f%% is reserved for it", 100*p.Repair.ScrubShare, 100*model.ScrubShare)
	warn(p.SlicesPerS > testedSlicesPerS, "the dispatcher is tested to %d slices a second; farm nodes with four cores or more take larger slices", testedSlicesPerS)
	warn(p.WaitingSegments > 1.1*testedSegments, "the ledger is tested to %d waiting segments", testedSegments)
}
