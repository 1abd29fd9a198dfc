package ledger

// A volume is filed anew after each repair, so a disk that was away can return with an earlier manifest of the same
// blocks. If the volume's own manifest is destroyed, that one *stands in* for it. The volume's checksum proves that no
// block has changed in between.

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

// standIn is a manifest with no record, which is being kept.
type standIn struct {
	sum   uint64    // of its blocks, once it has been read
	tried time.Time // when it was last asked for
}

// tryStandIns reads the kept manifests one at a time, for as long as one of them may fit a volume that has lost its own.
func (fi *filing) tryStandIns() {
	lost := map[uint64]*volume{}
	for s := range fi.segments.gone {
		if v := fi.fills.get(s.Blocks[0].fill()).volumeOf(s.Blocks[0].block()); v != nil && v.Manifest == s.id && v.Sum != 0 {
			lost[v.Sum] = v
		}
	}
	if read := fi.reading; read != nil {
		if read.content == nil && fi.now.Sub(fi.standIns[read.id].tried) < SilentAfter {
			return
		}
		fi.reading, fi.volumes.fetches = nil, slices.DeleteFunc(fi.volumes.fetches, func(o *fetch) bool { return o == read })
		if read.content != nil {
			sum := read.content.sum()
			if fi.standIns[read.id] = (standIn{sum, fi.now}); lost[sum] != nil {
				fi.unfileFrom(lost[sum], read)
				return
			}
		}
	}
	if len(lost) == 0 || !fi.members.allInventoried() {
		return
	}
	unfit := func(id segment.ID) bool {
		sum := fi.standIns[id].sum
		return id.Kind != segment.Manifest || sum != 0 && lost[sum] == nil || !slices.ContainsFunc(fi.deletions.kept[id].holders, (*store).offers)
	}
	if names := slices.DeleteFunc(slices.SortedFunc(maps.Keys(fi.deletions.kept), segment.ID.Compare), unfit); len(names) > 0 {
		id := slices.MinFunc(names, func(a, b segment.ID) int { return fi.standIns[a].tried.Compare(fi.standIns[b].tried) })
		fi.standIns[id] = standIn{fi.standIns[id].sum, fi.now}
		fi.reading = &fetch{id: id, holders: fi.deletions.kept[id].holders}
		fi.volumes.fetches = append(fi.volumes.fetches, fi.reading)
	}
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
