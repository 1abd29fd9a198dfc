package ledger

// A recovery may go on from the middle of a fill. Both histories then have that fill, and each may have decided events of
// it, so its records cannot be exchanged as a lost fill's are (foundfills.go). Instead, a returned mirror *admits* the lost
// history's archives of some blocks. Such an archive is offered like a buffer segment, wins the IDs that have no winner, and
// then counts as a reopened block's old archive does.
//
// The IDs go to the run that has them in this history, or to a late run if they lie past the fill's end. A block that the
// lost history has freed is not admitted, since its archive has no events.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// The history's entry is the record of what is admitted.
const (
	admitAction = "blocks taken back"
	admitDetail = "the lost archives of the fill of run %d count again, from its block %d up to block %d"
)

// admitted returns the blocks of a fill whose lost archives may win IDs.
func (hi *history) admitted(fill ids.Fill) (blocks ids.Set) {
	for _, c := range hi.entries {
		if c.Action != admitAction {
			continue
		}
		var number ids.Fill
		var r ids.Range
		if _, err := fmt.Sscanf(c.Detail, admitDetail, &number, &r.First, &r.End); err == nil && number == fill {
			blocks.Add(r)
		}
	}
	return blocks
}

// toAdmit returns the blocks of another history's fill that are due to be admitted, if this ledger has the fill too.
func (r *recovery) toAdmit(found *Ledger, other *fill) ids.Range {
	own, blocks := r.fills.get(other.Number), ids.Range{End: other.count()}
	if own == nil || own.lost() || !own.Start.Equal(other.Start) || len(other.archivedIDs().Minus(own.archivedIDs())) == 0 {
		return ids.Range{}
	}
	for _, run := range other.runs {
		if transfer := found.transfers.of(run.Number); transfer.Uncounted {
			blocks.First = max(blocks.First, run.blocks().End)
		} else if len(transfer.Freed.Set) > 0 {
			blocks.First = max(blocks.First, run.First+transfer.Freed.Span().End)
		}
	}
	if blocks.First >= blocks.End || r.history.admitted(own.Number).Covers(blocks) {
		return ids.Range{}
	}
	return blocks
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

// admit records that some blocks' lost archives count, and the payloads with which those were decided.
func (l *Ledger) admit(found *Ledger, other *fill, blocks ids.Range) {
	l.history.record("ledger", admitAction, fmt.Sprintf(admitDetail, other.Number, blocks.First, blocks.End))
	own := l.fills.get(other.Number)
	for _, name := range found.payloads.table.Names() {
		for number := blocks.First; number < blocks.End && (number < own.count() || !own.final()); number++ {
			theirs, ours := other.spot(number), own.spot(number)
			used, isKnown := found.payloads.table.At(name, theirs.number, theirs.block)
			_, settled := l.payloads.table.At(name, ours.number, ours.block)
			if isKnown && !other.takes(number) && !ours.run.Late && (!settled || !own.decidedInStageTwo(number)) {
				used.Run, used.Blocks = ours.number, ids.One(ours.block)
				l.payloads.set(used)
			}
		}
	}
}

// lostVerdicts returns the decisions in an offered archive that has no record, if it is admitted and can win some IDs.
func (cl *claims) lostVerdicts(o nodeapi.Offer) []model.Part {
	follows := func(b commitlog.Break) bool { return o.Segment.Name>>termShift <= b.Term }
	if o.Segment.Kind != segment.Archive || len(o.Parts) == 0 || !slices.ContainsFunc(cl.commits.Breaks, follows) {
		return nil
	}
	all := model.Part{Fill: o.Parts[0].Fill, Block: o.Parts[0].Block}
	for _, p := range o.Parts {
		if p.Grade != parcel.ProvisionalDead {
			all.IDs.AddSet(p.IDs)
		}
	}
	f := cl.fills.get(all.Fill)
	if f == nil || cl.commits.MayBeLostFill(o.Segment.Name>>termShift, all.Fill) || len(cl.lacking(all)) == 0 || !cl.blocks.history.admitted(all.Fill).Has(all.Block) {
		return nil
	}
	return []model.Part{all}
}

// lacking returns the IDs of a lost archive for which their blocks have no result. Some may have had winners, which the
// lost history judged and deleted. An archive wins only once, so it gets nothing while its blocks have segments to judge.
func (cl *claims) lacking(archived model.Part) byBlock {
	f, lacking := cl.fills.get(archived.Fill), byBlock{}
	for _, p := range cl.fills.locate([]model.Part{archived}) {
		switch b := f.block(p.Block); {
		case p.Block >= f.count() && !f.Ended: // the readouts have yet to say where the block lies
			return nil
		case p.Block >= f.count():
			lacking.add(blockOf(p), cl.undecided(p).Minus(ids.Of(ids.Range{End: f.span().End})))
		case f.open[p.Block].judging() || f.awaitingPages.Has(p.Block):
			return nil
		case b == nil:
			lacking.add(blockOf(p), f.unjudged(p.Block, p.IDs))
		case b.Freed == nil:
			lacking.add(blockOf(p), f.unjudged(p.Block, p.IDs.Within(b.Range())))
		}
	}
	return lacking
}

// settleArchive is settle for a lost archive. One that can win nothing is then treated as any archive with no record is.
func (cl *claims) settleArchive(s *seg) {
	f, won := cl.fills.get(s.offer.sent[0].Fill), cl.lacking(s.offer.sent[0])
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
		s.Blocks, s.IDs = append(s.Blocks, k), append(s.IDs, won[k])
		all.AddSet(won[k])
	}
	cl.add(f, all)
	s.lose(f.Number, all.Missing(segment.Everything))
	cl.segments.endOffer(s)
	cl.makeWay(won)
	cl.segments.admit(s)
	cl.segments.save(s)
	for _, k := range s.Blocks {
		cl.tasks.considerArchive(f, k.block())
	}
}
