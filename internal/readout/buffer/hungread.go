package buffer

// A builder's grants are answered in order, so a read of the spill that hangs would hold up the live events behind it.

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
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
	lastTook atomic.Int64 // a disk that is only slow gets twice as long as that
}

// do calls read, and waits without a limit if d is nil.
func (d *DiskReads) do(read func()) error {
	if d == nil {
		read()
		return nil
	} else if d.hung.Load() > 0 {
		return ErrDiskHangs
	}
	began, done := time.Now(), make(chan struct{})
	go func() {
		defer close(done)
		read()
		d.lastTook.Store(int64(time.Since(began)))
	}()
	select {
	case <-done:
		return nil
	case <-time.After(max(d.Patience, 2*time.Duration(d.lastTook.Load()))):
	}
	d.hung.Add(1)
	go func() {
		<-done
		d.hung.Add(-1)
	}()
	return errLeftReading
}
