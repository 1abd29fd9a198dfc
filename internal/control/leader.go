package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/quorum"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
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

	mu        sync.Mutex
	ledger    *ledger.Ledger
	committed chan struct{} // closed when all done so far is durable
	logged    uint64        // the last change of the history that is in the log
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
	term := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &leader{
		site: s.site, name: s.node.Name(), log: s.log, ended: ctx.Done(),
		commitWanted: make(chan struct{}, 1), tasksWaiting: make(chan struct{}, 1),
		ledger: lg, committed: make(chan struct{}), logged: lg.HistoryLen(),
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
	go l.watchAlgorithms(ctx)
	recovered, err := l.commitAll(ctx, store)
	if recovered != nil { // the next term, on this member or another, opens them
		s.leader.Store(nil)
		cancel()
		s.log.Info("storing the ledger that was recovered", "records", len(recovered))
		_, err = rewrite(term, store, func(stored map[string][]byte) ([]ledger.Batch, error) { return ledger.Replace(stored, recovered), nil })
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

func (l *leader) tick() {
	ticker := time.NewTicker(ledger.TickPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-l.ended:
			return
		case <-ticker.C:
			l.apply(func(lg *ledger.Ledger, now time.Time) { lg.Tick(now) })
		}
	}
}

// commitAll commits until the term ends, or a recovery has records to replace the ledger's.
func (l *leader) commitAll(ctx context.Context, store quorum.Store) (recovered map[string][]byte, _ error) {
	for recovered == nil {
		select {
		case <-ctx.Done():
			return nil, nil
		case <-l.commitWanted:
		}
		next := time.Now().Add(commitSpacing)
		if err := l.commitOnce(ctx, store); err != nil {
			return nil, err
		}
		time.Sleep(time.Until(next))
		l.mu.Lock()
		recovered = l.ledger.Recovered()
		l.mu.Unlock()
	}
	return recovered, nil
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

// mirrorPoll is how often a waiting answer checks whether its commits are on the stores.
const mirrorPoll = 5 * time.Millisecond

// durably runs fn on the ledger, and returns its result once that can never be taken
// back, even by the loss of all control's disks. It may run fn more than once.
func durably[Reply any](l *leader, c caller, fn func(*ledger.Ledger, time.Time) (Reply, error)) (Reply, error) {
	for {
		var needed uint64
		reply, err := onceCommitted(l, c, func(lg *ledger.Ledger, now time.Time) (reply Reply, err error) {
			var refusal error
			needed, refusal = lg.Answer(now, func() { reply, err = fn(lg, now) })
			return reply, cmp.Or(refusal, err)
		})
		for give, wait := false, true; wait; pace.Sleep(c.ctx, mirrorPoll) {
			l.mu.Lock()
			give, wait = l.ledger.Mirrored(needed, time.Now())
			l.mu.Unlock()
			select {
			case <-l.ended:
				return reply, api.ErrNotLeader
			case <-c.ctx.Done():
				return reply, c.ctx.Err()
			default:
			}
			if errors.Is(err, ledger.ErrFetching) {
				wait = false
			} else if give {
				return reply, err
			}
		}
	}
}

// onceCommitted runs fn on the ledger, and returns its result once no later leader can
// contradict it. Refusals and reads wait too: they may rest on an uncommitted change.
func onceCommitted[Reply any](l *leader, c caller, fn func(*ledger.Ledger, time.Time) (Reply, error)) (reply Reply, err error) {
	committed := l.apply(func(lg *ledger.Ledger, now time.Time) { reply, err = fn(lg, now) })
	if lost := l.await(c.ctx, committed); lost != nil {
		return reply, lost
	}
	return reply, err
}

// read is durably for a function that only looks.
func read[Reply any](l *leader, c caller, fn func(*ledger.Ledger) Reply) (Reply, error) {
	return durably(l, c, func(lg *ledger.Ledger, _ time.Time) (Reply, error) { return fn(lg), nil })
}
