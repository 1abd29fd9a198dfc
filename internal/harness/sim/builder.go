package sim

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
)

// farmNode is a farm node's process.
type farmNode struct {
	*process
	writer  *storeclient.Writer
	stores  *storeclient.Client
	limits  *builder.Limits
	lost    []bool // by readout: it has no connection to it
	current *connection
	session *builder.Session
	works   []*work
	last    builder.LastSlice
	orders  *model.Orders

	// Stage one is sometimes slow or hung.
	workerFreeAt, hungUntil, slowUntil time.Duration
	slowCost                           time.Duration
}

// connection puts the node's builder.Session on a socket.
type connection struct {
	*farmNode
	at, next *machine // the one that it works for, and the one to try afterwards
	socket   *socket
	link     *builderLink // the other end, to which messages are addressed
	setup    *wire.Setup
}

func startFarm(p *process) {
	f := &farmNode{
		process: p, stores: p.storeClient(), lost: make([]bool, len(p.readouts)),
		limits: &builder.Limits{Timing: p.timing, SliceBytes: pick(p.world, 2, 5, 20) * fragmentBytes * len(p.readouts), MostBytes: p.bufferBytes / 2},
	}
	p.builder, f.writer = f, f.stores.NewWriter(p.sealAfter)
	startHost(p)
	f.workFor(p.readouts[p.node.Index%len(p.readouts)])
	f.heartbeat(0, func(orders *model.Orders) {
		f.orders = orders
		f.stores.SetDrained(orders.DrainedStores)
		p.host.obey(orders)
		f.current.passOn()
	})
	f.every(30*time.Millisecond, func() bool {
		f.session.Tick(f.now)
		f.current.checkRecalls()
		return true
	})
	f.every(time.Second, func() bool {
		f.troubleStageOne()
		return f.now < f.calmAt
	})
	f.startStageTwo()
}

// troubleStageOne now and then hangs stage one, or makes it too slow for the beam.
func (f *farmNode) troubleStageOne() {
	switch until := f.now + f.between(200*time.Millisecond, 5*time.Second); {
	case f.oneIn(25):
		f.hungUntil = until
		f.seen["hung stage one"]++
	case f.oneIn(8):
		f.slowDown(until)
	}
}

func (f *farmNode) slowDown(until time.Duration) {
	f.slowUntil, f.slowCost = max(f.slowUntil, until), time.Duration(pick(f.world, 1.5, 3, 10)*float64(len(f.farm))/f.rate*float64(time.Second))
}

// stageOneCost is the time to judge an event whose turn comes at begins. Most of it is the low-priority line's.
func (f *farmNode) stageOneCost(begins time.Duration, fill ids.Fill, id uint64, s parcel.Setting) time.Duration {
	cost := f.between(100*time.Microsecond, 2*time.Millisecond)
	if begins < f.slowUntil {
		cost = f.slowCost
	}
	if !examinesLow(fill, id, s) {
		cost /= 5
	}
	return cost
}

// summoned leaves the present dispatcher for another.
func (f *farmNode) summoned(to *machine) {
	f.current.socket.close()
	f.workFor(to)
}

func (f *farmNode) workFor(at *machine) {
	following := f.readouts[(at.node.Index+1)%len(f.readouts)]
	if at.node.Role == site.Farm {
		following = pick(f.world, f.readouts...)
	}
	c := &connection{farmNode: f, at: at, next: following}
	f.current = c
	c.socket = f.connect(at, func(far *socket) { far.owner.host.accept(far, c) })
	c.socket.onClosed = func() {
		f.session.Disconnect(f.now)
		f.after(f.between(f.timing.Gather, 100*time.Millisecond), func() {
			if f.current == c {
				f.workFor(c.next)
			}
		})
	}
	link := builder.Link{
		Able: c.able, BufferFill: f.bufferFill, Last: &f.last, Laggards: c.laggards,
		Close:     func() { c.next = following; c.socket.close() },
		Send:      func(r wire.Report) { c.socket.send(func() { c.link.report(c.garbled(r)) }) },
		Obstacles: c.obstacles,
		Hinder:    func(o wire.Obstacles) { c.socket.send(func() { c.link.hinder(o) }) },
		Ping:      func() { c.socket.send(func() { c.link.ping() }) },
		HandOver:  func(h wire.Handover) { c.socket.send(func() { c.link.takeOver(h) }) },
	}
	if f.session == nil {
		f.session = builder.NewSession(f.now, f.timing, link)
	} else {
		f.session.Connect(f.now, link)
	}
	c.passOn()
}

func (f *farmNode) bufferFill() float64 {
	fill := f.writer.Fill()
	if fill == 1 {
		f.seen["buffer full"]++
	}
	return fill
}

func (c *connection) able() bool {
	for readout, lost := range c.lost {
		if lost && c.setup != nil && !slices.Contains(c.setup.Skipped, readout) {
			return false
		}
	}
	return c.setup != nil && builder.MayTake(c.orders, c.node.Index, c.setup.Fill)
}

func (c *connection) obstacles() (o wire.Obstacles) {
	for readout, lost := range c.lost {
		if lost {
			o.Unreached = append(o.Unreached, readout)
		}
	}
	return o
}

// passOn gives the dispatcher this node's orders, in case its own are older.
func (c *connection) passOn() {
	if orders := c.orders; orders != nil {
		c.socket.send(func() { c.link.passOn(orders) })
	}
}

func (c *connection) adopt(setup *wire.Setup) {
	c.next, c.setup = c.at, setup
	if len(setup.Stores) > 0 {
		c.stores.SetStores(setup.Stores)
	}
	c.session.Heard(c.now)
	c.session.Follow(c.now, setup)
	var costs []wire.MenuCosts
	for _, m := range c.menus {
		costs = append(costs, levelCosts(m))
		for _, version := range slices.Sorted(maps.Keys(setup.Menus)) {
			if version != m.Version && conditions.Base(version) == m.Version {
				costs = append(costs, levelCosts(model.Menu{Version: version, Levels: m.Levels}))
			}
		}
	}
	c.session.Describe(c.now, costs)
}

// levelCosts halves the low-priority stream at each level, as examinesLow does.
func levelCosts(m model.Menu) wire.MenuCosts {
	costs := wire.MenuCosts{Menu: m.Version}
	for level := range m.Levels {
		costs.Levels = append(costs.Levels, wire.LevelCost{Examined: 1 / float64(int(1)<<level), Fetched: 0.6})
	}
	return costs
}

func (c *connection) obey(assign wire.Assign, cancel bool) {
	c.session.Heard(c.now)
	if !cancel {
		c.begin(assign)
	} else {
		c.session.Cancel(assign.Attempt)
	}
}

func (c *connection) forget(ended *work) {
	c.works = slices.DeleteFunc(c.works, func(w *work) bool { return w == ended })
}

// reconnect dials a readout until it answers.
func (f *farmNode) reconnect(readout int) {
	f.after(f.between(20*time.Millisecond, 300*time.Millisecond), func() {
		greet := func(_ *process, reply func(struct{})) { reply(struct{}{}) }
		call(f.process, f.readouts[readout], 1500*time.Millisecond, greet, func(_ struct{}, ok bool) {
			if f.lost[readout] = !ok; !ok {
				f.reconnect(readout)
			}
		})
	})
}
