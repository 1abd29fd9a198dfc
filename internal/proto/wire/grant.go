package wire

import (
	"cmp"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/words"
)

// MaxSliceEvents is the most events that one message may ask for or bring.
const MaxSliceEvents = 1 << 14

// Release names IDs of a run that readouts may free: the longest ranges of the released set, and the IDs that were
// given up as dead time. Any number of releases may be lost, since later releases and the dispatcher's calls cover
// them.
type Release struct {
	// Serial rises within a dispatcher's term. Zero means that there is no news.
	Serial uint64
	// Set holds the two ids.Sets, encoded. Builders pass it on without reading it.
	Set []byte
}

// NewRelease encodes a release.
func NewRelease(serial uint64, durable, givenUp ids.Set) Release {
	return Release{Serial: serial, Set: givenUp.Append(durable.Append(nil))}
}

// Decode reads a release's sets.
func (r Release) Decode() (durable, givenUp ids.Set, err error) {
	f := fieldsOf(r.Set)
	durable, givenUp = f.set(), f.set()
	return durable, givenUp, f.err()
}

// ReleaseID names a release among those of all fills and terms, so that it is sent and taken once.
type ReleaseID struct {
	Fill         ids.Fill
	Term, Serial uint64
}

func (r Release) append(dst []byte) []byte { return append(appendNumbers(dst, r.Serial), r.Set...) }

// release reads a Release, which takes the rest of the body and shares its memory.
func (f *fields) release() Release {
	serial := f.Number()
	return Release{Serial: serial, Set: f.Rest}
}

// MaxExerciseBytes is the most padding that a grant may ask for. A whole farm may ask at once, under beam.
const MaxExerciseBytes = 128 << 10

// Grant lets a readout send its fragments of some events. Grants are answered in order.
// One for no events exercises the link: its answer is NotYet, with MaxBytes of padding.
type Grant struct {
	// Term is that of the dispatcher that gave the slice out.
	Term uint64
	Fill ids.Fill
	// Events all lie within MaxSliceEvents of the first.
	Events ids.Set
	// If Boards is not 0, only that many boards from FirstBoard on are wanted. The readout may send more.
	FirstBoard, Boards int
	// WantHash asks for a hash of the bytes as the readout holds them, which tells
	// damage at the source from damage in transit.
	WantHash bool
	// MaxBytes, if set, ends the piece before the record that would pass it. The first is always sent.
	MaxBytes int
	// HoldSpill asks the readout to spill nothing for the moment, because the dispatcher is keeping
	// the backlog within memory by other means. The request lapses when such grants stop.
	HoldSpill bool
	// Pack says that the builder's port is short, so that the readout should pack the records if it has the time.
	Pack    bool
	Release Release
}

// Append frames the grant onto dst.
func (g *Grant) Append(dst []byte) []byte {
	return appendFrame(dst, KindGrant, func(b []byte) []byte {
		b = appendNumbers(b, g.Term, uint64(g.Fill), uint64(g.FirstBoard), uint64(g.Boards), bit(g.WantHash), uint64(g.MaxBytes), bit(g.HoldSpill), bit(g.Pack))
		return g.Release.append(g.Events.Append(b))
	})
}

// DecodeGrant reads a grant's body.
func DecodeGrant(body []byte) (Grant, error) { return DecodeGrantReusing(body, nil) }

// DecodeGrantReusing is DecodeGrant with spare memory for the events.
func DecodeGrantReusing(body []byte, spare ids.Set) (Grant, error) {
	f := fieldsOf(body)
	g := Grant{
		Term: f.Number(), Fill: ids.Fill(f.UpTo(1<<32 - 1)), FirstBoard: f.count(), Boards: f.count(), WantHash: f.flag(),
		MaxBytes: int(f.UpTo(1 << 40)), HoldSpill: f.flag(), Pack: f.flag(), Events: f.setReusing(spare), Release: f.release(),
	}
	f.Bad = f.Bad || g.Events.Span().Len() > MaxSliceEvents
	return g, f.err()
}

// Answer is what a readout makes of a grant.
type Answer uint8

// The answers to a grant.
const (
	Sent     Answer = iota // the records follow
	Released               // some of the range is durable already, and gone from the readout
	GivenUp                // some of it is dead time, which the dispatcher has named
	NotYet                 // the readout has not got that far: ask again
	Deposed                // a newer dispatcher has taken over, or a newer run
)

// Piece answers a grant.
type Piece struct {
	Answer Answer
	// Bytes is the length of the records that follow the frame.
	Bytes int
	// PackedBytes, unless 0, is the length of what follows in their place: the records as a packed.Packer leaves them.
	PackedBytes int
	// Hash is the XXH3 of those records, if the grant asked for it.
	Hash uint64
	// LostPackets is how many the readout knows to have been lost on this connection so far.
	LostPackets uint32
	// Gone depends on the answer. For Released it holds all that the readout knows to be released, and for GivenUp
	// those of the events that were given up.
	Gone ids.Set
	// Index has each event's record length, or Lost or Overflow.
	// It goes through the events from the grant's first, and may end early.
	Index []uint32
}

// SentBytes is the length of what follows the frame.
func (p *Piece) SentBytes() int { return cmp.Or(p.PackedBytes, p.Bytes) }

// Append frames the piece onto dst.
func (p *Piece) Append(dst []byte) []byte {
	return appendFrame(dst, KindPiece, func(b []byte) []byte {
		b = p.Gone.Append(appendNumbers(b, uint64(p.Answer), uint64(p.Bytes), uint64(p.PackedBytes), p.Hash, uint64(p.LostPackets)))
		return words.Append(b, p.Index)
	})
}

// Decode reads a piece's body into p, reusing its Index.
func (p *Piece) Decode(body []byte) error {
	f := fieldsOf(body)
	*p = Piece{
		Answer: Answer(f.UpTo(uint64(Deposed))), Bytes: int(f.UpTo(1 << 40)), PackedBytes: int(f.UpTo(1 << 40)), Hash: f.Number(),
		LostPackets: uint32(f.UpTo(1<<32 - 1)), Gone: f.set(), Index: p.Index[:0],
	}
	if len(f.Rest)%4 != 0 || len(f.Rest)/4 > MaxSliceEvents {
		return ErrMalformed
	}
	p.Index = slices.Grow(p.Index, len(f.Rest)/4)[:len(f.Rest)/4]
	words.Read(p.Index, f.Rest)
	return f.err()
}
