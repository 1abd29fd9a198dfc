package feeder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/util/uncached"
)

const (
	// PacketBytes and PacketEvents are the sizes at which a packet is best ended.
	PacketBytes, PacketEvents = 256 << 10, 4096
	// leastMarkSpacing is the least beam time between two marks that Event makes inside a block.
	leastMarkSpacing = 4 * time.Millisecond
)

// Run is a run as its boards see it, which is a whole fill. The IDs and the beam time go on through the fill, however
// operators divide it into runs. Its methods must be called from one goroutine.
type Run struct {
	// Number is what the fragments carry.
	Number uint32
	// Start is the moment of beam time 0, by the clocks as they were then. All beam times are nanoseconds from then.
	// Take the present beam time from Now, since the clocks may have been stepped.
	Start time.Time
	Block time.Duration
	// MarkEvery is how often the readout needs a mark. It is a few milliseconds on a small site, and up to 100 ms on a large one.
	MarkEvery time.Duration
	// TakenNs is the beam time up to which the readout already has the run, from an earlier process of this program.
	TakenNs int64
	// Settings is the run as docs/api.md describes it.
	Settings json.RawMessage

	feeder      *feeder
	startUnixNs int64
	began       time.Time       // Start on this process's monotonic clock
	joinedNs    int64           // the beam time of this process's first welcome
	order       int             // among the feeder's runs
	live        context.Context // ends when the run takes no more
	stop        context.CancelFunc

	// These are the writer's own.
	position uint64   // after the newest packet
	unmarked []packet // since the last mark
	reserved bool     // the program has called Reserve since then
	nextID   uint64   // after the newest event or mark
	takenID  uint64   // the ID at TakenNs
	eventNs  int64    // of the newest event
	borneNs  int64    // of the newest mark that something has followed
	postedNs int64    // of the newest mark that was posted in the ring
	due      mark     // Event marks once it has reached this time or this ID
	dropped  uint64
	doubted  doubted
	disputed doubted   // the event before that, if its time is the later
	held     *mark     // or nil
	leap     ids.Range // the IDs that the newest mark passed over
	staged   struct {  // the events that Event has yet to put into a packet
		Events
		ends []uint32
		data []byte
	}

	// These are guarded by feeder.mu. The writer alone changes the marks, and so may read them.
	newest     mark
	boundaries []uint64 // the first ID of each block that has begun
	lengthNs   int64
	chosen     bool // the writer has turned to it
	written    bool
	endSent    bool
	status     board.Status
	evictedTo  uint64 // the end of the last packet that was freed for lack of room
}

// mark says that the events before a beam time are those below an ID.
type mark struct {
	ns int64
	id uint64
}

// Events names consecutive events, and gives the beam times of the first and the last.
type Events struct {
	First           uint64
	Count           int
	FirstNs, LastNs int64
}

// Packet is room in the ring for consecutive events.
type Packet struct {
	head    board.PacketHead
	message []byte
}

// packet is what the feeder remembers of a Packet.
type packet struct {
	ids.Range
	run     *Run
	serial  uint64
	message []byte
	next    uint64 // the position after it
	mark    mark   // the first that covers it
}

func (f *feeder) newRun(w board.Welcome, status board.Status, settings []byte, asked time.Time) *Run {
	now := time.Now() // Start gets its monotonic reading, so that a step of the clock does not move the beam
	r := &Run{
		Number: uint32(w.Fill), Start: now.Add(time.Unix(0, w.StartUnixNs).Sub(now.Round(0))), Block: time.Duration(w.BlockNs), TakenNs: status.TakenNs, Settings: settings,
		feeder: f, startUnixNs: w.StartUnixNs, takenID: status.TakenID, order: f.admitted, newest: mark{ns: -1}, eventNs: -1, lengthNs: math.MaxInt64,
	}
	var advice board.Advice
	_ = json.Unmarshal(settings, &advice) // without advice, marks are frequent
	r.MarkEvery = max(advice.MarkEvery, leastMarkSpacing)
	if r.began = r.Start; advice.BeamTime > 0 && !f.between(r.Start.Add(advice.BeamTime), asked, now) {
		r.began = now.Add(-advice.BeamTime)
	}
	r.joinedNs = r.Now()
	f.admitted++
	r.live, r.stop = context.WithCancel(context.Background())
	return r
}

// between reports whether the readout can have made a welcome at some time by this clock. It did so after the hello was
// sent and before the welcome was read, however long either was held up.
func (f *feeder) between(made, asked, read time.Time) bool {
	slack := 100 * time.Millisecond
	if f.Lanes > 0 { // the site lets the clock of the readout's machine be out by half a second
		slack = time.Second
	}
	return made.After(asked.Add(-slack)) && made.Before(read.Add(slack))
}

func (r *Run) write(serving context.Context, take func(context.Context, *Run) error) error {
	defer context.AfterFunc(serving, r.stop)()
	r.position = r.feeder.ring.Head()
	err := take(r.live, r)
	last, leaving := errors.Is(err, ErrLastRun), serving.Err() != nil
	switch {
	case last:
	case leaving:
		r.leave()
		return nil
	case err != nil && (r.live.Err() == nil || !errors.Is(err, context.Canceled)):
		r.leave()
		return err
	}
	r.markAll()
	if r.feeder.update(func() { r.written = true }); last {
		return ErrLastRun
	}
	return nil
}

// leave marks what has been written, for a program that does not end the run. Another process may go on from that mark, so
// it covers no ID or time that has jumped, and no reserved room that may still be empty.
func (r *Run) leave() {
	if r.held = nil; !r.doubted.steady {
		r.settle(0, 0)
	}
	if r.feeder.Synthetic || r.reserved || r.eventNs < 0 && !r.doubted.steady {
		return
	}
	r.markAll()
}

// markAll writes the events that were held back, and marks them. Nothing follows that mark, so it is never held back itself.
func (r *Run) markAll() {
	r.release(math.MaxInt64)
	r.settle(math.MaxUint64, math.MaxInt64)
	endNs := max(r.newest.ns, r.eventNs+1)
	if endNs == r.newest.ns && r.nextID != r.newest.id { // that mark was too late
		endNs++
	}
	r.mark(endNs, r.nextID)
}

func (r *Run) stopIfLongEnough() {
	if r.newest.ns >= r.lengthNs {
		r.stop()
	}
}

// Now is the present, as beam time.
func (r *Run) Now() int64 { return int64(time.Since(r.began)) }

// LengthNs is the beam time at which another run is to take this one's place, or else the largest int64.
func (r *Run) LengthNs() int64 {
	r.feeder.mu.Lock()
	defer r.feeder.mu.Unlock()
	return r.lengthNs
}

// Dropped counts the events for which the ring had no room.
func (r *Run) Dropped() uint64 { return r.dropped }

// Event writes one collision: a payload for each board, in order. A nil payload is a board that has sent nothing, which
// makes the event incomplete; an empty one is a board that saw nothing. IDs are consecutive, and beam times do not go back.
//
// Event marks once in each MarkEvery, more often at high rates, and at each block's boundary. Call Mark when no event has come for MarkEvery.
// If the program crashes or hangs, the readout still gets all its events but those of the last 4 ms.
// After an error the event is left out, and the run can go on. An event that is too large is no error:
// unless it fits without the masked boards, the readout makes it dead time, and raises an alarm that names the limit. An event is
// written only if the next event or mark follows it, and is otherwise left out with a line in the log. If only the next event's
// time goes back, the call after that decides.
func (r *Run) Event(id uint64, beamNs int64, payloads ...[]byte) error {
	if r.release(beamNs); len(payloads) == r.feeder.Boards && beamNs >= r.reachedNs() {
		r.retract(id)
	}
	switch {
	case len(payloads) != r.feeder.Boards:
		return fmt.Errorf("feeder: event %d has %d payloads, for %d boards", id, len(payloads), r.feeder.Boards)
	case id < r.reachedID() || beamNs < r.reachedNs():
		return fmt.Errorf("feeder: event %d at %d ns goes back: the run has reached ID %d and %d ns", id, beamNs, r.reachedID(), r.reachedNs())
	}
	r.follow(beamNs)
	r.dispute(id, beamNs)
	r.settle(id, beamNs)
	r.doubt(id, beamNs, payloads)
	return nil
}

// event writes an event that goes back neither in ID nor in time. Its fragments have the time statedNs.
func (r *Run) event(id uint64, beamNs, statedNs int64, payloads [][]byte) {
	bytes := 0
	for _, payload := range payloads {
		bytes += fragmentBytes(payload)
	}
	if beamNs > r.eventNs && (beamNs >= r.nextBoundaryNs() || r.takeTurnToMark(id, beamNs)) && beamNs > r.newest.ns {
		r.mark(beamNs, id)
	}
	if bytes > event.MaxEventBytes {
		r.tooLarge(id, beamNs, statedNs, payloads, bytes)
		return
	}
	s := &r.staged
	if id != r.nextID || len(s.data)+bytes > PacketBytes || s.Count == PacketEvents {
		r.flush()
	}
	if s.Count == 0 {
		s.First, s.FirstNs = id, beamNs
	}
	for i, payload := range payloads {
		if payload != nil {
			s.data = event.AppendFragment(s.data, uint16(r.feeder.FirstBoard+i), r.Number, id, statedNs, payload)
		}
	}
	s.Count, s.LastNs, s.ends = s.Count+1, beamNs, append(s.ends, uint32(len(s.data)))
	r.nextID, r.eventNs = id+1, beamNs
}

// takeTurnToMark reports whether a mark is due before an event. If so, the caller must make it.
//
// Every feeder of a site picks the same times and IDs. A slice waits for the last readout's mark, so marks that were out
// of step would delay each slice by the whole time between them.
func (r *Run) takeTurnToMark(id uint64, beamNs int64) bool {
	if beamNs < r.newest.ns+int64(leastMarkSpacing) || beamNs < r.due.ns && id < r.due.id {
		return false
	}
	if r.MarkEvery > leastMarkSpacing && !r.leaps(beamNs) { // a time that leaps ahead may be wrong
		r.due = mark{board.NextMarkNs(beamNs, r.MarkEvery, r.Block), (id/timing.MarkEvents + 1) * timing.MarkEvents}
	}
	return true
}

func (r *Run) flush() {
	s := &r.staged
	if s.Count == 0 {
		return
	}
	if p, fits := r.reserve(s.Events, len(s.data)); fits {
		copying := uncached.Begin(p.Lay(s.ends), s.data) // the readout reads it only when a slice is built
		copying.Finish()
	}
	s.Count, s.ends, s.data = 0, s.ends[:0], s.data[:0]
}

// Reserve takes room for events whose fragments come to dataBytes, or reports that the ring is full. It is for a program
// that writes whole fragments in place, from several goroutines if need be, and has done so before its next Mark.
// Such a program must itself mark each block's boundary.
func (r *Run) Reserve(events Events, dataBytes int) (_ Packet, fits bool) {
	p, fits := r.reserveNext(events, dataBytes)
	r.reserved = true
	return p, fits
}

// reserveNext takes room after all that has been written or held back.
func (r *Run) reserveNext(events Events, dataBytes int) (_ Packet, fits bool) {
	r.release(events.FirstNs)
	r.retract(events.First)
	r.settle(events.First, events.FirstNs)
	r.flush()
	r.nextID, r.eventNs = events.First+uint64(events.Count), events.LastNs
	return r.reserve(events, dataBytes)
}

func (r *Run) reserve(events Events, dataBytes int) (p Packet, fits bool) {
	f, span := r.feeder, ids.Range{First: events.First, End: events.First + uint64(events.Count)}
	for p.message == nil {
		if p.message, r.position = f.ring.Reserve(r.position, board.PacketBytes(events.Count, dataBytes)); p.message == nil && !f.makeRoom() {
			r.dropped += span.Len()
			return p, false
		}
	}
	p.head = board.PacketHead{Range: span, Fill: ids.Fill(r.Number), StartUnixNs: r.startUnixNs, FirstNs: events.FirstNs, LastNs: events.LastNs}
	if f.Lanes > 0 {
		r.unmarked, f.serial = append(r.unmarked, packet{Range: span, run: r, serial: f.serial, message: p.message, next: r.position}), f.serial+1
	}
	return p, true
}

// Lay is given the offset in the data at which each of the packet's events ends. It returns the room for the data.
func (p *Packet) Lay(ends []uint32) (data []byte) { return p.head.Lay(p.message, ends) }

func (r *Run) nextBoundaryNs() int64 { return int64(len(r.boundaries)) * int64(r.Block) }

// Mark says that every event before a beam time has been written, and that the next will have nextID. Nothing is built until a mark
// covers it. Each block that has begun since the last mark gets one of the IDs that were lost meanwhile, if any were, so that it is
// not taken for a gap in the beam. A program that joins a run late, and knows where the earlier blocks began, should first mark their boundaries.
// A mark whose ID jumps ahead is corrected if the next event or mark goes on from before the jump. One whose time is ahead
// of the clock, and is no boundary's, is written only if the next follows it. One that precedes the newest event is passed over,
// and so is one that precedes only a mark which nothing has followed. Events that precede such a mark are still written.
func (r *Run) Mark(beamNs int64, nextID uint64) error {
	if r.release(beamNs); beamNs > r.newest.ns {
		r.retract(nextID)
	}
	eventNs := r.eventNs
	if r.doubted.steady {
		eventNs = r.doubted.beamNs
	}
	switch {
	case beamNs <= r.eventNs || beamNs == eventNs || beamNs < r.borneNs || nextID < r.reachedID() || beamNs == r.newest.ns && nextID != r.newest.id:
		return fmt.Errorf("feeder: the mark (%d ns, ID %d) goes back: the run has reached ID %d, with an event at %d ns and a mark at %d ns", beamNs, nextID, r.reachedID(), eventNs, r.newest.ns)
	case beamNs < eventNs || beamNs < r.newest.ns: // what comes next shows which of the two is wrong
		return nil
	case beamNs > r.newest.ns:
		r.follow(beamNs)
	}
	if r.settle(nextID, beamNs-1); r.premature(beamNs) {
		r.held = &mark{beamNs, nextID}
		r.markWritten()
	} else {
		r.markOver(beamNs, nextID)
	}
	return nil
}

// markOver marks, and notes the IDs that the mark passes over.
func (r *Run) markOver(beamNs int64, nextID uint64) {
	if r.newest.ns >= 0 {
		r.leap = ids.Range{First: r.nextID, End: nextID}
	}
	r.mark(beamNs, nextID)
}

// lostBefore counts the IDs that an outage has cost, given the next. Nobody knows in which blocks they fell, and a block that
// got none would look sound. One ID alone is rather an event that was left out. The guessed boundaries yield to those of any
// readout that has the events.
func (r *Run) lostBefore(nextID uint64) uint64 {
	if from := max(r.nextID, r.takenID); nextID > from+1 && (r.newest.ns >= 0 || r.TakenNs > 0) {
		return nextID - from
	}
	return 0
}

func (r *Run) mark(beamNs int64, nextID uint64) {
	r.flush()
	lost := r.lostBefore(nextID)
	r.nextID = nextID
	f := r.feeder
	f.ring.Publish(r.position)
	f.update(func() {
		for r.newest = (mark{beamNs, nextID}); r.nextBoundaryNs() <= beamNs; {
			begun := (beamNs - r.nextBoundaryNs() + int64(r.Block) - 1) / int64(r.Block) // the blocks from this one on that have beam time before the mark
			r.boundaries = append(r.boundaries, nextID-min(uint64(begun), lost))
		}
		for _, p := range r.unmarked {
			p.mark = r.newest
			f.kept = append(f.kept, p)
		}
		f.free()
		r.stopIfLongEnough()
	})
	r.unmarked, r.reserved = r.unmarked[:0], false
}
