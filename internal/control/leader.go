package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/quorum"
	"valmont.example/kestrel/internal/control/term"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// commitSpacing is the least time from one group commit to the next. It bounds
// the load on the quorum, however many nodes call.
const commitSpacing = 5 * time.Millisecond

// leader is one term of leadership: the ledger, and the goroutines around it.
type leader struct {
	site       *site.Site
	name       string
	log        *slog.Logger
	ended      <-chan struct{}
	roster     *roster
	watch      watch
	notes      notes
	algorithms algorithms

	commitWanted chan struct{}
	tasksWaiting chan struct{} // wakes one caller of Lease, which wakes the next

	mu     sync.Mutex
	term   term.Term
	logged uint64 // the last change of the history that is in the log
}

// lead keeps the ledger for as long as this member leads.
func (s *server) lead(ctx context.Context, store quorum.Store) error {
	began := time.Now()
	get := func(key string) ([]byte, error) { return store.Get(ctx, key) }
	stored, err := rewrite(ctx, store, func(stored map[string][]byte) ([]ledger.Batch, error) { return ledger.Upgrade(stored, get) })
	if err != nil {
		return err
	}
	lg, err := ledger.Open(ledger.Config{Nodes: s.site.Nodes, NewID: rand.Text()}, stored, time.Now())
	if err != nil {
		return err
	}
	log, err := s.openLogbook(get)
	if err != nil {
		return err
	}
	leading := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &leader{
		site: s.site, name: s.node.Name(), log: s.log, ended: ctx.Done(),
		commitWanted: make(chan struct{}, 1), tasksWaiting: make(chan struct{}, 1),
		term: term.Term{Ledger: lg}, logged: lg.HistoryLen(),
	}
	l.watch.logbook, l.roster = log, newRoster(len(s.site.Nodes), l.watch.hear, time.Now())
	if _, err := l.commitOnce(ctx, store); err != nil {
		return err
	}
	s.log.Info("leading", "records", len(stored), "took", time.Since(began).Round(time.Millisecond))
	s.leader.Store(l)
	defer s.leader.Store(nil)
	go l.every(ledger.TickPeriod, func() { l.act(l.term.Tick) })
	go l.every(watchPeriod, func() { l.look() })
	go l.watchAlgorithms(ctx)
	recovered, err := l.commitAll(ctx, store)
	if recovered != nil {
		s.leader.Store(nil)
		cancel()
		s.log.Info("storing the ledger that was recovered", "records", len(recovered))
		_, err = rewrite(leading, store, func(stored map[string][]byte) ([]ledger.Batch, error) { return ledger.Replace(stored, recovered), nil })
	}
	return err
}

// rewrite loads the ledger's records, and returns them with some batches stored.
func rewrite(ctx context.Context, store quorum.Store, change func(stored map[string][]byte) ([]ledger.Batch, error)) (map[string][]byte, error) {
	stored, err := store.Load(ctx, ledger.ColdPrefix)
	if err != nil {
		return nil, err
	}
	batches, err := change(stored)
	for _, batch := range batches {
		if err := store.Commit(ctx, batch.Puts, batch.Deletes); err != nil {
			return nil, err
		}
		batch.Apply(stored)
	}
	return stored, err
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// every repeats a step until the term ends.
func (l *leader) every(period time.Duration, step func()) {
	for ticks := time.Tick(period); ; {
		select {
		case <-l.ended:
			return
		case <-ticks:
			step()
		}
	}
}

// commitAll commits until the term ends, or a recovery has records to replace the ledger's.
func (l *leader) commitAll(ctx context.Context, store quorum.Store) (recovered map[string][]byte, err error) {
	for recovered == nil && err == nil {
		select {
		case <-ctx.Done():
			return nil, nil
		case <-l.commitWanted:
		}
		next := time.Now().Add(commitSpacing)
		recovered, err = l.commitOnce(ctx, store)
		time.Sleep(time.Until(next))
	}
	return recovered, err
}

func (l *leader) commitOnce(ctx context.Context, store quorum.Store) (recovered map[string][]byte, err error) {
	var batch ledger.Batch
	var news []api.Change
	l.act(func(time.Time) {
		batch, news = l.term.BeginCommit(), l.term.Ledger.History(l.logged)
		l.watch.addChanges(batch.Puts)
		l.logged += uint64(len(news))
	})
	err = store.Commit(ctx, batch.Puts, batch.Deletes)
	if l.act(func(now time.Time) { recovered = l.term.EndCommit(now, err == nil) }); err != nil {
		return nil, err
	}
	for _, change := range news {
		l.log.Info(change.Action, "who", change.Who, "detail", change.Detail)
	}
	return recovered, nil
}

// act runs fn under the lock, and wakes those for whom it has made work.
func (l *leader) act(fn func(time.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if fn(time.Now()); l.term.CommitDue() {
		signal(l.commitWanted)
	}
	if l.term.Ledger.HasTasks() {
		signal(l.tasksWaiting)
	}
}

// apply runs fn on the ledger. What fn learns may be told to others only through a later call of tell.
func (l *leader) apply(fn func(*ledger.Ledger, time.Time)) {
	l.act(func(now time.Time) { fn(l.term.Ledger, now) })
}

// ask is term.Ask for a goroutine.
func ask[Reply any](l *leader, c caller, wait term.Wait, fn func(*ledger.Ledger, time.Time) (Reply, error)) (none Reply, _ error) {
	var withdraw func()
	var reply Reply
	done := make(chan error, 1)
	l.act(func(now time.Time) {
		withdraw = term.Ask(&l.term, now, wait, fn, func(r Reply, err error) { reply = r; done <- err })
	})
	select {
	case err := <-done:
		return reply, err
	case <-l.ended:
	case <-c.ctx.Done():
	}
	l.act(func(time.Time) { withdraw() })
	return none, cmp.Or[error](c.ctx.Err(), api.ErrNotLeader)
}

func durably[Reply any](l *leader, c caller, fn func(*ledger.Ledger, time.Time) (Reply, error)) (Reply, error) {
	return ask(l, c, term.Mirrored, fn)
}

func onceCommitted[Reply any](l *leader, c caller, fn func(*ledger.Ledger, time.Time) (Reply, error)) (Reply, error) {
	return ask(l, c, term.Committed, fn)
}

// tell returns a reply once all that the ledger has done so far is committed.
func tell[Reply any](l *leader, c caller, reply Reply) (Reply, error) {
	return onceCommitted(l, c, func(*ledger.Ledger, time.Time) (Reply, error) { return reply, nil })
}

// read is durably for a function that only looks.
func read[Reply any](l *leader, c caller, fn func(*ledger.Ledger) Reply) (Reply, error) {
	return durably(l, c, func(lg *ledger.Ledger, _ time.Time) (Reply, error) { return fn(lg), nil })
}
