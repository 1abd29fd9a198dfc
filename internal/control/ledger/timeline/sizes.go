package timeline

import (
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

// PageBytes is the size of JSON at which a reply, or a new volume, takes no further record.
const PageBytes = 16 << 20

// BlockBytes estimates the JSON of a block's record, which grows with its menus' lines and its settings.
func BlockBytes(counts parcel.Counts, shares []model.Share, gone ids.Set) int {
	const fixedBytes, countBytes, rangeBytes = 512, 8, 48
	size := fixedBytes + countBytes*(len(counts.Lines)+4*len(counts.Streams)+len(counts.StreamSummaries)) + rangeBytes*len(gone)
	for _, share := range shares {
		size += BlockBytes(share.Counts, nil, nil)
	}
	return size
}

// FirstPage is the first of some unfiled blocks, as far as PageBytes reaches.
func (f *Fill) FirstPage(blocks ids.Range) ids.Range {
	page := ids.Range{First: blocks.First, End: blocks.First}
	for size := 0; page.End < blocks.End && size < PageBytes; page.End++ {
		b := f.Blocks[page.End]
		size += BlockBytes(b.Counts, b.Shares, b.Gone.Set)
	}
	return page
}
