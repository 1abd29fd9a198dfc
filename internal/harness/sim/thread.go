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
	// hears is what it waits to receive from, until it has.
	hears <-chan struct{}
}

// threads is those of one process.
type threads struct {
	all, idle, listeners []*thread
	current              *thread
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

// newThread makes one that is used again and again, since growing a new stack is slow.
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

// These five are pace.Clock.

func (p *process) Uint64() uint64 { return p.random.Uint64() }

func (p *process) Now() time.Time { return p.wallClock() }

func (p *process) UntilBeat(period time.Duration) time.Duration {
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
	p.after(d, t.wake)
	p.until(func() bool { return p.now >= due || t.hears != wake })
	t.hears = nil
	return !p.dead && ctx.Err() == nil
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

// lifetime is a context that ends with its process. It has no channel, so it starts no goroutine.
type lifetime struct {
	context.Context
	*process
}

func (p *process) ctx() context.Context { return lifetime{context.Background(), p} }

func (l lifetime) Err() error {
	if l.dead {
		return context.Canceled
	}
	return nil
}
