package custody

import (
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// LostVerdicts returns the decisions in an offered archive or result that has no record, if it is admitted and can win some IDs.
func (cl *Claims) LostVerdicts(o nodeapi.Offer) []model.Part {
	parts := cl.admittedArchive(o)
	if o.Segment.Kind == segment.Result {
		parts = cl.admittedResult(o)
	}
	if won, _ := cl.lacking(parts); len(won) == 0 {
		return nil
	}
	return parts
}

func (cl *Claims) admittedArchive(o nodeapi.Offer) []model.Part {
	if o.Segment.Kind != segment.Archive || len(o.Parts) == 0 || !cl.Deletions.mayBeOfLostHistory(o.Segment) {
		return nil
	}
	all := model.Part{Fill: o.Parts[0].Fill, Block: o.Parts[0].Block}
	for _, p := range o.Parts {
		if p.Grade != parcel.ProvisionalDead {
			all.IDs.AddSet(p.IDs)
		}
	}
	f := cl.fills.Get(all.Fill)
	if f == nil || cl.commits.MayBeLostFill(o.Segment.Name>>persist.TermShift, all.Fill) || !cl.blocks.History.Admitted(all.Fill).Has(all.Block) {
		return nil
	}
	return []model.Part{all}
}

// lacking returns the IDs of a lost file for which their blocks have no result. Some may have had winners, which the
// lost history judged and deleted. A file wins only once, so nothing is known while its blocks have segments to judge.
func (cl *Claims) lacking(lost []model.Part) (_ persist.ByBlock, known bool) {
	if len(lost) == 0 {
		return nil, true
	}
	f, lacking := cl.fills.Get(lost[0].Fill), persist.ByBlock{}
	for _, p := range cl.fills.Locate(lost) {
		switch b := f.BlockAt(p.Block); {
		case p.Block >= f.Count() && !f.Ended: // the readouts have yet to say where the block lies
			return nil, false
		case p.Block >= f.Count():
			lacking.Add(persist.BlockOf(p), cl.undecided(p).Minus(ids.Of(ids.Range{End: f.Span().End})))
		case f.Open[p.Block].Judging() || f.AwaitingPages.Has(p.Block):
			return nil, false
		case b == nil:
			lacking.Add(persist.BlockOf(p), f.Unjudged(p.Block, p.IDs))
		case b.Freed == nil:
			lacking.Add(persist.BlockOf(p), f.Unjudged(p.Block, p.IDs.Within(b.Range())))
		}
	}
	return lacking, true
}

// settleLost is settle for a lost archive or result. One that can win nothing is then treated as any file with no record is.
func (cl *Claims) settleLost(s *tracker.Segment) {
	f := cl.fills.Get(s.Offer.Sent[0].Fill)
	won, _ := cl.lacking(s.Offer.Sent)
	if len(won) == 0 {
		cl.Deletions.KeepAWhile(s.ID, func() bool { return false }, s.Holders())
		cl.Segments.Forget(s)
		return
	} else if !cl.volumes.Unfiled(won.Keys()...) || !s.OnTwoRacks(tracker.Copy.Sound) {
		return
	}
	var all ids.Set
	for _, k := range won.Keys() {
		cl.fillDead(k, won[k])
		all.AddSet(won[k])
	}
	cl.Add(f, all)
	for _, p := range s.Offer.Sent {
		if len(p.IDs.Minus(all)) > 0 { // its other verdicts need not be those that count
			cl.Deletions.markForGood(s.ID)
		}
	}
	if result := f.LostResult(s.ID); result != nil {
		result.Decided = persist.PackedSet{}
		cl.fills.Save(f)
	}
	s.WinAsResult(f.Number, won)
	cl.Segments.EndOffer(s)
	cl.makeWay(won)
	cl.Segments.Admit(s)
	cl.Segments.Save(s)
	for _, k := range s.Blocks {
		cl.tasks.ConsiderArchive(f, k.Block())
	}
}
