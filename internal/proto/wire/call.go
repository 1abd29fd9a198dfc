package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// Standing says how well a node can dispatch. Higher is better.
type Standing uint8

// The standings, from the lowest.
const (
	// Watching means that the node does not dispatch. It only asks who does, and for the orders.
	Watching Standing = iota
	// Stranded means that it hears fewer than half of the readouts.
	Stranded
	// Unstaffed means that it hears most readouts, and has no builders.
	Unstaffed
	// Behind means that it has readouts and builders, but its process or its link is slow.
	Behind
	// Sound means that it has readouts and builders, and keeps up.
	Sound
)

// Candidate names a node that can dispatch: a farm node or a readout.
type Candidate struct {
	Farm  bool
	Index int
}

// CandidateOf names a node.
func CandidateOf(n site.Node) Candidate { return Candidate{n.Role == site.Farm, n.Index} }

// Claim is what a node that calls the readouts says of itself. The zero value is no claim.
type Claim struct {
	Candidate
	// Place is its place in the order of succession, from 0.
	Place    int
	Standing Standing
	// Lacks is zero unless it has readouts and builders.
	Lacks Lacks
}

// Outranks reports whether a readout that hears both claims follows c: the better standing wins, then the one that lacks
// less, and then the earlier place. If each has only part of the farm a readout wins, since every builder needs readouts anyway.
func (c Claim) Outranks(other Claim) bool {
	part := func(c Claim) uint64 { return bit(c.Lacks.Farm && c.Farm) }
	return cmp.Or(
		cmp.Compare(other.Standing, c.Standing), c.Lacks.Compare(other.Lacks), cmp.Compare(part(c), part(other)), cmp.Compare(c.Place, other.Place),
	) < 0
}

// FillID tells a fill from one that got its number from another ledger.
type FillID struct {
	Number  ids.Fill
	StartNs int64
}

// FillIDOf names a fill.
func FillIDOf(fill *model.Fill) FillID { return FillID{fill.Number, fill.Start.UnixNano()} }

// Regard tells a readout how the dispatcher sees its part in the fill.
type Regard struct {
	// Hurried means that the readout is skipped, or soon will be. It must not wait for some of its own feeders at the cost of the others.
	Hurried bool
	// Outvoted means that its IDs are of other collisions, so that it has no say in dead time.
	Outvoted bool
	// Awaited means that a stopped fill waits for its feeders. That keeps a readout of site version 3 from giving up on them.
	Awaited bool
}

// Call is a dispatcher's message to a readout, sent on a timer and on any news. The readout answers with a Status.
type Call struct {
	Claim
	Epoch model.Epoch
	// Orders is attached if the readout is known to have older ones.
	Orders *model.Orders
	Fills  []FillCall
	// Brief means that only marks and load are wanted: neither side sends what is released.
	Brief bool
	// Informed means that the dispatcher has heard from the readouts since it began or was paused, and so knows of any stop.
	Informed bool
	// HoldSpill is as in a Grant.
	HoldSpill bool
	Regard
}

// FillCall is the part of a Call that is about one fill.
type FillCall struct {
	FillID
	StopBlock         uint64
	Released, GivenUp ids.Set
	// WrongHead, unless 0, is the ID at which the readout's marks have stopped after running ahead.
	WrongHead uint64
	// The answer is to have at most Count boundaries, from that of FromBlock.
	FromBlock uint64
	Count     int
	// Abandoned means that most feeders have ended the fill, so the readout need not wait for ever for its own.
	Abandoned bool
	// Tenure differs each time that a node begins to dispatch, and the counts are of the changes that its orders have.
	Tenure                 uint64
	KnownMasks, KnownMenus int
	// Clock is the beam time by the dispatcher's clock.
	Clock model.ClockReading
	// Places is what this dispatcher does with the changes that came late. A brief call has only those that are held back.
	Places
}

// Places is a dispatcher's word on the changes of menu or mask that came late. Readouts save it, and repeat it to its successors.
type Places struct {
	// Begun has the exact place of each change that has begun.
	Begun []Missed `json:"begun,omitempty"`
	// Held has the changes that are overdue and held back, each with a position before which it does not begin. The dispatcher
	// may give out all that it is told of without them.
	Held []Missed `json:"held,omitempty"`
}

// Status answers a Call.
type Status struct {
	Epoch model.Epoch
	// Orders is attached if the caller has older ones.
	Orders *model.Orders
	// Following is the dispatcher that the readout follows, which last called it Quiet ago.
	// Left means that this dispatcher has since hung up or stood down.
	Following Claim
	Quiet     time.Duration
	Left      bool
	Fills     []FillStatus
}

// FillStatus is the part of a Status that is about one fill.
type FillStatus struct {
	FillID
	FillProgress
	// StopBlock is where the readout is to end the fill, or 0.
	StopBlock uint64
	// Synced means that the fill's end is on the readout's disk, and Unsaved that it has ended but its disk takes no writes.
	Synced, Unsaved bool
	// Unfed means that a program of site version 3 or earlier has ended the fill only because no feeder had come back to it.
	Unfed bool
	// Lacked is the IDs of which it had neither a fragment nor a release when it gave up on its feeders. It also gives up if
	// they had ended the fill, and then did not return after a restart.
	Lacked ids.Set
	// Clock is the beam time by the readout's own clock, which no step of the wall clock has moved since it took the fill.
	Clock model.ClockReading
	// Missed lists the changes that another dispatcher may have begun later than the orders say.
	Missed []Missed
	// Places is the last that dispatchers have said of each change, and PlacesSaved means that the readout's disk has it.
	Places
	PlacesSaved bool
	// Dropped, unless it is zero, says how far the feed has dropped masked feeders' packets while it lacked a change of mask.
	Dropped Missed
	// DropsAssumed means that Dropped only bounds what an earlier process may have dropped, by a disk that may be an old one.
	DropsAssumed bool
	Outages      Outages
	// Elsewhere is the IDs that the readout cannot send for now, because it waits for a former holder that may have them.
	Elsewhere ids.Set
}

// RelayedFill is the status of a late fill that a readout has never had, and whose grants it passes on to a former holder.
func RelayedFill(id FillID) FillStatus {
	return FillStatus{FillID: id, FillProgress: FillProgress{Ended: true}}
}

// OnlyRelays reports whether RelayedFill made the status. A readout that has had a fill always has a clock for it.
func (s *FillStatus) OnlyRelays() bool {
	return s.Ended && s.NextID == 0 && s.Clock == model.ClockReading{}
}

// Outages is the blocks in which all of one readout's feeders were away for a while.
type Outages struct {
	Away ids.Set `json:"away,omitempty"`
	// Uncounted is those in which no ID was lost meanwhile. Either the beam had a gap, or the event counter stood still.
	Uncounted ids.Set `json:"uncounted,omitempty"`
}

// Missed says how far a dispatcher was told of a fill while it lacked a change of mask or menu.
type Missed struct {
	Menu bool `json:"menu,omitempty"`
	// Change is the change's number among those of its kind, from 1.
	Change int `json:"change,omitempty"`
	// Until is an ID for a mask, and a block for a menu.
	Until uint64 `json:"until,omitempty"`
}

// SameChange reports whether two reports are about one change.
func (m Missed) SameChange(other Missed) bool {
	return m.Menu == other.Menu && m.Change == other.Change
}

// FillProgress is how far one readout has got in a fill.
type FillProgress struct {
	// The events before BeamNs are those below NextID. Those from Filled on have no fragment here.
	NextID uint64
	BeamNs int64
	Filled uint64
	Ended  bool
	// Boundaries is the first IDs of some blocks, from FromBlock on.
	FromBlock  uint64
	Boundaries []uint64
	// Holes is the marked IDs, in or next to those blocks, of which no fragment is known to have arrived.
	Holes    ids.Set
	Released ids.Set
	Load     Load
}

// Boundary is the first ID of a block, if Boundaries has it.
func (p *FillProgress) Boundary(block uint64) (first uint64, known bool) {
	if block < p.FromBlock || block-p.FromBlock >= uint64(len(p.Boundaries)) {
		return 0, false
	}
	return p.Boundaries[block-p.FromBlock], true
}

// Load is a readout's report on its buffer. Every field has a fixed size, since encoding/binary encodes the whole
// struct.
type Load struct {
	// Oldest is the lowest ID in memory that is not released, and Age is its age: 0 if there is none.
	Oldest uint64
	Age    time.Duration
	// MemoryFill and SpillFill are from 0 to 1. The spill's is 1 while it takes nothing.
	MemoryFill, SpillFill float64
	// Processor is the share of their time in which the readout's processors have lately been busy.
	Processor float64
	// HeldUp means that the readout has lately been kept from running when it was due to.
	HeldUp bool
	// Void is a long range of unreleased IDs of which the readout has nothing, or is empty.
	Void ids.Range
	// Recalled is the ID of the newest mark that an earlier process had saved.
	Recalled uint64
}

// Append appends the call as a frame.
func (c *Call) Append(dst []byte) []byte {
	return appendFrame(dst, KindCall, func(b []byte) []byte {
		b = appendOrders(appendClaim(b, c.Claim), c.Epoch, c.Orders)
		b = appendNumbers(b, bit(c.Brief), bit(c.Informed), bit(c.HoldSpill), bit(c.Hurried), bit(c.Outvoted), uint64(len(c.Fills)))
		for i := range c.Fills {
			f := &c.Fills[i]
			b = appendNumbers(b, uint64(f.Number), uint64(f.StartNs), f.StopBlock, bit(f.Abandoned), f.WrongHead, f.FromBlock, uint64(f.Count), f.Tenure, uint64(f.KnownMasks), uint64(f.KnownMenus), uint64(f.Clock.Beam), uint64(f.Clock.Age))
			b = appendMissed(f.GivenUp.Append(f.Released.Append(b)), f.Begun)
		}
		holds := slices.ContainsFunc(c.Fills, func(f FillCall) bool { return len(f.Held) > 0 })
		if c.Awaited || holds { // this comes last, where a program of site version 1 has stopped reading
			b = appendNumbers(b, bit(c.Awaited))
		}
		for i := 0; holds && i < len(c.Fills); i++ { // and here one of site version 2 has
			b = appendMissed(b, c.Fills[i].Held)
		}
		return b
	})
}

// DecodeCall reads the body of a call.
func DecodeCall(body []byte) (c Call, err error) {
	f := fieldsOf(body)
	c.Claim = f.claim()
	c.Epoch, c.Orders, err = f.orders()
	c.Brief, c.Informed, c.HoldSpill, c.Hurried, c.Outvoted = f.flag(), f.flag(), f.flag(), f.flag(), f.flag()
	for n := f.Length(); n > 0 && !f.Bad; n-- {
		c.Fills = append(c.Fills, FillCall{
			FillID: f.fillID(), StopBlock: f.Number(), Abandoned: f.flag(), WrongHead: f.Number(),
			FromBlock: f.Number(), Count: f.count(), Tenure: f.Number(), KnownMasks: f.count(), KnownMenus: f.count(), Clock: f.clock(), Released: f.set(), GivenUp: f.set(), Places: Places{Begun: f.missed()},
		})
	}
	c.Awaited = len(f.Rest) > 0 && f.flag()
	for i := 0; i < len(c.Fills) && (i > 0 || len(f.Rest) > 0) && !f.Bad; i++ {
		c.Fills[i].Held = f.missed()
	}
	return c, errors.Join(f.err(), err)
}

// Append appends the status as a frame.
func (s *Status) Append(dst []byte) []byte {
	return appendFrame(dst, KindStatus, func(b []byte) []byte {
		b = appendOrders(appendClaim(b, s.Following), s.Epoch, s.Orders)
		b = appendNumbers(b, uint64(max(s.Quiet, 0)), bit(s.Left), uint64(len(s.Fills)))
		for i := range s.Fills {
			f := &s.Fills[i]
			b = appendNumbers(b, uint64(f.Number), uint64(f.StartNs), f.StopBlock, bit(f.Synced), bit(f.Unsaved), uint64(f.Clock.Beam), uint64(f.Clock.Age))
			b = appendNumbers(appendMissed(b, f.Missed), uint64(f.Dropped.Change), f.Dropped.Until)
			b = appendNumbers(b, f.NextID, uint64(f.BeamNs), f.Filled, bit(f.Ended), f.FromBlock, uint64(len(f.Boundaries)))
			b = f.Released.Append(f.Holes.Append(appendNumbers(b, f.Boundaries...)))
			b, _ = binary.Append(b, binary.LittleEndian, &f.Load) // fails only for a field without a fixed size
		}
		elsewhere := slices.ContainsFunc(s.Fills, func(f FillStatus) bool { return len(f.Elsewhere) > 0 })
		placed := elsewhere || slices.ContainsFunc(s.Fills, func(f FillStatus) bool { return len(f.Begun)+len(f.Held) > 0 || f.PlacesSaved })
		if placed || slices.ContainsFunc(s.Fills, func(f FillStatus) bool { return len(f.Outages.Away)+len(f.Lacked) > 0 || f.DropsAssumed || f.Unfed }) {
			for i := range s.Fills { // these come last, where a program of site version 1 has stopped reading
				b = s.Fills[i].Outages.Uncounted.Append(s.Fills[i].Outages.Away.Append(b))
			}
			for i := range s.Fills {
				b = appendNumbers(b, bit(s.Fills[i].DropsAssumed), bit(s.Fills[i].Unfed))
			}
			for i := range s.Fills { // and here one of site version 2 has
				b = s.Fills[i].Lacked.Append(b)
			}
		}
		for i := 0; placed && i < len(s.Fills); i++ {
			f := &s.Fills[i]
			b = appendNumbers(appendMissed(appendMissed(b, f.Begun), f.Held), bit(f.PlacesSaved))
		}
		for i := 0; elsewhere && i < len(s.Fills); i++ { // and here one of site version 3
			b = s.Fills[i].Elsewhere.Append(b)
		}
		return b
	})
}

// DecodeStatus reads the body of a status.
func DecodeStatus(body []byte) (s Status, err error) {
	f := fieldsOf(body)
	s.Following = f.claim()
	s.Epoch, s.Orders, err = f.orders()
	s.Quiet, s.Left = f.duration(), f.flag()
	for n := f.Length(); n > 0 && !f.Bad; n-- {
		s.Fills = append(s.Fills, FillStatus{FillID: f.fillID(), StopBlock: f.Number(), Synced: f.flag(), Unsaved: f.flag(), Clock: f.clock()})
		fill := &s.Fills[len(s.Fills)-1]
		fill.Missed, fill.Dropped = f.missed(), Missed{Change: f.count(), Until: f.Number()}
		f.progress(&fill.FillProgress)
	}
	for i := 0; i < len(s.Fills) && (i > 0 || len(f.Rest) > 0) && !f.Bad; i++ {
		s.Fills[i].Outages = Outages{f.set(), f.set()}
	}
	for i := 0; i < len(s.Fills) && (i > 0 || len(f.Rest) > 0) && !f.Bad; i++ {
		s.Fills[i].DropsAssumed, s.Fills[i].Unfed = f.flag(), f.flag()
	}
	for i := 0; i < len(s.Fills) && (i > 0 || len(f.Rest) > 0) && !f.Bad; i++ {
		s.Fills[i].Lacked = f.set()
	}
	for i := 0; i < len(s.Fills) && (i > 0 || len(f.Rest) > 0) && !f.Bad; i++ {
		s.Fills[i].Places, s.Fills[i].PlacesSaved = Places{f.missed(), f.missed()}, f.flag()
	}
	for i := 0; i < len(s.Fills) && (i > 0 || len(f.Rest) > 0) && !f.Bad; i++ {
		s.Fills[i].Elsewhere = f.set()
	}
	return s, errors.Join(f.err(), err)
}

func appendMissed(dst []byte, list []Missed) []byte {
	dst = appendNumbers(dst, uint64(len(list)))
	for _, m := range list {
		dst = appendNumbers(dst, bit(m.Menu), uint64(m.Change), m.Until)
	}
	return dst
}

func (f *fields) missed() (list []Missed) {
	for n := f.Length(); n > 0 && !f.Bad; n-- {
		list = append(list, Missed{f.flag(), f.count(), f.Number()})
	}
	return list
}

func (f *fields) progress(p *FillProgress) {
	p.NextID, p.BeamNs, p.Filled, p.Ended, p.FromBlock = f.Number(), int64(f.duration()), f.Number(), f.flag(), f.Number()
	for n := f.Length(); n > 0 && !f.Bad; n-- {
		p.Boundaries = append(p.Boundaries, f.Number())
	}
	p.Holes, p.Released = f.set(), f.set()
	taken, err := binary.Decode(f.Rest, binary.LittleEndian, &p.Load)
	f.Rest, f.Bad = f.Rest[taken:], f.Bad || err != nil
}

func appendClaim(dst []byte, c Claim) []byte {
	return appendNumbers(dst, bit(c.Farm), uint64(c.Index), uint64(c.Place), uint64(c.Standing),
		uint64(c.Lacks.Readouts), bit(c.Lacks.Farm), bit(c.Lacks.Control))
}

func (f *fields) claim() Claim {
	return Claim{Candidate{f.flag(), f.count()}, f.count(), Standing(f.UpTo(uint64(Sound))), Lacks{f.count(), f.flag(), f.flag()}}
}

func (f *fields) clock() model.ClockReading {
	return model.ClockReading{Beam: time.Duration(f.Number()), Age: time.Duration(f.Number())}
}

func (f *fields) fillNumber() ids.Fill { return ids.Fill(f.UpTo(1<<32 - 1)) }

func (f *fields) fillID() FillID { return FillID{f.fillNumber(), int64(f.Number())} }

// appendOrders appends an epoch and, as JSON, the orders that rarely go with it.
func appendOrders(dst []byte, e model.Epoch, orders *model.Orders) []byte {
	var text []byte
	if orders != nil {
		text = orders.Text()
	}
	return appendText(appendNumbers(dst, uint64(e.Fill), uint64(e.StartNs), uint64(e.Ended), e.Version), string(text))
}

func (f *fields) orders() (e model.Epoch, orders *model.Orders, err error) {
	e = model.Epoch{Fill: f.fillNumber(), StartNs: int64(f.Number()), Ended: f.fillNumber(), Version: f.Number()}
	if text := f.text(); text != "" {
		orders = new(model.Orders)
		if err := orders.UnmarshalJSON([]byte(text)); err != nil { // json.Unmarshal would first scan the text twice
			return e, nil, errors.Join(ErrMalformed, err)
		}
	}
	return e, orders, nil
}
