package parcel

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// Digest is what a reader keeps of one share of a block: its sums, and the few verdicts that the reader chose.
// Its size follows the chosen verdicts, and not the block's IDs.
type Digest struct {
	Sheet  Sheet   // with the chosen verdicts alone
	Counts Counts  // of all the share's verdicts
	IDs    ids.Set // of all of them
}

// Digests gathers the shares of a block, as Stretches decodes them.
type Digests []Digest

// Add takes one share of the next stretch, and copies its verdicts on the chosen IDs.
func (all *Digests) Add(share *Sheet, chosen ids.Set) {
	d := all.Of(share.Setting)
	if d == nil {
		*all = append(*all, Digest{Sheet: share.Restrict(nil)})
		d = &(*all)[len(*all)-1]
	}
	d.Sheet.Provisional = d.Sheet.Provisional || share.Provisional
	for _, program := range share.Programs {
		d.Sheet.JudgedBy(program)
	}
	if kept := d.Sheet.Verdicts; len(kept)+len(chosen) > cap(kept) { // append would copy a long list many times over
		d.Sheet.Verdicts = slices.Grow(kept, 3*len(kept)+len(chosen))
	}
	rest := share.Verdicts
	for _, r := range chosen {
		for len(rest) > 0 && rest[0].End <= r.First {
			rest = rest[1:]
		}
		for i := 0; i < len(rest) && rest[i].First < r.End; i++ {
			v := rest[i]
			v.Range = v.Clip(r)
			d.Sheet.Add(v)
		}
	}
	d.Counts.Add(share.Counts())
	d.IDs.AddSet(share.IDs())
}

// Of is the digest of the share that has a setting, or nil.
func (all Digests) Of(setting Setting) *Digest {
	if at := slices.IndexFunc(all, func(d Digest) bool { return d.Sheet.Setting == setting }); at >= 0 {
		return &all[at]
	}
	return nil
}

// Sort puts the digests in the order that Shares gives the shares of a whole block.
func (all Digests) Sort() {
	slices.SortFunc(all, func(a, b Digest) int { return CompareShares(a.Counts, b.Counts, a.IDs[0].First, b.IDs[0].First) })
}

// EachShare calls each with every share of every stretch of one segment's sheets, whose cursors
// were made for the IDs in all. The share is valid only during the call.
func EachShare(cursors []Cursor, all ids.Range, each func(share *Sheet) error) error {
	return Stretches([][]Cursor{cursors}, all, StretchIDs, func(_ ids.Range, sheets [][]Sheet) error {
		shares, err := Shares(sheets[0])
		for i := 0; i < len(shares) && err == nil; i++ {
			err = each(&shares[i])
		}
		return err
	})
}
