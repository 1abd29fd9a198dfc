package ledger

// A mask also covers earlier IDs that its readouts could not supply. An archive does not say which those were, and their
// mask looks like that of an unmask that came late. But such a verdict is never firm, so the ledger can tell at its claim.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// noteCoverable records the IDs that verdicts of a grade have won, if a later mask may have reached back to them.
func (cl *claims) noteCoverable(f *fill, grade parcel.Grade, won ids.Set) {
	if grade != parcel.Firm && f.addCoverable(won) {
		cl.fills.save(f)
	}
}

func (f *fill) addCoverable(set ids.Set) (added bool) {
	for _, change := range slices.Backward(f.Schedule.Masks) {
		if !change.Boards.Empty() {
			set = set.Within(ids.Range{End: change.Begins()})
			f.Coverable.AddSet(set)
			return len(set) > 0
		}
	}
	return false
}

// forgetCoverable is called for a block that closes.
func (bl *blocks) forgetCoverable(f *fill, b *block) {
	if f.Coverable.Overlaps(b.Range()) {
		f.Coverable.Remove(b.Range())
		bl.fills.save(f)
	}
}
