package filer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
)

// tryStandIns reads the kept manifests one at a time: those that were never read, and those that fit a volume which has
// lost its own.
func (fi *Filing) tryStandIns() {
	lost := map[uint64]*timeline.Volume{}
	for s := range fi.segments.Gone {
		if v := fi.fills.Get(s.Blocks[0].Fill()).VolumeOf(s.Blocks[0].Block()); v != nil && v.Manifest == s.ID && v.Sum != 0 {
			lost[v.Sum] = v
		}
	}
	if read := fi.reading; read != nil {
		if read.Content == nil && fi.Now.Sub(fi.deletions.StandIns[read.ID].Tried) < tracker.SilentAfter {
			return
		}
		fi.reading, fi.volumes.Fetches = nil, slices.DeleteFunc(fi.volumes.Fetches, func(o *timeline.Fetch) bool { return o == read })
		if read.Content != nil && len(read.Content.Blocks) > 0 {
			sum := read.Content.Sum()
			last := read.Content.Blocks[len(read.Content.Blocks)-1]
			fi.deletions.StandIns[read.ID] = custody.StandIn{Sum: sum, Tried: fi.Now, Fill: read.Content.Fill.Number, BlocksEnd: last.Block + 1}
			fi.deletions.KeptReviewed = time.Time{}
			if lost[sum] != nil {
				fi.unfileFrom(lost[sum], read)
				return
			}
		}
	}
	if len(fi.deletions.Kept) == 0 || !fi.members.AllInventoried() {
		return
	}
	unfit := func(id segment.ID) bool {
		sum := fi.deletions.StandIns[id].Sum
		return id.Kind != segment.Manifest || sum != 0 && lost[sum] == nil || len(fi.deletions.Kept[id].Readers()) == 0
	}
	if names := slices.DeleteFunc(slices.Collect(maps.Keys(fi.deletions.Kept)), unfit); len(names) > 0 {
		slices.SortFunc(names, segment.ID.Compare)
		id := slices.MinFunc(names, func(a, b segment.ID) int {
			return fi.deletions.StandIns[a].Tried.Compare(fi.deletions.StandIns[b].Tried)
		})
		known := fi.deletions.StandIns[id]
		known.Tried = fi.Now
		fi.deletions.StandIns[id] = known
		fi.reading = &timeline.Fetch{ID: id, Holders: fi.deletions.Kept[id].Readers()}
		fi.volumes.Fetches = append(fi.volumes.Fetches, fi.reading)
	}
}

// unfileFrom unfiles a volume from a stand-in. Its archives may have moved since that was written, so where they are is
// taken from the stores' inventories. A store whose inventory agreed with the volume has to list them again.
func (fi *Filing) unfileFrom(v *timeline.Volume, read *timeline.Fetch) {
	for _, st := range fi.members.Stores {
		if _, doubted := v.Doubts[st]; !doubted && st.Inventoried {
			fi.members.AskInventory(st)
		}
	}
	fi.volumes.History.Record("ledger", "data returned", fmt.Sprintf("%v lists the same blocks as %v, which is destroyed", read.ID, v.Manifest))
	v.Content, v.Fill.RecountDue = read.Content, true
	fi.unfile(v)
}
