package parcel

import (
	"cmp"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// Shares joins the sheets of one block into one sheet for each setting. These sheets are called the block's shares. The
// share with the most judged events comes first. Shares fails if an ID has two verdicts.
func Shares(sheets []Sheet) ([]Sheet, error) {
	var groups [][]Sheet
	for _, s := range sheets {
		at := slices.IndexFunc(groups, func(g []Sheet) bool { return g[0].Setting == s.Setting })
		switch {
		case len(s.Verdicts) == 0:
		case at < 0:
			groups = append(groups, []Sheet{s})
		default:
			groups[at] = append(groups[at], s)
		}
	}
	shares := make([]Sheet, len(groups))
	for i, group := range groups {
		var err error
		if shares[i] = group[0]; len(group) > 1 {
			if shares[i], err = Merge(group); err != nil {
				return nil, err
			}
		}
	}
	if len(shares) < 2 {
		return shares, nil
	}
	slices.SortFunc(shares, func(a, b Sheet) int { return CompareShares(a.Counts(), b.Counts(), a.first(), b.first()) })
	return shares, checkApart(shares)
}

// CompareShares gives the order of two shares of a block, from their counts and their first IDs.
func CompareShares(a, b Counts, aFirst, bFirst uint64) int {
	judged := func(c Counts) uint64 { return c.Events() - c.Incomplete - c.DeadTime }
	return cmp.Or(cmp.Compare(judged(b), judged(a)), cmp.Compare(aFirst, bFirst))
}

func checkApart(shares []Sheet) error {
	var seen ids.Set
	for _, s := range shares {
		own := s.IDs()
		if s.Fill != shares[0].Fill || s.Block != shares[0].Block {
			return fmt.Errorf("cannot join a sheet of %s with one of %s", s.label(), shares[0].label())
		}
		if twice := own.Intersect(seen); len(twice) > 0 {
			return fmt.Errorf("event %d has a second verdict in %s", twice[0].First, s.label())
		}
		seen.AddSet(own)
	}
	return nil
}
