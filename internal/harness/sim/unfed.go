package sim

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// unfedEnd is what the checker has seen of the readouts that gave up on a fill's feeders.
type unfedEnd struct {
	lacked ids.Set // the IDs that any of them lacked
	// Both of these hold readouts' indexes. noSay is those that were masked or absent at some time while the fill was open.
	gaveUp, noSay ids.Set
}

// gaveUpOnFeeders records that a readout has done so, and which IDs it lacked.
func (c *checker) gaveUpOnFeeders(fill ids.Fill, readout int, lacked ids.Set) {
	end := c.unfed[fill]
	end.lacked.AddSet(lacked)
	end.gaveUp.Add(ids.One(uint64(readout)))
	c.unfed[fill] = end
}

// noteNoSay records the readouts that a fill may end without.
func (c *checker) noteNoSay(fill *model.OpenFill, absent []int) {
	end := c.unfed[fill.Number]
	for i, m := range c.w.readouts {
		if model.AllMasked(m.node, fill.LastMask()) || slices.Contains(absent, i) {
			end.noSay.Add(ids.One(uint64(i)))
		}
	}
	c.unfed[fill.Number] = end
}

// askedAgain reports whether all readouts with a say gave up on their feeders, and one of them lacked this event.
func (c *checker) askedAgain(fill ids.Fill, id uint64) bool {
	end := c.unfed[fill]
	return end.lacked.Has(id) && len(end.gaveUp.Missing(ids.Range{End: uint64(len(c.w.readouts))}).Minus(end.noSay)) == 0
}
