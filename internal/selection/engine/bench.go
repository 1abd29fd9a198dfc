package engine

import (
	"context"
	"errors"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/release"
)

const (
	// mostHangs is the number of hangs after which a bench gives up the events that are left, since each costs seconds.
	mostHangs = 2
	// mostBlamelessDeaths is how many workers may die in one run with no event to blame.
	mostBlamelessDeaths = 3
)

// Bench runs instances on a fixed set of events, in workers of its own. The events may come from several detectors. One
// goroutine may use a bench at a time.
type Bench struct {
	// DeadBatches counts the batches that have ended a worker, and were then run one event at a time.
	DeadBatches int

	host      *Host
	release   release.Hash
	instances []*boundary.Instance
	events    []event.Event
	offsetsAt []uint64
	arena     *Arena
	engines   map[int]*Engine // by the number of boards
	workers   map[int]*Worker
}

// Trial is an instance's result on one of a bench's events.
type Trial struct {
	// The table's status is NotRun if an instance that it needs has failed, or if the event ended the worker.
	boundary.Table
	Death Death
}

// NewBench prepares to run the given instances on the events. It sets nothing up until it is needed.
func (h *Host) NewBench(hash release.Hash, instances []*boundary.Instance, events []event.Event) (_ *Bench, err error) {
	b := &Bench{host: h, release: hash, instances: instances, events: events, engines: map[int]*Engine{}, workers: map[int]*Worker{}}
	tableBytes := func(e *event.Event) int { return (4*len(e.Offsets) + 7) &^ 7 }
	bytes := 8
	for _, e := range events {
		bytes += tableBytes(&e) + e.Size()
	}
	if b.arena, err = NewArena(bytes); err != nil {
		return nil, err
	}
	at := 0
	for _, e := range events {
		offsets := b.arena.Offsets(at, len(e.Offsets))
		b.offsetsAt, at = append(b.offsetsAt, uint64(at)), at+tableBytes(&e)
		for board := range offsets {
			if offsets[board] = event.Absent; e.Fragment(board) != nil {
				offsets[board] = uint32(at)
				at += copy(b.arena.Bytes[at:], e.Fragment(board))
			}
		}
	}
	return b, nil
}

// Close ends the bench's processes.
func (b *Bench) Close() error {
	for _, w := range b.workers {
		w.Close()
	}
	for _, e := range b.engines {
		e.Close()
	}
	return b.arena.Close()
}

// Run runs an instance on the events that have the given places, in that order, and returns a trial for each.
func (b *Bench) Run(ctx context.Context, instance *boundary.Instance, places []int, singly bool) ([]Trial, error) {
	trials := make([]Trial, len(places))
	hangs, blameless := 0, 0
	for from := 0; from < len(places); {
		if hangs == mostHangs {
			trials[from].Death, from = Hung, from+1
			continue
		}
		taken := places[from:]
		if singly {
			taken = taken[:1]
		}
		done, err := b.runBatch(ctx, instance, taken, trials[from:])
		death, died := errors.AsType[*DeathError](err)
		switch from += done; {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == nil:
		case !died:
			return nil, err
		case len(death.Events) == 0 || death.Death == Killed && blameless < mostBlamelessDeaths:
			if blameless++; blameless > mostBlamelessDeaths {
				return nil, err
			}
		case !singly:
			singly, b.DeadBatches = true, b.DeadBatches+1
		default:
			if trials[from].Death, from = death.Death, from+1; death.Death == Hung {
				hangs++
			}
		}
	}
	return trials, nil
}

// runBatch runs as many of the first events as make one batch, and returns their number.
func (b *Bench) runBatch(ctx context.Context, instance *boundary.Instance, places []int, trials []Trial) (done int, err error) {
	first := &b.events[places[0]]
	boards := len(first.Offsets)
	w, err := b.worker(ctx, boards)
	if err != nil {
		return 0, err
	}
	batch := Batch{Fill: first.Fill}
	_, most := w.BatchSizes()
	for _, place := range places[:min(len(places), most)] {
		e := &b.events[place]
		if e.Fill != first.Fill || len(e.Offsets) != boards {
			break
		}
		batch.Events = append(batch.Events, boundary.Event{ID: e.ID, OffsetsAt: b.offsetsAt[place]})
	}
	w.Begin(batch)
	chain := boundary.WithNeeds(instance)
	for i := range batch.Events {
		for tag, link := range chain {
			w.Ask(i, w.engine.Number(link), tag)
		}
	}
	defer context.AfterFunc(ctx, w.Dismiss)()
	if death := w.Run(Round{}); death != nil {
		w.Close()
		delete(b.workers, boards)
		return 0, death
	}
	w.Answers(func(i, tag int, t boundary.Table) {
		if tag == len(chain)-1 {
			t.Values = slices.Clone(t.Values)
			trials[i].Table = t
		}
	})
	return len(batch.Events), nil
}

func (b *Bench) worker(ctx context.Context, boards int) (*Worker, error) {
	if b.engines[boards] == nil {
		b.engines[boards] = b.host.Get(b.release, boards, b.instances)
	}
	if b.workers[boards] == nil {
		w, err := b.engines[boards].Start(ctx, b.arena, Ordinary)
		if err != nil {
			return nil, err
		}
		b.workers[boards] = w
	}
	return b.workers[boards], nil
}

// Survivors leaves out the events that ended a worker, and returns the places and the tables of the others.
func Survivors(places []int, trials []Trial) (survived []int, tables []boundary.Table) {
	for i, trial := range trials {
		if trial.Death == Alive {
			survived, tables = append(survived, places[i]), append(tables, trial.Table)
		}
	}
	return survived, tables
}
