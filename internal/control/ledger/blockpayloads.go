package ledger

// This file says which payloads a block gets. Trials, leases, commits and listings all ask rangeFor, which keeps two rules:
//
//   - Only a decision fixes a payload. Until stage two has decided one of a block's events, the block's payloads are
//     worked out afresh from those that users have given.
//   - Only blocks that exist pass a payload on to later blocks.

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// spot is a block as users name it. The block need not have been taken yet.
type spot struct {
	number ids.Run
	run    *run   // nil if the run has yet to begin
	block  uint64 // counted from the run's start
}

func (f *fill) spot(number uint64) spot {
	r := f.runOfBlock(number)
	return spot{r.Number, r, number - r.First}
}

// inFill is the block's number in its fill.
func (at spot) inFill() uint64 { return at.run.First + at.block }

// rangeFor returns the range that gives a block its payload of one condition in stage two. While the block waits, that is
// the fallback that a full buffer would give it.
func (gs *gates) rangeFor(at spot, rule conditions.Rule) (_ model.PayloadRange, waits bool) {
	found, recorded := gs.payloads.table.At(rule.Name, at.number, at.block)
	if recorded && gs.givesWay(at, found) {
		return model.PayloadRange{Name: rule.Name, Run: at.number, Blocks: ids.One(at.block), State: model.FellBack, Cause: causeFullBuffer}, true
	}
	if recorded && (found.State == model.Given || at.run != nil && at.run.fill.decidedInStageTwo(at.inFill())) {
		return found, false
	}
	own := model.PayloadRange{Name: rule.Name, Run: at.number, Blocks: ids.One(at.block), State: model.CarriedOver}
	switch inherited, inherits := gs.inherited(at.run, rule.Name); {
	case inherits:
		own.Hash = inherited
		return own, false
	case !rule.Wait:
	case at.run != nil && rule.FallbackAfter > 0 && !gs.now.Before(gs.waitingRange(at.run.fill, at.inFill(), rule).FallbackAt):
		own.State, own.Cause = model.FellBack, fmt.Sprint("no payload came within ", rule.FallbackAfter)
	default:
		own.State, own.Cause, waits = model.FellBack, causeFullBuffer, true
	}
	if !rule.FallbackToDefault {
		own.Hash = gs.lastGivenBut(at, rule.Name, func(given model.PayloadRange) bool { return gs.passesOver(at, given) })
	}
	if gs.isUnusable(at, own.Hash) {
		own.Hash, own.State, own.Cause, waits = "", model.FellBack, causeFullBuffer, true
	}
	return own, waits
}

// fixed reports whether a range from rangeFor is on record, and has not just been worked out.
func fixed(r model.PayloadRange) bool { return !r.Added.IsZero() }

// rangesFor returns a taken block's range of each condition that some menus read in stage two. A block has only one payload
// of a condition, so where the menus' rules differ, one that waits holds, and otherwise that of the block's own menu.
func (gs *gates) rangesFor(at spot, menus []string) (ranges []model.PayloadRange) {
	for _, rule := range gs.rulesFor(at, menus) {
		r, _ := gs.rangeFor(at, rule)
		ranges = append(ranges, r)
	}
	return ranges
}

func (gs *gates) rulesFor(at spot, menus []string) (rules []conditions.Rule) {
	if len(menus) == 0 {
		return nil
	}
	if menus = at.run.fill.withUnforeseen(at.inFill(), menus); len(menus) > 1 {
		menus = slices.Sorted(slices.Values(menus))
		if own := at.run.fill.decidingMenu(at.inFill()); slices.Contains(menus, own) {
			menus = slices.Insert(menus, 0, own)
		}
	}
	for _, menu := range menus {
		for rule := range gs.menus.stageTwoRules(menu) {
			if i := slices.IndexFunc(rules, func(r conditions.Rule) bool { return r.Name == rule.Name }); i < 0 {
				rules = append(rules, rule)
			} else if rule.Wait && !rules[i].Wait {
				rules[i] = rule
			}
		}
	}
	return rules
}

// setOf picks the payloads that a menu reads in stage two from a block's ranges.
func (gs *gates) setOf(menu string, ranges []model.PayloadRange) (set conditions.Set) {
	for _, r := range ranges {
		if rule, _ := conditions.RuleFor(gs.menus.rules[menu], r.Name); rule.ReadIn[1] {
			payload := r.Payload()
			payload.FellBack = payload.FellBack || gs.missedWait(r, rule)
			set = set.With(payload)
		}
	}
	return set
}

// lastGiven returns the hash of the payload that was given for a block, or else for the nearest block that was taken before
// it. It is empty if there is none.
func (gs *gates) lastGiven(at spot, name string) string {
	return gs.lastGivenBut(at, name, func(model.PayloadRange) bool { return false })
}

// lastGivenBut is lastGiven without some ranges of earlier runs.
func (gs *gates) lastGivenBut(at spot, name string, leftOut func(model.PayloadRange) bool) (hash string) {
	var from ids.Fill // of hash
	for given := range gs.payloads.table.GivenBy(name, at.number, at.block) {
		r := gs.fills.run(given.Run)
		switch {
		case given.Run == at.number:
			return given.Hash
		case r == nil && gs.fills.isSkipped(ids.Fill(given.Run)) && (at.run == nil || given.Run < at.run.Fill.FirstRun()) && given.Run > from.FirstRun():
			return given.Hash // the run was lost in a recovery, so its blocks may well have been taken
		case r == nil || !r.passesOn(given) || at.run != nil && r.Fill > at.run.Fill || leftOut(given):
			continue
		case r.Fill > from:
			hash, from = given.Hash, r.Fill
		}
		if !r.unasked() { // only a run that control has opened can have a higher number than a later fill
			break
		}
	}
	return hash
}

// afterDecided is the Cause of a given range that was also meant for the block before its first, and came too late for it.
func afterDecided(first uint64) string { return fmt.Sprint("it came too late for block ", first-1) }

// passesOn reports whether a range of the run was given for any block that the run has, or is set to have.
func (r *run) passesOn(given model.PayloadRange) bool {
	first := given.Blocks.First
	if given.Cause != "" && given.Cause == afterDecided(first) {
		first--
	}
	return first < r.length()
}

// length counts the blocks that the run has, or is set to have because the next run's first block is fixed.
func (r *run) length() uint64 {
	switch {
	case r.ended():
		return r.blocks().Len()
	case r.next != nil && !r.fill.Ended:
		return r.next.First - r.First
	}
	return max(r.fill.reached(), r.First) - r.First
}

// reached counts the fill's blocks of which anything is known. Stage two can be ahead of those whose range is known.
func (f *fill) reached() uint64 {
	end := f.count()
	for number := range f.reach {
		end = max(end, number+1)
	}
	return end
}

// inherited returns the payload that a tail or a late run takes over from the last block before it, if one was given for
// that block. No calibration job expects such a run, so it would otherwise always fall back.
func (gs *gates) inherited(r *run, name string) (hash string, found bool) {
	for r != nil && r.unasked() {
		before := spot{number: r.Fill.FirstRun()} // if the fill had no block
		if r.First > 0 {
			before = r.fill.spot(r.First - 1)
		}
		if last, _ := gs.payloads.table.At(name, before.number, before.block); last.State == model.Given {
			return last.Hash, true
		}
		r = before.run
	}
	return "", false
}

// decidedInStageTwo reports whether stage two may have decided any of a block's events with a payload.
func (f *fill) decidedInStageTwo(number uint64) bool {
	if b := f.blocks[number]; b != nil && b.LostResults {
		return true
	} else if number < f.count() && !f.takes(number) {
		withPayloads := func(version string) bool { return version != conditions.AsParked(version) }
		b := f.block(number) // nil once it is filed
		return b == nil || withPayloads(b.Menu) || slices.ContainsFunc(b.Shares, func(s model.Share) bool { return withPayloads(s.Menu) })
	}
	w := f.open[number]
	return w != nil && slices.ContainsFunc(w.segments, func(s *seg) bool { return s.hasDecisionsIn(keyOf(f.Number, number)) })
}

func (s *seg) hasDecisionsIn(k blockKey) bool {
	return s.id.Kind != segment.Buffer && (s.Split == nil || !slices.Contains(s.Split.Left, k))
}

// noteLostResults keeps the payloads of a block fixed if it is about to close without some of its decisions.
func (f *fill) noteLostResults(b *block) {
	if w := f.open[b.Block]; w != nil && len(b.Gone.Set) > 0 {
		lost := func(s *seg) bool { return s.Gone && s.hasDecisionsIn(keyOf(f.Number, b.Block)) }
		b.LostResults = b.LostResults || slices.ContainsFunc(w.segments, lost)
	}
}
