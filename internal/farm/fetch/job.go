package fetch

import (
	"errors"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// The reasons for which a slice cannot be built.
var (
	ErrReleased   = errors.New("some of the slice is released already")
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

// Job is the building of one slice. Its memory is the fetcher's until Fetch returns.
type Job struct {
	Term    uint64
	Run     uint32
	Range   ids.Range
	Release wire.Release
	// Absent lists the readouts that are not asked.
	Absent []int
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
	// Bytes is how much the readouts sent, or wanted to.
	Bytes int
	// Spread is the part of Bytes that is beside each piece's largest record, so
	// no event has more than Bytes-Spread.
	Spread int
	// Released comes with ErrReleased.
	Released ids.Set
	// Slowest is the readout that took longest from a grant to its answer, and Waited is how long.
	Slowest int
	Waited  time.Duration

	// The fetcher's lock guards the rest, and the results above until the job is over.
	waiting []request
	// What its pieces have brought, and what as many average events would have.
	brought, average float64
	left             uint64 // records not yet in place
	over             bool
	err              error
	done             chan struct{}
	filling          sync.WaitGroup // readers that are writing to Data and Offsets
}

// request is a part of a job that one readout is to send.
type request struct {
	job    *Job
	source *source
	ids    ids.Range
	vouch  bool

	// These are set when it is granted.
	bytes int // as expected, and counted against the window
	at    time.Duration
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

// finish ends the job, unless it is over already.
func (j *Job) finish(err error) {
	if !j.over {
		j.over, j.err, j.waiting = true, err, nil
		close(j.done)
	}
}
