package fetch

import (
	"context"
	"slices"
	"time"
)

// readPatience is how long a read yields to the beam, so that stage two never starves.
const readPatience = 20 * time.Millisecond

// read is a piece that stage two wants from a store. It comes through the same
// switch port as the beam, so it needs room in the same window.
type read struct {
	bytes    int
	since    time.Time
	admitted chan struct{}
}

// PieceBytes is the most that one admitted read should bring.
func (f *Fetcher) PieceBytes() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.window.pieceBytes()
}

// Admit waits until so many bytes may be asked of a store. Call done when they have come.
func (f *Fetcher) Admit(ctx context.Context, bytes int) (done func(), err error) {
	r := &read{bytes: bytes, since: time.Now(), admitted: make(chan struct{})}
	done = func() {
		f.change(func() {
			if at := slices.Index(f.reads, r); at >= 0 {
				f.reads = slices.Delete(f.reads, at, at+1)
			} else {
				f.window.give(bytes)
				f.reading -= bytes
			}
		})
	}
	f.change(func() { f.reads = append(f.reads, r) })
	select {
	case <-r.admitted:
		return done, nil
	case <-ctx.Done():
		done()
		return nil, ctx.Err()
	}
}

// admitReads lets reads in: all if the beam wants nothing, else those that are overdue.
// Together they get half the window at most, since a store that hangs keeps its share.
func (f *Fetcher) admitReads(beamIdle bool) {
	for len(f.reads) > 0 {
		r := f.reads[0]
		crowded := f.reading > 0 && f.reading+r.bytes > f.window.limit()/2
		if crowded || !beamIdle && time.Since(r.since) < readPatience || !f.window.take(r.bytes) {
			return
		}
		f.reading += r.bytes
		f.reads = f.reads[1:]
		close(r.admitted)
	}
}
