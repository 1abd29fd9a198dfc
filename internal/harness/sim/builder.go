package sim

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/store/storeclient"
)

// farmNode is a farm node's process.
type farmNode struct {
	*process
	writer  *storeclient.Writer
	stores  *storeclient.Client
	limits  *builder.Limits
	lost    []bool // by readout: it has no connection to it
	current *connection
	orders  *api.Orders

	// Stage one is sometimes slow or hung.
	workerFreeAt, hungUntil, slowUntil time.Duration
	slowCost                           time.Duration
}

// connection puts the product's builder.Session on a socket.
type connection struct {
	*farmNode
	readout, next int // the one that it works for, and the one to try afterwards
	socket        *socket
	link          *builderLink // the other end, to which messages are addressed
	session       *builder.Session
	setup         *wire.Setup
	works         []*work
}

func startFarm(p *process) {
	f := &farmNode{
		process: p, stores: p.storeClient(), lost: make([]bool, len(p.readouts)),
		limits: &builder.Limits{Timing: p.timing, SliceBytes: pick(p.world, 2, 5, 20) * fragmentBytes * len(p.readouts), MostBytes: p.bufferBytes / 2},
	}
	p.builder, f.writer = f, f.stores.NewWriter(p.sealAfter)
	f.workFor(0)
	f.heartbeat(0, func(orders *api.Orders) { f.orders = orders })
	f.every(30*time.Millisecond, func() bool {
		f.current.session.Tick(f.now)
		return true
	})
	f.every(time.Second, func() bool {
		f.troubleStageOne()
		return f.now < f.calmAt
	})
	f.startRunner(false)
	f.startRunner(true)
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
func (f *farmNode) stageOneCost(begins time.Duration, run uint32, id uint64, s parcel.Setting) time.Duration {
	cost := f.between(100*time.Microsecond, 2*time.Millisecond)
	if begins < f.slowUntil {
		cost = f.slowCost
	}
	if !examinesLow(run, id, s) {
		cost /= 5
	}
	return cost
}

func (f *farmNode) workFor(readout int) {
	c := &connection{farmNode: f, readout: readout, next: (readout + 1) % len(f.readouts)}
	f.current = c
	c.socket = f.connect(f.readouts[readout], func(far *socket) { far.owner.readout.accept(far, c) })
	c.socket.onClosed = func() { f.after(f.between(f.timing.Gather, 100*time.Millisecond), func() { f.workFor(c.next) }) }
	c.session = builder.NewSession(f.now, f.timing, builder.Link{
		Able: c.able, BufferFill: f.bufferFill,
		Close:     func() { c.next = (readout + 1) % len(f.readouts); c.socket.close() },
		Send:      func(r wire.Report) { c.socket.send(func() { c.link.report(r) }) },
		Obstacles: c.obstacles,
		Hinder:    func(o wire.Obstacles) { c.socket.send(func() { c.link.hinder(o) }) },
		Ping:      func() { c.socket.send(func() { c.socket.peer.send(func() { c.session.Heard(c.now) }) }) },
	})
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
	return c.setup != nil && builder.MayTake(c.orders, c.node.Index, c.setup.Run)
}

func (c *connection) obstacles() (o wire.Obstacles) {
	for readout, lost := range c.lost {
		if lost {
			o.Unreached = append(o.Unreached, readout)
		}
	}
	return o
}

func (l *builderLink) hinder(o wire.Obstacles) { l.readout.duty.Hinder(l.builder, o) }

func (c *connection) adopt(setup *wire.Setup) {
	c.next, c.setup = c.readout, setup
	if len(setup.Stores) > 0 {
		c.stores.SetStores(setup.Stores)
	}
	c.session.Heard(c.now)
	c.session.Report(c.now)
}

func (c *connection) obey(assign wire.Assign, cancel bool) {
	c.session.Heard(c.now)
	if !cancel {
		c.begin(assign)
	} else if i := slices.IndexFunc(c.works, func(w *work) bool { return w.Assign.Attempt == assign.Attempt }); i >= 0 {
		c.works[i].cancel()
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
