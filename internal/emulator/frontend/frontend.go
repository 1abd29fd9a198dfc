// Package frontend is the synthetic detector's electronics: a process that writes
// one readout's ring by the clock, as a card's driver would, or feeds it over TCP.
package frontend

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/util/rawio"
)

// Config describes the boards of one readout.
type Config struct {
	FirstBoard, Boards int
	Source             *beam.Source
	RingBytes          int64
	// Buffer is how far a generator that was held up catches up.
	Buffer time.Duration
	// Dial connects to the readout: to its socket for rings, or if Lanes is set, over TCP.
	Dial  Dialer
	Lanes int
	// External is for a site without the synthetic detector, whose runs are all external.
	External bool
	// GiveUp, if set, is asked before each attempt to connect, and ends the program
	// by returning true. It is told how long the readout has been away.
	GiveUp func(away time.Duration, inRun bool) bool
}

// frontend is what the generator and the connections share.
type frontend struct {
	Config
	ring  *ring.Ring
	file  *os.File
	began time.Time

	mu      sync.Mutex
	runs    []*run // oldest first
	changed chan struct{}
	// kept is the packets in the ring, if it is this process that frees them.
	kept []packet
}

// run is what the boards know of one run. The fields after source are guarded by frontend.mu.
type run struct {
	api.Run
	startUnixNs int64
	schedule    beam.Schedule
	source      *beam.Source

	lengthNs int64
	markNs   int64 // all before it has been written; -1 before the start
	status   board.Status
}

func (r *run) written() bool { return r.markNs >= r.lengthNs }

var errReadoutGone = errors.New("the readout is gone")

// Run serves the readout's runs until ctx ends or GiveUp says so.
func Run(ctx context.Context, c Config) (err error) {
	clock, err := rawio.NewClock()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, clock.Close()) }()
	f := &frontend{Config: c, changed: make(chan struct{})}
	if f.ring, f.file, err = ring.Create(c.RingBytes); err != nil {
		return err
	}
	f.began = time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.generate(ctx, clock.Sleep) })
	for lane := range max(c.Lanes, 1) {
		group.Go(func() error { return f.connect(ctx, lane) })
	}
	if err = group.Wait(); errors.Is(err, errReadoutGone) {
		err = nil
	}
	return errors.Join(err, f.ring.Close(), f.file.Close())
}

// update applies a change under the lock, and wakes all who wait for one.
func (f *frontend) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	close(f.changed)
	f.changed = make(chan struct{})
}

// admit returns the run that a welcome names. It ends the run before, which
// lasts until this one starts, and forgets any that the readout no longer names.
func (f *frontend) admit(settings api.Run, w board.Welcome, named []*run) *run {
	f.runs = slices.DeleteFunc(f.runs, func(r *run) bool {
		return r.startUnixNs < w.StartUnixNs && !slices.Contains(named, r)
	})
	if at := slices.IndexFunc(f.runs, func(r *run) bool { return r.startUnixNs == w.StartUnixNs }); at >= 0 {
		return f.runs[at]
	}
	for _, r := range f.runs {
		r.lengthNs = min(r.lengthNs, max(w.StartUnixNs-r.startUnixNs, r.markNs, 0))
	}
	settings.Start = settings.StartOn(time.Now())
	r := &run{Run: settings, startUnixNs: w.StartUnixNs, schedule: beam.NewSchedule(settings.Rate, settings.Beam), markNs: -1}
	r.source, r.lengthNs = f.Source.WithFaults(settings.Faults, r.schedule), int64(r.schedule.Length())
	f.runs = append(f.runs, r)
	return r
}

// hear takes a readout's status of a run.
func (f *frontend) hear(r *run, status board.Status) {
	if r.status = status; status.Ended != 0 {
		r.lengthNs = min(r.lengthNs, max(r.markNs, status.TakenNs))
	}
	if status.Ended == board.Over {
		f.runs = slices.DeleteFunc(f.runs, func(other *run) bool { return other == r })
	}
}
