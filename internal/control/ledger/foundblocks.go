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

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// The facts with this action are the record of what is admitted.
const admitAction = "blocks taken back"

// admitted returns the blocks of a fill whose lost archives may win IDs.
func (hi *history) admitted(fill ids.Fill) (blocks ids.Set) {
	for _, fact := range hi.facts {
		if fact.action == admitAction && fact.Run == fill.FirstRun() {
			blocks.Add(fact.Blocks)
		}
	}
	return blocks
}

// toAdmit returns the blocks of another history's fill that are due to be admitted, if this ledger has the fill too.
func (r *recovery) toAdmit(found *Ledger, other *fill) ids.Set {
	own, blocks := r.fills.sameAs(other), ids.Of(ids.Range{End: other.count()})
	if own == nil || len(other.archivedIDs().Minus(own.archivedIDs())) == 0 {
		return nil
	}
	for _, run := range other.runs {
		if found.transfers.of(run.Number).Uncounted {
			blocks.Remove(run.blocks())
		}
		blocks = blocks.Minus(found.transfers.freedBlocks(run))
	}
	return blocks.Minus(r.history.admitted(own.Number))
}

// sameAs returns this ledger's record of another history's fill, or nil.
func (fs *fills) sameAs(other *fill) *fill {
	if own := fs.get(other.Number); own != nil && !own.lost() && own.Start.Equal(other.Start) {
		return own
	}
	return nil
}

// archivedIDs returns the IDs that have decisions in the fill's closed blocks.
func (f *fill) archivedIDs() (all ids.Set) {
	for _, v := range f.volumes {
		all.AddSet(v.Gone.Missing(v.IDs))
	}
	for _, b := range f.blocks {
		if b.closed() {
			all.AddSet(b.decided())
		}
	}
	return all
}

// admit records that some blocks' lost archives and some lost results count, and the payloads with which those were decided.
func (l *Ledger) admit(found *Ledger, other *fill, blocks ids.Set, results []lostResult) {
	about := subject{Run: other.Number.FirstRun()}
	for _, r := range blocks {
		l.history.recordFact("ledger", admitAction, subject{Run: about.Run, Blocks: r},
			fmt.Sprintf("the lost archives of the fill of run %d count again, from its block %d up to block %d", other.Number, r.First, r.End))
	}
	own := l.fills.get(other.Number)
	if len(results) > 0 {
		l.history.recordFact("ledger", admitAction, about, fmt.Sprintf("%d lost results of the fill of run %d count again", len(results), other.Number))
		own.LostResults = append(own.LostResults, results...)
		l.fills.save(own)
	}
	for _, run := range other.runs {
		if same := l.fills.run(run.Number); same == nil || same.fill != own {
			l.history.recordFactOnce(admitAction, about, fmt.Sprintf("the lost number %d stood for the IDs %v of the fill of run %d, which stay in the runs that have them now", run.Number, run.span(), own.Number))
		}
	}
	for _, name := range found.payloads.table.Names() {
		for number := uint64(0); number < other.reached() && (number < own.count() || !own.final()); number++ {
			theirs, ours := other.spot(number), own.spot(number)
			used, isKnown := found.payloads.table.At(name, theirs.number, theirs.block)
			_, settled := l.payloads.table.At(name, ours.number, ours.block)
			returns := blocks.Has(number) && !other.takes(number) || len(results) > 0 && other.takes(number) && other.decidedInStageTwo(number)
			if isKnown && returns && !ours.run.Late && (!settled || !own.decidedInStageTwo(number)) {
				used.Run, used.Blocks = ours.number, ids.One(ours.block)
				l.payloads.set(used)
			}
		}
	}
}

// lostVerdicts returns the decisions in an offered archive or result that has no record, if it is admitted and can win some IDs.
func (cl *claims) lostVerdicts(o nodeapi.Offer) []model.Part {
	parts := cl.admittedArchive(o)
	if o.Segment.Kind == segment.Result {
		parts = cl.admittedResult(o)
	}
	if won, _ := cl.lacking(parts); len(won) == 0 {
		return nil
	}
	return parts
}

func (cl *claims) admittedArchive(o nodeapi.Offer) []model.Part {
	if o.Segment.Kind != segment.Archive || len(o.Parts) == 0 || !cl.deletions.mayBeOfLostHistory(o.Segment) {
		return nil
	}
	all := model.Part{Fill: o.Parts[0].Fill, Block: o.Parts[0].Block}
	for _, p := range o.Parts {
		if p.Grade != parcel.ProvisionalDead {
			all.IDs.AddSet(p.IDs)
		}
	}
	f := cl.fills.get(all.Fill)
	if f == nil || cl.commits.MayBeLostFill(o.Segment.Name>>termShift, all.Fill) || !cl.blocks.history.admitted(all.Fill).Has(all.Block) {
		return nil
	}
	return []model.Part{all}
}

// lacking returns the IDs of a lost file for which their blocks have no result. Some may have had winners, which the
// lost history judged and deleted. A file wins only once, so nothing is known while its blocks have segments to judge.
func (cl *claims) lacking(lost []model.Part) (_ byBlock, known bool) {
	if len(lost) == 0 {
		return nil, true
	}
	f, lacking := cl.fills.get(lost[0].Fill), byBlock{}
	for _, p := range cl.fills.locate(lost) {
		switch b := f.block(p.Block); {
		case p.Block >= f.count() && !f.Ended: // the readouts have yet to say where the block lies
			return nil, false
		case p.Block >= f.count():
			lacking.add(blockOf(p), cl.undecided(p).Minus(ids.Of(ids.Range{End: f.span().End})))
		case f.open[p.Block].judging() || f.awaitingPages.Has(p.Block):
			return nil, false
		case b == nil:
			lacking.add(blockOf(p), f.unjudged(p.Block, p.IDs))
		case b.Freed == nil:
			lacking.add(blockOf(p), f.unjudged(p.Block, p.IDs.Within(b.Range())))
		}
	}
	return lacking, true
}

// settleLost is settle for a lost archive or result. One that can win nothing is then treated as any file with no record is.
func (cl *claims) settleLost(s *seg) {
	f := cl.fills.get(s.offer.sent[0].Fill)
	won, _ := cl.lacking(s.offer.sent)
	if len(won) == 0 {
		cl.deletions.keepAWhile(s.id, func() bool { return false }, s.holders())
		cl.segments.forget(s)
		return
	} else if !cl.volumes.unfiled(won.keys()...) || !s.onTwoRacks(replica.sound) {
		return
	}
	var all ids.Set
	for _, k := range won.keys() {
		cl.fillDead(k, won[k])
		all.AddSet(won[k])
	}
	cl.add(f, all)
	for _, p := range s.offer.sent {
		if len(p.IDs.Minus(all)) > 0 { // its other verdicts need not be those that count
			cl.deletions.markForGood(s.id)
		}
	}
	if result := f.lostResult(s.id); result != nil {
		result.Decided = packedSet{}
		cl.fills.save(f)
	}
	s.winAsResult(f.Number, won)
	cl.segments.endOffer(s)
	cl.makeWay(won)
	cl.segments.admit(s)
	cl.segments.save(s)
	for _, k := range s.Blocks {
		cl.tasks.considerArchive(f, k.block())
	}
}
