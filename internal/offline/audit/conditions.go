package audit

// Judging events again shows that a decision follows from the payloads that its version names. This file checks that
// those are the right payloads for the block, and that the stores keep them safe.

import (
	"context"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
)

// checkPayloads checks the payloads of the closed blocks against control's ranges.
func (a *auditor) checkPayloads(ctx context.Context, blocks []model.Block) (r Result, _ error) {
	ledger, ok := a.Reader.Ledger.(archive.ConditionsLedger)
	if !ok {
		return r, nil
	}
	ranges, err := ledger.PayloadRanges(ctx, a.run.Number)
	if err != nil {
		return r, err
	}
	used := map[release.Hash]bool{}
	for _, b := range blocks {
		for _, share := range b.EveryShare() {
			if b.State == model.Open || share.Menu == conditions.Base(share.Menu) {
				continue
			}
			m, err := a.Reader.Menu(ctx, share.Menu)
			if err != nil {
				return r, err
			}
			for _, p := range m.Payloads[1] {
				if !slices.ContainsFunc(ranges, func(valid model.PayloadRange) bool { return valid.Blocks.Has(b.Block) && allows(valid, p) }) {
					r.violate("block %d: stage two used the payload %v, which is not on record for that block", b.Block, p)
				}
			}
			for _, hash := range m.Stored()[len(m.Releases()):] {
				used[hash] = true
			}
		}
	}
	for _, hash := range slices.Sorted(maps.Keys(used)) {
		located, err := a.Reader.Ledger.(releasestore.Locator).Release(ctx, string(hash))
		if err != nil {
			return r, err
		}
		if slices.ContainsFunc(located.Sources, func(s model.Source) bool { return a.Reader.Racks(s.Stores) < 2 }) {
			r.violate("%s is not wholly on stores in two racks", hash.Label())
		}
	}
	return r, nil
}

// allows reports whether a range's blocks may have used a payload. One that is carried over is a fallback for a menu that waits.
func allows(valid model.PayloadRange, used conditions.Payload) bool {
	used.FellBack = used.FellBack && valid.State != model.CarriedOver
	return valid.Payload() == used
}

// checkHasPayloads checks that a verdict of stage two's names a payload for each condition that stage two reads.
func (b *shareAudit) checkHasPayloads(v *parcel.Verdict) {
	if v.Reason != parcel.Saved && v.Reason != parcel.Stage2 {
		return
	}
	if name, lacks := b.menu.LacksPayload(); lacks {
		b.violate("stage two decided events %v under menu %s, which names no payload of %s", v.Range, b.menu.Version, name)
	}
}
