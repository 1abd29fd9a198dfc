package ledger

import (
	"slices"
	"sort"

	"valmont.example/kestrel/internal/format/ids"
)

// claimLog is how a fill's claimed set is stored: as the union of several records.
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

// union adds more to s, reusing the memory of s. It moves the ranges of s twice in all, whereas ids.Set.AddSet moves
// them once for each range added.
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
func (cl *claims) add(f *fill, won ids.Set) {
	f.claimed = union(f.claimed, won)
	f.log.fresh = union(f.log.fresh, won)
	cl.unsaved[f] = struct{}{}
}

// save writes one more record for each fill, with the claims made since the last commit. When a fill's records have
// grown to twice the size of its whole set, one record of that set replaces them.
func (cl *claims) save() {
	for f := range cl.unsaved {
		record, log := f.log.fresh, &f.log
		if log.ranges+len(record) >= 2*len(f.claimed) || len(log.keys) == maxClaimRecords {
			for _, key := range log.keys {
				cl.dirty[key] = nil
			}
			record, *log = f.claimed, claimLog{}
		}
		key := runRecordKey(claimedPrefix, f.Number, uint64(len(log.keys)))
		cl.dirty[key] = packedSet{record}
		log.fresh, log.keys, log.ranges = nil, append(log.keys, key), log.ranges+len(record)
	}
	clear(cl.unsaved)
}
