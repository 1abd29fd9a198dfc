package ledger

import (
	"slices"
	"sort"

	"valmont.example/kestrel/internal/format/ids"
)

// claimLog is how a run's claimed set is stored: as the union of several records.
//
// Builders' segments interleave, so in production the set's newest seconds have
// some 80,000 ranges. Storing it whole with each commit would swamp the quorum.
type claimLog struct {
	fresh  ids.Set  // claimed since the last commit
	keys   []string // of the stored records
	ranges int      // in those records
}

// maxClaimRecords keeps the commit that replaces them small.
const maxClaimRecords = 4096

// union adds more to s, in s's memory. Unlike ids.Set.AddSet, it moves s's ranges
// twice in all, and not once for each range added.
func union(s, more ids.Set) ids.Set {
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

// add records that IDs have been won.
func (cl *claims) add(r *run, won ids.Set) {
	r.claimed = union(r.claimed, won)
	r.log.fresh = union(r.log.fresh, won)
	cl.unsaved[r] = struct{}{}
}

// save adds a record of each run's fresh claims. Once a run's records hold
// twice what the whole set would, that replaces them.
func (cl *claims) save() {
	for r := range cl.unsaved {
		record, log := r.log.fresh, &r.log
		if log.ranges+len(record) >= 2*len(r.claimed) || len(log.keys) == maxClaimRecords {
			for _, key := range log.keys {
				cl.dirty[key] = nil
			}
			record, *log = r.claimed, claimLog{}
		}
		key := runRecordKey(claimedPrefix, r.Number, uint64(len(log.keys)))
		cl.dirty[key] = packedSet{record}
		log.fresh, log.keys, log.ranges = nil, append(log.keys, key), log.ranges+len(record)
	}
	clear(cl.unsaved)
}
