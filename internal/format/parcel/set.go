package parcel

import (
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strings"
)

// Set is a set of lines, streams or boards, by number. It never changes, == compares
// it, and its zero value is empty. Member n is bit n%8 of byte n/8, and the last byte is not 0.
type Set string

// MaxMember is the highest number that a Set can hold.
const MaxMember = math.MaxUint16

// SetOf is the set of the given members.
func SetOf[T int | uint16](members ...T) Set {
	if len(members) == 0 {
		return ""
	}
	b := make([]byte, slices.Max(members)/8+1)
	for _, n := range members {
		b[n/8] |= 1 << (n % 8)
	}
	return Set(b)
}

// SetBelow is the set of all numbers below n.
func SetBelow(n int) Set {
	return SetOfBytes(append(slices.Repeat([]byte{0xff}, n/8), 1<<(n%8)-1))
}

// SetOfWord is the set of the bits in word.
func SetOfWord(word uint64) Set {
	var b [8]byte
	for i := range b {
		b[i] = byte(word >> (8 * i))
	}
	return SetOfBytes(b[:])
}

// SetOfBytes copies a set from bytes that are laid out like one, but may end in zeros.
// It allocates only if some member is 8 or more.
func SetOfBytes(b []byte) Set {
	for len(b) > 0 && b[len(b)-1] == 0 {
		b = b[:len(b)-1]
	}
	return Set(b)
}

// Word is the members below 64, as bits.
func (s Set) Word() (word uint64) {
	for i := range min(len(s), 8) {
		word |= uint64(s[i]) << (8 * i)
	}
	return word
}

// Empty reports whether the set has no member.
func (s Set) Empty() bool { return s == "" }

// Has reports whether n is a member.
func (s Set) Has(n int) bool { return uint(n)/8 < uint(len(s)) && s[n/8]>>(n%8)&1 != 0 }

// Len is the number of members.
func (s Set) Len() (n int) {
	for i := range len(s) {
		n += bits.OnesCount8(s[i])
	}
	return n
}

// All yields the members, lowest first.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range len(s) {
			for rest := s[i]; rest != 0; rest &= rest - 1 {
				if !yield(8*i + bits.TrailingZeros8(rest)) {
					return
				}
			}
		}
	}
}

// Union is the members of either set.
func (s Set) Union(o Set) Set { return s.combine(o, func(a, b byte) byte { return a | b }) }

// Intersect is the members of both sets.
func (s Set) Intersect(o Set) Set { return s.combine(o, func(a, b byte) byte { return a & b }) }

// Minus is the members of s that o lacks.
func (s Set) Minus(o Set) Set { return s.combine(o, func(a, b byte) byte { return a &^ b }) }

func (s Set) combine(o Set, op func(a, b byte) byte) Set {
	out := make([]byte, max(len(s), len(o)))
	copy(out, o)
	for i := range out {
		var own byte
		if i < len(s) {
			own = s[i]
		}
		out[i] = op(own, out[i])
	}
	return SetOfBytes(out)
}

func (s Set) String() string { return fmt.Sprint(slices.Collect(s.All())) }

// Ranges lists the members for people to read, with neighbours joined, as in "3, 15-29".
func (s Set) Ranges() string {
	var parts []string
	for member := range s.All() {
		if member == 0 || !s.Has(member-1) {
			parts = append(parts, fmt.Sprint(member))
		} else if !s.Has(member + 1) {
			parts[len(parts)-1] += fmt.Sprint("-", member)
		}
	}
	return strings.Join(parts, ", ")
}

// MarshalJSON writes the members as a list.
func (s Set) MarshalJSON() ([]byte, error) { return json.Marshal(slices.AppendSeq([]int{}, s.All())) }

// UnmarshalJSON reads a list of members.
func (s *Set) UnmarshalJSON(text []byte) error {
	var members []uint16
	err := json.Unmarshal(text, &members)
	*s = SetOf(members...)
	return err
}
