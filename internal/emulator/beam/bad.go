package beam

import (
	"math"
	"math/bits"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/collision"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site/scenario"
)

// BadKind is a way in which an event is spoiled on purpose.
type BadKind uint8

// An event is of at most one kind.
const (
	None      BadKind = iota
	Corrupt           // one byte of a fragment is changed, anywhere from head to CRC
	Missing           // a fragment is left out
	Duplicate         // a fragment comes twice
	Poison            // an algorithm panics
	Fatal             // the judging process exits, or hangs
)

func (k BadKind) String() string {
	return [...]string{"none", "corrupt", "missing", "duplicate", "poison", "fatal"}[k]
}

// Bad is what was done to one event, and to which board's fragment.
type Bad struct {
	Kind  BadKind
	Board int
}

// spoiler draws bad events from the seed and the ID alone, so that every readout
// and the audit agree.
type spoiler struct {
	seed   uint64
	boards int
	// An event is of the first kind k whose below[k] exceeds its 63-bit hash.
	below [Fatal + 1]uint64
}

// The independent draws made for an event.
const (
	drawKind = iota
	drawBoard
	drawPlace
	drawBits
	draws
)

func newSpoiler(sc scenario.Scenario) spoiler {
	s := spoiler{seed: mix(sc.Seed ^ 0xbadbadbadbadbad), boards: sc.Detector.Boards}
	var sum float64
	for kind, share := range []float64{0, sc.Bad.Corrupt, sc.Bad.Missing, sc.Bad.Duplicate, sc.Bad.Poison, sc.Bad.Fatal} {
		sum += share
		s.below[kind] = uint64(math.Ldexp(min(sum, 1), 63))
	}
	return s
}

// mix is the SplitMix64 finaliser.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (s *spoiler) hash(id, draw uint64) uint64 {
	return mix(s.seed + (id*draws+draw)*0x9e3779b97f4a7c15)
}

// pick draws a number below n.
func (s *spoiler) pick(id, draw uint64, n int) int {
	picked, _ := bits.Mul64(s.hash(id, draw), uint64(n))
	return int(picked)
}

func (s *spoiler) bad(id uint64) Bad {
	h := s.hash(id, drawKind) >> 1
	if h >= s.below[Fatal] {
		return Bad{}
	}
	kind := Corrupt
	for h >= s.below[kind] {
		kind++
	}
	if kind >= Poison {
		return Bad{kind, collision.TrapBoard}
	}
	return Bad{kind, s.pick(id, drawBoard, s.boards)}
}

// spoil applies bad to the fragment data[at:end]. The fragment belongs to the last event in data.
func (s *spoiler) spoil(data []byte, at, end int, bad Bad, fill ids.Fill, id uint64, beamNs int64) []byte {
	trap := collision.TrapPanic
	switch bad.Kind {
	case Corrupt:
		data[at+s.pick(id, drawPlace, end-at)] ^= byte(1 + s.pick(id, drawBits, 255))
		return data
	case Missing:
		return slices.Delete(data, at, end)
	case Duplicate:
		return slices.Insert(data, end, data[at:end]...)
	case Fatal:
		trap = [...]collision.TrapKind{collision.TrapExit, collision.TrapHang}[s.pick(id, drawBits, 2)]
	}
	payload := collision.Trap(trap, data[at+event.HeadBytes:end-event.TailBytes])
	return slices.Replace(data, at, end, event.AppendFragment(nil, uint16(bad.Board), uint32(fill), id, beamNs, payload)...)
}
