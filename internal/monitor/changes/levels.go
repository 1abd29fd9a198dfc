package changes

// The usual counts are of one luminosity, and are learnt afresh when that has moved. A board that fails just then would be
// learnt as it is. But a collider returns to the same luminosities in every fill, so the earlier counts are kept, and
// are used again when theirs is the nearest.

import (
	"math"
	"slices"
)

const (
	// levelSpacing is the least factor between the luminosities of the counts that are kept.
	levelSpacing = 1.2
	// levelBytes bounds those counts, since every record has them. The oldest are dropped.
	levelBytes = 128 << 10
)

// level is the usual counts at one luminosity.
type level struct {
	packed
	// Windows is how many of the shortest they are made of.
	Windows int `json:"windows"`
}

// changeLevel is given a window in which the boards differ from the usual counts by the factor common. It takes up the
// kept counts that are nearest to the window, and reports false if the usual ones are nearer than any.
func (t *track) changeLevel(window sample, common float64) (changed bool) {
	present := math.Log(common)
	nearest, least, twin := -1, math.Abs(present), -1
	for i, kept := range t.Levels {
		counts, _ := t.unpack(kept.packed)
		_, factor := t.compare(window, counts)
		if away := math.Abs(math.Log(factor)); away < least {
			nearest, least = i, away
		}
		if math.Abs(math.Log(factor)-present) < math.Log(levelSpacing) {
			twin = i
		}
	}
	var next level
	if nearest >= 0 {
		next = t.Levels[nearest]
	}
	t.keepLevel(twin)
	if nearest >= 0 {
		t.usual, _ = t.unpack(next.packed)
		t.first, _ = t.unpack(next.packed)
		t.Windows = next.Windows
	}
	return nearest >= 0
}

// keepLevel keeps the usual counts, unless those at twin, which are of about the same luminosity, are as well known.
func (t *track) keepLevel(twin int) {
	if t.Windows < persistence || twin >= 0 && t.Levels[twin].Windows >= t.Windows { // so few may be of a burst, or of the step itself
		return
	}
	levels := slices.Clone(t.Levels) // a record may share them
	if twin >= 0 {
		levels = slices.Delete(levels, twin, twin+1)
	}
	levels = append(levels, level{pack(t.usual), t.Windows})
	first, bytes := len(levels), 0
	for ; first > 0; first-- {
		if bytes += levels[first-1].size(); bytes > levelBytes {
			break
		}
	}
	t.Levels = levels[first:]
}
