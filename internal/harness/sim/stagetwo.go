package sim

import (
	"context"
	"errors"
	"net"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/farm/stagetwo"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

// suspectOneIn is how many parked events there are to one that stage two sets aside.
const suspectOneIn = 97

// runner is what the product's stagetwo.Runner needs around it: control, menus and algorithms.
// It also notes whether the stores have failed a task, since nothing else may.
type runner struct {
	*farmNode
	stagetwo.Ledger // nil: it is not asked for menus
	storesFailed    bool
	split           bool                 // the task has events that a split task left, which the pipeline for suspects never sets aside
	held            map[ids.Fill]ids.Set // the events that a recovery held as the task was granted
}

func (f *farmNode) startStageTwo() {
	renewals := &stagetwo.Renewals{Control: &runner{farmNode: f}, Clock: f.process}
	f.spawn(func() { renewals.Run(f.ctx) })
	f.startRunner(renewals, false)
	f.startRunner(renewals, true)
}

func (f *farmNode) startRunner(renewals *stagetwo.Renewals, suspects bool) {
	r := &runner{farmNode: f}
	product := &stagetwo.Runner{
		Config: stagetwo.Config{Node: f.node, Control: r, Stores: r},
		Clock:  f.process, Menus: r, Renewals: renewals, Pipeline: &judge.Pipeline{Isolate: suspects}, Judge: r.judge,
	}
	f.spawn(func() { product.Run(f.ctx) })
}

// request is ask for a thread.
func request[Reply any](p *process, do func(*ledger.Ledger, time.Time) (Reply, error)) (reply Reply, err error) {
	if !p.await(func(done func()) { ask(p, do, func(r Reply, e error) { reply, err = r, e; done() }) }) {
		err = net.ErrClosed
	}
	return reply, err
}

func (r *runner) tell(do func(*ledger.Ledger, time.Time) error) error {
	_, err := request(r.process, func(l *ledger.Ledger, now time.Time) (rpc.None, error) { return rpc.None{}, do(l, now) })
	return err
}

func (r *runner) Lease(ctx context.Context, asked nodeapi.LeaseRequest) (*nodeapi.Task, error) {
	task, err := request(r.process, func(l *ledger.Ledger, now time.Time) (*nodeapi.Task, error) {
		task := l.Lease(asked, now)
		if task != nil {
			r.noteTerms(l, task)
			r.held = heldByRecovery(l, task, now)
		}
		return task, nil
	})
	if r.storesFailed = false; task != nil {
		r.logf("leases %+v", *task)
		r.split = task.Suspects && (len(task.Terms) > 0 || r.seen["recovery hold"] > 0) // once that hold has ended, tasks have no terms
		if task.Kind == nodeapi.Compare {                                               // its first input has lost, and may have only one copy
			r.checker.counted(task.Inputs[1:])
		} else if !task.Kept {
			r.checker.counted(task.Inputs)
		}
	} else if asked.Suspects {
		r.Wait(ctx, r.between(0, 2*time.Second), nil)
	} else {
		r.Wait(ctx, r.between(100*time.Millisecond, 400*time.Millisecond), nil)
	}
	return task, err
}

// heldByRecovery returns the events that a task must leave undecided, since users are told that the hold after a
// --lose-data covers their blocks.
func heldByRecovery(l *ledger.Ledger, task *nodeapi.Task, now time.Time) map[ids.Fill]ids.Set {
	if !l.HasBreak() || task.Kept {
		return nil
	}
	held := map[ids.Fill]ids.Set{}
	for _, run := range l.Status(now).Backlog.HeldByRecovery {
		page, _ := l.Blocks(userapi.BlockQuery{Run: run}) // users are told nothing if this fails
		for _, b := range page.Blocks {
			if events := held[b.Fill]; b.HeldByRecovery {
				events.Add(ids.Range{First: b.First, End: b.End})
				held[b.Fill] = events
			}
		}
	}
	return held
}

func (r *runner) RenewPeriod() time.Duration { return nodeapi.RenewPeriod }

func (r *runner) Renew(_ context.Context, renewals []nodeapi.Renewal) ([]uint64, error) {
	return request(r.process, func(l *ledger.Ledger, now time.Time) (lost []uint64, _ error) {
		for _, renewal := range renewals {
			if l.Renew(renewal, now) != nil {
				lost = append(lost, renewal.Lease)
			}
		}
		return lost, nil
	})
}

func (r *runner) Commit(_ context.Context, commit nodeapi.Commit) error {
	err := r.tell(func(l *ledger.Ledger, now time.Time) error { return l.Commit(commit, now) })
	if r.logf("commits lease %x: %v", commit.Lease, err); errors.Is(err, rpc.ErrLeaseLost) {
		r.seen["stale commit"]++
	} else if err != nil && !r.dead && !r.anyWrittenOff(commit.Stores) {
		r.failf("the ledger refuses a task's output: %v", err)
	}
	return err
}

func (r *runner) Fail(_ context.Context, failure nodeapi.Failure) error {
	if r.logf("gives back lease %x: %s", failure.Lease, failure.Reason); failure.Unforeseen != "" {
		r.seen["unforeseen menu"]++
	} else if !r.storesFailed {
		r.failf("a task can never be done: %s", failure.Reason)
	}
	return r.tell(func(l *ledger.Ledger, now time.Time) error { l.Fail(failure, now); return nil })
}

func (r *runner) Get(_ context.Context, version string) (*menu.Menu, error) {
	return r.addStreams(r.calibration.menuOf(version)), nil
}

func (r *runner) Refuse(judge.CannotRunError) {}

func (r *runner) Refused() []string { return nil }

func (r *runner) note(err error) error {
	r.storesFailed = r.storesFailed || err != nil
	return err
}

func (r *runner) Sheets(ctx context.Context, id segment.ID, stores []string) ([]parcel.Sheet, error) {
	sheets, err := r.stores.Sheets(ctx, id, stores)
	return sheets, r.note(err)
}

func (r *runner) Cursors(ctx context.Context, id segment.ID, stores []string, want ids.Range) ([]parcel.Cursor, error) {
	cursors, err := r.stores.Cursors(ctx, id, stores, want)
	return cursors, r.note(err)
}

func (r *runner) Scan(ctx context.Context, id segment.ID, stores []string, want ids.Set, fn func(ids.Fill, parcel.Stored) error) error {
	return r.note(r.stores.Scan(ctx, id, stores, want, fn))
}

func (r *runner) Put(ctx context.Context, kind segment.Kind, name uint64, write func(func(*parcel.Parcel) error) error) (segment.ID, []string, error) {
	var failure error // of the task itself, since it adds too little for the stores to have a say
	id, stores, err := r.stores.Put(ctx, kind, name, func(add func(*parcel.Parcel) error) error { failure = write(add); return failure })
	if failure == nil {
		err = r.note(err)
	}
	return id, stores, err
}

func (r *runner) judge(ctx context.Context, produce func(func(judge.Case) error) error, consume func(judge.Judged)) error {
	r.Wait(ctx, r.between(time.Millisecond, pick[time.Duration](r.world, 20, 20, 20, 400)*time.Millisecond), nil)
	return produce(func(c judge.Case) error {
		if r.held[c.Fill].Has(c.ID) {
			r.failf("stage two judges event %d of fill %d, which a recovery holds", c.ID, c.Fill)
		}
		v := parcel.Verdict{Range: ids.One(c.ID), Outcome: decision(c.Fill, c.ID, c.Setting)}
		if c.ID%suspectOneIn == 0 && !c.Suspect && !r.split {
			r.seen["suspect"]++
			v.Outcome = parcel.Outcome{Reason: parcel.Suspect}
		}
		if c.KeepSummary != nil {
			c.KeepSummary(summaryOf(c.Fill, c.ID, c.Setting.Menu, v.Outcome))
		}
		consume(judge.Judged{Verdict: v, Fill: c.Fill, Bytes: len(c.Data)})
		return nil
	})
}
