package archive

import (
	"cmp"
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// ConditionsLedger is the part of control's API that says where payloads are valid. A transferred run has no such ledger.
type ConditionsLedger interface {
	PayloadRanges(ctx context.Context, run ids.Run) ([]model.PayloadRange, error)
	LastPayloads(ctx context.Context, run ids.Run) (conditions.Set, error)
}

// LastPayloads returns the payloads that were given for the latest blocks up to the end of a run. Trials use them for
// events that stage two has yet to decide.
func (r *Reader) LastPayloads(ctx context.Context, run ids.Run) (conditions.Set, error) {
	if ledger, ok := r.Ledger.(ConditionsLedger); ok {
		return ledger.LastPayloads(ctx, run)
	}
	return nil, nil
}

// listedShare is a share of a block, with its IDs if those have been read.
type listedShare struct {
	model.Share
	ids ids.Set
}

// joinStages counts stage one's rejections together with the events that stage two has decided beside them. The two have
// different versions if stage two has payloads, so otherwise every block of such a menu would seem to have two settings.
func joinStages(shares []listedShare) (joined []listedShare) {
	shares = slices.Clone(shares)
	slices.SortStableFunc(shares, func(a, b listedShare) int { return cmp.Compare(len(stageTwoSet(b)), len(stageTwoSet(a))) })
	for _, share := range shares {
		at := slices.IndexFunc(joined, func(decided listedShare) bool {
			decided.Menu = conditions.AsParked(decided.Menu)
			return decided.Setting == share.Setting
		})
		if at < 0 {
			joined = append(joined, share)
			continue
		}
		var sum parcel.Counts
		sum.Add(joined[at].Counts)
		sum.Add(share.Counts)
		joined[at].Counts, joined[at].ids = sum, joined[at].ids.Clone()
		joined[at].ids.AddSet(share.ids)
	}
	return joined
}

// JoinedShares returns the block's shares as its summary counts them, and with stage two's first. A share of stage one stays
// apart if any of its own events was chosen, since those were decided without stage two's payloads.
func (c *Contents) JoinedShares() (joined []Share) {
	var listed []listedShare
	var apart []Share
	for _, s := range c.Shares {
		listed = append(listed, listedShare{model.Share{Setting: s.Sheet.Setting, Counts: s.Counts}, s.IDs})
	}
	if len(joinStages(listed)) == len(listed) {
		return c.Shares
	}
	shareOf := func(l listedShare) Share {
		s := c.Shares[slices.IndexFunc(c.Shares, func(s Share) bool { return s.Sheet.Setting == l.Setting })]
		s.Counts, s.IDs = l.Counts, l.ids
		return s
	}
	var joinable []listedShare
	for _, l := range listed {
		if s := shareOf(l); stageTwoSet(l) == "" && len(s.Sheet.Verdicts) > 0 {
			apart = append(apart, s)
		} else {
			joinable = append(joinable, l)
		}
	}
	for _, l := range joinStages(joinable) {
		joined = append(joined, shareOf(l))
	}
	return append(joined, apart...)
}

func stageTwoSet(s listedShare) string { return conditions.ParseVersion(s.Menu).Sets[1] }

// fellBack names the conditions for which stage two has used a fallback.
func fellBack(payloads conditions.Sets) (names []string) {
	for _, p := range payloads[1] {
		if p.FellBack {
			names = append(names, p.Name)
		}
	}
	return names
}

// hashesOf gives each payload's hash by the name of its condition. It returns nil for an empty set.
func hashesOf(set conditions.Set) map[string]string {
	if len(set) == 0 {
		return nil
	}
	hashes := map[string]string{}
	for _, p := range set {
		hashes[p.Name] = cmp.Or(p.Hash, conditions.Default)
	}
	return hashes
}
