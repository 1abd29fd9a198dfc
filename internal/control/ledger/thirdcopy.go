package ledger

// An event is "saved" once it is on two racks. Saved events cannot be made again and are few beside the parked ones, so
// repair then gives them a copy in a third rack. The same goes for every other kind of file that is kept for good.
//
// A buffer segment never gets a third copy. A result gets one only if it exists when a scrub is asked for. Most results
// are merged into an archive within moments, but after a scrub no saved event may depend on two stores.

import (
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// copyRule says in how many racks the files with saved events and decisions are to be.
type copyRule struct {
	// most is the number of copies that such a file may keep: the site's archive_copies, or its number of racks if
	// that is less. A silent rack counts, so that its copies are still on record when it returns.
	most int
	// least is the number that repair makes. It is less than most while too few racks can take a copy.
	least int
	// scrubbedAt is the serial at which this leader learned of the latest scrub, or 0 if there has been none.
	scrubbedAt uint64
}

// racksFor returns the least and the most racks that are to hold a segment.
func (rule copyRule) racksFor(s *seg) (least, most int) {
	passing := s.id.Kind == segment.Buffer || s.id.Kind == segment.Result && s.Order >= rule.scrubbedAt
	if passing {
		return 2, 2
	}
	return max(rule.least, 2), max(rule.most, 2)
}

// thirdCopies keeps the copyRule up to date, and tells when a scrub has had all its third copies.
type thirdCopies struct {
	*txn
	commits     *commitlog.Log
	members     *members
	repairQueue *repairQueue
	segments    *segments
	volumes     *volumes

	wanted int    // the site's archive_copies
	scrub  uint64 // the latest that the rule takes into account
	// scrubbedBlocks had results when that scrub was asked for, so the scrub also waits for their archives.
	scrubbedBlocks map[blockKey]bool
	// mirrored means that three racks have had the ledger's latest safe commit since that scrub's copies were made.
	mirrored bool
}

// step follows the racks that can take copies, and the scrubs that are asked for.
func (tc *thirdCopies) step() {
	rule := tc.repairQueue.rule
	rule.most = max(min(tc.wanted, tc.members.racks(func(st *store) bool { return st.Standing == model.Present })), 2)
	rule.least = max(min(rule.most, tc.members.racks(func(st *store) bool { return st.keepsCopies() && !st.room.DiskFull })), 2)
	if tc.scrub != tc.head.Scrub && tc.wanted > 2 {
		rule.scrubbedAt = tc.next()
		tc.noteScrub()
	}
	if rule != tc.repairQueue.rule {
		tc.repairQueue.rule = rule
		tc.reviewAll()
	}
	scrubbing := func(st *store) bool { return st.live && !st.faulty && st.Scrubbed < tc.scrub }
	if !tc.mirrored && tc.scrub > 0 && tc.commits.Established() && !slices.ContainsFunc(tc.members.stores, scrubbing) {
		tc.mirrored = tc.commits.Racks() >= rule.least && tc.awaitedByScrub() == 0
	}
}

func (tc *thirdCopies) noteScrub() {
	tc.scrub, tc.scrubbedBlocks, tc.mirrored = tc.head.Scrub, map[blockKey]bool{}, false
	for _, s := range tc.segments.byID {
		if s.id.Kind == segment.Result {
			for _, k := range s.Blocks {
				tc.scrubbedBlocks[k] = true
			}
		}
	}
}

// reviewAll applies a new rule to the segments in memory, and unfiles each volume whose archives have too few copies.
func (tc *thirdCopies) reviewAll() {
	for _, s := range tc.segments.byID {
		if s.id.Kind != segment.Buffer {
			tc.repairQueue.review(s)
		}
	}
	least := tc.repairQueue.rule.least
	if least == 2 {
		return // the loss of a second copy unfiles a volume by itself (filedcheck.go)
	}
	for v := range tc.members.fills.volumes() {
		copies := 0
		for index, held := range v.Holdings {
			copies += held.Count
			tc.volumes.reviewHolding(v, tc.members.storeAt(index)) // it may have been filed with a copy on a store that is still silent
		}
		if copies < least*(v.Archives-v.Unreachable) {
			tc.volumes.queue(v)
		}
	}
}

// awaitedByScrub counts the missing third copies of what had been saved when the latest scrub was asked for. Later
// archives do not count, since under beam there is nearly always a new one that lacks its third copy.
func (tc *thirdCopies) awaitedByScrub() (count int) {
	for s := range tc.repairQueue.shortOfThird {
		if s.Order < tc.repairQueue.rule.scrubbedAt || len(s.Blocks) > 0 && tc.scrubbedBlocks[s.Blocks[0]] {
			count++
		}
	}
	return count
}

// describe adds the third copies to a status.
func (tc *thirdCopies) describe(s *model.Storage) {
	s.ArchiveRacks, s.ShortOfThird = max(tc.repairQueue.rule.least, 2), len(tc.repairQueue.shortOfThird)
	if s.ArchiveRacks == 2 || tc.head.Scrub == 0 {
		return
	}
	if s.ScrubAwaits = tc.awaitedByScrub(); tc.scrub != tc.head.Scrub || !tc.mirrored {
		s.ScrubAwaits++
	}
}
