package ledger

// A recovery may go on from the middle of a fill. Both histories then have that fill, and each may have decided events of
// it, so its records cannot be exchanged as a lost fill's are (foundfills.go). Instead, a returned mirror *admits* the lost
// history's archives of some blocks. Such an archive is offered like a buffer segment, wins the IDs that have no winner, and
// then counts as a reopened block's old archive does.
//
// The IDs go to the run that has them in this history, or to a late run if they lie past the fill's end. A block that the
// lost history has freed is not admitted, since its archive has no events (lostoutcomes.go).

import (
	"fmt"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
)

// toAdmit returns the blocks of another history's fill that are due to be admitted, if this ledger has the fill too.
func (r *recovery) toAdmit(found *Ledger, other *timeline.Fill) ids.Set {
	own, blocks := sameFillIn(r.fills, other), ids.Of(ids.Range{End: other.Count()})
	if own == nil || len(other.ArchivedIDs().Minus(own.ArchivedIDs())) == 0 {
		return nil
	}
	for _, run := range other.Runs {
		if found.transfers.Of(run.Number).Uncounted {
			blocks.Remove(run.Blocks())
		}
		blocks = blocks.Minus(found.transfers.FreedBlocks(run))
	}
	return blocks.Minus(r.history.Admitted(own.Number))
}

// sameFillIn returns this ledger's record of another history's fill, or nil.
func sameFillIn(fs *timeline.Fills, other *timeline.Fill) *timeline.Fill {
	if own := fs.Get(other.Number); own != nil && !own.Lost() && own.Start.Equal(other.Start) {
		return own
	}
	return nil
}

// admit records that some blocks' lost archives and some lost results count, and the payloads with which those were decided.
func (l *Ledger) admit(found *Ledger, other *timeline.Fill, blocks ids.Set, results []timeline.LostResult) {
	about := timeline.Subject{Run: other.Number.FirstRun()}
	for _, r := range blocks {
		l.history.RecordFact("ledger", bulletin.AdmitAction, timeline.Subject{Run: about.Run, Blocks: r},
			fmt.Sprintf("the lost archives of the fill of run %d count again, from its block %d up to block %d", other.Number, r.First, r.End))
	}
	own := l.fills.Get(other.Number)
	if len(results) > 0 {
		l.history.RecordFact("ledger", bulletin.AdmitAction, about, fmt.Sprintf("%d lost results of the fill of run %d count again", len(results), other.Number))
		own.LostResults = append(own.LostResults, results...)
		l.fills.Save(own)
	}
	for _, run := range other.Runs {
		if same := l.fills.Run(run.Number); same == nil || same.OwnFill != own {
			l.history.RecordFactOnce(bulletin.AdmitAction, about, fmt.Sprintf("the lost number %d stood for the IDs %v of the fill of run %d, which stay in the runs that have them now", run.Number, run.Span(), own.Number))
		}
	}
	for _, name := range found.payloads.Table.Names() {
		for number := uint64(0); number < other.Reached() && (number < own.Count() || !own.Final()); number++ {
			theirs, ours := other.Spot(number), own.Spot(number)
			used, isKnown := found.payloads.Table.At(name, theirs.Number, theirs.Block)
			_, settled := l.payloads.Table.At(name, ours.Number, ours.Block)
			returns := blocks.Has(number) && !other.Takes(number) || len(results) > 0 && other.Takes(number) && other.DecidedInStageTwo(number)
			if isKnown && returns && !ours.Run.Late && (!settled || !own.DecidedInStageTwo(number)) {
				used.Run, used.Blocks = ours.Number, ids.One(ours.Block)
				l.payloads.Set(used)
			}
		}
	}
}
