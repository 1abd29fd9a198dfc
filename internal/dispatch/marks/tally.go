package marks

import (
	"cmp"
	"slices"
)

// claim is one ID that readouts give for a boundary.
type claim struct {
	first uint64
	votes int
	// inStep counts those of them that are not outvoted, and sound is 1 if there is no evidence against one of those.
	inStep, sound int
}

// tally is what the readouts that have a say give for one boundary.
type tally struct {
	claims  []claim // the best supported first, and of equals the lowest, since that invents no event
	awaited int     // live readouts that have yet to mark it
}

// tally counts the votes for the boundary at the start of a block. The readouts that have witnessed the boundary vote
// first. Each of the others then votes for the best sound claim that its hole allows, or else for its own mark.
func (v *Vote) tally(ballots []*Ballot, block uint64) (t tally) {
	v.testimonies = v.testimonies[:0]
	for _, b := range ballots {
		if said, marked := v.testimonyOf(b, block); marked && !b.Mute {
			v.testimonies = append(v.testimonies, said)
		} else if b.Live && !b.Mute {
			t.awaited++
		}
	}
	e := v.weigh(v.testimonies)
	guesses := slices.DeleteFunc(v.testimonies, func(said testimony) bool {
		if said.hole.Empty() {
			t.add(said.block.End, said, v.sound(said, e))
		}
		return said.hole.Empty()
	})
	t.sort()
	slices.SortStableFunc(guesses, func(a, b testimony) int { return cmp.Compare(a.block.End, b.block.End) })
	for _, said := range guesses {
		t.add(t.choiceOf(said), said, v.sound(said, e))
	}
	t.sort()
	return t
}

// choiceOf returns the ID for which a readout votes whose mark lies in a hole.
func (t tally) choiceOf(said testimony) uint64 {
	if !slices.ContainsFunc(t.claims, func(c claim) bool { return c.first == said.block.End }) {
		for _, c := range t.claims {
			if c.sound == 1 && said.allows(c.first) {
				return c.first
			}
		}
	}
	return said.block.End
}

func (t *tally) add(first uint64, by testimony, sound bool) {
	at := slices.IndexFunc(t.claims, func(c claim) bool { return c.first == first })
	if at < 0 {
		at, t.claims = len(t.claims), append(t.claims, claim{first: first})
	}
	c := &t.claims[at]
	c.votes++
	if !by.Outvoted {
		c.inStep++
	}
	if sound {
		c.sound = 1
	}
}

func (t tally) sort() {
	slices.SortFunc(t.claims, func(a, b claim) int { return cmp.Or(b.support(a), cmp.Compare(a.first, b.first)) })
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
