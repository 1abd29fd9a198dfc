package ledger

// A volume is filed anew after each repair, so a disk that was away can return with an earlier manifest of the same
// blocks. If the volume's own manifest is destroyed, that one *stands in* for it. The volume's checksum proves that no
// block has changed in between.
//
// Every manifest with no record is read once, since it may be deleted only if the ledger knows the blocks that it lists.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

// standIn is a manifest with no record, which is being kept.
type standIn struct {
	sum   uint64    // of its blocks, once it has been read
	tried time.Time // when it was last asked for
	// fill and blocksEnd are its fill and the block after its last, once it has been read.
	fill      ids.Fill
	blocksEnd uint64
}

// tryStandIns reads the kept manifests one at a time: those that were never read, and those that fit a volume which has
// lost its own.
func (fi *filing) tryStandIns() {
	lost := map[uint64]*volume{}
	for s := range fi.segments.gone {
		if v := fi.fills.get(s.Blocks[0].fill()).volumeOf(s.Blocks[0].block()); v != nil && v.Manifest == s.id && v.Sum != 0 {
			lost[v.Sum] = v
		}
	}
	if read := fi.reading; read != nil {
		if read.content == nil && fi.now.Sub(fi.deletions.standIns[read.id].tried) < SilentAfter {
			return
		}
		fi.reading, fi.volumes.fetches = nil, slices.DeleteFunc(fi.volumes.fetches, func(o *fetch) bool { return o == read })
		if read.content != nil && len(read.content.Blocks) > 0 {
			sum := read.content.sum()
			last := read.content.Blocks[len(read.content.Blocks)-1]
			fi.deletions.standIns[read.id] = standIn{sum: sum, tried: fi.now, fill: read.content.Fill.Number, blocksEnd: last.Block + 1}
			fi.deletions.keptReviewed = time.Time{}
			if lost[sum] != nil {
				fi.unfileFrom(lost[sum], read)
				return
			}
		}
	}
	if len(fi.deletions.kept) == 0 || !fi.members.allInventoried() {
		return
	}
	unfit := func(id segment.ID) bool {
		sum := fi.deletions.standIns[id].sum
		return id.Kind != segment.Manifest || sum != 0 && lost[sum] == nil || len(fi.deletions.kept[id].readers()) == 0
	}
	if names := slices.DeleteFunc(slices.Collect(maps.Keys(fi.deletions.kept)), unfit); len(names) > 0 {
		slices.SortFunc(names, segment.ID.Compare)
		id := slices.MinFunc(names, func(a, b segment.ID) int {
			return fi.deletions.standIns[a].tried.Compare(fi.deletions.standIns[b].tried)
		})
		known := fi.deletions.standIns[id]
		known.tried = fi.now
		fi.deletions.standIns[id] = known
		fi.reading = &fetch{id: id, holders: fi.deletions.kept[id].readers()}
		fi.volumes.fetches = append(fi.volumes.fetches, fi.reading)
	}
}

// readers lists the stores whose present processes have offered a kept segment, and so can be asked to read it.
func (k *keptSegment) readers() []*store {
	return slices.DeleteFunc(slices.Clone(k.holders), func(st *store) bool { return !st.offers() || !st.begun || k.offeredIn[st] != st.began })
}

// unfileFrom unfiles a volume from a stand-in. Its archives may have moved since that was written, so where they are is
// taken from the stores' inventories. A store whose inventory agreed with the volume has to list them again.
func (fi *filing) unfileFrom(v *volume, read *fetch) {
	for _, st := range fi.members.stores {
		if _, doubted := v.doubts[st]; !doubted && st.inventoried {
			fi.members.askInventory(st)
		}
	}
	fi.volumes.history.record("ledger", "data returned", fmt.Sprintf("%v lists the same blocks as %v, which is destroyed", read.id, v.Manifest))
	v.manifest, v.fill.recountDue = read.content, true
	fi.unfile(v)
}
