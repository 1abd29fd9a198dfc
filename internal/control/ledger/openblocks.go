package ledger

import (
	"encoding/binary"
	"reflect"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/uvarint"
	"valmont.example/kestrel/internal/proto/model"
)

// A block stays open while its events wait for stage two, so days of backlog have hundreds of thousands of open blocks. A
// new leader would take seconds to read a record for each. But the record of such a block has only its range of IDs and
// its setting. So the ranges of many open blocks are packed into one record, at a few bytes each.
//
// A packed record only supplies defaults. Once a block changes it gets a record of its own again, or is filed in a volume,
// and that takes precedence. The blocks in memory are the same either way.

const (
	rangesPrefix = "ranges/"
	packedAtOnce = 512 // blocks in one record
)

// blockStretch is consecutive open blocks that have the same setting.
type blockStretch struct {
	model.BlockCut        // the first of them
	Lengths        []byte `json:"lengths,omitempty"` // the number of IDs in each of the others, as uvarints
}

// packedBlocks is what a fill knows of its packed records.
type packedBlocks struct {
	packed []ids.Range // the blocks in each record, in order
}

// packOpenBlocks packs the next size blocks of each fill, if it has that many after its first open one. It also deletes
// the packed records whose blocks have all closed.
func (fs *fills) packOpenBlocks(size uint64) {
	for _, f := range fs.list {
		for len(f.packed) > 0 && f.packed[0].End <= f.firstOpen {
			fs.dirty[runRecordKey(rangesPrefix, f.Number, f.packed[0].First)] = nil
			f.packed = f.packed[1:]
		}
		first := f.firstOpen
		if len(f.packed) > 0 {
			first = f.packed[len(f.packed)-1].End
		}
		if len(f.volumes) > 0 {
			first = max(first, f.volumes[len(f.volumes)-1].Blocks.End)
		}
		if first+size <= f.count() && len(fs.dirty) < filingPause {
			fs.pack(f, ids.Range{First: first, End: first + size})
		}
	}
}

func (fs *fills) pack(f *fill, blocks ids.Range) {
	var stretches []blockStretch
	for number := blocks.First; number < blocks.End; number++ {
		b := f.blocks[number]
		if last := len(stretches) - 1; last >= 0 && b.BlockCut == following(f.blocks[number-1].BlockCut, b.Range().Len()) {
			stretches[last].Lengths = binary.AppendUvarint(stretches[last].Lengths, b.Range().Len())
		} else {
			stretches = append(stretches, blockStretch{BlockCut: b.BlockCut})
		}
		if reflect.DeepEqual(b, &block{BlockCut: b.BlockCut}) {
			fs.dirty[blockRecordKey(f.Number, number)] = nil
		}
	}
	f.packed = append(f.packed, blocks)
	fs.dirty[runRecordKey(rangesPrefix, f.Number, blocks.First)] = stretches
}

// following returns the block after cut, if it has the same setting and so many IDs.
func following(cut model.BlockCut, length uint64) model.BlockCut {
	cut.Block, cut.First, cut.End = cut.Block+1, cut.End, cut.End+length
	return cut
}

// loadRanges adds the blocks of a packed record that have no record of their own, and are in no volume.
func (fs *fills) loadRanges(key string, stretches *[]blockStretch) error {
	f := fs.ofKey(key, rangesPrefix)
	if f == nil || len(*stretches) == 0 {
		return errOutOfPlace
	}
	blocks := ids.Range{First: (*stretches)[0].Block}
	add := func(cut model.BlockCut) {
		if blocks.End = cut.Block + 1; f.blocks[cut.Block] == nil && f.volumeOf(cut.Block) == nil {
			f.blocks[cut.Block] = &block{BlockCut: cut}
			f.include(ids.One(cut.Block), cut.Range())
		}
	}
	for _, stretch := range *stretches {
		cut, lengths := stretch.BlockCut, uvarint.Reader{Rest: stretch.Lengths}
		for add(cut); len(lengths.Rest) > 0; add(cut) {
			if cut = following(cut, lengths.Number()); lengths.Bad {
				return errOutOfPlace
			}
		}
	}
	f.packed = append(f.packed, blocks)
	return nil
}
