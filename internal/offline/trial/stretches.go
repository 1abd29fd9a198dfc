package trial

// A move can be harmless with one payload and ruinous with another. So a menu's backlog is divided into *stretches*, whose
// blocks all get the same payloads, and each stretch must pass by itself.

import (
	"cmp"
	"context"
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
)

// stretch is the blocks of a part that get the same payloads. They need not be consecutive.
type stretch struct {
	open  ids.Set
	first uint64 // a coming block, if none is open
}

// stretches divides the trial's blocks, and puts the oldest first.
func (t *menuTrial) stretches() (all []*stretch) {
	byPayloads := map[[3]string]*stretch{}
	of := func(stageOne string, block uint64) *stretch {
		was, is := t.payloadsFor(conditions.Sets{}, t.payloads, block)
		key := [3]string{stageOne, was[1].ID(), is[1].ID()}
		if byPayloads[key] == nil {
			byPayloads[key] = &stretch{first: block}
			all = append(all, byPayloads[key])
		}
		return byPayloads[key]
	}
	for stageOne, blocks := range t.part.open {
		for _, r := range blocks {
			for block := r.First; block < r.End; block++ {
				of(stageOne, block).open.Add(ids.One(block))
			}
		}
	}
	if c := t.coming; c != nil {
		for _, block := range t.payloads.changesFrom(c.first, t.run.Ended) {
			of(c.stageOne, block)
		}
	}
	slices.SortFunc(all, func(a, b *stretch) int { return cmp.Compare(a.first, b.first) })
	return all
}

// changesFrom returns a block, and the later ones at which a given payload begins or ends, unless the run has ended.
func (p *runPayloads) changesFrom(first uint64, ended bool) []uint64 {
	blocks := []uint64{first}
	for _, r := range p.given {
		blocks = append(blocks, r.Blocks.First, r.Blocks.End)
	}
	const never = math.MaxUint32 // as the end of an open range
	return slices.DeleteFunc(blocks, func(block uint64) bool { return block < first || block > first && ended || block >= never })
}

// measure returns the shift of all the trial's blocks, and then those of its stretches, as far as the first that discards events.
func (t *menuTrial) measure(ctx context.Context) ([]Shift, error) {
	if t.shift.Discards { // which needs no sample
		return []Shift{t.shift}, nil
	}
	stretches := t.stretches()
	draws, largest := make([]draw, len(stretches)), float64(moveEvents)
	for i, s := range stretches {
		var err error
		if draws[i], err = drawParked(ctx, t.reader, t.run.Number, s.open, t.isOwn, moveEvents); err != nil {
			return nil, err
		}
		largest = max(largest, draws[i].of)
	}
	var trials []*menuTrial
	var read ids.Set
	for i, s := range stretches {
		own := &menuTrial{move: t.move, part: t.part, before: t.before, after: t.after, whole: t, shift: newShift(t.before, t.after)}
		own.inWhole = max(draws[i].of, moveEvents) / largest // so that the whole has the same share of each stretch
		own.shift.From, own.shift.Blocks = t.shift.From, s.open
		if len(s.open) == 0 {
			own.shift.Blocks = ids.Of(ids.One(s.first))
		}
		if err := own.tryDrawn(ctx, draws[i], false); err != nil {
			return nil, err
		} else if len(stretches) > 1 && own.shift.provesLoss() {
			return []Shift{own.shift}, nil
		} else if t.shift.failing() {
			break
		}
		trials = append(trials, own)
		read.AddSet(s.open)
	}
	t.shift.Discards = t.shift.discards()
	inStretches := t.shift.Events
	err := t.topUp(ctx, read)
	shifts := []Shift{t.shift}
	readsPayloads := len(t.before.Conditions)+len(t.after.Conditions) > 0
	if err != nil || t.shift.Discards || len(stretches) == 1 && (t.shift.Events == inStretches || !readsPayloads) {
		return shifts, err
	}
	for i, own := range trials {
		if own.shift.Discards || own.shift.Blind() || own.shift.Rare() != "" { // it has too few events to tell
			own.whole, own.standsFor, own.shift.Discards = nil, stretches[i], false
			own.unaided = own.shift.clone()
			err = own.topUp(ctx, stretches[i].open)
			own.shift.Discards = own.shift.discards()
		}
		if shifts = append(shifts, own.shift); err != nil || own.shift.Discards {
			break
		}
	}
	return shifts, err
}
