package pagefile

// If a page is lost together with the stores' lists, the ledger can only guess which segments it had, and which IDs those
// had won. A wrong guess could change a decision, so a page's summary has *prints* by which guesses are proved.
//
// Nearly all segments have won every ID that they have. Their prints are combined by exclusive or, in groups, which takes a
// third of a byte for each. The right guesses for a group are those whose prints add up to its sum, and are found by
// Gaussian elimination. Each of the few segments that have lost some IDs has a print of its own, since it can be guessed
// only once its rivals are known.

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	groupSize = 48
	// mostGuesses in one group keep the chance that wrong ones add up to its sum of 128 bits below 2^-32.
	mostGuesses = 96

	sumBytes, ownBytes = 16, 8
)

// Winner is a segment, and the checksum of the IDs that it has won.
type Winner struct{ Name, WonSum uint64 }

// Prints can tell whether a Winner is in a page.
type Prints struct {
	Groups []byte `json:"groups,omitempty"`
	Own    []byte `json:"own,omitempty"`
}

// bits is a vector of 128 bits.
type bits [2]uint64

func (a bits) plus(b bits) bits { return bits{a[0] ^ b[0], a[1] ^ b[1]} }

func (w Winner) print() bits {
	hash := xxh3.Hash128(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, w.Name), w.WonSum))
	return bits{hash.Hi, hash.Lo}
}

// group does not depend on the print, of which it would otherwise use up some bits.
func (w Winner) group(groups int) uint64 {
	return xxh3.Hash(binary.LittleEndian.AppendUint64(nil, w.Name)) % uint64(groups)
}

// PrintsOf returns the prints of the segments that have won all their IDs, and of those that have won only some.
func PrintsOf(whole, partial []Winner) (p Prints) {
	sums := make([]bits, (len(whole)+groupSize-1)/groupSize)
	for _, w := range whole {
		sum := &sums[w.group(len(sums))]
		*sum = sum.plus(w.print())
	}
	for _, sum := range sums {
		p.Groups = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(p.Groups, sum[0]), sum[1])
	}
	for _, w := range partial {
		p.Own = binary.LittleEndian.AppendUint64(p.Own, w.print()[0])
	}
	return p
}

// Proved returns those of some guesses that are known to be right. None of a group is, unless the guesses include the
// whole group.
func (p Prints) Proved(guesses []Winner) (right []Winner) {
	own, groups := map[uint64]bool{}, make([][]Winner, len(p.Groups)/sumBytes)
	for rest := p.Own; len(rest) >= ownBytes; rest = rest[ownBytes:] {
		own[binary.LittleEndian.Uint64(rest)] = true
	}
	for _, w := range guesses {
		if own[w.print()[0]] {
			right = append(right, w)
		} else if len(groups) > 0 {
			groups[w.group(len(groups))] = append(groups[w.group(len(groups))], w)
		}
	}
	for i, group := range groups {
		sum := p.Groups[i*sumBytes:]
		right = append(right, addingUpTo(bits{binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(sum[8:])}, group)...)
	}
	return right
}

// addingUpTo returns the guesses whose prints add up to a sum, or nil if there are none.
func addingUpTo(sum bits, guesses []Winner) (chosen []Winner) {
	if len(guesses) > mostGuesses {
		return nil
	}
	type combination struct{ sum, of bits }
	var basis []combination // none has the highest bit of an earlier one's sum
	reduce := func(c combination) combination {
		for _, b := range basis {
			if less := c.sum.plus(b.sum); slices.Compare(less[:], c.sum[:]) < 0 {
				c = combination{less, c.of.plus(b.of)}
			}
		}
		return c
	}
	for i, w := range guesses {
		alone := combination{sum: w.print()}
		alone.of[i/64] = 1 << (i % 64)
		basis = append(basis, reduce(alone))
	}
	rest := reduce(combination{sum: sum})
	for i, w := range guesses {
		if rest.sum == (bits{}) && rest.of[i/64]>>(i%64)&1 == 1 {
			chosen = append(chosen, w)
		}
	}
	return chosen
}

// Remove takes a segment that has won all its IDs out of its group, so that the others can be proved without it.
func (p Prints) Remove(w Winner) {
	if groups := len(p.Groups) / sumBytes; groups > 0 {
		for i, word := range w.print() {
			at := p.Groups[int(w.group(groups))*sumBytes+8*i:]
			binary.LittleEndian.PutUint64(at, binary.LittleEndian.Uint64(at)^word)
		}
	}
}
