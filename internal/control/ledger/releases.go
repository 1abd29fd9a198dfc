package ledger

// A release is a sealed folder of physics code. The stores keep it in segments of the kind segment.Release, which are
// named after their contents, so that releases can share them (package releasestore).
//
// The ledger takes every such segment on record once a store has written or verified it, and never deletes one, apart from
// surplus copies. Repair, scrubs and all-clears therefore cover releases as they cover archives. The record of a release only
// gives a name to a list of those segments, and is made once the stores themselves have reported all of them on two racks.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

const (
	releasePrefix = "release/"
	// shortestHashPrefix keeps a mistyped name, such as "beef", from being taken for the start of a hash.
	shortestHashPrefix = 8
)

// releases is the table of stored releases.
type releases struct {
	*txn
	members  *members
	answers  *answers
	history  *history
	menus    *menus
	segments *segments

	// records is in the order of storing. A name belongs to the last record that has it.
	records []model.Release

	// payloads has the segments of each stored payload, by its SHA-256 (payloadfiles.go).
	payloads map[string][]segment.ID
	// These are the results of lost and lostPayloads, as they were when segments.releaseChanges had the value lostAt.
	lostNames, lostHashes []string
	lostAt                *uint64
}

func (rs *releases) load(_ string, record *model.Release) error {
	rs.records = append(rs.records, *record)
	return nil
}

// PutRelease gives a name to a release that the caller has checked, provided that all its segments are on two racks.
// Otherwise it changes nothing, and the receipt lists the segments that are not.
func (rs *releases) PutRelease(who string, release model.Release, now time.Time) (receipt userapi.ReleaseReceipt, _ error) {
	rs.now = now
	if err := rs.answers.refuseUnsafeChange(); err != nil {
		return receipt, err
	}
	if receipt = rs.receiptFor(release.Segments); len(receipt.Missing) > 0 {
		return receipt, nil
	}
	if named := rs.named(release.Name); named.Hash != release.Hash {
		if err := rs.answers.announce(commitlog.NoRun); err != nil {
			return receipt, err
		}
		release.Added, release.AddedBy, receipt.Replaces = now.UTC(), who, named.Hash
		rs.dirty[numberedKey(releasePrefix, uint64(len(rs.records)))] = release
		rs.records = append(rs.records, release)
		rs.history.record(who, "release put", release.Name+" "+release.Hash)
	}
	rs.answers.awaitAnnouncements(true)
	receipt.Stored = new(withoutBulk(rs.named(release.Name)))
	return receipt, nil
}

// receiptFor lists the segments that are not on two racks, and the stores that would take them.
func (rs *releases) receiptFor(segments []segment.ID) userapi.ReleaseReceipt {
	return rs.receiptWhere(segments, func(s *seg) bool { return s.onTwoRacks(replica.lasting) })
}

func (rs *releases) receiptWhere(segments []segment.ID, isSafe func(*seg) bool) (receipt userapi.ReleaseReceipt) {
	for _, id := range segments {
		if s := rs.segments.byID[id]; s == nil || !isSafe(s) {
			receipt.Missing = append(receipt.Missing, id)
		}
	}
	if len(receipt.Missing) > 0 {
		for _, st := range rs.members.stores {
			if st.live && st.keepsCopies() && !st.room.DiskFull {
				receipt.Stores = append(receipt.Stores, st.Node)
			}
		}
		receipt.Ledger = rs.head.ID
	}
	return receipt
}

// ReleasesStored counts the times that a name has been given to a release.
func (rs *releases) ReleasesStored() int { return len(rs.records) }

func withoutBulk(release model.Release) model.Release {
	release.Manifest, release.Segments = nil, nil
	return release
}

// named returns the release that has a name now, or a zero one.
func (rs *releases) named(name string) model.Release {
	for _, release := range slices.Backward(rs.records) {
		if release.Name == name {
			return release
		}
	}
	return model.Release{}
}

// Release finds a release as userapi.ReleaseRef says.
func (rs *releases) Release(nameOrHash string) (model.Release, error) {
	rs.answers.awaitAnnouncements(false)
	found := rs.named(nameOrHash)
	for _, release := range rs.records {
		if len(nameOrHash) < shortestHashPrefix || !strings.HasPrefix(release.Hash, nameOrHash) {
			continue
		}
		if found.Hash != "" && found.Hash != release.Hash {
			return model.Release{}, rpc.ErrInvalid.With("%q could be release %s or release %s", nameOrHash, found.Hash, release.Hash)
		}
		found = release
	}
	if found.Hash == "" {
		rs.answers.requireCurrent()
		return found, rpc.ErrNotFound.With("no stored release has the name or hash %q; `kestrel release list` shows those that are stored", nameOrHash)
	}
	return found, nil
}

// LocateRelease finds a release, and the stores that hold each of its segments.
func (rs *releases) LocateRelease(nameOrHash string) (userapi.LocatedRelease, error) {
	release, err := rs.Release(nameOrHash)
	return rs.locate(release), err
}

func (rs *releases) locate(release model.Release) userapi.LocatedRelease {
	located := userapi.LocatedRelease{Release: release}
	located.Segments = nil
	for _, id := range release.Segments {
		source := model.Source{Segment: id}
		if s := rs.segments.byID[id]; s != nil {
			source = s.source()
		}
		located.Sources = append(located.Sources, source)
	}
	return located
}

// Releases lists each release under each name that it has had, oldest first.
func (rs *releases) Releases() []model.ReleaseInfo {
	rs.answers.requireCurrent()
	rs.answers.awaitAnnouncements(false)
	users := map[string][]string{}
	for _, menu := range rs.menus.list {
		for _, hash := range menu.Releases {
			users[hash] = append(users[hash], menu.Version)
		}
	}
	list := []model.ReleaseInfo{}
	taken, listed := map[string]bool{}, map[[2]string]bool{}
	for _, release := range slices.Backward(rs.records) {
		if key := [2]string{release.Name, release.Hash}; !listed[key] {
			list = append(list, model.ReleaseInfo{
				Release: withoutBulk(release), Superseded: taken[release.Name], Lost: rs.isLost(release),
				Menus: append([]string{}, users[release.Hash]...), InForce: slices.Contains(users[release.Hash], conditions.Base(rs.head.Menu)),
			})
			taken[release.Name], listed[key] = true, true
		}
	}
	slices.Reverse(list)
	return list
}

func (rs *releases) isLost(release model.Release) bool {
	return slices.ContainsFunc(release.Segments, func(id segment.ID) bool { return rs.segments.byID[id] == nil })
}

// lost describes the releases of which some segment has no copy left, as in "week42 (5f3a9c01d27e)".
func (rs *releases) lost() []string {
	if rs.lostAt == nil || *rs.lostAt != rs.segments.releaseChanges {
		rs.lostNames, rs.lostAt = nil, new(rs.segments.releaseChanges)
		rs.lostHashes = rs.findLostPayloads()
		for _, release := range rs.records {
			if name := fmt.Sprintf("%s (%s)", release.Name, model.ShortHash(release.Hash)); rs.isLost(release) && !slices.Contains(rs.lostNames, name) {
				rs.lostNames = append(rs.lostNames, name)
			}
		}
	}
	return rs.lostNames
}

// adoptReleaseSegment puts a release's segment on record, when the first store offers it.
func (rp *repairs) adoptReleaseSegment(st *store, id segment.ID) *seg {
	s := newSeg(id, segRecord{Order: rp.next()})
	s.sightCopy(st, 0)
	rp.segments.adopt(s)
	rp.segments.releaseChanges++
	// The writer has made a second copy, which is about to be offered. So repair waits a moment.
	s.leaveQueue()
	rp.postpone(s, rp.now.Add(loneGrace))
	return s
}

// loseReleaseSegment forgets a release's segment of which no copy can be read. Unlike events, it can be stored again, and
// is then adopted like a new one. Its damaged copies stay on their stores until then.
func (sg *segments) loseReleaseSegment(s *seg) {
	sg.forget(s)
	sg.releaseChanges++
	sg.history.record("ledger", "release damaged", fmt.Sprintf("no copy of %v can be read; `kestrel release list` shows which releases must be stored again", s.id))
}

// checkReleaseSegment checks that a release's segment has none of the states from which a segment can be deleted.
func (c *invariantCheck) checkReleaseSegment(s *seg) {
	if s.id.Kind == segment.Release && (s.Gone || s.Kept != nil || len(s.Blocks)+len(s.IDs) > 0) {
		c.violated("%v is part of a release, but is on record as if it had verdicts", s.id)
	}
}
