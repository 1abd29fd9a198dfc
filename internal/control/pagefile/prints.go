package pagefile

// If a page is lost together with the stores' lists, the ledger can only guess which segments it had, and which IDs those
// had won. A wrong guess could change a decision, so a page's summary has *prints* by which guesses are proved.
//
// Nearly all segments have won every ID that they have. Their prints are combined by exclusive or, in groups. The right
// guesses for a group are those whose prints add up to its sum, and are found by Gaussian elimination. A destroyed segment
// spoils its group, so the segments are grouped in three ways, which takes a byte for each.
//
// A segment that would share all its groups with another has a print of its own. So has each of the few that have lost
// some IDs, since it can be guessed only once its rivals are known.

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	groupSize, groupings = 48, 3
	// mostGuesses in one group keep the chance that wrong ones add up to its sum of 128 bits below 2^-32.
	mostGuesses = 96

	sumBytes, ownBytes = 16, 8
)

// Winner is a segment, and the checksum of the IDs that it has won.
type Winner struct{ Name, WonSum uint64 }

// Prints can tell whether a Winner is in a page.
type Prints struct {
	Groups  []byte `json:"groups,omitempty"`  // the sums of the first grouping
	Crossed []byte `json:"crossed,omitempty"` // and those of the others
	Own     []byte `json:"own,omitempty"`
}

// bits is a vector of 128 bits.
type bits [2]uint64

func (a bits) plus(b bits) bits { return bits{a[0] ^ b[0], a[1] ^ b[1]} }

func (w Winner) print() bits {
	hash := xxh3.Hash128(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, w.Name), w.WonSum))
	return bits{hash.Hi, hash.Lo}
}

// group does not depend on the print, of which it would otherwise use up some bits.
func (w Winner) group(grouping, groups int) int {
	return int(xxh3.HashSeed(binary.LittleEndian.AppendUint64(nil, w.Name), uint64(grouping)) % uint64(groups))
}

// groupsOf returns the numbers of a segment's groups, which go on through the groupings.
func (p Prints) groupsOf(w Winner) (numbers []int) {
	groups := len(p.Groups) / sumBytes
	for grouping := 0; groups > 0 && grouping <= len(p.Crossed)/len(p.Groups); grouping++ {
		numbers = append(numbers, grouping*groups+w.group(grouping, groups))
	}
	return numbers
}

func (p Prints) sum(group int) []byte {
	if at := group * sumBytes; at < len(p.Groups) {
		return p.Groups[at:]
	}
	return p.Crossed[group*sumBytes-len(p.Groups):]
}

// toggle adds a segment's print to its groups, or takes it out again.
func (p Prints) toggle(w Winner) {
	for _, group := range p.groupsOf(w) {
		for i, word := range w.print() {
			at := p.sum(group)[8*i:]
			binary.LittleEndian.PutUint64(at, binary.LittleEndian.Uint64(at)^word)
		}
	}
}

func (p Prints) ownPrints() (own []uint64) {
	for rest := p.Own; len(rest) >= ownBytes; rest = rest[ownBytes:] {
		own = append(own, binary.LittleEndian.Uint64(rest))
	}
	return own
}

// PrintsOf returns the prints of the segments that have won all their IDs, and of those that have won only some.
func PrintsOf(whole, partial []Winner) Prints {
	size := (len(whole) + groupSize - 1) / groupSize * sumBytes
	p, alone := Prints{Groups: make([]byte, size), Crossed: make([]byte, (groupings-1)*size)}, slices.Clone(partial)
	taken := map[[groupings]int]bool{}
	for _, w := range whole {
		if groups := [groupings]int(p.groupsOf(w)); taken[groups] {
			alone = append(alone, w)
		} else {
			taken[groups] = true
			p.toggle(w)
		}
	}
	for _, w := range alone {
		p.Own = binary.LittleEndian.AppendUint64(p.Own, w.print()[0])
	}
	return p
}

// Proved returns those of some guesses that are known to be right. A group proves none, unless the guesses include the
// whole group.
func (p Prints) Proved(guesses []Winner) []Winner {
	own, groups, right := slices.Sorted(slices.Values(p.ownPrints())), map[int][]Winner{}, map[Winner]bool{}
	for _, w := range guesses {
		if _, right[w] = slices.BinarySearch(own, w.print()[0]); right[w] {
			continue
		}
		for _, group := range p.groupsOf(w) {
			groups[group] = append(groups[group], w)
		}
	}
	for group, members := range groups {
		sum := p.sum(group)
		for _, w := range addingUpTo(bits{binary.LittleEndian.Uint64(sum), binary.LittleEndian.Uint64(sum[8:])}, members) {
			right[w] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(guesses), func(w Winner) bool { return !right[w] })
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

// Remove takes a segment out of its groups, if it is in any, so that the others can be proved without it.
func (p Prints) Remove(w Winner) {
	if !slices.Contains(p.ownPrints(), w.print()[0]) {
		p.toggle(w)
	}
}
