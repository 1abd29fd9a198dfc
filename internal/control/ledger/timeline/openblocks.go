package timeline

import (
	"encoding/binary"
	"reflect"

	"valmont.example/kestrel/internal/control/ledger/persist"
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
	RangesPrefix = "ranges/"
	PackedAtOnce = 512 // blocks in one record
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

// PackOpenBlocks packs the next size blocks of each fill, if it has that many after its first open one. It also deletes
// the packed records whose blocks have all closed.
func (fs *Fills) PackOpenBlocks(size uint64) {
	for _, f := range fs.List {
		for len(f.packed) > 0 && f.packed[0].End <= f.FirstOpen {
			fs.Dirty[persist.RunRecordKey(RangesPrefix, f.Number, f.packed[0].First)] = nil
			f.packed = f.packed[1:]
		}
		first := f.FirstOpen
		if len(f.packed) > 0 {
			first = f.packed[len(f.packed)-1].End
		}
		if len(f.Volumes) > 0 {
			first = max(first, f.Volumes[len(f.Volumes)-1].Blocks.End)
		}
		if first+size <= f.Count() && len(fs.Dirty) < FilingPause {
			fs.pack(f, ids.Range{First: first, End: first + size})
		}
	}
}

func (fs *Fills) pack(f *Fill, blocks ids.Range) {
	var stretches []blockStretch
	for number := blocks.First; number < blocks.End; number++ {
		b := f.Blocks[number]
		if last := len(stretches) - 1; last >= 0 && b.BlockCut == following(f.Blocks[number-1].BlockCut, b.Range().Len()) {
			stretches[last].Lengths = binary.AppendUvarint(stretches[last].Lengths, b.Range().Len())
		} else {
			stretches = append(stretches, blockStretch{BlockCut: b.BlockCut})
		}
		if reflect.DeepEqual(b, &BlockRecord{BlockCut: b.BlockCut}) {
			fs.Dirty[persist.BlockRecordKey(f.Number, number)] = nil
		}
	}
	f.packed = append(f.packed, blocks)
	fs.Dirty[persist.RunRecordKey(RangesPrefix, f.Number, blocks.First)] = stretches
}

// following returns the block after cut, if it has the same setting and so many IDs.
func following(cut model.BlockCut, length uint64) model.BlockCut {
	cut.Block, cut.First, cut.End = cut.Block+1, cut.End, cut.End+length
	return cut
}

// LoadRanges adds the blocks of a packed record that have no record of their own, and are in no volume.
func (fs *Fills) LoadRanges(key string, stretches *[]blockStretch) error {
	f := fs.OfKey(key, RangesPrefix)
	if f == nil || len(*stretches) == 0 {
		return ErrOutOfPlace
	}
	blocks := ids.Range{First: (*stretches)[0].Block}
	add := func(cut model.BlockCut) {
		if blocks.End = cut.Block + 1; f.Blocks[cut.Block] == nil && f.VolumeOf(cut.Block) == nil {
			f.Blocks[cut.Block] = &BlockRecord{BlockCut: cut}
			f.Include(ids.One(cut.Block), cut.Range())
		}
	}
	for _, stretch := range *stretches {
		cut, lengths := stretch.BlockCut, uvarint.Reader{Rest: stretch.Lengths}
		for add(cut); len(lengths.Rest) > 0; add(cut) {
			if cut = following(cut, lengths.Number()); lengths.Bad {
				return ErrOutOfPlace
			}
		}
	}
	f.packed = append(f.packed, blocks)
	return nil
}
