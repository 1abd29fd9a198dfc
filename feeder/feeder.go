// Package feeder gives a readout its boards' events. It keeps the ring, makes the fragments, packets and
// marks, connects again after any break, and sends again what a restarted readout lacks.
//
// Writing never waits for the readout. An event that has been written stays in the ring until the
// readout has done with it, and an event that finds the ring full is dropped and counted. Over TCP, a full ring first
// gives up the oldest events that the readout has taken, which can then not be sent again.
//
// A site's board_program calls [FromEnvironment] and then [Serve]. docs/formats/ring.md and
// docs/formats/board-protocol.md describe what goes on underneath.
package feeder

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
)

// Config describes some or all of one readout's boards.
type Config struct {
	FirstBoard, Boards int
	// RingBytes should last 1.15 times the site's readout_buffer at the highest rate.
	RingBytes int64
	// Dial connects to the readout. By default it hands the ring to the readout in whose folder the program runs.
	Dial Dialer
	// Lanes is how many connections carry the events, if Dial is for TCP. It is 0 for a shared ring.
	Lanes int
	// Synthetic is set by the synthetic detector, whose runs are not those of real boards.
	Synthetic bool
	// GiveUp, if set, is asked before each attempt to connect, and ends Serve
	// by returning true. It is told how long the readout has been away.
	GiveUp func(away time.Duration, inRun bool) bool
}

// Dialer returns a connection to the readout's socket for rings, or one that is past the link handshake.
type Dialer func(ctx context.Context) (net.Conn, error)

// These are how long a board program waits for its readout, between runs and during one. The ring ends with the
// program, so the second is more than half of the longest readout_buffer.
const idlePatience, runPatience = 2 * time.Second, 31 * time.Minute

// FromEnvironment is the Config of a program that a readout has started as the site's board_program.
// The program gives up when the readout's folder is deleted, or the readout has been away for 2 s between runs or 31 minutes in one.
func FromEnvironment() (Config, error) {
	var missing error
	number := func(name string) int {
		n, err := strconv.Atoi(os.Getenv(name))
		if err != nil {
			missing = fmt.Errorf("%s is not set to a number: name this program as board_program in the site file, and the readout will start it", name)
		}
		return n
	}
	c := Config{FirstBoard: number("KESTREL_FIRST_BOARD"), Boards: number("KESTREL_BOARDS"), RingBytes: int64(number("KESTREL_RING_BYTES"))}
	c.GiveUp = func(away time.Duration, inRun bool) bool {
		_, deleted := os.Getwd()
		return deleted != nil || away > runPatience || away > idlePatience && !inRun
	}
	return c, missing
}

// OverTCP dials each address in turn: a readout's host and its port + 2, and then those of any spares.
// The key comes from ReadKey. Set Config.Lanes too.
func OverTCP(key []byte, addresses ...string) Dialer {
	const patience = time.Second // a machine that is gone closes no connection
	return func(ctx context.Context) (net.Conn, error) {
		err := errors.New("no readout answers")
		for i, address := range addresses {
			dialing, cancel := context.WithTimeout(ctx, patience)
			conn, failed := link.Dial(dialing, site.Node{}, address, key)
			if cancel(); failed == nil {
				raw, _ := conn.SyscallConn() // fails only for a zero TCPConn
				var found net.Conn = conn
				if i > 0 {
					found = spare{conn}
				}
				return found, raw.Control(func(fd uintptr) {
					_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(2*patience.Milliseconds())) // every Linux has it
				})
			}
			err = fmt.Errorf("%w: %w", err, failed)
		}
		return nil, err
	}
}

// spare is a connection to any address but the first. A spare that stands by accepts feeders too, so in a run it is
// given up unless it welcomes the feeder within welcomePatience.
type spare struct{ *net.TCPConn }

const welcomePatience = time.Second

// ReadKey reads a site's board.key.
func ReadKey(path string) ([]byte, error) { return credentials.ReadKey(path) }

func dialRing(ctx context.Context) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "unix", board.SocketName)
}

func (c *Config) check() error {
	switch {
	case c.FirstBoard < 0 || c.Boards < 1 || c.FirstBoard+c.Boards >= 1<<16:
		return fmt.Errorf("feeder: %d boards from %d: there must be at least one, and all below 65535", c.Boards, c.FirstBoard)
	case c.RingBytes < 1:
		return errors.New("feeder: RingBytes must be set")
	case c.Lanes < 0 || c.Lanes > board.MaxLanes || c.Lanes > 0 && c.Dial == nil:
		return fmt.Errorf("feeder: %d lanes: there may be from 1 to %d over TCP, which needs Dial, and 0 for a ring", c.Lanes, board.MaxLanes)
	}
	return nil
}

// feeder is what the writer of runs and the connections share.
type feeder struct {
	Config
	ring *ring.Ring
	file *os.File

	mu       sync.Mutex
	runs     []*Run // that the readout may still ask for, oldest first
	admitted int    // how many runs there have been
	changed  chan struct{}
	// kept lists the packets in the ring. It is used only over TCP, where this process frees them itself.
	kept []packet
	// lastChosen is the run that the program has been given last.
	lastChosen *Run
	unheard    unheard
	// serial counts the packets, which take the lanes in turn. Only the writer uses it.
	serial uint64
}

var errReadoutGone = errors.New("the readout is gone")

// Serve calls take for each run, one at a time, from the moment of the run's start. The context of take ends
// when the run has been stopped. If take returns nil before that, the run ends at its last mark.
//
// Serve returns when ctx ends, when GiveUp says so, or when take returns an error. The run then goes on without these
// boards, unless the error is [ErrLastRun]. Serve first goes on sending until the events that were written have their
// results on two stores, or, if the run goes on, until the readout has taken them. If the readout makes no progress with
// them for 5 s, the error wraps [ErrUndelivered].
func Serve(ctx context.Context, c Config, take func(context.Context, *Run) error) (err error) {
	if err := c.check(); err != nil {
		return err
	}
	if c.Dial == nil {
		c.Dial = dialRing
	}
	f := &feeder{Config: c, changed: make(chan struct{})}
	if f.ring, f.file, err = ring.Create(c.RingBytes); err != nil {
		return err
	}
	connecting, hangUp := context.WithCancel(context.WithoutCancel(ctx)) // the connections outlast the writing
	lanes, connected := errgroup.WithContext(connecting)
	for lane := range max(c.Lanes, 1) {
		lanes.Go(func() error { return f.connect(connected, lane) })
	}
	writing, stopWriting := context.WithCancel(ctx)
	defer stopWriting()
	context.AfterFunc(connected, stopWriting)
	if err = f.write(writing, take); errors.Is(err, ErrLastRun) {
		f.awaitResults(writing)
		err = nil
	}
	if !c.Synthetic { // the synthetic detector never waits for the site
		err = errors.Join(err, f.deliver(connected))
	}
	hangUp()
	if broken := lanes.Wait(); !errors.Is(broken, errReadoutGone) {
		err = errors.Join(err, broken)
	}
	return errors.Join(err, f.ring.Close(), f.file.Close())
}

// write calls take for each run when its start time comes.
func (f *feeder) write(ctx context.Context, take func(context.Context, *Run) error) error {
	for ctx.Err() == nil {
		f.mu.Lock()
		var r *Run
		if at := slices.IndexFunc(f.runs, func(r *Run) bool { return !r.written && r.live.Err() == nil }); at >= 0 {
			r = f.runs[at]
			r.chosen, f.lastChosen = true, r
		}
		changed := f.changed
		f.mu.Unlock()

		var due <-chan time.Time
		switch {
		case r == nil:
		case time.Now().Before(r.began):
			due = time.After(time.Until(r.began))
		default:
			if err := r.write(ctx, take); err != nil {
				return err
			}
			continue
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-due:
		}
	}
	return nil
}

// update applies a change under the lock, and wakes all who wait for one.
func (f *feeder) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	close(f.changed)
	f.changed = make(chan struct{})
}

// admit returns the run that a welcome names. It ends the run before, which
// lasts until this one starts, and forgets any that the readout no longer names.
// It returns nil for a run that is older than one of the feeder's own, as from a readout with an old disk.
//
// A start alone does not show which run is newer, since the clocks may have been set back. Nor does a number, since a new site begins at 1.
func (f *feeder) admit(w board.Welcome, status board.Status, settings []byte, named []*Run, asked time.Time) *Run {
	// A run that an earlier process of this program had ended may since have been opened for this one.
	f.forget(func(r *Run) bool {
		return r.startUnixNs == w.StartUnixNs && !r.chosen && r.status.Ended != 0 && status.Ended == 0
	})
	at := slices.IndexFunc(f.runs, func(r *Run) bool { return r.startUnixNs == w.StartUnixNs })
	if at < 0 {
		if slices.ContainsFunc(f.runs, func(r *Run) bool {
			return w.Fill <= ids.Fill(r.Number) && (w.StartUnixNs < r.startUnixNs || status.Ended != 0)
		}) {
			return nil
		}
		next := f.newRun(w, status, settings, asked)
		for _, r := range f.runs {
			r.lengthNs = min(r.lengthNs, max(int64(next.began.Sub(r.began)), 0))
			r.stopIfLongEnough()
		}
		at, f.runs = len(f.runs), append(f.runs, next)
	}
	welcomed := f.runs[at]
	f.forget(func(r *Run) bool { return r.order < welcomed.order && !slices.Contains(named, r) })
	return welcomed
}

// hear takes a readout's status of a run.
func (f *feeder) hear(r *Run, status board.Status) {
	if status.TakenID < r.status.TakenID && r.evictedTo > r.status.ReleasedBelow {
		f.makeHeadroom(r)
	}
	if r.status = status; status.Ended != 0 {
		r.stop()
	}
	if status.Ended == board.Over {
		f.forget(func(other *Run) bool { return other == r })
	}
}

func (f *feeder) forget(over func(*Run) bool) {
	f.runs = slices.DeleteFunc(f.runs, func(r *Run) bool {
		if over(r) {
			r.stop()
			f.noteIfUnheard(r)
		}
		return over(r)
	})
}

// free moves the tail of a ring that feeds TCP. Packets are kept to be sent again until they are released.
func (f *feeder) free() {
	for len(f.kept) > 0 && (f.kept[0].End <= f.kept[0].run.status.ReleasedBelow || !slices.Contains(f.runs, f.kept[0].run)) {
		f.freeOldest()
	}
}

// makeRoom frees the oldest packet for one that does not fit, if the readout has it, and reports whether it did.
func (f *feeder) makeRoom() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.kept) == 0 {
		return false
	}
	p := f.kept[0]
	if st := p.run.status; slices.Contains(f.runs, p.run) && p.End > max(st.TakenID, st.ReleasedBelow) && st.Ended == 0 {
		return false
	}
	p.run.evictedTo = p.End
	f.freeOldest()
	return true
}

// statusWithin is how long after its welcome a readout sends the next status, with some slack.
const statusWithin = 150 * time.Millisecond

// makeHeadroom is called when a restarted readout asks for a run's packets again. A packet that is being sent cannot be
// freed until a status says that it is taken. So if the ring is full, this frees now what makeRoom would free until then.
// Those packets are the oldest, which a readout has spilled if it has spilled any.
func (f *feeder) makeHeadroom(r *Run) {
	var wanted uint64
	for _, p := range slices.Backward(f.kept) {
		if p.run != r || time.Duration(r.newest.ns-p.mark.ns) > statusWithin {
			break
		}
		wanted += uint64(len(p.message))
	}
	for !r.written && len(f.kept) > 0 && f.kept[0].run == r && f.kept[0].End <= r.status.TakenID {
		if used := f.kept[len(f.kept)-1].next - f.kept[0].next + uint64(len(f.kept[0].message)); used+wanted <= uint64(f.ring.Size()) {
			return
		}
		f.freeOldest()
	}
}

func (f *feeder) freeOldest() {
	f.ring.Free(f.kept[0].next)
	f.kept = f.kept[1:]
}
