package control

import (
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/quorum"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// commitSpacing is the least time from one group commit to the next. It bounds
// the load on the quorum, however many nodes call.
const commitSpacing = 5 * time.Millisecond

// leader is one term of leadership: the ledger, and the goroutines around it.
type leader struct {
	site   *site.Site
	name   string
	log    *slog.Logger
	ended  <-chan struct{}
	roster *roster
	watch  watch
	notes  notes

	commitWanted chan struct{}
	tasksWaiting chan struct{} // wakes one caller of Lease, which wakes the next

	mu        sync.Mutex
	ledger    *ledger.Ledger
	committed chan struct{} // closed when all done so far is durable
	logged    uint64        // the last change of the history that is in the log
}

// lead keeps the ledger for as long as this member leads.
func (s *server) lead(ctx context.Context, store quorum.Store) error {
	began := time.Now()
	stored, err := store.Load(ctx, ledger.ColdPrefix)
	if err != nil {
		return err
	}
	get := func(key string) ([]byte, error) { return store.Get(ctx, key) }
	book, err := ledger.Open(ledger.Config{Nodes: s.site.Nodes, NewID: rand.Text(), Read: get}, stored, time.Now())
	if err != nil {
		return err
	}
	log, err := s.openLogbook(get)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &leader{
		site: s.site, name: s.node.Name(), log: s.log, ended: ctx.Done(),
		commitWanted: make(chan struct{}, 1), tasksWaiting: make(chan struct{}, 1),
		ledger: book, committed: make(chan struct{}), logged: book.HistoryLen(),
	}
	l.watch.logbook, l.roster = log, newRoster(len(s.site.Nodes), l.watch.hear, time.Now())
	if err := l.commitOnce(ctx, store); err != nil {
		return err
	}
	s.log.Info("leading", "records", len(stored), "took", time.Since(began).Round(time.Millisecond))
	s.leader.Store(l)
	defer s.leader.Store(nil)
	go l.tick()
	go l.keepWatch()
	return l.commitAll(ctx, store)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (l *leader) tick() {
	ticker := time.NewTicker(ledger.TickPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-l.ended:
			return
		case <-ticker.C:
			l.apply(func(book *ledger.Ledger, now time.Time) { book.Tick(now) })
		}
	}
}

func (l *leader) commitAll(ctx context.Context, store quorum.Store) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-l.commitWanted:
		}
		next := time.Now().Add(commitSpacing)
		if err := l.commitOnce(ctx, store); err != nil {
			return err
		}
		time.Sleep(time.Until(next))
	}
}

// commitOnce stores all that has changed, and wakes those who wait for that. An
// empty commit still proves that no other leader has begun.
func (l *leader) commitOnce(ctx context.Context, store quorum.Store) error {
	l.mu.Lock()
	puts, deletes := l.ledger.Changes()
	l.watch.addChanges(puts)
	done := l.committed
	l.committed = make(chan struct{})
	news := l.ledger.History(l.logged)
	l.logged += uint64(len(news))
	l.mu.Unlock()
	if err := store.Commit(ctx, puts, deletes); err != nil {
		return err
	}
	close(done)
	for _, change := range news {
		l.log.Info(change.Action, "who", change.Who, "detail", change.Detail)
	}
	return nil
}

// apply runs fn on the ledger. What fn learns may be told to others only once
// the channel returned has closed.
func (l *leader) apply(fn func(*ledger.Ledger, time.Time)) (committed <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	fn(l.ledger, time.Now())
	if l.ledger.Pending() > 0 {
		signal(l.commitWanted)
	}
	if l.ledger.HasTasks() {
		signal(l.tasksWaiting)
	}
	return l.committed
}

// await waits for a commit that apply promised.
func (l *leader) await(ctx context.Context, committed <-chan struct{}) error {
	signal(l.commitWanted)
	select {
	case <-committed:
		return nil
	case <-l.ended:
		return api.ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}

// durably runs fn on the ledger, and returns its result once that can never be
// taken back. Refusals and reads wait too: they may rest on an uncommitted change.
func durably[Reply any](l *leader, c caller, fn func(*ledger.Ledger, time.Time) (Reply, error)) (reply Reply, err error) {
	committed := l.apply(func(book *ledger.Ledger, now time.Time) { reply, err = fn(book, now) })
	if lost := l.await(c.ctx, committed); lost != nil {
		return reply, lost
	}
	return reply, err
}

// read is durably for a function that only looks.
func read[Reply any](l *leader, c caller, fn func(*ledger.Ledger) Reply) (Reply, error) {
	return durably(l, c, func(book *ledger.Ledger, _ time.Time) (Reply, error) { return fn(book), nil })
}
