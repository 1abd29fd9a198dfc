package drive

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

const (
	markEvery = 5 * time.Millisecond
	// silence is how long a readout may say nothing before its connection is given up. A machine that loses
	// power closes no connection.
	silence = 15 * time.Second
)

// A feeder plays the boards of one readout.
type feeder struct {
	*session
	node        record.Node
	way         record.Way
	lane, lanes int
	// unplug asks for the connection to be broken, and spoil for one piece of bad input.
	unplug, spoil chan struct{}

	guard sync.Mutex
	draw  *rand.Rand
	feeds []*feed // in the order of their runs
	ring  *ring   // nil unless that is the way
	// keptFrom is the time of the oldest event that the boards can send again.
	keptFrom time.Time
}

// A feed is how far a feeder has got with a run.
type feed struct {
	*run
	made  time.Duration // the boards have made the events before this beam time
	stop  time.Duration // the boundary at which the readout will end the run, if it has said
	ended bool          // the readout has said so
	over  bool          // the boards have gone on to the next run
}

// A welcome is the point at which a connection takes up a feed.
type welcome struct {
	*feed
	from     time.Duration
	resumeID uint64
}

// run feeds until ctx ends, connecting again whenever it must.
func (f *feeder) run(ctx context.Context) {
	var writing sync.WaitGroup
	defer writing.Wait()
	if f.way == record.Ring {
		writing.Go(func() { f.fillRing(ctx) })
	}
	for sleep(ctx, 50*time.Millisecond) {
		if conn, err := f.dial(ctx); err == nil {
			f.serve(ctx, conn)
		}
	}
}

func (f *feeder) dial(ctx context.Context) (net.Conn, error) {
	if f.way == record.Ring {
		return f.attachRing(ctx)
	}
	return dialFeed(ctx, f.node, f.boardKey, f.hello())
}

// serve feeds one connection and records it.
func (f *feeder) serve(ctx context.Context, conn net.Conn) {
	_ = conn.SetDeadline(time.Time{}) // fails only on a closed connection, as the next read will
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	welcomes := make(chan welcome, maxRuns)
	var sending sync.WaitGroup
	sending.Go(func() {
		for w := range welcomes {
			if !f.send(ctx, conn, w) {
				return
			}
		}
	})
	f.listen(conn, welcomes)
	close(welcomes)
	cancel()
	sending.Wait()
}

// listen records what the readout says, until the connection ends.
func (f *feeder) listen(conn net.Conn, welcomes chan<- welcome) {
	var newest *feed
	var session int
	connection := int(f.connections.Add(1))
	for {
		_ = conn.SetReadDeadline(time.Now().Add(silence)) // as in serve
		kind, body, err := readReply(conn)
		switch {
		case err != nil && newest == nil:
			return
		case err != nil:
			refused, _ := errors.AsType[refusal](err)
			f.note(func() { newest.Sessions[session].Refusal, newest.Sessions[session].Cause = refused.code, err.Error() })
			return
		case kind == kindWelcome:
			r := f.runOf(le.Uint32(body[8:]), time.Unix(0, int64(le.Uint64(body[16:]))))
			if r == nil {
				continue
			}
			s := record.Session{
				Readout: f.node.Name(), Way: f.way, Welcome: parseStatus(f.node.Name(), body[32:]),
				Boards: beam.Boards{First: int(le.Uint16(body[12:])), Count: int(le.Uint16(body[14:]))},
			}
			w := f.resume(r, s.Welcome)
			newest, s.ResumeID = w.feed, w.resumeID
			f.note(func() { session, r.Sessions = len(r.Sessions), append(r.Sessions, s) })
			f.hear(connection, r.Beam.Run, s.Welcome)
			welcomes <- w
		case f.way != record.Version1 && len(body) >= statusBytes+8:
			f.hear(connection, uint32(le.Uint64(body[statusBytes:])), parseStatus(f.node.Name(), body))
		case newest != nil:
			status := parseStatus(f.node.Name(), body)
			// A connection of version 1 serves one run.
			if f.hear(connection, newest.Beam.Run, status); status.Ended > 0 && f.laterRun(newest.run) {
				return
			}
		}
	}
}

func (f *feeder) hear(connection int, number uint32, status record.Status) {
	status.Connection = connection
	f.guard.Lock()
	defer f.guard.Unlock()
	for _, fd := range f.feeds {
		if fd.Beam.Run == number {
			fd.ended, fd.stop = status.Ended > 0, time.Duration(status.StopBlock)*fd.Beam.Block
			f.note(func() { fd.Statuses = append(fd.Statuses, status) })
		}
	}
}

// resume draws one of the ways in which the protocol lets a feeder go on.
func (f *feeder) resume(r *run, status record.Status) welcome {
	f.guard.Lock()
	defer f.guard.Unlock()
	w := welcome{feed: f.feedOf(r)}
	due := max(status.TakenID, status.ReleasedBelow, r.Beam.FirstID)
	w.resumeID = due
	if f.way == record.Ring {
		w.from = time.Duration(status.TakenNs)
		return w
	}
	switch choice := f.draw.IntN(6); {
	case choice == 0 && w.made > 0: // it has kept nothing
		w.resumeID = max(due, r.nextAt(time.Now()))
	case choice == 1: // it repeats what was taken
		w.resumeID = max(r.Beam.FirstID, due-min(due, uint64(r.Beam.Rate)))
	}
	if w.resumeID = max(w.resumeID, r.nextAt(f.keptFrom)); w.resumeID > due {
		f.noteGap(r, record.Gap{First: due, End: w.resumeID})
	}
	w.from = min(r.Beam.Time(w.resumeID), time.Duration(status.NextBlock)*r.Beam.Block).Truncate(markEvery)
	if r.End > 0 {
		w.from = min(w.from, r.End)
	}
	return w
}

func (f *feeder) feedOf(r *run) *feed {
	for _, fd := range f.feeds {
		if fd.run == r {
			return fd
		}
	}
	f.feeds = append(f.feeds, &feed{run: r})
	return f.feeds[len(f.feeds)-1]
}

func (f *feeder) noteGap(r *run, gap record.Gap) {
	gap.Readout, gap.At = f.node.Name(), time.Now()
	f.note(func() { r.Gaps = append(r.Gaps, gap) })
}

// advance notes that the events before t are made, and reports whether the run needs no more.
func (f *feeder) advance(fd *feed, t time.Duration) (over bool) {
	f.guard.Lock()
	defer f.guard.Unlock()
	if t < fd.made {
		return false
	}
	followed := fd != f.feeds[len(f.feeds)-1] && t == fd.stop && t > 0
	fd.made, fd.over = t, fd.ended || fd.endsAt(t) || followed
	return fd.over
}

// send writes the boundaries that the readout lacks and then the beam, by the clock. It reports whether the
// connection is fit for another run.
func (f *feeder) send(ctx context.Context, conn net.Conn, w welcome) bool {
	var out []byte
	for id, t := w.resumeID, w.from; sleep(ctx, time.Until(w.Start.Add(t))); t += markEvery {
		out = out[:0]
		if f.way != record.Ring {
			next := w.Beam.Next(t)
			if int(t/markEvery)%f.lanes == f.lane {
				out = w.appendEvents(out, id, next, f.node.Served(), f.way)
			}
			id = max(id, next)
		} else if !f.awaitRing(ctx, w.feed, t) {
			return true
		}
		out = w.appendMark(out, t, f.way)
		if f.way != record.Ring && t > 0 && f.spoils(w.run) {
			out = w.appendBadMessage(out, t, f.way)
		}
		select {
		case <-f.unplug:
			_, _ = conn.Write(out[:len(out)/2]) // in the middle of a message
			_ = conn.Close()
			return false
		default:
		}
		// A failed write is left for listen to find, behind any error that the readout sent.
		if _, err := conn.Write(out); err != nil {
			return false
		}
		if f.way != record.Ring && f.advance(w.feed, t) {
			return true
		}
	}
	return false
}

// spoils reports whether bad input is due, and counts it.
func (f *feeder) spoils(r *run) bool {
	select {
	case <-f.spoil:
		f.note(func() { r.BadInputs[f.node.Name()]++ })
		return true
	default:
		return false
	}
}

// feedersOf gives the feeders of those nodes that are readouts.
func (s *session) feedersOf(nodes ...record.Node) []*feeder {
	return slices.DeleteFunc(slices.Clone(s.feeders), func(f *feeder) bool { return !slices.Contains(nodes, f.node) })
}

// forget makes the boards lose all that they have made, as in a power cut. The readout must be down.
func (f *feeder) forget() {
	f.guard.Lock()
	defer f.guard.Unlock()
	f.keptFrom = time.Now()
	if f.ring != nil {
		f.ring.reset()
		f.noteRingLoss()
	}
}

// loseSpill notes that a readout's disk is gone. Boards that write a ring keep nothing that was spilled.
func (f *feeder) loseSpill() {
	f.guard.Lock()
	defer f.guard.Unlock()
	if f.ring != nil {
		f.noteRingLoss()
	}
}
