package builder

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/judge"
)

const (
	// A farm samples an event for the boards' histograms about once in farmSampleGap, whatever the beam's rate. Each node's
	// own gap stays within the next two bounds.
	farmSampleGap                   = 10 * time.Millisecond
	leastSampleGap, widestSampleGap = 25 * time.Millisecond, time.Second
	// sampledBytesPerS bounds the payload that a node reads for them.
	sampledBytesPerS = 5_000_000
)

// boardSampler paces a node's samples for the built-in histograms of the boards.
type boardSampler struct {
	histograms *judge.Histograms
	gap        time.Duration

	mu   sync.Mutex
	next time.Time
}

func newBoardSampler(histograms *judge.Histograms, farmNodes int) *boardSampler {
	return &boardSampler{histograms: histograms, gap: min(max(time.Duration(farmNodes)*farmSampleGap, leastSampleGap), widestSampleGap)}
}

// sampleBoards takes one of the slice's events at random, if a sample is due.
func (w *work) sampleBoards(now time.Time) {
	s, boards := w.sampler, w.Boards()
	if w.menu == nil || len(w.Job.Offsets) < boards || !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	if now.Before(s.next) {
		return
	}
	at := rand.N(len(w.Job.Offsets) / boards)
	e := event.Event{ID: w.Job.Range.First + uint64(at), Data: w.Job.Data, Offsets: w.Job.Offsets[at*boards:][:boards]}
	read := s.histograms.FillBoards(w.menu, w.Job.Fill, w.Block, &e, fairBoards(w.Setting, w.startBoards(), boards))
	s.next = now.Add(max(s.gap, time.Duration(read)*time.Second/sampledBytesPerS))
}

// fairBoards leaves out the boards that are masked, and those that are fetched only for the events that need them.
// start is empty unless events are built in two steps.
func fairBoards(setting parcel.Setting, start parcel.Set, boards int) parcel.Set {
	return cmp.Or(start, parcel.SetBelow(boards)).Minus(setting.FetchedLast).Minus(setting.Masked)
}
