package audit

import (
	"slices"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
)

// checkVerdict makes the checks that do not need the event to be judged again.
func (b *shareAudit) checkVerdict(v *parcel.Verdict) {
	saved := v.Reason.Decision() == parcel.DecisionSaved
	switch {
	case !v.Reason.Final():
		b.violate("events %v are still %v in a closed block", v.Range, v.Reason)
	case saved && !v.Held:
		b.violate("events %v are saved, but their bytes are not held", v.Range)
	case v.Held && !saved && v.Reason != parcel.Incomplete && v.Reason != parcel.Summarised:
		b.violate("events %v are held, though not saved, summarised or quarantined", v.Range)
	case (v.Reason == parcel.Incomplete) != (len(v.Boards) > 0):
		b.violate("events %v are %v, and the boards that they lack are %s", v.Range, v.Reason, archive.BoardsText(v.Boards))
	case v.Reason == parcel.Incomplete && selected(v) && !v.Held:
		b.violate("events %v are incomplete and selected, but not in quarantine", v.Range)
	case v.Partly && (v.Held || !b.sheet.AllowsPartly()):
		b.violate("events %v are partly built, which only those rejected under early prescales or with boards fetched last may be", v.Range)
	case v.Reason == parcel.NoMenu && len(b.menu.Lines) > 0:
		b.violate("events %v were rejected unseen, though the menu has lines", v.Range)
	case v.Reason == parcel.Prescaled:
		b.checkDrop(v)
	}
	b.checkUnexamined(v)
	b.checkRouting(v)
	if inBlock := v.Clip(b.block.Range()); b.Source != nil && v.Reason != parcel.DeadTime {
		for id := inBlock.First; id < inBlock.End; id++ {
			b.checkBoards(id, v)
			b.checkTrap(id, v)
		}
	}
}

func (b *shareAudit) checkDrop(v *parcel.Verdict) {
	for bit, stream := range b.menu.Streams {
		selected := v.Streams.Has(bit)
		for line := range v.Passed.All() {
			selected = selected || line < len(b.menu.Lines) && slices.Contains(b.menu.Lines[line].Streams, bit)
		}
		switch {
		case selected && stream.Protected:
			b.violate("events %v were dropped, though protected stream %s selected them", v.Range, stream.Name)
		case selected && b.menu.Prescale(bit, b.sheet.Level) == 1:
			b.violate("events %v were dropped from stream %s, which has no prescale at level %d", v.Range, stream.Name, b.sheet.Level)
		}
	}
}

// selected reports whether the menu wants an event kept.
func selected(v *parcel.Verdict) bool { return !v.Fired.Empty() || !v.Failed.Empty() }

// checkUnexamined makes sure that only a declared prescale, or a line that is off, kept a stream from an event.
func (b *shareAudit) checkUnexamined(v *parcel.Verdict) {
	// A drop after stage one is also recorded as unexamined, if the event's reason is Debug or Incomplete.
	mayBeUnexamined := b.sheet.Early || v.Reason == parcel.Debug || v.Reason == parcel.Incomplete
	for bit := range v.Unexamined.All() {
		if bit >= len(b.menu.Streams) || !b.hasLineOff(bit) && (!mayBeUnexamined || b.menu.Prescale(bit, b.sheet.Level) == 1) {
			b.violate("events %v were kept from stream number %d, which has no such prescale under %s", v.Range, bit, b.sheet.Describe())
		}
	}
}

func (b *shareAudit) hasLineOff(stream int) bool {
	return b.menu.StreamsOf(b.menu.OffLines()).Has(stream)
}

// trapped reports whether an event was made to break an algorithm of the menu.
func (b *shareAudit) trapped(id uint64) bool {
	kind := b.Source.Bad(id).Kind
	return (kind == beam.Poison || kind == beam.Fatal) && !b.menu.LinesNeeding("trap").Empty()
}

// checkTrap makes sure that an event is in debug exactly if the generator spoiled it that way.
// Where the trap's board or line may have been left out, judging the event again settles it.
func (b *shareAudit) checkTrap(id uint64, v *parcel.Verdict) {
	switch trapped := b.trapped(id); {
	case b.Scenario.Plays(): // a played event may break an algorithm by itself, and is judged again
	case !trapped && v.Reason == parcel.Debug:
		b.violate("event %d is in debug, though it was not made to break an algorithm", id)
	case trapped && v.Reason != parcel.Debug && v.Reason != parcel.Incomplete && !v.Partly && v.Unexamined.Empty() && b.sheet.Masked.Empty():
		b.violate("event %d is %v, though it was made to break an algorithm", id, v.Reason)
	}
}

// checkBoards makes sure that an event lacks exactly the boards that the generator
// spoiled and, where that is allowed, those of whole readouts.
func (b *shareAudit) checkBoards(id uint64, v *parcel.Verdict) {
	spoiled := b.Source.Sick(id)
	if bad := b.Source.Bad(id); bad.Kind == beam.Corrupt || bad.Kind == beam.Missing {
		if spoiled = append(spoiled, uint16(bad.Board)); v.Reason == parcel.Incomplete && !b.sheet.Masked.Has(bad.Board) {
			b.result.Spoiled++
		}
	}
	if len(spoiled) == 0 && len(v.Boards) == 0 {
		return
	}
	want, named := parcel.SetOf(spoiled...).Minus(b.sheet.Masked), parcel.SetOf(v.Boards...)
	if v.Partly { // a board that was not fetched cannot be missed
		want = want.Intersect(named)
	}
	switch lost, unexplained := b.lostBoards(named); {
	case named == want:
	case named.Empty():
		b.violate("event %d is %v, though its fragment from board %s was spoiled", id, v.Reason, archive.BoardSetText(want))
	case named != want.Union(lost):
		b.violate("event %d is incomplete in boards %s, but those spoiled or lost are %s", id, archive.BoardSetText(named), archive.BoardSetText(want.Union(lost)))
	case !unexplained.Minus(want).Empty():
		b.violate("event %d lacks boards %s, all of a readout that is not known to have been lost (see --readout-lost)", id, archive.BoardSetText(unexplained))
	}
}

// lostBoards returns the unmasked boards of every readout from which the event has no fragment, and those of
// them whose readout is not known to have lacked any.
func (b *shareAudit) lostBoards(missing parcel.Set) (lost, unexplained parcel.Set) {
	first, absent := 0, missing.Union(b.sheet.Masked)
	for readout, boards := range b.detector.Cabling {
		if absent.Has(first) {
			if own := parcel.SetBelow(first + boards).Minus(parcel.SetBelow(first)); own.Minus(absent).Empty() {
				if lost = lost.Union(own); !b.mayLack(readout) {
					unexplained = unexplained.Union(own)
				}
			}
		}
		first += boards
	}
	return lost.Minus(b.sheet.Masked), unexplained.Minus(b.sheet.Masked)
}
