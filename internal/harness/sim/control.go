package sim

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/control/term"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// This file puts the product's term.Term on the simulated clock and network. It stands in for
// etcd, and keeps what the ledger is promised: atomic commits, fenced by the leader's term.

type quorum struct {
	records  map[string][]byte
	tampered bool    // control's disks have been lost or restored
	leader   *leader // the newest, and the only one whose commits succeed
}

// leader is one term of leadership. It does not know when it has been replaced.
type leader struct {
	*process
	term.Term
	elected     time.Duration
	clockWasSet bool   // at its election, so that it dated the fill wrongly
	traced      uint64 // the number of the last entry of the history that is in the story
	serving     bool   // from its first commit on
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
	l := &leader{process: p, elected: w.now, clockWasSet: p.clockStep != 0}
	config := ledger.Config{
		Nodes: nodesOf(slices.Concat(w.readouts, w.farm, w.stores, w.controls, w.movers)), NewID: strconv.FormatUint(w.random.Uint64(), 16),
		VolumeBlocks: w.volumeBlocks, ArchiveCopies: w.archiveCopies, PageSegments: w.pageSegments, WriteOffAfter: w.writeOffAfter,
		ClockSteps: &p.clockSteps, Transfer: w.transferPolicy,
	}
	var err error
	w.checker.notePagesInUse()
	if l.Ledger, err = ledger.Open(config, w.quorum.records, p.wallClock()); err != nil {
		w.failf("the ledger does not open: %v", err)
		return
	}
	p.logf("leads")
	l.checkInvariants()
	l.traced = l.Ledger.HistoryLen()
	p.leader, w.quorum.leader = l, l
	l.commitIfDue()
	p.every(ledger.TickPeriod, func() bool {
		if l.serving {
			l.Tick(l.wallClock())
			l.commitIfDue()
		}
		return p.leader == l
	})
}

// commitIfDue stores a batch. That can land after its leader has died, and be reported as failed after it has landed.
func (l *leader) commitIfDue() {
	if !l.CommitDue() {
		return
	}
	batch, took := l.BeginCommit(), l.between(time.Millisecond, 5*time.Millisecond)
	if len(batch.Puts)+len(batch.Deletes) > 0 {
		l.checkInvariants()
		l.traceHistory()
		took += l.syncTime()
	}
	l.world.after(took, func() {
		landed := l.quorum.leader == l && (len(batch.Puts) == 0 || 2*len(l.voters()) > len(l.controls))
		if landed {
			batch.Apply(l.quorum.records)
			l.checker.notePagesInUse()
			l.checker.noteStops(l)
			l.checker.noteAdvances(l.Ledger.Orders())
			l.tellMembers()
		}
		if landed && len(batch.Puts) > 0 && l.now < l.calmAt && l.oneIn(100) && !l.mild() {
			landed = false
			l.seen["commit of unknown outcome"]++
		}
		l.soon(func() { l.endCommit(landed) })
	})
}

func (l *leader) checkInvariants() {
	if err := l.Ledger.CheckInvariants(); err != nil {
		l.failf("%v", err)
	}
}

// traceHistory copies the new entries of the ledger's history to the schedule's story.
func (l *leader) traceHistory() {
	if l.trace == nil {
		return
	}
	for _, change := range l.Ledger.History(l.traced) {
		l.logf("history: %s: %s", change.Action, change.Detail)
	}
	l.traced = l.Ledger.HistoryLen()
}

func (l *leader) endCommit(landed bool) {
	l.noteWriteOffs()
	recovered := l.EndCommit(l.wallClock(), landed)
	if recovered != nil {
		l.replace(ledger.Replace(l.quorum.records, recovered))
	}
	if l.serving = landed && recovered == nil; !l.serving && l.leader == l {
		l.leader = nil
	}
	l.commitIfDue()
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
	return errors.Is(err, rpc.ErrNotReady) || w.quorum.tampered && errors.Is(err, rpc.ErrConflict) && strings.Contains(err.Error(), "kestrel recover")
}

// ask has the leader run a request, and calls done with the reply once that is durable. Like the real client, it
// repeats the same request until some leader answers.
func ask[Reply any](from *process, request func(*ledger.Ledger, time.Time) (Reply, error), done func(Reply, error)) {
	askLeader(from, term.Committed, request, done)
}

// askDurably is like ask, for an answer that must survive the loss of control's disks.
func askDurably[Reply any](from *process, request func(*ledger.Ledger, time.Time) (Reply, error), done func(Reply, error)) {
	askLeader(from, term.Mirrored, request, done)
}

func askLeader[Reply any](from *process, wait term.Wait, request func(*ledger.Ledger, time.Time) (Reply, error), done func(Reply, error)) {
	const timeout = 1500 * time.Millisecond
	type answer struct {
		reply Reply
		err   error
	}
	serve := func(p *process, send func(answer)) {
		l := p.leader
		if l == nil || !l.serving {
			send(answer{err: rpc.ErrNotLeader})
			return
		}
		withdraw := term.Ask(&l.Term, l.wallClock(), wait, request, func(reply Reply, err error) { send(answer{reply, err}) })
		if l.commitIfDue(); wait == term.Mirrored {
			l.after(timeout, withdraw)
		}
	}
	at := from.leaderGuess
	call(from, from.controls[at], timeout, serve, func(a answer, ok bool) {
		if ok && !errors.Is(a.err, rpc.ErrNotLeader) {
			done(a.reply, a.err)
			return
		}
		from.leaderGuess = (at + 1) % len(from.controls)
		from.after(from.between(0, 150*time.Millisecond), func() { askLeader(from, wait, request, done) })
	})
}

// heartbeat passes on each new version of control's orders.
func (p *process) heartbeat(seen uint64, obey func(*model.Orders)) {
	beat := nodeapi.Heartbeat{Node: p.node, Ready: true, KeptTime: p.keeper.Tell(p.wallClock())}
	if p.readout != nil {
		state := p.readout.state.Load()
		beat.Leftovers, beat.Awaited, beat.FillsEnded = state.Leftovers(), state.Awaited(), state.Orders.Epoch().Ended
		beat.HeldVersion, beat.FedFill = state.Orders.Version, state.FedFill()
	}
	if p.builder != nil {
		beat.WroteTo = p.builder.writer.WroteTo()
	}
	if p.host != nil && p.writeOffAfter > 0 {
		beat.Builders, beat.NoBuilders = p.host.duty.Builders(p.wallClock())
	}
	ask(p, func(l *ledger.Ledger, now time.Time) (*model.Orders, error) {
		l.Heard(&beat, now)
		return l.OrdersFor(seen), nil
	}, func(orders *model.Orders, _ error) {
		if orders != nil {
			seen = orders.Version
			p.keepTime(orders)
			obey(orders)
		}
		p.after(p.between(190*time.Millisecond, 250*time.Millisecond), func() { p.heartbeat(seen, obey) })
	})
}
