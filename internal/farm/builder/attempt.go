package builder

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/farm/tally"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// Ended is the stage of an attempt that has its result.
const Ended = wire.Stages

// Limits is what all of a builder's attempts share.
type Limits struct {
	Timing timing.Timing
	// SliceBytes is the largest slice that it asks for. No store could take a parcel of more than MostBytes.
	SliceBytes int
	MostBytes  int64

	samples sampleBudget
	pace    tally.Pace
}

// Room is the memory in which a slice is built.
type Room struct {
	// Data[From:To] is free. Table views the given number of offsets at From.
	Data     []byte
	From, To int
	Table    func(entries int) []uint32
	*Scratch
}

// Scratch is memory that one slice leaves to the next. Outcomes hold pointers, so the collector would
// otherwise spend more on a small event than building it takes.
type Scratch struct {
	outcomes []parcel.Outcome
	held     []byte // the parcel's events, end to end
}

// Attempt is this builder's try at one slice: fetch and judge, perhaps in several steps, and write. It is a state
// machine with no I/O and no clock. Begin and Next return the stage that its user is to carry out:
//
//   - Fetching: run the Job's step.
//   - Judging: set the Outcomes that Skip does not mark, for at most JudgeFor if that is not 0, and leave the others Unjudged.
//   - Writing: make the Parcel durable. The Room is free once that has been copied.
//   - Ended: report the Result.
type Attempt struct {
	wire.Assign
	Job      fetch.Job
	Outcomes []parcel.Outcome
	Skip     []bool
	// Partly means that some of the events' boards have not been fetched.
	Partly bool
	// Asked, unless it is nil, must get the unfetched boards that each event's algorithms asked for.
	Asked    []parcel.Set
	JudgeFor time.Duration
	// Judged must rise while stage one works for the slice.
	Judged atomic.Uint64
	Parcel *parcel.Parcel
	Result wire.Result
	// The Session calls Cancel to have the attempt end, unless it is writing. It calls Abandon when it wants no more of it.
	Cancel, Abandon func()

	limits   *Limits
	heading  parcel.Sheet
	room     Room
	built    *slice     // once nothing more is to be fetched
	busy     []int      // the events that are parked without being looked at
	sized    bool       // the first step has chosen those
	witness  parcel.Set // the board that the first step fetches only for its beam times, if any
	minority parcel.Set // the first step's boards, if the others could outvote them
	spacing  uint64     // of its landmarks, once beam times have been fetched
	last     lastBoards
	stage    wire.Stage
	since    time.Duration
	took     [wire.Stages]time.Duration
}

// NewAttempt prepares an attempt under a setup, whose readouts have the given boards.
func (l *Limits) NewAttempt(now time.Duration, assign wire.Assign, setup *wire.Setup, readouts []site.Node) *Attempt {
	a := &Attempt{Assign: assign, limits: l, since: now, Result: wire.Result{Attempt: assign.Attempt, Ending: wire.Dropped}}
	a.Setting.Masked = a.Setting.Masked.Intersect(parcel.SetBelow(boardsOf(readouts)))
	a.heading = parcel.Sheet{Fill: setup.Fill, Block: a.Block, Setting: a.Setting}
	a.Job = fetch.Job{
		Term: setup.Session, Fill: setup.Fill, Range: a.Range, Release: a.Release, Readouts: readouts, Absent: assign.Skip, Masked: a.Setting.Masked,
		HoldSpill: a.HoldSpill, Attempt: assign.Attempt,
	}
	return a
}

// Boards is the size of the detector.
func (a *Attempt) Boards() int { return boardsOf(a.Job.Readouts) }

func boardsOf(readouts []site.Node) int {
	last := readouts[len(readouts)-1]
	return last.FirstBoard + last.Boards
}

// Begin starts the attempt. start is the boards that the menu's lines start from; with none, events are built
// whole at once. A slice that is given up needs no room.
func (a *Attempt) Begin(now time.Duration, room Room, start parcel.Set) wire.Stage {
	entries := int(a.Range.Len()) * a.Boards()
	switch {
	case a.Dead:
		a.Parcel = deadParcel(a.heading, a.Range)
		return a.enter(now, wire.Writing)
	case 4*entries > a.limits.SliceBytes:
		return a.enter(now, a.tooLarge())
	}
	j := &a.Job
	a.room, j.Data, j.From, j.To, j.Offsets = room, room.Data, room.From+(4*entries+63)&^63, room.To, room.Table(entries)
	room.outcomes = append(room.outcomes[:0], make([]parcel.Outcome, a.Range.Len())...)
	a.Outcomes, a.Skip = room.outcomes, make([]bool, a.Range.Len())
	switch {
	case a.Setting.Early && !start.Empty():
		a.Partly = a.askForFirstBoards(start)
	case !a.Setting.FetchedLast.Empty():
		a.Partly = a.askForOtherBoards()
	default:
		j.AskAll()
	}
	return a.enter(now, wire.Fetching)
}

// Next takes the end of the present stage.
func (a *Attempt) Next(now time.Duration, err error) wire.Stage {
	took := now - a.since
	a.enter(now, a.stage)
	switch {
	case errors.Is(err, fetch.ErrTooLarge), a.stage == wire.Fetching && int64(a.Job.Bytes) > a.limits.MostBytes:
		return a.enter(now, a.tooLarge())
	case err != nil:
		return a.enter(now, Ended)
	case a.stage == wire.Fetching:
		return a.enter(now, a.fetched())
	case a.stage == wire.Judging:
		return a.enter(now, a.judged(took))
	}
	a.Result.Ending, a.Result.Masked = wire.Durable, !a.Parcel.Sheet.Masked.Empty()
	a.Result.Incomplete = a.Parcel.Sheet.Select(func(v *parcel.Verdict) bool { return len(v.Boards) > 0 })
	a.Result.DeadTime = a.Parcel.Sheet.Select(func(v *parcel.Verdict) bool { return v.Reason == parcel.DeadTime })
	return a.enter(now, Ended)
}

// Copied tells that the Parcel has been copied for the stores. The time until then was this builder's own work, which
// must not make the stores look slow.
func (a *Attempt) Copied(now time.Duration) { a.Result.Packing, a.since = now-a.since, now }

func (a *Attempt) enter(now time.Duration, next wire.Stage) wire.Stage {
	a.took[a.stage] += now - a.since
	a.stage, a.since = next, now
	r := &a.Result
	r.Bytes, r.Released, r.GivenUp = 4*int(a.Range.Len())*a.Boards()+a.Job.Bytes, a.Job.Released, a.Job.GivenUp
	r.Fetching, r.Judging, r.Writing = a.took[wire.Fetching], a.took[wire.Judging], a.took[wire.Writing]
	if next == Ended {
		r.Slowest, r.Waited = a.Job.Slowest()
		r.Waited = min(r.Waited, r.Fetching)
	}
	return next
}

// tooLarge has the slice cut smaller. A single event that does not fit is dead time.
func (a *Attempt) tooLarge() wire.Stage {
	if a.Range.Len() > 1 {
		a.Result.Ending = wire.TooLarge
		return Ended
	}
	a.Parcel = deadParcel(a.heading, a.Range)
	return wire.Writing
}

func (a *Attempt) fetched() wire.Stage {
	j := &a.Job
	if a.coverLostBoards(); a.Partly { // only the whole event can show what is wrong with it
		for i := range a.Skip {
			e := eventOf(j, a.Range.First+uint64(i))
			if !a.Setting.Masked.Empty() { // a line that starts from a masked board must find it absent, and not wait for it
				a.Setting.Mask(e.Offsets)
			}
			a.Skip[i] = a.last.skipsInSecondStep(i) || !j.Clocks[i].Agrees() && outOfStep(e)
		}
		for _, f := range j.Flaws {
			a.Skip[f.ID-a.Range.First] = true
		}
	} else if a.firstStepHasSlipped() {
		return a.fetchAllAfresh()
	} else {
		a.built = newSlice(j, j.Readouts, a.heading)
		for i, lost := range a.built.unjudgeable() {
			a.Skip[i] = lost || a.Outcomes[i].Reason.Final() // an earlier step may have rejected it
		}
	}
	if a.ParkBusy && !a.sized {
		a.busy, a.sized = busyEvents(j, a.witness), true
	}
	for _, i := range a.busy {
		a.Skip[i] = true
	}
	if a.ParkAfter > 0 {
		left := a.ParkAfter - a.took[wire.Judging]
		if left < a.took[wire.Judging] { // the second step would queue as long as the first, and stage two starts afresh anyway
			if a.Partly {
				return a.fetchRest()
			}
			return a.pack()
		}
		// Parking writes the whole slice twice, which is no quicker than fetching it twice.
		a.JudgeFor = max(left, min(2*a.took[wire.Fetching], a.limits.Timing.Park))
	}
	if !slices.Contains(a.Skip, false) {
		return a.judged(0)
	}
	return wire.Judging
}

// outOfStep reports whether the boards that an event has so far disagree on its beam time. It leaves the event as it is.
func outOfStep(e event.Event) bool {
	e.Offsets = slices.Clone(e.Offsets)
	return len(e.Outvote()) > 0
}

func (a *Attempt) judged(took time.Duration) wire.Stage {
	// If this process was itself stopped when the time ran out, stage one has not had it, and gets it again.
	if a.JudgeFor > 0 && took > a.JudgeFor+a.limits.Timing.Patience/2 {
		for i, outcome := range a.Outcomes {
			a.Skip[i] = a.Skip[i] || outcome.Reason != parcel.Unjudged
		}
		if slices.Contains(a.Skip, false) {
			return wire.Judging
		}
	}
	switch {
	case !a.Partly:
		return a.pack()
	case a.askForWantedBoards():
		return wire.Fetching
	}
	return a.fetchRest()
}

func (a *Attempt) pack() wire.Stage {
	a.Parcel = a.built.pack(a.Outcomes, &a.room.held, &a.limits.samples)
	a.Result.ParkedBytes, a.Result.Findings = len(a.room.held), a.built.findings(len(a.Parcel.Events))
	for _, v := range a.Parcel.Sheet.Verdicts {
		if v.Reason == parcel.Unjudged {
			a.Result.Unjudged += int(v.Len())
		}
	}
	return wire.Writing
}

// fetchRest makes whole every event that the first boards did not reject, to be judged afresh.
// So whatever is kept was judged just as it would have been in one step.
func (a *Attempt) fetchRest() wire.Stage {
	var wanted ids.Set
	for i, outcome := range a.Outcomes {
		if !outcome.Reason.Final() {
			a.Outcomes[i] = parcel.Outcome{}
			wanted.Add(ids.One(a.Range.First + uint64(i)))
		}
	}
	if !a.minority.Empty() {
		wanted.Add(ids.One(a.Range.First))
		wanted.Add(ids.One(a.Range.End - 1))
	}
	for i := range a.fetchedEvents().Landmarks() {
		wanted.Add(ids.One(a.Range.First + uint64(i)))
	}
	return a.makeWhole(wanted)
}

func (a *Attempt) fetchedEvents() tally.Slice {
	s := tally.Slice{First: a.Range.First, Boards: a.Boards(), Data: a.Job.Data, Offsets: a.Job.Offsets}
	if a.spacing == 0 {
		a.spacing = a.limits.pace.Spacing(a.Job.Fill, s)
	}
	s.Spacing = a.spacing
	return s
}

func (a *Attempt) makeWhole(wanted ids.Set) wire.Stage {
	a.Partly = false
	a.countLast(int(wanted.Len()) * a.Setting.FetchedLast.Len())
	if a.Job.AskRest(wanted); len(wanted) == 0 {
		return a.fetched()
	}
	return wire.Fetching
}
