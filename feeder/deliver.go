package feeder

// The ring ends with the program, and what a readout has only taken dies with the readout's process. So Serve stays until
// the readout says that the events are released. But a program that leaves in the middle of a run stays only until they
// are taken, because its boards' beam is lost until its successor can start.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

// ErrLastRun is what the function that takes a run returns to end both the run and Serve, as the player of a recording
// would. Serve then waits for the events' results for as long as its context lasts. It returns nil, unless the site has
// finished the run without some of them.
var ErrLastRun = errors.New("feeder: this was the last run")

// ErrUndelivered means that Serve has returned before the readout had confirmed all events, or before a run's end was sent.
var ErrUndelivered = errors.New("feeder: the run is not delivered")

// deliveryPatience is how long Serve stays for a readout that makes no progress.
const deliveryPatience = 5 * time.Second

// remainder is what the readout has yet to confirm of one run.
type remainder struct {
	run         *Run
	unconfirmed ids.Range
	takenID     uint64
	// unended means that the run's end has not been confirmed. It never is while other feeders of the readout go on.
	unended, endSent bool
}

// unheard is a run that the site has finished while there was no connection, so that the program never heard where it ended.
type unheard struct {
	run *Run
	// takenID is how far the readout had taken it, once the readout has answered.
	takenID  uint64
	answered bool
}

// noteIfUnheard is called for a run that the readout will not ask for again.
func (f *feeder) noteIfUnheard(r *Run) {
	if r == f.lastChosen && r.status.Ended == 0 {
		f.unheard = unheard{run: r}
	}
}

// hearFinished takes the word that the site has finished a run, with the events below takenID.
func (f *feeder) hearFinished(r *Run, takenID uint64) {
	if f.forget(func(other *Run) bool { return other == r }); f.unheard.run == r {
		f.unheard.takenID, f.unheard.answered = takenID, true
	}
}

// missed lists the events of the program's last run that the site has finished without, or may have.
func (f *feeder) missed() []remainder {
	r := f.unheard.run
	if r == nil || r != f.lastChosen || r.status.Ended != 0 || len(r.boundaries) == 0 || r.eventNs < 0 {
		return nil
	}
	first := max(f.unheard.takenID, r.status.ReleasedBelow, r.boundaries[0])
	if first >= r.newest.id {
		return nil
	}
	return []remainder{{run: r, unconfirmed: ids.Range{First: first, End: r.newest.id}, takenID: max(f.unheard.takenID, r.status.ReleasedBelow), endSent: true}}
}

// leavesRun reports whether a run goes on without this program.
func (f *feeder) leavesRun() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.runs, func(r *Run) bool { return !r.written && r.status.Ended == 0 })
}

// remainders lists the runs that are not wholly confirmed. The channel closes at the next change.
func (f *feeder) remainders(takenIsEnough bool) (left []remainder, changed <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.runs {
		end, ended := r.newest.id, r.status.Ended != 0
		if ended { // later events are no part of the run
			end = min(end, r.status.TakenID)
		}
		rest := remainder{run: r, takenID: min(r.status.TakenID, end), unended: r.written && !ended, endSent: r.endSent}
		if len(r.boundaries) > 0 && r.eventNs >= 0 {
			first := max(r.status.ReleasedBelow, r.boundaries[0])
			if takenIsEnough {
				first = max(first, r.status.TakenID)
			}
			rest.unconfirmed = ids.Range{First: min(first, end), End: end}
		}
		if !rest.unconfirmed.Empty() || rest.unended {
			left = append(left, rest)
		}
	}
	return left, f.changed
}

// awaitResults returns when every event is released, or ctx ends.
func (f *feeder) awaitResults(ctx context.Context) {
	for ctx.Err() == nil {
		left, changed := f.remainders(false)
		if !slices.ContainsFunc(left, func(rest remainder) bool { return !rest.unconfirmed.Empty() }) {
			return
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// deliver waits for the readout to confirm all that has been written, for as long as it makes progress and ctx lasts.
func (f *feeder) deliver(ctx context.Context) error {
	leavesRun := f.leavesRun()
	patience := time.NewTimer(deliveryPatience)
	defer patience.Stop()
	for before := []remainder(nil); ; {
		left, changed := f.remainders(leavesRun)
		f.mu.Lock()
		missed, answered := f.missed(), f.unheard.answered
		f.mu.Unlock()
		if len(left) == 0 && (len(missed) == 0 || answered) {
			return undelivered(missed)
		} else if left = append(left, missed...); !slices.Equal(left, before) {
			before = left
			patience.Reset(deliveryPatience)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return undelivered(left)
		case <-patience.C:
			return undelivered(left)
		}
	}
}

func undelivered(left []remainder) (err error) {
	for _, rest := range left {
		if events := rest.unconfirmed; !events.Empty() {
			err = errors.Join(err, fmt.Errorf("%w: events %d to %d of run %d are not confirmed, and the readout has taken those below %d",
				ErrUndelivered, events.First, events.End-1, rest.run.Number, rest.takenID))
		} else if !rest.endSent {
			err = errors.Join(err, fmt.Errorf("%w: the readout has not been told that run %d has ended", ErrUndelivered, rest.run.Number))
		}
	}
	return err
}
