package audit

import (
	"context"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// rejudge judges events again, and compares each outcome with its verdict.
func (b *shareAudit) rejudge(ctx context.Context, events parcel.Events) error {
	tally, err := b.judge.Compare(ctx, b.menu.Text, &b.sheet, events)
	b.result.Rejudged += tally.Events
	for _, d := range tally.Differences {
		b.violate("%v", d)
	}
	b.result.Found += tally.Differing - uint64(len(tally.Differences))
	return err
}

// regenerated gives every judged event that got past stage one, was parked unjudged or
// was made to break an algorithm, and a sample of the others. It reads their summaries from any of the stores.
func (b *shareAudit) regenerated(ctx context.Context, stores []string, add func(parcel.Stored) error) error {
	for i := range b.sheet.Verdicts {
		v := &b.sheet.Verdicts[i]
		if !v.Reason.Final() || v.Reason == parcel.DeadTime || hasSummary(v) {
			continue
		}
		r, plain := v.Clip(b.block.Range()), v.Passed.Empty() && v.Failed.Empty() && !v.Held && !v.Late
		for id := r.First; id < r.End; id++ {
			// The generator picks collisions by a hash of the ID, so a stride is unbiased.
			if plain && id%b.Sample != 0 && !b.trapped(id) {
				continue
			}
			if err := add(parcel.Stored{ID: id, Data: b.asBuilt(id, v.Boards)}); err != nil {
				return err
			}
		}
	}
	return b.withSummaries(ctx, stores, add)
}

// asBuilt is an event made again, without the boards that its builder lacked.
func (b *shareAudit) asBuilt(id uint64, missing []uint16) []byte {
	sent := b.regenerate(id)
	if len(missing) == 0 {
		return sent
	}
	e, _ := event.Parse(sent, uint32(b.block.Fill), id, b.detector.Boards)
	parcel.Setting{Masked: parcel.SetOf(missing...)}.Mask(e.Offsets)
	return e.AppendTo(nil)
}

// stored gives the events that are held with all their fragments, from any of the stores.
func (b *shareAudit) stored(ctx context.Context, stores []string) parcel.Events {
	return func(add func(parcel.Stored) error) error {
		held := b.sheet.Select(func(v *parcel.Verdict) bool { return v.Held && !v.CutDown() })
		if len(stores) == 0 || len(held) == 0 {
			return nil
		}
		return b.Reader.ScanSegment(ctx, b.eventsOn(stores...), held, func(_ ids.Fill, e parcel.Stored) error { return add(e) })
	}
}

// regenerate is all that the boards sent for an event, valid until the next call.
func (b *blockAudit) regenerate(id uint64) []byte {
	b.buffer = b.Source.Append(b.buffer[:0], b.block.Fill, id, b.schedule.TimeOf(id))
	return b.buffer
}
