package sim

import (
	"bytes"
	"cmp"
	"io"
	"math/bits"
	"slices"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// checker remembers every sync, release and answer, across all crashes, and holds
// them against the promises. It shares no state with the nodes. This file has
// what it checks on the way to the stores, and answers.go what readers are told.
type checker struct {
	w              *world
	schedule       beam.Schedule
	events         map[nodeapi.EventRef]*history
	changes        map[ids.Fill][]*orderedChange // those of menu or mask that any leader has recorded
	stoppedInDoubt map[ids.Fill]bool             // the stop was placed when the beam time may have been lost
	sessions       map[ids.Fill][]uint64         // by fill: the dispatchers for which something was built
	masksGiven     map[sessionEvent]parcel.Set
	moves          map[move]bool
	menus          map[sessionBlock]string
	masks          map[ids.Fill][]model.MaskChange // by run
	parcels        map[string]*parcelHistory       // by their records
	segments       map[segment.ID]*segmentHistory
	blocks         map[blockRef]model.Block // as last seen
	absent         []int                    // the readouts, in the last orders
	lastClosed     map[blockRef]model.Block // as last seen closed
	stopAsked      map[ids.Fill]time.Time   // by run
	calmStops      []ids.Fill               // the fills whose stops met no fault on their way to the readouts
	firstStops     map[ids.Fill]uint64      // by run: where a readout first ended it
	told           []model.RunInfo          // the runs, as a reader was last told
	deferring      []*history               // the events that have been shown as dead time for now
	stops          map[ids.Fill]uint64      // the blocks after which the readouts first said that each run ends

	releases []segment.ID // of the releases of physics code that control has confirmed

	pagesAway       []segment.ID // the pages of which a loss in two racks has taken every copy, and that the ledger has not used since
	manifestExposed bool         // a loss in two racks has taken every copy of a manifest
}

type blockRef struct {
	fill  ids.Fill
	block uint64
}

type sessionBlock struct {
	session uint64
	blockRef
}

// rackSet is the racks that have ever synced something.
type rackSet uint

func (r rackSet) two() bool { return bits.OnesCount(uint(r)) >= 2 }

func (r rackSet) three() bool { return bits.OnesCount(uint(r)) >= 3 }

type parcelHistory struct {
	sheet *parcel.Sheet
	racks rackSet
}

type segmentHistory struct {
	file    []byte
	content content
	racks   rackSet
	judged  map[ids.Fill]ids.Set // by run; dead time aside
	shown   bool

	sealedAt time.Duration // when its first copy was
	offered  rackSet       // the racks whose offers the ledger has taken
}

// loss is how much of an event a verdict has to do without.
type loss uint8

const (
	nothingLost loss = iota
	fragmentsLost
	allLost
)

func lossOf(v parcel.Verdict) loss {
	switch {
	case v.Reason == parcel.DeadTime:
		return allLost
	case len(v.Boards) > 0:
		return fragmentsLost
	default:
		return nothingLost
	}
}

// history is what is known of one event.
type history struct {
	durable  bool // some verdict has been synced on two racks
	inTime   bool // and that was before the run's end was reported, so no round at that end can have missed it
	released bool
	// offeredAt is when the ledger first knew of a verdict on it on two racks, dead time aside. Until then it is 0.
	offeredAt time.Duration
	// worst is the greatest loss among the attempts that were built before the event's release. No later attempt may
	// have a greater one.
	worst        loss
	decided      bool
	reportedDead bool           // by a dispatcher, to the crew
	transferred  bool           // it is at the destination of a `transfer --free`, so the stores need keep only its verdict
	outcome      parcel.Outcome // that a reader was given
	setting      parcel.Setting // likewise
	lost         loss           // likewise
	// lacksAbsent means that it was built without a readout while the operator had one recorded as absent. That
	// order waits behind the operator's others, so the shifter's commands can bring it forward.
	lacksAbsent bool
	covered     []parcel.Set // the masks of the attempts to which a later mask reached back
	dropped     maskDrop
	boardCounts
	exposure
}

func newChecker(w *world) *checker {
	return &checker{
		changes: map[ids.Fill][]*orderedChange{}, stoppedInDoubt: map[ids.Fill]bool{},
		sessions: map[ids.Fill][]uint64{}, masksGiven: map[sessionEvent]parcel.Set{}, moves: map[move]bool{},
		w: w, schedule: beam.NewSchedule(w.rate, nil), events: map[nodeapi.EventRef]*history{}, menus: map[sessionBlock]string{}, masks: map[ids.Fill][]model.MaskChange{},
		parcels: map[string]*parcelHistory{}, segments: map[segment.ID]*segmentHistory{}, blocks: map[blockRef]model.Block{}, stops: map[ids.Fill]uint64{},
		lastClosed: map[blockRef]model.Block{},
		stopAsked:  map[ids.Fill]time.Time{}, firstStops: map[ids.Fill]uint64{},
	}
}

func (c *checker) event(fill ids.Fill, id uint64) *history {
	ref := nodeapi.EventRef{Fill: fill, ID: id}
	if c.events[ref] == nil {
		c.events[ref] = &history{}
	}
	return c.events[ref]
}

func (c *checker) eachEvent(s *parcel.Sheet, do func(id uint64, v parcel.Verdict, e *history)) {
	for _, v := range s.Verdicts {
		for id := v.First; id < v.End; id++ {
			do(id, v, c.event(s.Fill, id))
		}
	}
}

// rangeOf is a block's IDs, by the beam itself.
func (c *checker) rangeOf(block uint64) ids.Range {
	length := int64(c.w.block)
	return ids.Range{First: c.schedule.IDAt(int64(block) * length), End: c.schedule.IDAt(int64(block+1) * length)}
}

// built is called with each parcel as it leaves a builder. One block can get two menus only from two dispatchers.
func (c *checker) built(p *parcel.Parcel, session uint64) {
	s := &p.Sheet
	at := sessionBlock{session, blockRef{s.Fill, s.Block}}
	if first := cmp.Or(c.menus[at], s.Menu); first != s.Menu {
		c.w.failf("two menus: one dispatcher gave block %d of run %d both %s and %s", s.Block, s.Fill, first, s.Menu)
	}
	c.menus[at] = s.Menu
	c.masked(s)
	c.checkUnmask(s)
	c.stamped(s, session)
	if span := s.IDs().Span(); span.Clip(c.rangeOf(s.Block)) != span && !c.guessed(s.Block) {
		c.w.failf("wrong block: %v was built as part of block %d of run %d", span, s.Block, s.Fill)
	}
	c.eachEvent(s, func(_ uint64, v parcel.Verdict, e *history) {
		e.noteBuilt(s, v)
		if v.Partly && !s.AllowsPartly() {
			c.w.failf("unrecorded setting: events %v of run %d were partly built under %s", v.Range, s.Fill, s.Describe())
		}
		if e.lacksAbsent = e.lacksAbsent || len(c.absent) > 0 && lossOf(v) == fragmentsLost; !e.released {
			e.worst = max(e.worst, lossOf(v))
		} else if lossOf(v) > e.worst {
			c.w.seen["released event reported lost"]++
		}
	})
	if s.Level > 0 {
		c.w.seen["raised level"]++
	}
}

// written is called with a parcel as it leaves a builder, whose writer may pack it or not.
func (c *checker) written(p *parcel.Parcel) {
	for _, records := range [][]byte{segment.AppendParcel(nil, p), segment.AppendPackedParcel(nil, p)} {
		if c.parcels[string(records)] == nil {
			c.parcels[string(records)] = &parcelHistory{sheet: &p.Sheet}
		}
	}
}

// synced is called with the part of a buffer segment's file that would survive a power cut.
func (c *checker) synced(name uint64, file []byte, rack int) {
	for _, records := range segment.Salvage(name, slices.Clone(file)).Parcels {
		p := c.parcels[string(records)]
		if p == nil {
			c.w.failf("invented: segment %x has a parcel that no builder wrote", name)
			return
		}
		before := p.racks
		if p.racks |= 1 << rack; p.racks.two() && !before.two() {
			if fault := c.w.atSecondSync; fault != nil {
				c.w.atSecondSync = nil
				fault()
			}
			_, ended := c.stops[p.sheet.Fill]
			c.eachEvent(p.sheet, func(_ uint64, _ parcel.Verdict, e *history) { e.durable, e.inTime = true, e.inTime || !ended })
		}
	}
}

// sealed is called with a sealed segment's file, once its name would survive a power cut.
func (c *checker) sealed(id segment.ID, file []byte, rack int) {
	if id.Kind == segment.Buffer {
		c.synced(id.Name, file, rack)
	}
	if c.segments[id] == nil {
		parcels, err := contentOf(&segment.Reader{ID: id, Copies: []io.ReaderAt{bytes.NewReader(file)}})
		if err != nil {
			c.w.failf("not synced: %v has its name before its bytes: %v", id, err)
		}
		s := &segmentHistory{file: slices.Clone(file), content: parcels, judged: map[ids.Fill]ids.Set{}, sealedAt: c.w.now}
		for _, p := range parcels {
			judged := s.judged[p.Sheet.Fill]
			judged.AddSet(p.Sheet.Select(func(v *parcel.Verdict) bool { return v.Reason != parcel.DeadTime }))
			s.judged[p.Sheet.Fill] = judged
		}
		c.segments[id] = s
	}
	if c.segments[id].racks |= 1 << rack; !bytes.Equal(file, c.segments[id].file) {
		c.w.failf("two copies of %v differ", id)
	}
}

// deleted is called when a store removes a segment. Some other file must still have a verdict on each of its events
// that was released or decided, and must hold each saved event and each summary.
func (c *checker) deleted(id segment.ID) {
	if c.segments[id] == nil || slices.ContainsFunc(c.w.stores, func(m *machine) bool { return m.storeDisk.sealed[id] }) {
		return
	}
	var left []*segmentHistory
	for _, m := range c.w.stores {
		for other := range m.storeDisk.sealed {
			left = append(left, c.segments[other])
		}
		for other := range m.diskAway.sealed { // the order to delete may be older than the loss
			left = append(left, c.segments[other])
		}
	}
	for _, p := range c.segments[id].content {
		fill := p.Sheet.Fill
		c.eachEvent(&p.Sheet, func(id uint64, v parcel.Verdict, e *history) {
			e.noteDeleted(&p.Sheet, v)
			saved := e.decided && (e.outcome.Reason == parcel.Saved || e.outcome.Reason == parcel.Summarised) && v.Held && !e.transferred
			keeps := func(s *segmentHistory) bool { return s.judged[fill].Has(id) && (!saved || s.content.holds(fill, id)) }
			if v.Reason != parcel.DeadTime && (saved || e.released && e.worst < allLost) && !slices.ContainsFunc(left, keeps) {
				c.w.failf("deleted: the last copy of event %d of run %d (saved: %v) is gone", id, fill, saved)
			}
		})
	}
}

// released takes a readout's freeing of events.
func (c *checker) released(fill ids.Fill, freed ids.Set) {
	for _, r := range freed {
		for id := r.First; id < r.End; id++ {
			e := c.event(fill, id)
			if e.released = true; !e.durable {
				c.w.failf("early release: event %d of run %d was freed before its verdict was synced on two racks", id, fill)
			}
		}
	}
}
