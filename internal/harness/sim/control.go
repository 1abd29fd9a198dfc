package sim

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
)

// This file stands in for etcd, control/leader.go and the client in api. It keeps
// what the ledger is promised: atomic commits, fenced by the leader's term.

type quorum struct {
	records  map[string][]byte
	tampered bool    // control's disks have been lost or restored
	leader   *leader // the newest, and the only one whose commits succeed
}

// leader is one term of leadership. It does not know when it has been replaced.
type leader struct {
	*process
	ledger     *ledger.Ledger
	serving    bool
	committing bool
	waiting    []func(committed bool) // for the next commit
}

func (w *world) holdElections() {
	if l := w.quorum.leader; l == nil || l.dead || l.pausedUntil > w.now || l.leader != l {
		w.elect()
	}
	w.after(w.between(200*time.Millisecond, 800*time.Millisecond), w.holdElections)
}

// voters is the control processes that run now.
func (w *world) voters() (able []*process) {
	for _, m := range w.controls {
		if p := m.running; p != nil && p.pausedUntil <= w.now {
			able = append(able, p)
		}
	}
	return able
}

func (w *world) elect() {
	able := w.voters()
	if 2*len(able) <= len(w.controls) {
		return
	}
	p := pick(w, able...)
	l := &leader{process: p}
	config := ledger.Config{
		Nodes: nodesOf(slices.Concat(w.readouts, w.farm, w.stores, w.controls)), NewID: strconv.FormatUint(w.random.Uint64(), 16),
		VolumeBlocks: w.volumeBlocks,
	}
	var err error
	if l.ledger, err = ledger.Open(config, w.quorum.records, p.wallClock()); err != nil {
		w.failf("the ledger does not open: %v", err)
		return
	}
	p.logf("leads")
	p.leader, w.quorum.leader = l, l
	l.await(func(committed bool) { l.serving = committed })
	p.every(ledger.TickPeriod, func() bool {
		if l.serving {
			if l.ledger.Tick(l.wallClock()); l.ledger.Pending() > 0 {
				l.await(func(bool) {})
			}
		}
		return p.leader == l
	})
}

// await calls done once all that the ledger has done is durable, or may never be.
func (l *leader) await(done func(committed bool)) {
	if l.waiting = append(l.waiting, done); !l.committing {
		l.commit()
	}
}

// commit makes one group commit. It can land after its leader has died, and be
// reported as failed after it has landed.
func (l *leader) commit() {
	puts, deletes := l.ledger.Changes()
	waiting, took := l.waiting, l.between(time.Millisecond, 5*time.Millisecond)
	if l.waiting, l.committing = nil, true; len(puts)+len(deletes) > 0 {
		took += l.syncTime()
	}
	l.world.after(took, func() {
		landed := l.quorum.leader == l && (len(puts) == 0 || 2*len(l.voters()) > len(l.controls))
		if landed {
			ledger.Batch{Puts: puts, Deletes: deletes}.Apply(l.quorum.records)
		}
		if landed && len(puts) > 0 && l.now < l.calmAt && l.oneIn(100) {
			landed = false
			l.seen["commit of unknown outcome"]++
		}
		l.soon(func() { l.finishCommit(waiting, landed) })
	})
}

func (l *leader) finishCommit(waiting []func(bool), committed bool) {
	if !committed {
		if l.serving, waiting = false, append(waiting, l.waiting...); l.leader == l {
			l.leader = nil
		}
	}
	for _, done := range waiting {
		done(committed)
	}
	if recovered := l.ledger.Recovered(); committed && recovered != nil {
		l.replace(ledger.Replace(l.quorum.records, recovered))
		l.finishCommit(nil, false)
	} else if l.committing = !committed; committed && len(l.waiting) > 0 {
		l.commit()
	}
}

// replace stores a recovered ledger. The leader may lose its place between two batches.
func (l *leader) replace(batches []ledger.Batch) {
	if l.quorum.leader != l {
		return
	}
	if l.seen["recovery"]++; l.now < l.calmAt && l.oneIn(4) {
		batches = batches[:1+l.random.IntN(len(batches)-1)]
		l.seen["recovery cut short"]++
	}
	for _, batch := range batches {
		batch.Apply(l.quorum.records)
	}
}

// mayRefuse reports whether an error is one that control gives until its ledger is current and mirrored.
func (w *world) mayRefuse(err error) bool {
	return errors.Is(err, api.ErrNotReady) || w.quorum.tampered && errors.Is(err, api.ErrConflict) && strings.Contains(err.Error(), "kestrel recover")
}

// awaitMirrors calls done once an answer may be given, or must be made afresh.
func (l *leader) awaitMirrors(needed uint64, done func(give bool)) {
	if give, wait := l.ledger.Mirrored(needed, l.wallClock()); give || !wait || !l.serving {
		done(give && l.serving)
	} else {
		l.after(20*time.Millisecond, func() { l.awaitMirrors(needed, done) })
	}
}

// ask has the leader run a request, and gives the reply once that is durable. Like
// the client, it repeats the same request until some leader answers.
func ask[Reply any](from *process, request func(*ledger.Ledger, time.Time) (Reply, error), done func(Reply, error)) {
	askLeader(from, false, request, done)
}

// askDurably is ask for an answer that must outlive control's disks.
func askDurably[Reply any](from *process, request func(*ledger.Ledger, time.Time) (Reply, error), done func(Reply, error)) {
	askLeader(from, true, request, done)
}

func askLeader[Reply any](from *process, mirrored bool, request func(*ledger.Ledger, time.Time) (Reply, error), done func(Reply, error)) {
	type answer struct {
		reply   Reply
		err     error
		durable bool
	}
	serve := func(p *process, send func(answer)) {
		if l := p.leader; l == nil || !l.serving {
			send(answer{})
		} else {
			var a answer
			needed, refusal := l.ledger.Answer(l.wallClock(), func() { a.reply, a.err = request(l.ledger, l.wallClock()) })
			l.await(func(committed bool) {
				if a.durable = committed; !mirrored || !committed {
					send(a)
					return
				}
				l.awaitMirrors(needed, func(give bool) { send(answer{a.reply, cmp.Or(refusal, a.err), give}) })
			})
		}
	}
	at := from.leaderGuess
	call(from, from.controls[at], 1500*time.Millisecond, serve, func(a answer, _ bool) {
		if a.durable {
			done(a.reply, a.err)
			return
		}
		from.leaderGuess = (at + 1) % len(from.controls)
		from.after(from.between(0, 150*time.Millisecond), func() { askLeader(from, mirrored, request, done) })
	})
}

// heartbeat passes on each new version of control's orders.
func (p *process) heartbeat(seen uint64, obey func(*api.Orders)) {
	ask(p, func(l *ledger.Ledger, _ time.Time) (*api.Orders, error) { return l.OrdersFor(seen), nil }, func(orders *api.Orders, _ error) {
		if orders != nil {
			seen = orders.Version
			obey(orders)
		}
		p.after(p.between(190*time.Millisecond, 250*time.Millisecond), func() { p.heartbeat(seen, obey) })
	})
}
