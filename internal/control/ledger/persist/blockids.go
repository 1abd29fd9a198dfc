package persist

import (
	"cmp"
	"encoding/binary"
	"hash/crc64"
	"maps"
	"slices"
	"sort"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// BlockKey names a block by its fill's number and its own.
type BlockKey [2]uint64

func KeyOf(fill ids.Fill, block uint64) BlockKey { return BlockKey{uint64(fill), block} }

func (k BlockKey) Fill() ids.Fill { return ids.Fill(k[0]) }

func (k BlockKey) Block() uint64 { return k[1] }

func (k BlockKey) Compare(o BlockKey) int {
	return cmp.Or(cmp.Compare(k[0], o[0]), cmp.Compare(k[1], o[1]))
}

// Union adds more to s, reusing the memory of s. It moves the ranges of s twice in all, whereas ids.Set.AddSet moves
// them once for each range added.
func Union(s, more ids.Set) ids.Set {
	all := slices.Grow(s, len(more))[:len(s)+len(more)]
	out, rest := all[:0], all[len(more):]
	copy(rest, all)
	for _, r := range more {
		before := sort.Search(len(rest), func(i int) bool { return rest[i].End >= r.First })
		out, rest = append(out, rest[:before]...), rest[before:]
		for ; len(rest) > 0 && rest[0].First <= r.End; rest = rest[1:] {
			r = ids.Range{First: min(r.First, rest[0].First), End: max(r.End, rest[0].End)}
		}
		if last := len(out) - 1; last >= 0 && out[last].End >= r.First {
			out[last].End = max(out[last].End, r.End)
		} else {
			out = append(out, r)
		}
	}
	return append(out, rest...)
}

// ByBlock groups IDs by the block that they are in.
type ByBlock map[BlockKey]ids.Set

func (b ByBlock) Add(k BlockKey, more ids.Set) {
	if len(more) > 0 {
		set := b[k]
		set.AddSet(more)
		b[k] = set
	}
}

func GroupByBlock(parts []model.Part) ByBlock {
	blocks := ByBlock{}
	for _, p := range parts {
		blocks.Add(BlockOf(p), p.IDs)
	}
	return blocks
}

func (b ByBlock) Keys() []BlockKey { return slices.SortedFunc(maps.Keys(b), BlockKey.Compare) }

// Sum is a checksum of the IDs, by which two groups can be compared as sets without keeping either.
func (b ByBlock) Sum() uint64 {
	var text []byte
	for _, k := range b.Keys() {
		text = b[k].Append(binary.AppendUvarint(binary.AppendUvarint(text, k[0]), k[1]))
	}
	return crc64.Checksum(text, SumTable)
}

func BlockOf(p model.Part) BlockKey { return KeyOf(p.Fill, p.Block) }
