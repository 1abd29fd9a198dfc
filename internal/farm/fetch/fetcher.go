// Package fetch builds slices: it grants each readout its turn to send, keeps
// the bytes under way within what this node's switch port can hold, and verifies
// every fragment as it lands.
//
// Invariant: a fragment gets an offset only after its checksum, run and ID have been verified. Bad bytes count as a
// flaw only once the readout's hash shows that they were not damaged on the way.
package fetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// stallTimeout is how long a readout may owe an answer, and send next to nothing, before its connection is made anew.
	// It is long, since dropping the links to a readout that is merely overloaded wastes all that it has sent.
	stallTimeout = 3 * time.Second
	// leastPackets is how many full packets a link must carry within stallTimeout to count as working.
	leastPackets = 3
	// indexEntryBytes is what a piece spends on each event besides its record.
	indexEntryBytes = 4
)

// Fetcher has a connection to every readout. It is safe for concurrent use.
type Fetcher struct {
	env     node.Env
	sources []*source
	dialing chan struct{} // bounds the handshakes under way
	start   time.Time     // of the window's clock

	// standstill is left out of all waits for readouts. timing keeps it read while there are any.
	standstill pace.Standstill
	timing     pace.Chore

	builders   int // in the site file
	machines   int // that its readouts are on
	firstLinks firstLinks

	windowBytes             *telemetry.Gauge
	pieces, lossy, received *telemetry.Counter

	mu      sync.Mutex
	window  window
	port    portLoad
	jobs    []*Job  // oldest first
	reads   []*read // of stage two, waiting for room
	reading int     // bytes of the window that reads hold
	order   Order
	// slowBytes is the part of the window that the grants to slow readouts hold.
	slowBytes int
	// laggardTurn is the readout with which the next call of Laggards begins.
	laggardTurn int
}

// New makes a fetcher, which connects once Run is called.
func New(env node.Env) *Fetcher {
	f := &Fetcher{
		env: env, dialing: make(chan struct{}, mostHandshakes), start: time.Now(), timing: pace.NewChore(),
		windowBytes: env.Metrics.Gauge("window_bytes"), pieces: env.Metrics.Counter("pieces"), lossy: env.Metrics.Counter("lossy_pieces"),
		received: env.Metrics.Counter("bytes_received"),
	}
	for _, n := range env.Site.Of(site.Readout) {
		f.sources = append(f.sources, &source{Node: n, address: n, eventBytes: env.Site.RecordBytes(n)})
	}
	f.numberMachines()
	f.builders = len(env.Site.Of(site.Farm))
	f.firstLinks = newFirstLinks(len(f.sources), f.builders)
	f.order, f.window.links = NewOrder(len(f.sources)), len(f.sources)
	return f
}

// Run keeps the connections up until ctx ends.
func (f *Fetcher) Run(ctx context.Context) {
	var links sync.WaitGroup
	defer links.Wait()
	// Builders that start together must not all call the same readout first.
	for _, i := range rand.Perm(len(f.sources)) {
		links.Go(func() { f.keepConnected(ctx, f.sources[i]) })
	}
	links.Go(func() { f.watchStandstill(ctx) })
	for pace.Sleep(ctx, stallTimeout/8) {
		f.change(func() {
			f.windowBytes.Set(float64(f.window.limit()))
			for _, s := range f.sources {
				if s.hasStalled(time.Now()) {
					s.stalled = true
					_ = s.conn.Close()
				}
			}
		})
	}
}

// Unreached lists the readouts to which there is no connection.
func (f *Fetcher) Unreached() (readouts []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.sources {
		if s.conn == nil {
			readouts = append(readouts, s.Index)
		}
	}
	return readouts
}

// Connected reports whether every readout but the absent ones can be asked.
func (f *Fetcher) Connected(absent []int) bool {
	return !slices.ContainsFunc(f.Unreached(), func(readout int) bool { return !slices.Contains(absent, readout) })
}

// Fetch carries out the step that the job has begun. Jobs are served oldest first.
func (f *Fetcher) Fetch(ctx context.Context, j *Job) error {
	columns := j.openColumns()
	defer columns.close()
	f.change(func() {
		f.arrange(j)
		at := len(f.jobs)
		if len(j.partly) > 0 && j.Bytes > 0 { // a second step is older than any first
			at = 0
		}
		f.jobs = slices.Insert(f.jobs, at, j)
		f.timing.Rouse()
		now, stood := f.standstill.Read()
		j.span.begin(now.Sub(f.start), stood)
	})
	select {
	case <-j.step.done:
	case <-ctx.Done():
	}
	f.change(func() {
		if j.Finish(ctx.Err()); j.step.err != nil {
			f.chargeUnanswered(j)
		}
		f.jobs = slices.DeleteFunc(f.jobs, func(other *Job) bool { return other == j })
		_, stood := f.standstill.Read()
		j.span.end(stood)
	})
	if j.filling.Wait(); j.step.err == nil {
		columns.copyTo(j.Offsets)
	}
	return j.step.err
}

// change calls fn under the lock, then sends every grant that there is now room for.
func (f *Fetcher) change(fn func()) {
	granted := make([]*source, 0, 16)
	f.mu.Lock()
	fn()
	f.admitReads(false)
	for _, j := range f.jobs {
		for j.waiting.Len() > 0 {
			s, ok := f.grantNext(j)
			if !ok {
				break
			}
			granted = append(granted, s)
		}
		if j.waiting.Len() > 0 {
			break
		}
	}
	f.admitReads(!slices.ContainsFunc(f.jobs, func(j *Job) bool { return j.waiting.Len() > 0 }))
	f.mu.Unlock()
	for _, s := range granted {
		f.flush(s)
	}
}

// grantNext grants one piece of the job's next request, if the window has room.
// The rest of the request goes to the back, so that a hot readout takes turns with the others.
func (f *Fetcher) grantNext(j *Job) (*source, bool) {
	r, slow := j.waiting.Next(float64(f.slowBytes) / float64(f.window.limit()))
	s := f.sources[r.Readout]
	if s.conn == nil {
		j.Finish(ErrSourceLost)
		return nil, false
	}
	now, stood := f.standstill.Read()
	r.at, r.stood = now.Sub(f.start), stood
	f.window.portShort = f.port.short(r.at)
	allowed := f.window.allow(r.Events.Len(), s.bytesOf(&r)*j.weight()+indexEntryBytes, s.sentShareOf(&r), s.inFlight)
	if r.bytes, r.slow = allowed.room, slow; !f.window.fits(f.roomToBegin(j, &r)) || !f.window.take(r.bytes) {
		return nil, false
	}
	if j.waiting.Granted(r.ranAt(), slow); slow {
		f.slowBytes += r.bytes
	} else {
		j.lastMachine = s.machine
	}
	j.askAgain(r.split(allowed.events))
	s.grant(r, allowed.maxBytes, f.window.portShort)
	return s, true
}

// free gives back the room that a grant took.
func (f *Fetcher) free(r *Request) {
	if f.window.give(r.bytes); r.slow {
		f.slowBytes -= r.bytes
	}
}
