package ledger

// A recovery does not go back behind a run that a store, a readout or the stale ledger itself knows of. If an operator
// has it go on without such a run, the run's number is still never used again. Nor is that of a run which only
// silent stores know of (timeline/runnumbers.go).

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// knownRuns has the epoch of each readout's orders, by name. It is not stored.
type knownRuns map[string]model.Epoch

// Heard records a heartbeat from a node that has joined. It may change the orders.
func (l *Ledger) Heard(beat *nodeapi.Heartbeat, now time.Time) {
	if beat.Node.Role == site.Readout {
		l.recovery.known[beat.Node.Name()] = beat.Knows
	}
	l.members.Hear(*beat, now)
	l.orders.Heard(beat, now)
	l.HearKeptTime(beat.Node.Name(), beat.KeptTime, now)
	l.allClear.NoteWrites(beat.WroteTo)
}

// StartRun starts a run as runControl does, but no fill under a number that a readout knows for another.
func (l *Ledger) StartRun(who string, request userapi.StartRun, notReady error, now time.Time) (model.Run, error) {
	if err := l.recovery.known.refuseGoingBack(l.fills); err != nil && l.commits.Current() {
		notReady = err
	}
	return l.runControl.StartRun(who, request, notReady, now)
}

// beyond returns a readout that knows of a fill which a ledger lacks, or "".
func (k knownRuns) beyond(fs *timeline.Fills) (readout string) {
	newest := model.Epoch{Fill: fs.NewestNumber()}
	if newest.Fill > 0 {
		newest.StartNs = fs.Newest().Start.UnixNano()
	}
	for _, name := range slices.Sorted(maps.Keys(k)) {
		e := k[name]
		if e.Ended = 0; e.Fill > k[readout].Fill && e.Fill <= timeline.MaxRuns && newest.Lacks(e) {
			readout = name
		}
	}
	return readout
}

// refuseGoingBack fails if a readout knows of a fill that a ledger lacks.
func (k knownRuns) refuseGoingBack(fs *timeline.Fills) error {
	if readout := k.beyond(fs); readout != "" {
		return rpc.ErrConflict.With("%s has taken a run %d of which control has no record; bring back the stores' disks and run `kestrel recover`, "+
			"or go on without that run with `kestrel recover --lose-data`", readout, k[readout].Fill)
	}
	return nil
}

// firstNamed returns the lowest number, from the given one on, that is a readout's fill or the stores' newest run. If there
// is none, it returns the given one.
func (k knownRuns) firstNamed(from, newest ids.Run) ids.Run {
	named := []ids.Run{newest}
	for _, e := range k {
		named = append(named, e.Fill.FirstRun())
	}
	if named = slices.DeleteFunc(named, func(n ids.Run) bool { return n < from || n > timeline.MaxRuns }); len(named) == 0 {
		return from
	}
	return slices.Min(named)
}

// passKnownRuns uses up the numbers of the fills that only readouts know of, and then those up to the given one.
func (r *recovery) passKnownRuns(known knownRuns, upTo ids.Run) {
	for {
		readout, number := known.beyond(r.fills), r.fills.NextNumber()
		if readout == "" && number > upTo {
			return
		}
		if named := known.firstNamed(number, upTo); named > number { // callers may leave gaps between their numbers
			r.history.RecordFact("ledger", bulletin.RunLostAction, timeline.Subject{Numbers: ids.Range{First: uint64(number), End: uint64(named)}},
				fmt.Sprintf("if any run had a number from %d to %d, it is lost too", number, named-1))
			r.history.SkipTo(named, "a ledger that is lost had gone so far")
			continue
		}
		lost := model.Fill{Number: ids.Fill(number), Period: model.Period{Ended: true}}
		if e := known[readout]; e.Fill.FirstRun() == number { // readouts take orders only from a ledger that knows their fill
			lost.Start = time.Unix(0, e.StartNs).UTC()
		}
		r.fills.Save(r.fills.Add(timeline.FillRecord{Origin: timeline.Origin{StartedBy: timeline.StartedByUnknown}, Fill: lost}))
		if other := known[readout].Fill; other.FirstRun() < number && number > upTo { // it obeys only a later fill
			r.history.Record("ledger", "run skipped", fmt.Sprintf("no run has the number %d: %s had taken another run %d, whose segments stay on the stores", number, readout, other))
		} else {
			r.history.RecordFact("ledger", bulletin.RunLostAction, timeline.Subject{Run: number}, fmt.Sprintf("run %d is in no mirror; its segments stay on the stores", number))
		}
	}
}

// goOnWithout records that a silent store may hold runs under numbers that are about to be used.
func (r *recovery) goOnWithout(name string) {
	if m := r.members.ByName[name]; !m.Emptied {
		m.LostFrom = cmp.Or(m.LostFrom, ids.Fill(r.fills.NextNumber()))
		r.members.Save(m)
		r.orders.Revise()
	}
}

// catchUp has a ledger that the stores take for current recovered, so that it goes on after the fills that only
// readouts know of.
func (r *recovery) catchUp(loseData bool) error {
	if !loseData {
		return r.known.refuseGoingBack(r.fills)
	}
	readout := r.known.beyond(r.fills)
	r.commits.MarkStale(fmt.Sprintf("%s knows of run %d", readout, r.known[readout].Fill))
	return nil
}

// firstForgotten is the first run that the stale ledger has told users of and that the ledger found in a mirror lacks,
// or 0. There is one if an earlier release, which keeps no mirror, has gone on from a backup.
func (r *recovery) firstForgotten(found *Ledger) ids.Run {
	for _, own := range r.fills.Announced() {
		if other := found.fills.Run(own.Number); other == nil || !found.commits.Lossy && !other.OwnFill.Start.Equal(own.OwnFill.Start) {
			return own.Number
		}
	}
	return 0
}

// goesBack says why a ledger that was found must not be adopted without an operator's word, or is nil.
func (r *recovery) goesBack(found *Ledger) error {
	forgotten := r.firstForgotten(found)
	if forgotten == 0 {
		return r.known.refuseGoingBack(found.fills)
	}
	return rpc.ErrConflict.With("control's ledger has a run %d that the mirror on %s lacks, and lacks commits that the mirror has; "+
		"`kestrel recover --lose-data` goes on from the one with more runs, and keeps the other's files on the stores", forgotten, r.from.Node.Name())
}

// reopenOwn opens a copy of the stale ledger, as if it had been found in a mirror.
func (r *recovery) reopenOwn() (*Ledger, map[string][]byte, error) {
	records := map[string][]byte{}
	for next := r.mirrors.Snapshot(); next(func(key string, value []byte) { records[key] = value }); {
	}
	own, err := Open(r.config, records, r.Now)
	if err == nil {
		own.commits.Stale = ""
	}
	return own, records, err
}
