package sim

import (
	"slices"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
	"valmont.example/kestrel/internal/util/telemetry"
)

// mostSpillSyncs is more than a fill has marks.
const mostSpillSyncs = 256

// boards is one fill in one readout process. It has the product's buffer and the feeders' connections, and shows the
// checker what the product's feed has done with them.
type boards struct {
	*readoutNode
	fill     model.Fill
	buffer   *buffer.Buffer
	inbox    *ring.Reader // for packets that come over TCP
	feeders  []*feeder    // by board
	openedAt time.Duration
	headNs   int64 // where the feed last asked whether to stop
	hurried  bool  // the dispatcher has told the feed not to wait for late feeders
	joined   bool  // a feeder has connected to this process
	ended    bool  // the checker has been told

	// The buffer must have the events that are taken, unless they are excused because an earlier process freed them.
	taken, excused ids.Set
	doubtful       ids.Set // a failed disk may have only seemed to spill these
	seenBelow      uint64  // the head's ID when it was last observed
	// A readout with two feeders took the events of takenMasked while one board was masked and it knew of no unmask.
	// It took those of takenUnmasked after it had heard of one.
	takenMasked, takenUnmasked ids.Set
}

func (r *readoutNode) openFill(fill model.Fill) *boards {
	if r.readoutDisks == nil {
		r.readoutDisks = map[ids.Fill]*disktest.Memory{}
	}
	if r.readoutDisks[fill.Number] == nil {
		r.readoutDisks[fill.Number] = disktest.New()
	}
	b := &boards{readoutNode: r, openedAt: r.now, fill: fill}
	if fill.External {
		r.seen["fed beam"]++
	}
	// Each sync of the spill takes a whole block of the disk, for as little as one mark's events.
	syncs := min(r.spillEvents, r.spillEvents/r.memoryEvents*uint64(readoutBuffer/r.markEvery))
	metrics := telemetry.NewSet()
	var err error
	if b.buffer, err = buffer.Open(buffer.Config{
		Disk: r.mount(r.readoutDisks[fill.Number]), Fill: fill.Number, Start: fill.StartOn(r.wallClock()), Block: fill.Block,
		Depth: readoutBuffer, SpillBytes: int64(min(syncs, mostSpillSyncs)) * disk.BlockBytes, Metrics: metrics, Clock: r.process,
	}); err != nil {
		panic(err)
	}
	if r.feedersResend {
		b.inbox = ring.NewReader(ring.OnHeap(int(r.memoryEvents)*fragmentBytes*r.node.Boards), new(atomic.Bool))
	} else {
		b.resume(r.rings[fill.Number])
	}
	if resumed, _ := b.buffer.Resumed(); resumed && r.feedersResend {
		r.seen["events sent again"]++
	}
	if r.rings == nil {
		r.rings = map[ids.Fill]*boards{}
	}
	r.rings[fill.Number] = b
	for _, c := range r.cardsOf(r.machine) {
		b.feeders = append(b.feeders, &feeder{boards: b, driver: c.driverOf(fill)})
	}
	spilled := metrics.Counter("spilled_events")
	r.every(r.markEvery, func() bool {
		if spilled.Value() > 0 {
			r.seen["spill"] = 1
		}
		if !slices.Contains(r.fills, b) {
			return false
		}
		for _, f := range b.feeders {
			f.step()
		}
		b.observe()
		return true
	})
	return b
}

// resume works out which events must have survived the last process: those that it had spilled and, if the machine has
// had power since, those in its rings.
func (b *boards) resume(last *boards) {
	if last == nil {
		return
	}
	oldest, _, _ := last.buffer.Oldest()
	b.taken, b.excused = last.taken.Within(ids.Range{End: oldest}), last.excused
	b.excused.AddSet(last.buffer.Released())
	b.excused.AddSet(last.buffer.Refusal(segment.Everything).Gone)
	if end, _ := last.buffer.Head(); end.Ended { // packets past an end are dropped, though a failed disk may then forget that end
		b.excused.Add(ids.Range{First: end.NextID, End: last.feeders[0].driver.reached.ID})
	}
	if last.openedAt < b.ringSince {
		b.excused.AddSet(last.doubtful)
		return
	}
	b.seen["ring read again"]++
	if b.badDiskUntil > 0 {
		b.doubtful = last.taken.Minus(b.taken)
	}
	b.doubtful.AddSet(last.doubtful)
}

// observe follows every call that can move the buffer's head.
func (b *boards) observe() {
	head, _ := b.buffer.Head()
	if b.ended {
		return
	}
	// A fill that ends without its feeders goes on to the mark of an earlier process, and takes no event on the way.
	if head.NextID > b.seenBelow && (!head.Ended || head.BeamNs <= b.headNs) {
		b.noteTaken(ids.Range{First: b.seenBelow, End: head.NextID})
		b.seenBelow = head.NextID
	}
	if head.Ended {
		b.ended = true
		b.noteEnd(head)
	}
}

// noteTaken records the events that the head has passed, and that every feeder had delivered.
func (b *boards) noteTaken(passed ids.Range) {
	events, state := ids.Of(passed), b.state.Load()
	for _, f := range b.feeders {
		events = events.Intersect(f.delivered())
	}
	if len(events) == 0 {
		return
	}
	if masks := b.MasksOf(b.fill.Number); len(b.feeders) > 1 && len(masks) > 0 {
		if !masks[len(masks)-1].Boards.Empty() {
			b.takenMasked.AddSet(events)
			return
		}
		b.takenUnmasked.AddSet(events)
	}
	b.taken.AddSet(events)
	if b.feeders[0].driver.counter.jumpsBy > 0 { // its IDs past the fill's end belong to no collision
		return
	}
	if slices.ContainsFunc(state.Fills, func(f follower.Fill) bool { return f.Number == b.fill.Number }) { // or it is being closed
		b.entered[b.fill.Number] = events.Span().End
	}
}

// noteEnd tells the checker where this process has ended the fill.
func (b *boards) noteEnd(end buffer.Head) {
	number, blockNs := b.fill.Number, int64(b.fill.Block)
	block := uint64(b.headNs / blockNs)
	b.logf("ends run %d at %+v", number, end)
	_, endedBefore := b.buffer.Resumed()
	fedToStop := endedBefore || b.fill.StopBlock != 0 && block >= b.fill.StopBlock // perhaps in an earlier process
	if b.fill.External && !b.joined && !fedToStop && !b.fill.Forced && !b.fill.Abandoned {
		b.failf("early stop: %s ends run %d with no feeder, and with no order to do without one", b.node.Name(), number)
	}
	switch {
	case endedBefore || b.isDark(number):
	case b.state.Load().Orders.Epoch().Over(number): // the end of a leftover says nothing about the fill's
	case b.headNs%blockNs != 0 || block < b.fill.StopBlock || b.fill.StopBlock == 0 && !b.joined:
		b.checker.endedWithoutFeeders(b, block)
	default:
		if end.BeamNs%blockNs != 0 { // an earlier process had marked this far
			b.checker.stops[number] = uint64(end.BeamNs / blockNs)
		}
		b.checker.ended(b.fill, block)
	}
}

// checkLosses fails if the answer to a grant lacks an event that the buffer was given. It also records the events of
// which the feed has dropped a masked board's fragment.
func (b *boards) checkLosses(g *wire.Grant, index []uint32) {
	if g.Fill != b.fill.Number {
		return
	}
	for _, events := range g.Events {
		for id := events.First; id < events.End && len(index) > 0; id, index = id+1, index[1:] {
			bytes := int(wire.RecordBytes(index[0]))
			// A record that the readout has cut down to one board is empty if the feed dropped that board's fragment.
			cutDown := g.Boards > 0 && g.Boards < b.node.Boards && index[0] != wire.Lost && index[0] != wire.Overflow
			if bytes == 0 && !cutDown && b.taken.Has(id) && !b.excused.Has(id) {
				b.failf("%s has dropped event %d without its release", b.node.Name(), id)
			}
			if (cutDown && bytes == 0 || !cutDown && bytes == fragmentBytes) && !b.excused.Has(id) {
				b.noteDropped(id)
			}
		}
	}
}

// maskDrop says when a feed dropped a sound feeder's fragment of an event, if it did.
type maskDrop uint8

const (
	notDropped maskDrop = iota
	droppedWhileMasked
	droppedAfterHearingOfUnmask
)

// noteDropped is called with an event of which the readout has only one board's fragment.
func (b *boards) noteDropped(id uint64) {
	switch {
	case slices.ContainsFunc(b.feeders, func(f *feeder) bool { return f.driver.interrupted }):
	case b.takenMasked.Has(id) && !slices.ContainsFunc(b.checker.masks[b.fill.Number], func(m model.MaskChange) bool { return m.FromID <= id }):
		// No mask was due yet, so the feed cannot have dropped the fragment as masked.
	case b.takenMasked.Has(id):
		b.seen["masked feeder's packet dropped"]++
		b.checker.event(b.fill.Number, id).dropped = droppedWhileMasked
	case b.takenUnmasked.Has(id) && !b.hurried:
		b.checker.event(b.fill.Number, id).dropped = droppedAfterHearingOfUnmask
	}
}

// checkUnmask fails if an event was built with a board unmasked, although the feed had dropped its fragment as masked.
func (c *checker) checkUnmask(s *parcel.Sheet) {
	extra := len(c.w.readouts)
	if s.Masked.Has(extra) || s.Masked.Has(extra-1) {
		return
	}
	c.eachEvent(s, func(id uint64, v parcel.Verdict, e *history) {
		lacked, other := extra, extra-1
		if slices.Contains(v.Boards, uint16(other)) {
			lacked, other = other, lacked
		}
		hadMasked := func(m model.MaskChange) bool { return m.FromID <= id && m.Boards.Has(lacked) }
		switch {
		case e.dropped == notDropped || !slices.Contains(v.Boards, uint16(lacked)) || slices.Contains(v.Boards, uint16(other)):
		case !slices.ContainsFunc(c.masks[s.Fill], hadMasked): // the feed had another reason to go on without that board
		default:
			c.w.failf("needless loss: the feed dropped a fragment of event %d of fill %d, whose board was unmasked", id, s.Fill)
		}
	})
}
