package sim

import (
	"errors"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/farm/stagetwo"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// This file mirrors farm/stagetwo and storeclient/put.go. A task goes on after
// its lease is lost, which the product's may too if it has not heard yet.

// suspectOneIn is how many parked events there are to one that stage two sets aside.
const suspectOneIn = 97

type task struct {
	*farmNode
	*api.Task
	inputs content
	sheets []parcel.Sheet // of those, as far as they count in an archive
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
		t := &task{farmNode: f, Task: leased}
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
		t.inputs, t.sheets = append(t.inputs, c...), append(t.sheets, stagetwo.Counting(c.sheets(), t.Inputs[input])...)
		t.readFrom(input + 1)
	})
}

// decide returns the kind and the sheets of the task's output.
func (t *task) decide() (segment.Kind, []parcel.Sheet, error) {
	if t.Kind == api.Archive {
		shares, err := stagetwo.BlockSheets(t.Task, t.sheets)
		return segment.Archive, shares, err
	}
	sheets, err := stagetwo.ToJudge(t.Task, t.inputs.sheets())
	for i := 0; i < len(sheets) && err == nil; i++ {
		s := sheets[i]
		sheets[i], err = stagetwo.Decide(s, func(id uint64) parcel.Verdict {
			if id%suspectOneIn == 0 && !t.Suspects {
				t.seen["suspect"]++
				return parcel.Verdict{Outcome: parcel.Outcome{Reason: parcel.Suspect}}
			}
			return parcel.Verdict{Outcome: decision(s.Run, id, s.Setting)}
		})
	}
	return segment.Result, sheets, err
}

// withEvents gives each sheet the events that it holds, from the parcels whose verdicts count.
func (t *task) withEvents(sheets []parcel.Sheet) (output content) {
	winners := parcel.Winners(t.sheets, nil)
	for _, s := range sheets {
		p, held := &parcel.Parcel{Sheet: s}, s.Held()
		for i, input := range t.inputs {
			for _, e := range input.Events {
				if _, counts := winners[i].Find(e.ID); counts && input.Sheet.Run == s.Run && held.Has(e.ID) {
					p.Events = append(p.Events, e)
				}
			}
		}
		output = append(output, p)
	}
	return output
}

func (t *task) write() {
	kind, sheets, err := t.decide()
	if err != nil {
		t.failf("a task (%s) can never be done: %v", t.Kind, err)
		return
	}
	output := t.withEvents(sheets)
	id, candidates := output.id(kind, t.Lease), slices.Clone(t.stores)
	t.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	t.put(id, output, candidates, nil, func(stores []string) {
		commit := stagetwo.CommitOf(t.Task, sheets, id, stores)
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
		if p.store.account.Retired() {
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
