package sim

import (
	"context"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

// thread stands for a goroutine of the product's. It is a coroutine, which runs only within
// a step of its process, until it waits. Waking it too early or too often does no harm.
type thread struct {
	work  func() // nil while it is idle
	wake  func()
	yield func(struct{}) bool
	stop  func()
	// hears is the channel that the thread waits to receive from. It is nil once it has received.
	hears <-chan struct{}
}

// threads is those of one process.
type threads struct {
	all, idle, listeners []*thread
	current              *thread
	watches              []*watch
}

// spawn runs work in a thread, from a later step on.
func (p *process) spawn(work func()) {
	p.after(0, func() {
		if len(p.idle) == 0 {
			p.idle = append(p.idle, p.newThread())
		}
		t := p.idle[len(p.idle)-1]
		t.work, p.idle = work, p.idle[:len(p.idle)-1]
		t.wake()
	})
}

// newThread makes a thread that is reused many times, because growing a new stack is slow.
func (p *process) newThread() *thread {
	t := &thread{}
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer p.failOnPanic()
		for t.yield = yield; p.until(func() bool { return t.work != nil }); {
			t.work()
			t.work, p.idle = nil, append(p.idle, t)
		}
	})
	t.stop, t.wake = stop, func() {
		outer := p.current
		p.current = t
		resume()
		p.current = outer
	}
	p.all = append(p.all, t)
	return t
}

func (w *world) failOnPanic() {
	if cause := recover(); cause != nil {
		w.failf("panic: %v\n%s", cause, debug.Stack())
		w.panicked = true
	}
}

// until holds the current thread until it is woken and done is true, and reports whether the process is alive.
func (p *process) until(done func() bool) bool {
	for t := p.current; !p.dead && !done(); {
		t.yield(struct{}{})
	}
	return !p.dead
}

// endThreads lets the threads of a dead process return. Every wait fails, and nothing that they do gets out.
func (p *process) endThreads() {
	p.dead = true
	p.endContext()
	for _, t := range p.all {
		t.stop()
	}
	p.threads = threads{}
}

// wakeListeners follows each step, which may have sent on a channel or closed one.
func (p *process) wakeListeners() {
	p.listeners = slices.DeleteFunc(p.listeners, func(t *thread) bool {
		select {
		case <-t.hears:
			t.hears = nil
			p.soon(t.wake)
		default:
		}
		return t.hears == nil
	})
	p.watches = slices.DeleteFunc(p.watches, func(w *watch) bool {
		if !w.over && w.ready() {
			w.over = true
			p.soon(w.do)
		}
		return w.over
	})
}

// watch is something to do once, soon after a step has made it ready.
type watch struct {
	ready func() bool
	do    func()
	over  bool
}

func (p *process) when(ready func() bool, do func()) (stop func() bool) {
	w := &watch{ready: ready, do: do}
	p.watches = append(p.watches, w)
	return func() bool { stopped := !w.over; w.over = true; return stopped }
}

// await holds the current thread until start has called done, and reports whether the process is alive.
func (p *process) await(start func(done func())) bool {
	if p.dead {
		return false
	}
	t, over := p.current, false
	start(func() { over = true; t.wake() })
	return p.until(func() bool { return over })
}

// These six are pace.Clock.

func (p *process) Uint64() uint64 { return p.random.Uint64() }

func (p *process) Now() time.Time { return p.wallClock() }

func (p *process) UntilBeat(period time.Duration) time.Duration {
	period = max(period, leastPeriod)
	return period - (p.now+p.skew)%period
}

func (p *process) Wait(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	if p.dead {
		return false
	}
	t, due := p.current, p.now+d
	if t.hears = wake; wake != nil && !slices.Contains(p.listeners, t) {
		p.listeners = append(p.listeners, t)
	}
	if d < healWithin {
		p.after(d, t.wake)
	} else { // a shorter wait may run its course though its context has ended
		defer p.AfterFunc(ctx, t.wake)()
	}
	p.until(func() bool { return p.now >= due || t.hears != wake || ctx.Err() != nil })
	t.hears = nil
	return !p.dead && ctx.Err() == nil
}

func (p *process) AfterFunc(ctx context.Context, f func()) (stop func() bool) {
	if ctx == p.ctx { // it ends only with the process
		return func() bool { return true }
	}
	return p.when(func() bool { return ctx.Err() != nil }, f)
}

func (p *process) Group() pace.Group { return &group{process: p} }

type group struct {
	*process
	count  int
	waiter *thread
}

func (g *group) Go(work func()) {
	g.count++
	g.spawn(func() {
		work()
		if g.count--; g.waiter != nil {
			g.after(0, g.waiter.wake)
		}
	})
}

func (g *group) Wait() {
	g.waiter = g.current
	g.until(func() bool { return g.count == 0 })
}
