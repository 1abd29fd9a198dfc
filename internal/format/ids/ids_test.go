package ids

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const universe = 64

// bits is a set over a small universe, as a mask: the model that Set is checked against.
func bits(t *testing.T, s Set) uint64 {
	t.Helper()
	var mask uint64
	for i, r := range s {
		if r.Empty() || i > 0 && r.First <= s[i-1].End {
			t.Fatalf("%v is not sorted and apart", s)
		}
		mask |= rangeBits(r)
	}
	return mask
}

func rangeBits(r Range) uint64 { return (1<<r.Len() - 1) << r.First }

func TestSetAgreesWithABitMask(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var s, other Set
	var model uint64
	for range 20000 {
		first := random.Uint64N(universe)
		r := Range{first, min(universe, first+random.Uint64N(12))}
		mask := rangeBits(r)
		if s.Covers(r) != (model&mask == mask) || s.Overlaps(r) != (model&mask != 0) ||
			bits(t, s.Within(r)) != model&mask || bits(t, s.Missing(r)) != mask&^model ||
			bits(t, s.Minus(other)) != model&^bits(t, other) || bits(t, s.Intersect(other)) != model&bits(t, other) {
			t.Fatalf("%v answers wrongly about %v or %v", s, r, other)
		}
		switch random.IntN(21) / 10 {
		case 0:
			s.Add(r)
			model |= mask
		case 1:
			s.Remove(r)
			model &^= mask
		default:
			other = s.Clone()
		}
		if bits(t, s) != model {
			t.Fatalf("after a change by %v the set is %v, not %b", r, s, model)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Of(Range{0, 5}, Range{9, 1 << 40}).Append(nil))
	f.Add([]byte{2, 1, 1, 0, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		s, _, err := Decode(data)
		if err != nil {
			return
		}
		again, rest, err := Decode(s.Append(nil))
		if err != nil || len(rest) != 0 || !slices.Equal(again, Of(s...)) {
			t.Fatalf("%v came back as %v, %v", s, again, err)
		}
	})
}
