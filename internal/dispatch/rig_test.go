package dispatch

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

const (
	s = time.Second

	rigEventBytes = 120_000
	rigBuffer     = 2 * s
	// wordDelay is how long the dispatcher's word takes to reach the readouts.
	wordDelay = 30 * ms
	// startShare is the part of the bytes that the protected lines start from.
	startShare = 0.12
)

// The tests hold the planner to these figures of docs/overload.md.
const (
	parkAllBelow, shedAbove, heldFill, lastParkBelow, parkStragglersBelow, mostShedAbove = 0.5, 0.60, 0.70, 0.78, 0.85, 0.91
	bufferBlocked                                                                        = model.WritersWaitAt

	heldBacklog, mostEnlarged               = 0.25, 3.5
	leastJudging, longestLull, parkedMemory = 150 * ms, 20 * s, 30 * s
)

var charmPrescales = []float64{1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 250, 1000}

// shape is what a rig is built of. Speeds are in multiples of the nominal beam of whole events, and sizes in seconds of it.
type shape struct {
	seed                         uint64
	nominal                      float64 // events a second
	readouts, machines, builders int
	levels                       int
	farm, spill                  float64
	// A readout reports every loadEvery, and the report is as old as that when it is replaced.
	loadEvery time.Duration
	// message is the part of a readout's time for a full slice that does not depend on its bytes.
	message float64
	// grants is the part of a builder's time for fetching a full slice that does not depend on its bytes.
	grants float64
	// protectedNeed is the share of the bytes that the protected lines fetch in the second step. No menu declares it.
	protectedNeed float64
	// lowLine is the bytes that the low-priority line needs of an event that it examines, in whole events.
	lowLine float64
	// judging is stage one's part of a builder's time, and protected is the protected lines' part of that, if it is not startShare.
	judging, protected float64
	// parkingCost is what parking an event unjudged takes a builder, in fetches of it, if that is not 2.
	parkingCost float64
	// earlyCost, unless it is 0, is what an event in two steps really takes a builder at any level, in whole events.
	earlyCost float64
	// trains is what trains of busy events add to stage one. One slice in eight has one.
	trains float64
	// hidden is the share of an attempt's wait for a readout that its builder takes for its own work, as it does behind a full window.
	hidden float64
	// asksForABoard is the share of the events whose algorithms ask for a given tracker board, if it is not 2%.
	asksForABoard float64
	// writeDelay is what a write takes beyond the usual, however idle the stores are.
	writeDelay time.Duration
	// fillIn is the share of the buffer that a second of beam takes at level 0.
	fillIn float64
	// sharedMachine means that the first machine runs a farm node too, from which a spill would take processor time.
	sharedMachine bool
}

// small is a site of one readout.
func small(builders, levels int, farm, spill float64) shape {
	return shape{nominal: 20_000, readouts: 1, machines: 1, builders: builders, levels: levels, farm: farm, spill: spill, loadEvery: 100 * ms, lowLine: 0.2, judging: 0.1}
}

// large is 480 readouts on 80 machines, and 140 builders. The last ten machines have the boards that the protected lines start from.
func large(seed uint64) shape {
	return shape{
		seed: seed, nominal: 200_000, readouts: 480, machines: 80, builders: 140, levels: len(charmPrescales), farm: 1.9, spill: 1,
		loadEvery: 480 * ms, message: 0.3, lowLine: 1 - startShare, judging: 0.1,
	}
}

func (sh shape) with(change func(*shape)) shape {
	change(&sh)
	return sh
}

// rig closes the loop round a dispatcher, in steps of a millisecond. It has a beam, readouts with memory
// and spill behind queueing ports, builders that run the product's session, and stores of limited speed and room.
type rig struct {
	*Dispatcher
	shape
	random *rand.Rand
	now    time.Duration

	// These may be changed at any time, as may shape.farm. disk is the spill's speed, and spillCost
	// is what spilling an event takes from a readout, against sending it: 0 if it is the readout's port that is slow.
	load, disk, spillCost, stores float64
	fill, fillOut                 float64
	ports                         []port
	nodes                         []*node

	last       builder.LastSlice // of any builder
	head       float64
	heads      []uint64 // by millisecond
	storesFree time.Duration
	readout    readoutMemory
	words      []ids.Set
	tally
}

// tally is what has happened so far, in seconds of the nominal beam.
type tally struct {
	// dropped is of the low-priority stream, and sent is what the first machine has sent.
	built, deadTime, early, unjudged, dropped, sent float64
	deadRanges                                      ids.Set
	peakFill                                        float64
	// early counts all that was built in several steps, and fetchedLast is the part of it for which slow readouts were fetched last.
	fetchedLast float64
	// worst is the oldest that an event has been in memory.
	worst time.Duration
	// atLevel has the events that were built at each level, counting whole events as level 0.
	atLevel [32]float64
	// deadBelowTop is the dead time that was named while the level was not the highest.
	deadBelowTop float64
}

// port is a readout machine, which serves grants in order.
type port struct {
	speed float64
	// An answer takes delay more, and none comes in the first stalled of each stallEvery.
	delay, stalled, stallEvery time.Duration
	freeAt                     time.Duration
	// paced means that its readouts are taking a backlog from feeders that can wait.
	paced bool
	// ring is how long its readouts' memories last, if a noisy board makes that less than rigBuffer.
	ring time.Duration
	// owed is the seconds of work that it has still to do, and busy is the share of the recent time in which it has worked.
	owed, busy float64
}

func newRig(sh shape) *rig {
	r := &rig{shape: sh, random: rand.New(rand.NewPCG(sh.seed, 1)), load: 1, disk: 100, spillCost: 0.5, stores: 1000}
	r.ports = slices.Repeat([]port{{speed: 100}}, sh.machines)
	var nodes []site.Node
	for i := range sh.readouts {
		nodes = append(nodes, site.Node{Role: site.Readout, Index: i, FirstBoard: i, Boards: 1, Host: fmt.Sprint("machine", i*sh.machines/sh.readouts)})
	}
	if sh.sharedMachine {
		nodes = append(nodes, site.Node{Role: site.Farm, Host: nodes[0].Host})
	}
	r.Dispatcher = New(Config{
		Timing: timing.For(sh.readouts, rigBuffer), Readouts: sh.readouts, EventBytes: rigEventBytes, Nodes: nodes,
		SpillBytes: int64(sh.spill * sh.nominal * rigEventBytes), BufferBytes: int64(sh.nominal * rigEventBytes / 30 / cmp.Or(sh.fillIn, 1e-6)),
	})
	for range sh.builders {
		r.addBuilder(1)
	}
	return r
}

// takeOver replaces the dispatcher with one that knows only what the readouts tell it.
func (r *rig) takeOver() {
	old, builders := r.Dispatcher, len(r.nodes)
	r.Dispatcher, r.nodes = New(old.config), nil
	r.Release(r.now, old.Released())
	for _, m := range old.beam.marks {
		r.Mark(m.at, m.nextID, old.beam.boundaries[r.Blocks():], false)
	}
	for range builders {
		r.addBuilder(1)
	}
}

func (r *rig) String() string {
	return fmt.Sprintf("built %.1f s, dead %.2f in %d ranges, early %.1f, dropped %.1f, unjudged %.1f, spilled %.1f, worst %v, overflow %v, fill %.2f (peak %.2f), %+v",
		r.built, r.deadTime, len(r.deadRanges), r.early, r.dropped, r.unjudged, r.readout.written/r.nominal, r.worst, r.readout.overflow, r.fill, r.peakFill, r.Ladder())
}

// lost is the dead time that is recorded or named.
func (r *rig) lost() float64 { return r.deadTime + float64(r.GivenUp().Len())/r.nominal }

// waiting is the beam that is neither built nor lost.
func (r *rig) waiting() float64 { return r.head/r.nominal - r.built - r.lost() }

func (r *rig) setPorts(speed float64) {
	for i := range r.ports {
		r.ports[i].speed = speed
	}
}

func (r *rig) idAt(at time.Duration) uint64 { return r.heads[max(at, 0)/ms] }

// measure runs the rig, and returns what happened in that time alone.
func (r *rig) measure(d time.Duration) tally {
	before := r.tally
	r.worst, r.atLevel = 0, [32]float64{}
	r.run(d)
	t := r.tally
	t.built, t.deadTime, t.early, t.dropped = t.built-before.built, t.deadTime-before.deadTime, t.early-before.early, t.dropped-before.dropped
	t.unjudged, t.sent, t.deadBelowTop = t.unjudged-before.unjudged, t.sent-before.sent, t.deadBelowTop-before.deadBelowTop
	r.worst = max(r.worst, before.worst)
	return t
}

func (r *rig) run(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += ms {
		var boundaries []uint64
		if r.heads = append(r.heads, uint64(r.head)); r.now%s == 0 {
			boundaries = []uint64{uint64(r.head)}
		}
		r.Mark(r.now, uint64(r.head), boundaries, false)
		r.head += r.load * r.nominal / 1000
		for _, n := range r.nodes {
			n.work()
		}
		r.fill = max(0, r.fill-r.fillOut/1000)
		r.peakFill = max(r.peakFill, r.fill)
		var orders []Order
		if r.now%TickEvery == 0 {
			if r.keep(); r.now%(100*ms) == 0 && r.HoldsSpill() { // in the dispatcher's calls
				r.readout.heldUntil = r.now + rigBuffer/8
			}
			lost := r.lost()
			if orders = r.Tick(r.now, nil); r.Ladder().Level < r.levels-1 {
				r.deadBelowTop += r.lost() - lost
			}
			if r.words = append(r.words, ids.Of(slices.Concat(r.Released(), r.GivenUp())...)); len(r.words) > int(wordDelay/TickEvery) {
				r.readout.gone, r.words = r.words[0], r.words[1:]
			}
		}
		for _, o := range r.Assign(r.now, orders) {
			if o.Setting.Early { // the slow readouts then matter only to the choice of a witness, which the rig leaves out
				o.Setting.FetchedLast = ""
			}
			n := r.nodes[slices.IndexFunc(r.nodes, func(n *node) bool { return n.record == o.To })]
			if n.obey(o); o.Cancel {
				n.takeBackGrants()
			}
		}
	}
}

// readoutMemory is the ring and the spill of every readout, which all hold the same events.
type readoutMemory struct {
	gone, spilled ids.Set
	// The spill is in 16 files, and one is deleted only when all of it is gone.
	files     []spillFile
	written   float64
	heldUntil time.Duration
	overflow  bool
	reports   []Load // by readout
}

type spillFile struct {
	ids.Range
	events float64
}

// keep spills what is due in one tick, and makes the readouts' reports.
func (r *rig) keep() {
	m, spillEvents := &r.readout, r.spill*r.nominal
	m.spilled = m.spilled.Minus(m.gone)
	m.files = slices.DeleteFunc(m.files, func(f spillFile) bool { return !m.spilled.Overlaps(f.Range) })
	used := 0.0
	for _, f := range m.files {
		used += f.events
	}
	inMemory := m.gone.Missing(ids.Range{End: r.idAt(r.now)}).Minus(m.spilled)
	room := min(spillEvents-used, r.disk*r.nominal*TickEvery.Seconds())
	for _, due := range inMemory.Within(ids.Range{End: r.idAt(r.now - timing.SpillAge(rigBuffer))}) {
		if due.End = due.First + min(due.Len(), uint64(max(room, 0))); due.Empty() || r.now < m.heldUntil {
			break
		}
		if len(m.files) == 0 || m.files[len(m.files)-1].events >= spillEvents/16 {
			m.files = append(m.files, spillFile{Range: due})
		}
		file, events := &m.files[len(m.files)-1], float64(due.Len())
		file.End, file.events, room, m.written = due.End, file.events+events, room-events, m.written+events
		m.spilled.Add(due)
		inMemory.Remove(due)
		for i := range r.ports {
			r.serve(&r.ports[i], r.spillCost*events)
		}
	}
	l := Load{Oldest: r.idAt(r.now), SpillFill: 1}
	if r.spill > 0 {
		l.SpillFill = min(1, used/spillEvents)
	}
	if len(inMemory) > 0 {
		l.Oldest = inMemory[0].First
		came, _ := slices.BinarySearch(r.heads, l.Oldest+1)
		l.Age = r.now - time.Duration(came-1)*ms
		l.MemoryFill = float64(r.idAt(r.now)-l.Oldest) / (max(r.load, 1) * r.nominal * rigBuffer.Seconds())
	}
	m.overflow, r.worst = m.overflow || l.MemoryFill > 1, max(r.worst, l.Age)
	for i := range r.ports {
		p := &r.ports[i]
		spent := min(p.owed, TickEvery.Seconds())
		p.owed, p.busy = p.owed-spent, p.busy+(spent/TickEvery.Seconds()-p.busy)/25
	}
	m.reports = append(m.reports, make([]Load, r.readouts-len(m.reports))...)
	for i := range m.reports {
		if (r.now+time.Duration(i)*TickEvery)%r.loadEvery == 0 {
			p := &r.ports[i*r.machines/r.readouts]
			if m.reports[i] = l; r.spillCost > 0 {
				m.reports[i].Processor = p.busy
			}
			if p.ring > 0 {
				m.reports[i].MemoryFill = min(1, l.MemoryFill*float64(rigBuffer)/float64(p.ring))
			}
			if p.paced {
				m.reports[i].MemoryFill = 0
			}
		}
		r.Load(r.now, i, m.reports[i])
	}
}

// takes is how long the port needs for so many seconds of the nominal beam.
func (p *port) takes(beam float64) time.Duration { return time.Duration(beam / p.speed * float64(s)) }

// serve queues work at a port, and returns when it is done. A long queue loses packets, which are sent again after a timeout.
func (r *rig) serve(p *port, events float64) time.Duration {
	if p.stallEvery > 0 && max(p.freeAt, r.now)%p.stallEvery < p.stalled {
		p.freeAt = max(p.freeAt, r.now)/p.stallEvery*p.stallEvery + p.stalled
	}
	takes := p.takes(events / r.nominal)
	p.freeAt, p.owed = max(p.freeAt, r.now)+takes, p.owed+takes.Seconds()
	if r.message > 0 && p.stallEvery == 0 && p.freeAt-r.now > 150*ms && r.random.IntN(50) == 0 {
		p.freeAt, p.owed = p.freeAt+takes, p.owed+takes.Seconds()
		return p.freeAt + p.delay + 200*ms
	}
	return p.freeAt + p.delay
}

// fetch sends a slice's grants to every machine.
func (n *node) fetch(j *job) {
	r := n.rig
	events, full := float64(j.Range.Len()), float64(rigSliceBytes/rigEventBytes)
	if r.readout.spilled.Overlaps(j.Range) { // reading the spill costs half as much again
		events *= 1.5
	}
	if j.HoldSpill {
		r.readout.heldUntil = r.now + rigBuffer/8
	}
	var sum, received time.Duration
	if n.port.speed > 0 {
		received = r.serve(&n.port, events*r.bytesOf(j.Assign))
	}
	for i := range r.ports {
		bytes := r.bytesOf(j.Assign)
		last := j.Setting.FetchedLast.Has(i * r.readouts / r.machines)
		switch {
		case last:
			bytes = r.lastShare(j.Assign)
		case !j.Setting.Early || r.machines == 1:
		case i >= r.machines*7/8:
			bytes = 1
		default:
			bytes = (bytes-startShare)/(1-startShare) + 0.017
		}
		cost := r.message*full + (1-r.message)*events*bytes
		if i == 0 {
			r.sent += cost / r.nominal
		}
		at := max(r.serve(&r.ports[i], cost), received)
		if received-r.now > 150*ms && r.random.IntN(len(r.ports)) == 0 { // the builder's port has lost a packet of this link
			at += 200 * ms
		}
		n.expect(latePiece{j, i, r.now, at, events * bytes, r.ports[i].takes(cost / r.nominal)})
		if j.Setting.Early || last { // the second step waits for a late answer again
			at += r.ports[i].delay + r.ports[i].stallEvery
		}
		if sum += at - r.now; at > j.arrives {
			j.arrives, j.Result.Slowest = at, i*r.readouts/r.machines+r.random.IntN(r.readouts/r.machines)
		}
	}
	waited := j.arrives - r.now
	j.Result.Waited = time.Duration((1 - r.hidden) * float64(waited-(sum-waited)/time.Duration(max(r.machines-1, 1))))
}

// lastShare is the share of a slice's events that need the boards which are fetched last. As with the reference menu, 3.4% of
// the events pass stage one, and 2% ask for any one board.
func (r *rig) lastShare(a wire.Assign) float64 {
	return 1 - (1-0.034)*math.Pow(1-cmp.Or(r.asksForABoard, 0.02), float64(a.Setting.FetchedLast.Len()))
}

// bytesOf is the share of a slice's bytes that are fetched.
func (r *rig) bytesOf(a wire.Assign) float64 {
	if !a.Setting.Early || a.ParkAfter == ms {
		return 1
	}
	return startShare + r.protectedNeed + r.lowLine/charmPrescales[a.Setting.Level]
}

// write queues a parcel at the stores. A fifth of what is parked is protected, and parking unjudged takes 30 times the room.
func (r *rig) write(j *job) (durable time.Duration) {
	events, unjudged := float64(j.Range.Len()), float64(j.Result.Unjudged)
	parked := (events-unjudged)*(0.2+0.8/charmPrescales[j.Setting.Level]) + 30*unjudged
	if j.Dead {
		parked = 0
	}
	j.Result.ParkedBytes, r.fill = int(parked*rigEventBytes/30), r.fill+parked*r.fillIn/r.nominal
	j.Result.ProtectedBytes = min(int(0.2*events*rigEventBytes/30), j.Result.ParkedBytes)
	r.storesFree = max(r.storesFree, r.now) + time.Duration(parked/r.stores/r.nominal*float64(s))
	return r.storesFree + 5*ms + r.writeDelay
}

// count takes a parcel that is durable.
func (r *rig) count(j *job) {
	seconds := float64(r.released.Missing(j.Range).Len()) / r.nominal
	if j.Dead {
		r.deadTime += seconds
		r.deadRanges.Add(j.Range)
		return
	}
	r.built, r.dropped = r.built+seconds, r.dropped+seconds*(1-1/charmPrescales[j.Setting.Level])
	r.atLevel[j.Setting.Level] += seconds
	if r.unjudged += float64(j.Result.Unjudged) / r.nominal; j.Setting.AllowsPartly() {
		r.early += seconds
	}
	if !j.Setting.FetchedLast.Empty() {
		r.fetchedLast += seconds
	}
}
