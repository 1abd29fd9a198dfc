package sitemodel

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/farm/builder"
	"valmont.example/kestrel/internal/farm/fetch"
)

// farmNode is a farm node's process.
type farmNode struct {
	*process
	wire     *resource
	current  *connection // nil between two
	session  *builder.Session
	last     builder.LastSlice
	givenAt  time.Duration // when it last got a slice
	attempts []*attempt    // oldest first
	links    []source      // by port
	granted  int           // the grants under way
	order    fetch.Order   // of its grants
	judging  int           // the workers that are busy
	// grantedSlow counts the grants under way to slow readouts.
	grantedSlow int
	// laggardTurn is the port with which the next list of laggards begins.
	laggardTurn int
	// slowness multiplies the processor time of its work.
	slowness float64
}

func (w *world) startFarmNode(index int) {
	f := &farmNode{process: w.newProcess(w.farmNodes[index], w.Workers), order: fetch.NewOrder(w.Ports), slowness: 1 + w.Spread*float64(index)/float64(w.Builders)}
	f.wire = w.newResource(w.BuilderPort/f.slowness, 1)
	for _, p := range w.ports {
		f.links = append(f.links, source{farmNode: f, port: p, grants: stream{to: p.process}, pieces: stream{to: f.process}})
	}
	w.farm[index] = f
	f.startHost(nil)
	f.seekWork(w.upTo(50*time.Millisecond), w.readoutNodes[index%w.Readouts])
	f.every(builder.TickEvery, func() {
		if f.session != nil {
			f.session.Tick(f.now)
		}
	})
}

// kill ends the process, whose kernel then closes its connections.
func (f *farmNode) kill() {
	if f.current != nil {
		f.current.hangUp()
	}
	for _, a := range slices.Clone(f.attempts) {
		a.cancel()
	}
	f.dead = true
	for _, c := range f.host.callers {
		if c != nil {
			c.hangUp()
		}
	}
	for _, other := range f.farm {
		if c := other.current; c != nil && c.at == f.host {
			c.down.send(c.leave)
		}
	}
}

// work spends some of the builder's processor time.
func (f *farmNode) work(cost time.Duration, then func()) { f.compute(scaled(cost, f.slowness), then) }

func scaled(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
