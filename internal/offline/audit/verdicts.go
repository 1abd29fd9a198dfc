package audit

import (
	"slices"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/trigger"
)

// checkVerdict checks what needs no judging.
func (b *shareAudit) checkVerdict(v *parcel.Verdict) {
	saved := v.Reason.Decision() == parcel.DecisionSaved
	switch {
	case !v.Reason.Final():
		b.violate("events %v are still %v in a closed block", v.Range, v.Reason)
	case saved && !v.Held:
		b.violate("events %v are saved, but their bytes are not held", v.Range)
	case v.Held && !saved && v.Reason != parcel.Incomplete:
		b.violate("events %v are held, though neither saved nor quarantined", v.Range)
	case v.Reason == parcel.Incomplete && len(v.Boards) == 0:
		b.violate("events %v are incomplete, but name no board", v.Range)
	case v.Reason == parcel.NoMenu && len(b.menu.Lines) > 0:
		b.violate("events %v were rejected unseen, though the menu has lines", v.Range)
	case v.Reason == parcel.Prescaled:
		b.checkDrop(v)
	}
	if inBlock := v.Clip(b.block.Range()); b.Source != nil && v.Reason != parcel.DeadTime {
		for id := inBlock.First; id < inBlock.End; id++ {
			b.checkInjection(id, v)
		}
	}
}

func (b *shareAudit) checkDrop(v *parcel.Verdict) {
	for bit, stream := range b.menu.Streams {
		selected := v.Streams.Has(bit)
		for line := range v.Passed.All() {
			selected = selected || line < len(b.menu.Lines) && b.menu.Lines[line].Stream == bit
		}
		switch {
		case selected && stream.Protected:
			b.violate("events %v were dropped, though protected stream %s selected them", v.Range, stream.Name)
		case selected && b.menu.Prescale(bit, b.sheet.Level) == 1:
			b.violate("events %v were dropped from stream %s, which has no prescale at level %d", v.Range, stream.Name, b.sheet.Level)
		}
	}
}

// checkInjection makes sure that an event is incomplete or in debug exactly if
// the generator spoiled it that way.
func (b *shareAudit) checkInjection(id uint64, v *parcel.Verdict) {
	bad := b.Source.Bad(id)
	broken := spoils(bad.Kind)
	trapped := (bad.Kind == beam.Poison || bad.Kind == beam.Fatal) &&
		slices.ContainsFunc(b.menu.Algorithms, func(s trigger.Spec) bool { return s.Name == "trap" })
	switch {
	case v.Reason == parcel.Incomplete:
		b.checkIncomplete(id, v, broken, uint16(bad.Board))
	case broken:
		b.violate("event %d is %v, though its fragment from board %d was spoiled", id, v.Reason, bad.Board)
	case trapped && v.Reason != parcel.Debug:
		b.violate("event %d is %v, though it was made to break an algorithm", id, v.Reason)
	case !trapped && v.Reason == parcel.Debug:
		b.violate("event %d is in debug, though it was not made to break an algorithm", id)
	}
}

func (b *blockAudit) checkIncomplete(id uint64, v *parcel.Verdict, broken bool, board uint16) {
	want := b.lostBoards(v)
	if !b.ReadoutLost && b.beyondSpoiling(id, want) {
		b.violate("event %d lacks boards %s, all of a readout that is not known to have been lost (see --readout-lost)", id, archive.BoardsText(want))
		return
	}
	if !b.ReadoutLost {
		want = nil // the one board of a readout may have been spoiled
	}
	if len(want) == 0 && !v.Held {
		b.violate("event %d is incomplete, but not in quarantine", id)
	}
	if at, found := slices.BinarySearch(want, board); broken && !found {
		want = slices.Insert(want, at, board)
	}
	if !slices.Equal(v.Boards, want) {
		b.violate("event %d is incomplete in boards %s, but those spoiled or lost are %s", id, archive.BoardsText(v.Boards), archive.BoardsText(want))
	}
}

func spoils(kind beam.BadKind) bool { return kind == beam.Corrupt || kind == beam.Missing }

// beyondSpoiling reports whether an event lacks more readouts' boards than a spoiled fragment explains.
func (b *blockAudit) beyondSpoiling(id uint64, lost []uint16) bool {
	return len(lost) > 1 || len(lost) == 1 && !spoils(b.Source.Bad(id).Kind)
}

// lostBoards is the boards of every readout that v lacks altogether.
func (b *blockAudit) lostBoards(v *parcel.Verdict) (boards []uint16) {
	for _, n := range b.Reader.Site.Of(site.Readout) {
		from, _ := slices.BinarySearch(v.Boards, uint16(n.FirstBoard))
		if to := from + n.Boards; to > from && to <= len(v.Boards) && int(v.Boards[to-1]) == n.FirstBoard+n.Boards-1 {
			boards = append(boards, v.Boards[from:to]...)
		}
	}
	slices.Sort(boards)
	return boards
}
