package buffer

// A builder's grants are answered in order, so a read of the spill that hangs would hold up the live events behind it.

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// ErrDiskHangs means that a range is in the spill, whose disk does not answer. The range may be asked for again.
var ErrDiskHangs = errors.New("the spill's disk does not answer")

// errLeftReading is the ErrDiskHangs of a read that has begun, and may still run.
var errLeftReading = fmt.Errorf("%w in time", ErrDiskHangs)

// DiskReads stops waiting for one disk's reads when they hang. It is safe for concurrent use.
type DiskReads struct {
	// Patience is the least time for which a read is waited for.
	Patience time.Duration

	hung     atomic.Int32 // the reads that are no longer waited for, and have not returned
	lastTook atomic.Int64 // a disk that is only a little slow gets twice as long as that

	mu sync.Mutex
	// late has the results of reads that returned after their wait had ended. Without it, a slow spot would fail every try.
	late map[spillSpot]*spillRead
}

// keepLateFor is how long a late result is kept after it was last asked for.
const keepLateFor = time.Minute

type spillSpot struct {
	buffer *Buffer
	eventindex.Place
}

type spillRead struct {
	part eventindex.Part
	err  error
	used time.Time
}

// do calls read, unless a late result stands in for it. It waits without a limit if d is nil.
func (d *DiskReads) do(spot spillSpot, read func() (eventindex.Part, error)) (eventindex.Part, error) {
	if d == nil {
		return read()
	} else if r := d.recall(spot); r != nil {
		return r.part, r.err
	} else if d.hung.Load() > 0 {
		return eventindex.Part{}, ErrDiskHangs
	}
	var r spillRead
	began, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		r.part, r.err = read()
		d.lastTook.Store(int64(time.Since(began)))
	}()
	select {
	case <-done:
		return r.part, r.err
	case <-time.After(max(d.Patience, 2*min(d.Patience, time.Duration(d.lastTook.Load())))):
	}
	d.hung.Add(1)
	go func() {
		if <-done; r.err == nil || errors.Is(r.err, errDamaged) {
			d.keep(spot, &r)
		}
		d.hung.Add(-1)
	}()
	return eventindex.Part{}, errLeftReading
}

func (d *DiskReads) keep(spot spillSpot, r *spillRead) {
	r.part.Data, r.used = slices.Clone(r.part.Data), time.Now() // it lies in the memory of a whole grant
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.late == nil {
		d.late = map[spillSpot]*spillRead{}
	}
	d.late[spot] = r
	time.AfterFunc(keepLateFor, func() { d.expire(spot, r) })
}

func (d *DiskReads) expire(spot spillSpot, r *spillRead) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if left := keepLateFor - time.Since(r.used); left > 0 {
		time.AfterFunc(left, func() { d.expire(spot, r) })
	} else {
		delete(d.late, spot)
	}
}

func (d *DiskReads) recall(spot spillSpot) *spillRead {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.late[spot]
	if r != nil {
		r.used = time.Now()
	}
	return r
}
