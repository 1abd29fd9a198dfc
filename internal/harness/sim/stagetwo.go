package sim

import (
	"context"
	"errors"
	"slices"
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

// task gives the product's stagetwo.Worker its inputs from memory, and carries its output to the
// stores. It goes on after its lease is lost, which the product's may too if it has not heard yet.
type task struct {
	*farmNode
	*api.Task
	inputs map[segment.ID]content
	output content
	over   bool
}

func (f *farmNode) leaseTask() {
	name := f.node.Name()
	ask(f.process, func(l *ledger.Ledger, now time.Time) (*api.Task, error) {
		if suspects := l.Lease(api.LeaseRequest{Node: name, Suspects: true}, now); suspects != nil {
			return suspects, nil
		}
		return l.Lease(api.LeaseRequest{Node: name}, now), nil
	}, func(leased *api.Task, _ error) {
		if leased == nil {
			f.after(f.between(100*time.Millisecond, 400*time.Millisecond), f.leaseTask)
			return
		}
		f.logf("leases %+v", *leased)
		f.checker.counted(leased.Inputs)
		t := &task{farmNode: f, Task: leased, inputs: map[segment.ID]content{}}
		t.renew()
		t.readFrom(0)
	})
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

func (t *task) readFrom(input int) {
	if input == len(t.Inputs) {
		t.after(t.between(time.Millisecond, pick[time.Duration](t.world, 20, 20, 20, 400)*time.Millisecond), t.write)
		return
	}
	t.read(t.Inputs[input].Segment, t.Inputs[input].Stores, func(c content, ok bool) {
		if !ok {
			t.giveBack()
			return
		}
		t.inputs[t.Inputs[input].Segment] = c
		t.readFrom(input + 1)
	})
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

func (t *task) Put(_ context.Context, kind segment.Kind, name uint64, write func(func(*parcel.Parcel) error) error) (segment.ID, []string, error) {
	err := write(func(p *parcel.Parcel) error { t.output = append(t.output, p); return nil })
	return t.output.id(kind, name), nil, err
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

func (t *task) write() {
	worker := stagetwo.Worker{
		Name: t.node.Name(), Stores: t, Judge: t.judge, Menu: func(context.Context, string) (*menu.Menu, error) { return nil, nil },
		Enter: func(api.Step) {}, Advance: func() {}, Judged: func(*menu.Menu, *parcel.Sheet, *parcel.Sheet, int) {},
	}
	commit, err := worker.Do(context.Background(), t.Task)
	if err != nil {
		t.failf("a task (%s) can never be done: %v", t.Kind, err)
		return
	}
	candidates := slices.Clone(t.stores)
	t.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	t.put(commit.Segment, t.output, candidates, nil, func(stores []string) {
		commit.Stores = stores
		t.finish(func(l *ledger.Ledger, now time.Time) error { return l.Commit(commit, now) })
	})
}

// put writes to one candidate after another, until two in different racks have sealed.
func (t *task) put(id segment.ID, c content, candidates []*machine, sealed []string, done func(stores []string)) {
	if len(sealed) == 2 {
		done(sealed)
		return
	}
	if len(candidates) == 0 {
		t.giveBack()
		return
	}
	to := candidates[0]
	serve := func(p *process, reply func(struct{})) {
		if p.store.syncState.Retired() {
			return
		}
		p.after(p.syncTime(), func() { p.store.publish(id, c); reply(struct{}{}) })
	}
	call(t.process, to, 1500*time.Millisecond, serve, func(_ struct{}, ok bool) {
		if candidates = candidates[1:]; ok {
			sealed = append(sealed, to.node.Name())
			candidates = slices.DeleteFunc(candidates, func(m *machine) bool { return m.node.Rack == to.node.Rack })
		}
		t.put(id, c, candidates, sealed, done)
	})
}

func (t *task) giveBack() {
	t.finish(func(l *ledger.Ledger, now time.Time) error {
		l.Fail(api.Failure{Lease: t.Lease}, now)
		return nil
	})
}

func (t *task) finish(request func(*ledger.Ledger, time.Time) error) {
	ask(t.process, func(l *ledger.Ledger, now time.Time) (api.None, error) { return api.None{}, request(l, now) }, func(_ api.None, err error) {
		t.logf("ends lease %x: %v", t.Lease, err)
		if errors.Is(err, api.ErrLeaseLost) {
			t.seen["stale commit"]++
		} else if err != nil {
			t.failf("the ledger refuses a task's output: %v", err)
		}
		t.over = true
		t.leaseTask()
	})
}
