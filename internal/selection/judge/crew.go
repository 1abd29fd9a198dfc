package judge

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// restartPause follows a worker that could not start.
	restartPause = time.Second
	// A worker may be the cause of its own failures, as when it has leaked all its memory. So it is replaced once it has had
	// spentFailures, and has lived for spentAge times as long as its replacement takes.
	spentFailures, spentAge = 8, 20
)

// crew is a pool's workers of one engine. All menus that need only that engine's instances share the crew, so a change
// of cuts sets nothing up again. The pool's lock guards it.
type crew struct {
	engine *engine.Engine
	life   context.Context // its cause says why the crew has ended
	end    context.CancelCauseFunc
	plans  int
	alive  int // leaves out those that a batch has left behind
	// established means that the crew has had all its workers. It then counts as set up, even while they keep dying.
	established bool
	emptiedAt   time.Time // when its last worker died
	idle        []*engine.Worker
	renewing    bool       // a spent worker has been ended, and no other has started since
	unsealed    *menu.Menu // see crewFor
}

// crewFor returns the crew of an engine, and takes over the caller's use of that engine. If unsealed is not nil, its
// algorithms may read any file, so its fingerprints are checked again after each worker's set-up.
func (p *Pool) crewFor(e *engine.Engine, unsealed *menu.Menu) *crew {
	c := p.crews[e]
	if c != nil && c.life.Err() == nil {
		if c.plans++; unsealed != nil && c.unsealed != nil && unsealed.Version == c.unsealed.Version && len(unsealed.Fingerprints) > len(c.unsealed.Fingerprints) {
			c.unsealed = unsealed
		}
		p.running.Go(e.Close)
		return c
	}
	c = &crew{engine: e, plans: 1, unsealed: unsealed}
	c.life, c.end = context.WithCancelCause(p.closed)
	p.crews[e] = c
	p.running.Go(func() {
		defer e.Close()
		var places sync.WaitGroup
		for range p.config.Workers + p.spares {
			places.Go(func() { p.keepWorker(c) })
		}
		places.Wait()
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.crews[e] == c {
			delete(p.crews, e)
		}
		p.changed()
	})
	return c
}

// keepWorker keeps one of a crew's places filled, until the crew ends.
func (p *Pool) keepWorker(c *crew) {
	for failures := 0; c.life.Err() == nil; {
		w, err := p.startWorker(c)
		p.mu.Lock()
		unsealed := c.unsealed
		p.mu.Unlock()
		if err == nil && unsealed != nil {
			if err = checkAfresh(c.life, unsealed); err != nil {
				w.Close()
			}
		}
		if err == nil {
			failures = 0
			p.employ(c, w)
			continue
		}
		// One failure may be chance, and the workers that the crew has are worth keeping.
		p.mu.Lock()
		if failures++; failures > 1 && (c.alive == 0 || !c.established) || c.engine.Err() != nil || errors.As(err, new(menu.ChangedError)) {
			c.end(err)
		}
		p.mu.Unlock()
		if c.life.Err() == nil && failures > 1 {
			slog.Warn("cannot start a judging process", "error", err)
			pace.Sleep(c.life, restartPause)
		}
	}
}

func (p *Pool) startWorker(c *crew) (*engine.Worker, error) {
	if p.config.copies {
		if w, err := c.engine.StartCopy(c.life, p.config.Arena, p.config.Priority); err == nil {
			return w, nil
		}
	}
	return c.engine.Start(c.life, p.config.Arena, p.config.Priority)
}

// employ offers a worker to jobs, and returns once the worker has ended.
func (p *Pool) employ(c *crew, w *engine.Worker) {
	p.mu.Lock()
	c.alive, c.idle, c.renewing = c.alive+1, slices.Insert(c.idle, 0, w), false
	c.established = c.established || c.alive >= p.config.Workers
	p.changed()
	p.mu.Unlock()
	p.attend(c.life, w)
	p.mu.Lock()
	defer p.mu.Unlock()
	c.countOut()
	if at := slices.Index(c.idle, w); at >= 0 { // otherwise it is yet to be given to takeBack
		c.idle = slices.Delete(c.idle, at, at+1)
		w.Close()
	}
}

func (c *crew) countOut() {
	if c.alive--; c.alive == 0 {
		c.emptiedAt = time.Now()
	}
}

// takeBack takes a worker from a lane. Spent workers are replaced one at a time, so that the others go on judging.
func (p *Pool) takeBack(c *crew, w *engine.Worker) {
	switch {
	case w.Death() != engine.Alive:
		w.Close()
	case w.Failures() >= spentFailures && w.Age() >= spentAge*w.ReplacementTime() && !c.renewing && c.alive == p.config.Workers+p.spares:
		c.renewing = true
		p.running.Go(w.Close)
	default:
		c.idle = append(c.idle, w)
	}
}
