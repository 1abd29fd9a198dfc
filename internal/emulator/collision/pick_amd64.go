//go:build !purego

package collision

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ

// pickOrdinary does what pickFrom does with the ordinary collisions, for as many of the leading events as it returns.
// Every generator of a site picks every event, and nearly all of them are quiet (journal/the-cost-of-an-event.md).
func (m *mix) pickOrdinary(first uint64, picked []int32) (done int) {
	quiet := &m.ordinary[Quiet]
	for ; hasAVX512 && done+64 <= len(picked); done += 64 {
		id, group := first+uint64(done), (*[64]int32)(picked[done:])
		for others := pickQuietAVX512(group, m.pickKey+id*golden, m.bounds[Quiet], quiet.first, quiet.count); others != 0; others &= others - 1 {
			i := bits.TrailingZeros64(others)
			m.pickFrom(&m.ordinary, id+uint64(i), group[i:i+1])
		}
	}
	return done
}

// pickQuietAVX512 picks among count equally likely collisions from first on. It returns a bit for each event whose hash
// does not lie below bound, and which so is not quiet.
//
//go:noescape
func pickQuietAVX512(picked *[64]int32, state, bound uint64, first, count int) (others uint64)
