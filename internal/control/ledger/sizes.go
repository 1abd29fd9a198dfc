package ledger

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// pageBytes is the size of JSON at which a reply, or a new volume, takes no further record.
const pageBytes = 16 << 20

// blockBytes estimates the JSON of a block's record, which grows with its menus' lines and its settings.
func blockBytes(counts parcel.Counts, shares []model.Share, gone ids.Set) int {
	const fixedBytes, countBytes, rangeBytes = 512, 8, 48
	size := fixedBytes + countBytes*(len(counts.Lines)+4*len(counts.Streams)+len(counts.StreamSummaries)) + rangeBytes*len(gone)
	for _, share := range shares {
		size += blockBytes(share.Counts, nil, nil)
	}
	return size
}

// firstPage is the first of some unfiled blocks, as far as pageBytes reaches.
func (f *fill) firstPage(blocks ids.Range) ids.Range {
	page := ids.Range{First: blocks.First, End: blocks.First}
	for size := 0; page.End < blocks.End && size < pageBytes; page.End++ {
		b := f.blocks[page.End]
		size += blockBytes(b.Counts, b.Shares, b.Gone.Set)
	}
	return page
}
