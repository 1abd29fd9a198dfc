package sim

import (
	"context"
	"errors"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/farm/judge"
	"valmont.example/kestrel/internal/farm/stagetwo"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
)

// suspectOneIn is how many parked events there are to one that stage two sets aside.
const suspectOneIn = 97

// task gives the product's stagetwo.Worker its inputs from memory, since that reads in many goroutines.
// It goes on after its lease is lost, which the product's may too if it has not heard yet.
type task struct {
	*farmNode
	*api.Task
	inputs map[segment.ID]content
	over   bool
}

// request is ask for a thread.
func request[Reply any](p *process, do func(*ledger.Ledger, time.Time) (Reply, error)) (reply Reply, err error) {
	if !p.await(func(done func()) { ask(p, do, func(r Reply, e error) { reply, err = r, e; done() }) }) {
		err = context.Canceled
	}
	return reply, err
}

func (f *farmNode) doTasks() {
	name := f.node.Name()
	for !f.dead {
		leased, _ := request(f.process, func(l *ledger.Ledger, now time.Time) (*api.Task, error) {
			if suspects := l.Lease(api.LeaseRequest{Node: name, Suspects: true}, now); suspects != nil {
				return suspects, nil
			}
			return l.Lease(api.LeaseRequest{Node: name}, now), nil
		})
		if leased == nil {
			f.Wait(f.ctx(), f.between(100*time.Millisecond, 400*time.Millisecond), nil)
			continue
		}
		f.logf("leases %+v", *leased)
		f.checker.counted(leased.Inputs)
		t := &task{farmNode: f, Task: leased, inputs: map[segment.ID]content{}}
		t.renew()
		t.finish(t.do())
	}
}

func (t *task) renew() {
	t.after(api.RenewPeriod, func() {
		if !t.over {
			ask(t.process, func(l *ledger.Ledger, now time.Time) (api.None, error) {
				return api.None{}, l.Renew(api.Renewal{Lease: t.Lease, Progress: uint64(len(t.inputs))}, now)
			}, func(api.None, error) { t.renew() })
		}
	})
}

// errStores marks the failures that are no fault of the task's.
var errStores = errors.New("the stores failed")

func (t *task) do() (api.Commit, error) {
	for _, input := range t.Inputs {
		if err := t.stores.Read(t.ctx(), input.Segment, input.Stores, func(r *segment.Reader) (err error) {
			t.inputs[input.Segment], err = contentOf(r)
			return err
		}); err != nil {
			return api.Commit{}, errors.Join(errStores, err)
		}
	}
	t.Wait(t.ctx(), t.between(time.Millisecond, pick[time.Duration](t.world, 20, 20, 20, 400)*time.Millisecond), nil)
	worker := stagetwo.Worker{
		Name: t.node.Name(), Stores: t, Judge: t.judge, Menu: func(context.Context, string) (*menu.Menu, error) { return nil, nil },
		Enter: func(api.Step) {}, Advance: func() {}, Judged: func(*menu.Menu, *parcel.Sheet, *parcel.Sheet, int) {},
	}
	return worker.Do(t.ctx(), t.Task)
}

// finish commits the task, or gives it back.
func (t *task) finish(commit api.Commit, failure error) {
	if failure != nil && !errors.Is(failure, errStores) && !t.dead {
		t.failf("a task (%s) can never be done: %v", t.Kind, failure)
	}
	_, err := request(t.process, func(l *ledger.Ledger, now time.Time) (api.None, error) {
		if failure != nil {
			l.Fail(api.Failure{Lease: t.Lease}, now)
			return api.None{}, nil
		}
		return api.None{}, l.Commit(commit, now)
	})
	t.logf("ends lease %x: %v, %v", t.Lease, failure, err)
	if t.over = true; errors.Is(err, api.ErrLeaseLost) {
		t.seen["stale commit"]++
	} else if err != nil && !t.dead {
		t.failf("the ledger refuses a task's output: %v", err)
	}
}

// These three are stagetwo.Stores.

func (t *task) Sheets(_ context.Context, id segment.ID, _ []string) ([]parcel.Sheet, error) {
	return t.inputs[id].sheets(), nil
}

func (t *task) Scan(_ context.Context, id segment.ID, _ []string, want ids.Set, fn func(uint32, parcel.Stored) error) (err error) {
	for _, p := range t.inputs[id] {
		for _, e := range p.Events {
			if want.Has(e.ID) && err == nil {
				err = fn(p.Sheet.Run, e)
			}
		}
	}
	return err
}

func (t *task) Put(ctx context.Context, kind segment.Kind, name uint64, write func(func(*parcel.Parcel) error) error) (segment.ID, []string, error) {
	var output content
	if err := write(func(p *parcel.Parcel) error { output = append(output, p); return nil }); err != nil {
		return segment.ID{}, nil, err
	}
	id, stores, err := t.stores.Put(ctx, kind, name, func(add func(*parcel.Parcel) error) (err error) {
		for _, p := range output {
			err = errors.Join(err, add(p))
		}
		return err
	})
	if err != nil {
		err = errors.Join(errStores, err)
	}
	return id, stores, err
}

func (t *task) judge(_ context.Context, produce func(func(judge.Case) error) error, consume func(judge.Judged)) error {
	return produce(func(c judge.Case) error {
		v := parcel.Verdict{Range: ids.One(c.ID), Outcome: decision(c.Run, c.ID, c.Setting)}
		if c.ID%suspectOneIn == 0 && !c.Suspect {
			t.seen["suspect"]++
			v.Outcome = parcel.Outcome{Reason: parcel.Suspect}
		}
		consume(judge.Judged{Verdict: v, Run: c.Run, Bytes: len(c.Data)})
		return nil
	})
}
