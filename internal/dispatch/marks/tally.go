package marks

import (
	"cmp"
	"math"
	"slices"
)

// claim is one ID that readouts give for a boundary.
type claim struct {
	first uint64
	votes int
	// inStep counts those of them that are not outvoted, and sound is 1 if one of those is not early, and has not jumped.
	inStep, sound int
}

// tally is what the readouts that have a say give for one boundary.
type tally struct {
	claims  []claim // the best supported first, and of equals the lowest, since that invents no event
	awaited int     // live readouts that have yet to mark it
}

func (v *Vote) tally(ballots []*Ballot, block uint64) (t tally) {
	fewest := uint64(math.MaxUint64)
	for _, b := range ballots {
		if ids, known := v.idsBefore(b, block); known && b.Counts() {
			fewest = min(fewest, ids)
		}
	}
	for _, b := range ballots {
		first, known := v.boundaryIn(b, block)
		if b.Mute || !known {
			if b.Live && !b.Mute {
				t.awaited++
			}
			continue
		}
		at := slices.IndexFunc(t.claims, func(c claim) bool { return c.first == first })
		if at < 0 {
			at, t.claims = len(t.claims), append(t.claims, claim{first: first})
		}
		c := &t.claims[at]
		if c.votes++; !b.Outvoted {
			ids, _ := v.idsBefore(b, block)
			if c.inStep++; !b.Early && !v.jumped(ids, fewest) {
				c.sound = 1
			}
		}
	}
	slices.SortFunc(t.claims, func(a, b claim) int { return cmp.Or(b.support(a), cmp.Compare(a.first, b.first)) })
	return t
}

// support compares two claims by their votes, and then by whether a readout that is above suspicion makes them.
func (c claim) support(o claim) int {
	return cmp.Or(cmp.Compare(c.votes, o.votes), cmp.Compare(c.sound, o.sound))
}

// clear reports whether the first claim has more support than any other.
func (t tally) clear() bool { return len(t.claims) == 1 || t.claims[0].support(t.claims[1]) > 0 }

// final reports whether the readouts that are awaited cannot change the outcome.
func (t tally) final() bool {
	lead := t.claims[0].votes
	if len(t.claims) > 1 {
		lead -= t.claims[1].votes
	}
	return t.awaited == 0 || lead > t.awaited
}

// undisputed reports whether two readouts that are in step make the first claim, and none makes another.
func (t tally) undisputed() bool {
	return t.claims[0].inStep >= 2 && !slices.ContainsFunc(t.claims[1:], func(c claim) bool { return c.inStep > 0 })
}
