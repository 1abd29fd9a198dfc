package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/quorum"
	"valmont.example/kestrel/internal/control/term"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/monitor/histograms"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
)

// commitSpacing is the least time from one group commit to the next. It bounds
// the load on the quorum, however many nodes call.
const commitSpacing = 5 * time.Millisecond

// leader is one term of leadership: the ledger, and the goroutines around it.
type leader struct {
	site       *site.Site
	layout     nodeapi.Layout
	name       string
	log        *slog.Logger
	ended      <-chan struct{}
	roster     *roster
	monitor    *monitor.Monitor
	histograms *histograms.Book
	notes      notes
	algorithms algorithms
	strays     strays
	lists      lists
	handovers  *handovers
	demands    []model.Demand // the latest samples, which only measureDemand uses
	version    atomic.Pointer[versionState]
	unread     atomic.Pointer[map[ids.Fill]uint64] // see publishUnread

	readBack     ReadBack
	commitWanted pace.WakeUp
	tasksWaiting pace.WakeUp // wakes one caller of Lease, which wakes the next

	farmTurn, heartbeatTurn sync.Mutex // see applyInTurn

	mu     sync.Mutex
	term   term.Term
	logged uint64 // the number of the last history entry that has been written to the log
}

// lead keeps the ledger for as long as this member leads.
func (s *server) lead(ctx context.Context, store quorum.Store) error {
	began := time.Now()
	get := func(key string) ([]byte, error) { return store.Get(ctx, key) }
	stored, err := rewrite(ctx, store, func(stored map[string][]byte) ([]ledger.Batch, error) {
		if err := s.earlier.checkStopped(ctx, ledger.StoredSiteVersion(stored)); err != nil {
			return nil, err
		}
		return ledger.Upgrade(stored, get)
	})
	if err != nil {
		return err
	}
	config := ledger.Config{Nodes: s.site.Nodes, NewID: rand.Text(), PageSegments: s.site.PageSegments, ArchiveCopies: s.site.ArchiveCopies}
	config.WriteOffAfter = cmp.Or(s.site.WriteOffAfter, site.DefaultWriteOffAfter)
	s.noteClock()
	config.Transfer, config.ClockSteps, config.ChecksBoards = s.site.Transfer, &s.clockSteps, true
	lg, err := ledger.Open(config, stored, time.Now())
	if err != nil {
		return err
	}
	leading := ctx
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l := &leader{
		site: s.site, layout: nodeapi.LayoutOf(s.site), name: s.node.Name(), log: s.log, ended: ctx.Done(), handovers: &s.handovers,
		commitWanted: pace.NewWakeUp(), tasksWaiting: pace.NewWakeUp(),
		term: term.Term{Ledger: lg}, logged: lg.HistoryLen(), readBack: s.readBack,
	}
	l.monitor, err = monitor.Open(monitor.Config{Site: s.site, Leader: s.node.Name(), Log: s.log, SiteVersion: l.siteVersion}, get, time.Now())
	if err != nil {
		return err
	}
	l.roster = newRoster(len(s.site.Nodes), time.Now())
	l.histograms = histograms.NewBook(histograms.Config{
		Get: get, Menu: l.parseStored, Family: l.familyHistograms, Boards: s.site.Boards(), SiteVersion: l.siteVersion, Log: s.log,
	})
	lg.HearRevocations(s.revoked, time.Now())
	defer l.apply(func(lg *ledger.Ledger, _ time.Time) { s.revoked, _ = lg.Revocations() })
	if _, err := l.commitOnce(ctx, store); err != nil {
		return err
	}
	s.log.Info("leading", "records", len(stored), "took", time.Since(began).Round(time.Millisecond))
	s.leader.Store(l)
	defer s.leader.Store(nil)
	go l.every(ledger.TickPeriod, func() { l.act(l.tick) })
	go l.every(watchPeriod, func() { l.tend(l.look()) })
	go l.every(boardCheckPeriod, func() { l.checkBoards(); l.publishUnread(ctx) })
	go l.every(time.Second, func() { l.fetchRolls(get) })
	go l.every(histograms.SavePeriod, l.saveHistograms)
	go l.every(changes.Period, l.checkContents)
	go l.watchAlgorithms(ctx)
	go l.supplyStageOne(ctx)
	recovered, err := l.commitAll(ctx, store)
	if recovered != nil {
		s.leader.Store(nil)
		cancel()
		var from siteversion.Version
		l.apply(func(lg *ledger.Ledger, _ time.Time) { from = lg.RecoveredFromVersion() })
		if err := s.earlier.checkStopped(leading, from); err != nil {
			return err
		}
		s.log.Info("storing the ledger that was recovered", "records", len(recovered))
		_, err = rewrite(leading, store, func(stored map[string][]byte) ([]ledger.Batch, error) { return ledger.Replace(stored, recovered), nil })
	}
	return err
}

// rewrite loads the ledger's records, stores the batches that change derives from them, and returns the records as they
// then are.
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

// tick advances the ledger's time. If a lease is lagging, it wakes an idle farm node, which may hedge it.
func (l *leader) tick(now time.Time) {
	if l.term.Tick(now); l.term.Ledger.HasLagging() {
		l.tasksWaiting.Ask()
	}
}

// fetchRolls gives the ledger the rolls of its destroyed pages.
func (l *leader) fetchRolls(get func(key string) ([]byte, error)) {
	var keys []string
	l.apply(func(lg *ledger.Ledger, _ time.Time) { keys = lg.WantedRolls() })
	for _, key := range keys {
		record, err := get(key)
		if err != nil {
			l.log.Warn("cannot read the roll of a destroyed page; trying again", "error", err)
			return
		}
		l.apply(func(lg *ledger.Ledger, _ time.Time) { lg.TakeRoll(key, record) })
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
	for recovered == nil && err == nil && l.commitWanted.Await(ctx) {
		next := time.Now().Add(commitSpacing)
		recovered, err = l.commitOnce(ctx, store)
		time.Sleep(time.Until(next))
	}
	return recovered, err
}

func (l *leader) commitOnce(ctx context.Context, store quorum.Store) (recovered map[string][]byte, err error) {
	var batch ledger.Batch
	var news []model.Change
	l.act(func(time.Time) {
		batch, news = l.term.BeginCommit(), l.term.Ledger.History(l.logged)
		l.logged += uint64(len(news))
	})
	maps.Copy(batch.Puts, l.monitor.Changes())
	counts := l.histograms.Changes()
	maps.Copy(batch.Puts, counts.Puts)
	err = store.Commit(ctx, batch.Puts, slices.Concat(batch.Deletes, counts.Deletes))
	if l.act(func(now time.Time) { recovered = l.term.EndCommit(now, err == nil) }); err != nil {
		return nil, err
	}
	counts.Committed()
	for _, change := range news {
		l.log.Info(change.Action, "who", change.Who, "detail", change.Detail)
	}
	return recovered, nil
}

// act runs fn under the lock, and then wakes the committer or a waiting farm node if fn has made work for them.
func (l *leader) act(fn func(time.Time)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if fn(time.Now()); l.term.CommitDue() {
		l.commitWanted.Ask()
	}
	l.copyVersion()
	if l.term.Ledger.HasTasks() {
		l.tasksWaiting.Ask()
	}
}

// apply runs fn on the ledger without waiting for a commit. What fn learns may be sent to a caller only through tell.
func (l *leader) apply(fn func(*ledger.Ledger, time.Time)) {
	l.act(func(now time.Time) { fn(l.term.Ledger, now) })
}

// applyInTurn is like apply, for a call that thousands of nodes make. Such calls queue for turn, so only one of them at a
// time waits for the ledger. The stores' calls and the commits, on which all progress depends, thus overtake that queue.
func (l *leader) applyInTurn(turn *sync.Mutex, fn func(*ledger.Ledger, time.Time)) {
	turn.Lock()
	defer turn.Unlock()
	l.apply(fn)
}

// ask runs fn on the ledger through term.Ask, and blocks until its result may be sent.
func ask[Reply any](l *leader, c caller, wait term.Wait, fn func(*ledger.Ledger, time.Time) (Reply, error)) (none Reply, _ error) {
	if err := c.ctx.Err(); err != nil {
		return none, err // its caller has given up, and may have given the opposite command since
	}
	var withdraw func()
	var reply Reply
	done := make(chan error, 1)
	l.act(func(now time.Time) {
		withdraw = term.Ask(&l.term, now, wait, noteChanges(c, fn), func(r Reply, err error) { reply = r; done <- err })
	})
	select {
	case err := <-done:
		return reply, err
	case <-l.ended:
	case <-c.ctx.Done():
	}
	l.act(func(time.Time) { withdraw() })
	return none, cmp.Or[error](c.ctx.Err(), rpc.ErrNotLeader)
}

// noteChanges wraps fn so that c.changed is set if fn adds to the history.
func noteChanges[Reply any](c caller, fn func(*ledger.Ledger, time.Time) (Reply, error)) func(*ledger.Ledger, time.Time) (Reply, error) {
	return func(lg *ledger.Ledger, now time.Time) (Reply, error) {
		before := lg.HistoryLen()
		reply, err := fn(lg, now)
		if c.changed != nil && lg.HistoryLen() != before {
			c.changed.Store(true)
		}
		if c.idle != nil && c.command != "" {
			c.idle.Store(lg.FoundNothingToDo(c.command))
		}
		return reply, err
	}
}

// durably runs fn on the ledger, and returns its result once the commits behind it are mirrored on the stores.
func durably[Reply any](l *leader, c caller, fn func(*ledger.Ledger, time.Time) (Reply, error)) (Reply, error) {
	return ask(l, c, term.Mirrored, fn)
}

// onceCommitted runs fn on the ledger, and returns its result once the quorum has stored the commits behind it.
func onceCommitted[Reply any](l *leader, c caller, fn func(*ledger.Ledger, time.Time) (Reply, error)) (Reply, error) {
	return ask(l, c, term.Committed, fn)
}

// tell returns a reply once all that the ledger has done so far is committed.
func tell[Reply any](l *leader, c caller, reply Reply) (Reply, error) {
	return onceCommitted(l, c, func(*ledger.Ledger, time.Time) (Reply, error) { return reply, nil })
}

// read is like durably, for a function that changes nothing.
func read[Reply any](l *leader, c caller, fn func(*ledger.Ledger) Reply) (Reply, error) {
	return durably(l, c, func(lg *ledger.Ledger, _ time.Time) (Reply, error) { return fn(lg), nil })
}
