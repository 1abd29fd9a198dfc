package catalog

// An event is "saved" once it is on two racks. Saved events cannot be made again and are few beside the parked ones, so
// repair then gives them a copy in a third rack. The same goes for every other kind of file that is kept for good.
//
// A buffer segment never gets a third copy. A result gets one only if it exists when a scrub is asked for. Most results
// are merged into an archive within moments, but after a scrub no saved event may depend on two stores.

import (
	"slices"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// ThirdCopies keeps the copyRule up to date, and tells when a scrub has had all its third copies.
type ThirdCopies struct {
	*persist.Txn
	commits     *commitlog.Log
	members     *roster.Members
	repairQueue *tracker.RepairQueue
	segments    *Segments
	volumes     *Volumes

	wanted int    // the site's archive_copies
	scrub  uint64 // the latest that the rule takes into account
	// ScrubbedBlocks had results when that scrub was asked for, so the scrub also waits for their archives.
	ScrubbedBlocks map[persist.BlockKey]bool
	// mirrored means that three racks have had the ledger's latest safe commit since that scrub's copies were made.
	mirrored bool
}

func NewThirdCopies(
	tx *persist.Txn, commits *commitlog.Log, members *roster.Members, repairQueue *tracker.RepairQueue, segments *Segments,
	volumes *Volumes, archiveCopies int,
) *ThirdCopies {
	return &ThirdCopies{
		Txn: tx, commits: commits, members: members, repairQueue: repairQueue, segments: segments, volumes: volumes, wanted: archiveCopies,
	}
}

// Step follows the racks that can take copies, and the scrubs that are asked for.
func (tc *ThirdCopies) Step() {
	rule := tc.repairQueue.Rule
	rule.Most = max(min(tc.wanted, tc.members.Racks(func(st *tracker.Store) bool { return st.Standing == model.Present })), 2)
	rule.Least = max(min(rule.Most, tc.members.Racks(func(st *tracker.Store) bool { return st.KeepsCopies() && !st.Room.DiskFull })), 2)
	if tc.scrub != tc.Head.Scrub && tc.wanted > 2 {
		rule.ScrubbedAt = tc.Next()
		tc.noteScrub()
	}
	if rule != tc.repairQueue.Rule {
		tc.repairQueue.Rule = rule
		tc.reviewAll()
	}
	scrubbing := func(st *tracker.Store) bool { return st.Live && !st.Faulty && st.Scrubbed < tc.scrub }
	if !tc.mirrored && tc.scrub > 0 && tc.commits.Established() && !slices.ContainsFunc(tc.members.Stores, scrubbing) {
		tc.mirrored = tc.commits.Racks() >= rule.Least && tc.awaitedByScrub() == 0
	}
}

func (tc *ThirdCopies) noteScrub() {
	tc.scrub, tc.ScrubbedBlocks, tc.mirrored = tc.Head.Scrub, map[persist.BlockKey]bool{}, false
	for _, s := range tc.segments.ByID {
		if s.ID.Kind == segment.Result {
			for _, k := range s.Blocks {
				tc.ScrubbedBlocks[k] = true
			}
		}
	}
}

// reviewAll applies a new rule to the segments in memory, and unfiles each volume whose archives have too few copies.
func (tc *ThirdCopies) reviewAll() {
	for _, s := range tc.segments.ByID {
		if s.ID.Kind != segment.Buffer {
			tc.repairQueue.Review(s)
		}
	}
	least := tc.repairQueue.Rule.Least
	if least == 2 {
		return // the loss of a second copy unfiles a volume by itself (filedcheck.go)
	}
	for v := range tc.members.Fills.Volumes() {
		copies := 0
		for index, held := range v.Holdings {
			copies += held.Count
			tc.volumes.ReviewHolding(v, tc.members.StoreAt(index)) // it may have been filed with a copy on a store that is still silent
		}
		if copies < least*(v.Archives-v.Unreachable) {
			tc.volumes.Queue(v)
		}
	}
}

// awaitedByScrub counts the missing third copies of what had been saved when the latest scrub was asked for. Later
// archives do not count, since under beam there is nearly always a new one that lacks its third copy.
func (tc *ThirdCopies) awaitedByScrub() (count int) {
	for s := range tc.repairQueue.ShortOfThird {
		if s.Order < tc.repairQueue.Rule.ScrubbedAt || len(s.Blocks) > 0 && tc.ScrubbedBlocks[s.Blocks[0]] {
			count++
		}
	}
	return count
}

// Describe adds the third copies to a status.
func (tc *ThirdCopies) Describe(s *model.Storage) {
	s.ArchiveRacks, s.ShortOfThird = max(tc.repairQueue.Rule.Least, 2), len(tc.repairQueue.ShortOfThird)
	if s.ArchiveRacks == 2 || tc.Head.Scrub == 0 {
		return
	}
	if s.ScrubAwaits = tc.awaitedByScrub(); tc.scrub != tc.Head.Scrub || !tc.mirrored {
		s.ScrubAwaits++
	}
}
