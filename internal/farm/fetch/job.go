package fetch

import (
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

// The reasons for which a slice cannot be built.
var (
	ErrReleased   = errors.New("some of the slice is released or given up already")
	ErrTooLarge   = errors.New("the slice does not fit its buffer")
	ErrDeposed    = errors.New("the slice's dispatcher or run has been replaced")
	ErrSourceLost = errors.New("a readout's connection broke")
)

// Flaw is a readout's word that its record of an event is not whole.
type Flaw struct {
	ID      uint64
	Readout int
	// Entry is wire.Lost, wire.Overflow or the record's length.
	Entry uint32
	// Record is what did arrive, in the job's memory.
	Record []byte
}

// Job is the fetching of one slice, in one step or two. It says what to ask of the readouts
// and what their answers mean, with no I/O. Its memory is the fetcher's until Fetch returns.
type Job struct {
	// Attempt is the dispatcher's number for it.
	Attempt uint64
	Term    uint64
	Fill    ids.Fill
	Range   ids.Range
	Release wire.Release
	// HoldSpill goes out on each grant.
	HoldSpill bool
	// Readouts says which boards each has, and Absent lists those that are not asked.
	Readouts []site.Node
	Absent   []int
	// Masked is the boards that a record may lack and still be whole.
	Masked parcel.Set
	// Records are put into Data[From:To]. Offsets has a row for each event and a
	// column for each board, and gets each verified fragment's place in Data.
	Data     []byte
	From, To int
	Offsets  []uint32

	// Clocks has one for each event, which tells whether its fragments agree on the beam time.
	Clocks []event.Clock
	// Flaws is every record that is not whole, in no order.
	Flaws []Flaw
	// Bytes is how much the readouts sent, or wanted to. Progress follows it, and may be read at any time.
	Bytes    int
	Progress atomic.Uint64
	// Spread is the part of Bytes that is beside each piece's largest record, so
	// no event has more than Bytes-Spread.
	Spread int
	// Released and GivenUp come with ErrReleased.
	Released, GivenUp ids.Set

	// The fetcher's lock guards the rest, and the results above until the step is over.
	step    *step
	waiting Queue[Request]
	partly  []int // the readouts that the first step did not ask for all their boards
	waits   waits
	span    span
	// busyUntil is until when, by Fetcher.ran, its pieces have kept the builder busy. It is 0 unless all readouts are asked at once.
	busyUntil time.Duration
	// together means that this step asks the readouts of a machine at once. lastMachine is where it has got to.
	together    bool
	lastMachine int
	// What its pieces have brought, and what as many average events would have.
	brought, average float64
	filling          sync.WaitGroup // readers that are writing to Data and Offsets
}

// step is one round of requests.
type step struct {
	left uint64 // records not yet in place
	over bool
	err  error
	done chan struct{}
}

// Request is a part of a job that one readout is to send.
type Request struct {
	Readout int
	Events  ids.Set

	job                *Job
	firstBoard, boards int
	wantHash           bool
	places             []uint32 // of Events in the slice, shared with other requests
	column             []uint32 // unless nil, it gets the offsets in place of the job's table
	// These are set when it is granted.
	slow  bool // as Queue.Next said
	bytes int  // as expected, and counted against the window
	at    time.Duration
	stood time.Duration // how long the process had stood still by then
}

// AskAll begins the only step of a job that builds every event whole.
func (j *Job) AskAll() { j.askFirst(func(r site.Node) (int, int) { return r.FirstBoard, r.Boards }) }

// AskFor begins a first step, which brings at least the given boards. It reports
// whether that leaves out any, which are then Unfetched.
func (j *Job) AskFor(boards parcel.Set) (partly bool) {
	j.askFirst(func(r site.Node) (first, count int) {
		first, end := r.FirstBoard, r.FirstBoard+r.Boards
		for first < end && !boards.Has(first) {
			first++
		}
		for first < end && !boards.Has(end-1) {
			end--
		}
		if 4*(end-first) > 3*r.Boards { // cutting records would cost the readout more than it saves
			return r.FirstBoard, r.Boards
		}
		return first, end - first
	})
	return len(j.partly) > 0
}

func (j *Job) askFirst(boardsOf func(site.Node) (first, count int)) {
	j.begin()
	j.Clocks, j.waits = make([]event.Clock, j.Range.Len()), make(waits, len(j.Readouts))
	all, blank := ids.Set{j.Range}, slices.Repeat([]uint32{event.Unfetched}, len(j.Offsets)/int(j.Range.Len()))
	places := j.placesOf(all)
	for r := range apart(j.Readouts) {
		if slices.Contains(j.Absent, r.Index) {
			for i := range r.Boards {
				blank[r.FirstBoard+i] = event.Absent
			}
			continue
		}
		first, count := boardsOf(r)
		if j.ask(r.Index, all, places, first, count); count < r.Boards {
			j.partly = append(j.partly, r.Index)
		}
	}
	for at := 0; at < len(j.Offsets) && len(j.partly)+len(j.Absent) > 0; at += len(blank) {
		copy(j.Offsets[at:], blank)
	}
	j.finishIfWhole()
}

// apart yields the readouts in an order in which neighbours are far apart. Their pieces are verified at the same time,
// on different cores, and should not write their offsets to the same cache lines.
func apart(readouts []site.Node) iter.Seq[site.Node] {
	const offsetsInLine = 16
	return func(yield func(site.Node) bool) {
		for first := range offsetsInLine {
			for i := first; i < len(readouts); i += offsetsInLine {
				if !yield(readouts[i]) {
					return
				}
			}
		}
	}
}

// AskRest begins a further step, which makes some events whole. They must include every one with a flaw that is not yet whole.
func (j *Job) AskRest(events ids.Set) {
	j.begin()
	j.Flaws = slices.DeleteFunc(j.Flaws, func(f Flaw) bool { return events.Has(f.ID) && slices.Contains(j.partly, f.Readout) })
	places := j.placesOf(events)
	for _, readout := range j.partly {
		j.ask(readout, events, places, j.Readouts[readout].FirstBoard, j.Readouts[readout].Boards)
	}
	j.finishIfWhole()
}

func (j *Job) begin() {
	j.step, j.waiting, j.brought, j.average = &step{done: make(chan struct{})}, Queue[Request]{others: make([]Request, 0, len(j.Readouts))}, 0, 0
}

func (j *Job) ask(readout int, events ids.Set, places []uint32, firstBoard, boards int) {
	if boards > 0 && len(events) > 0 {
		j.waiting.others = append(j.waiting.others, Request{Readout: readout, Events: events, job: j, firstBoard: firstBoard, boards: boards, places: places})
		j.step.left += uint64(len(places))
	}
}

// placesOf lists the places of some events in the slice. With that list, a piece of scattered events is verified in one
// run of the kernel, where each of their ranges would need its own.
func (j *Job) placesOf(events ids.Set) []uint32 {
	places := make([]uint32, 0, events.Len())
	for _, r := range events {
		for id := r.First; id < r.End; id++ {
			places = append(places, uint32(id-j.Range.First))
		}
	}
	return places
}

// Take removes and returns the requests that wait to be granted.
func (j *Job) Take() []Request {
	waiting := j.waiting.others // only the fetcher sets any apart as slow
	j.waiting.others = nil
	return waiting
}

// Grant is the message that makes a request.
func (r *Request) Grant() wire.Grant {
	g := wire.Grant{Term: r.job.Term, Fill: r.job.Fill, Events: r.Events, WantHash: r.wantHash, HoldSpill: r.job.HoldSpill, Release: r.job.Release}
	if r.boards < r.job.Readouts[r.Readout].Boards {
		g.FirstBoard, g.Boards = r.firstBoard, r.boards
	}
	return g
}

// split leaves r its first events, and returns a request for the others.
func (r *Request) split(events uint64) (rest Request) {
	rest = *r
	if events >= uint64(len(r.places)) {
		rest.Events = nil
		return rest
	}
	r.places, rest.places = r.places[:events], r.places[events:]
	for i, part := range r.Events {
		if events < part.Len() {
			cut := part.First + events
			r.Events, rest.Events = r.Events.Within(ids.Range{End: cut}), r.Events[i:].Clone()
			rest.Events[0].First = cut
			break
		}
		events -= part.Len()
	}
	return rest
}

func (j *Job) askAgain(r Request) {
	switch w := &j.waiting; {
	case j.step.over || len(r.Events) == 0:
	case r.slow:
		w.slow = append(w.slow, r)
	default:
		w.others = append(w.others, r)
	}
}

// Place finds room for the bytes of a piece that matches its request. It cuts the request down to what the piece
// answers, and asks again for the rest. If the piece is not to be kept, the place is negative and the step may be over.
func (j *Job) Place(r *Request, p *wire.Piece) (at int) {
	switch {
	case j.step.over || p.Answer == wire.NotYet:
		return -1
	case p.Answer == wire.Released:
		j.Released = p.Gone
		j.Finish(ErrReleased)
		return -1
	case p.Answer == wire.GivenUp:
		j.GivenUp = p.Gone
		j.Finish(ErrReleased)
		return -1
	case p.Answer == wire.Deposed:
		j.Finish(ErrDeposed)
		return -1
	}
	j.askAgain(r.split(uint64(len(p.Index))))
	_, largest := wire.MeasureRecords(p.Index)
	j.Bytes, j.Spread = j.Bytes+p.Bytes, j.Spread+p.Bytes-largest
	j.Progress.Store(uint64(j.Bytes))
	if j.From+p.Bytes > j.To {
		j.Finish(ErrTooLarge)
		return -1
	}
	at = j.From
	j.From += (p.Bytes + 63) &^ 63
	return at
}

// Land takes what Verify found.
func (j *Job) Land(r Request, flaws []Flaw, doubtful ids.Set) {
	if j.step.over {
		return
	}
	j.Flaws = append(j.Flaws, flaws...)
	j.step.left -= uint64(len(r.places)) - doubtful.Len()
	r.Events, r.places, r.wantHash = doubtful, j.placesOf(doubtful), true
	j.askAgain(r)
	j.finishIfWhole()
}

// weight is the size of the job's events against the average. A busy event is
// large on all boards, so the first pieces tell what the others will be.
func (j *Job) weight() float64 {
	if j.brought == 0 || j.average == 0 {
		return 1
	}
	return j.brought / j.average
}

// onlyMasked reports whether every board that a readout's row lacks is masked.
func (j *Job) onlyMasked(row []uint32, firstBoard int) bool {
	for i, at := range row {
		if at == event.Absent && !j.Masked.Has(firstBoard+i) {
			return false
		}
	}
	return true
}

func (j *Job) finishIfWhole() {
	if j.step.left == 0 {
		j.Finish(nil)
	}
}

// Finish ends the step, unless it is over already.
func (j *Job) Finish(err error) {
	if s := j.step; !s.over {
		s.over, s.err, j.waiting.slow, j.waiting.others = true, err, nil, nil
		close(s.done)
	}
}

// Over reports whether the step has ended, and how.
func (j *Job) Over() (bool, error) { return j.step.over, j.step.err }
