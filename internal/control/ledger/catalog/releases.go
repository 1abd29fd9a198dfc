package catalog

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
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

const (
	ReleasePrefix = "release/"
	// shortestHashPrefix keeps a mistyped name, such as "beef", from being taken for the start of a hash.
	shortestHashPrefix = 8
)

// Releases is the table of stored releases.
type Releases struct {
	*persist.Txn
	members  *roster.Members
	answers  *bulletin.Answers
	history  *bulletin.History
	menus    *bulletin.Menus
	segments *Segments

	// Records is in the order of storing. A name belongs to the last record that has it.
	Records []model.Release

	// Payloads has the segments of each stored payload, by its SHA-256 (payloadfiles.go).
	Payloads map[string][]segment.ID
	// These are the results of lost and LostPayloads, as they were when segments.ReleaseChanges had the value lostAt.
	lostNames, lostHashes []string
	lostAt                *uint64
}

func NewReleases(tx *persist.Txn, members *roster.Members, answers *bulletin.Answers, history *bulletin.History, menus *bulletin.Menus, segments *Segments) *Releases {
	return &Releases{
		Txn: tx, members: members, answers: answers, history: history, menus: menus, segments: segments, Payloads: map[string][]segment.ID{},
	}
}

func (rs *Releases) Load(_ string, record *model.Release) error {
	rs.Records = append(rs.Records, *record)
	return nil
}

// PutRelease gives a name to a release that the caller has checked, provided that all its segments are on two racks.
// Otherwise it changes nothing, and the receipt lists the segments that are not.
func (rs *Releases) PutRelease(who string, release model.Release, now time.Time) (receipt userapi.ReleaseReceipt, _ error) {
	rs.Now = now
	if err := rs.answers.RefuseUnsafeChange(); err != nil {
		return receipt, err
	}
	if receipt = rs.receiptFor(release.Segments); len(receipt.Missing) > 0 {
		return receipt, nil
	}
	if named := rs.Named(release.Name); named.Hash != release.Hash {
		if err := rs.answers.Announce(commitlog.NoRun); err != nil {
			return receipt, err
		}
		release.Added, release.AddedBy, receipt.Replaces = now.UTC(), who, named.Hash
		rs.Dirty[persist.NumberedKey(ReleasePrefix, uint64(len(rs.Records)))] = release
		rs.Records = append(rs.Records, release)
		rs.history.Record(who, "release put", release.Name+" "+release.Hash)
	}
	rs.answers.AwaitAnnouncements(true)
	receipt.Stored = new(withoutBulk(rs.Named(release.Name)))
	return receipt, nil
}

// receiptFor lists the segments that are not on two racks, and the stores that would take them.
func (rs *Releases) receiptFor(segments []segment.ID) userapi.ReleaseReceipt {
	return rs.receiptWhere(segments, func(s *tracker.Segment) bool { return s.OnTwoRacks(tracker.Copy.Lasting) })
}

func (rs *Releases) receiptWhere(segments []segment.ID, isSafe func(*tracker.Segment) bool) (receipt userapi.ReleaseReceipt) {
	for _, id := range segments {
		if s := rs.segments.ByID[id]; s == nil || !isSafe(s) {
			receipt.Missing = append(receipt.Missing, id)
		}
	}
	if len(receipt.Missing) > 0 {
		for _, st := range rs.members.Stores {
			if st.Live && st.KeepsCopies() && !st.Room.DiskFull {
				receipt.Stores = append(receipt.Stores, st.Node)
			}
		}
		receipt.Ledger = rs.Head.ID
	}
	return receipt
}

// ReleasesStored counts the times that a name has been given to a release.
func (rs *Releases) ReleasesStored() int { return len(rs.Records) }

func withoutBulk(release model.Release) model.Release {
	release.Manifest, release.Segments = nil, nil
	return release
}

// Named returns the release that has a name now, or a zero one.
func (rs *Releases) Named(name string) model.Release {
	for _, release := range slices.Backward(rs.Records) {
		if release.Name == name {
			return release
		}
	}
	return model.Release{}
}

// Release finds a release as userapi.ReleaseRef says.
func (rs *Releases) Release(nameOrHash string) (model.Release, error) {
	rs.answers.AwaitAnnouncements(false)
	found := rs.Named(nameOrHash)
	for _, release := range rs.Records {
		if len(nameOrHash) < shortestHashPrefix || !strings.HasPrefix(release.Hash, nameOrHash) {
			continue
		}
		if found.Hash != "" && found.Hash != release.Hash {
			return model.Release{}, rpc.ErrInvalid.With("%q could be release %s or release %s", nameOrHash, found.Hash, release.Hash)
		}
		found = release
	}
	if found.Hash == "" {
		rs.answers.RequireCurrent()
		return found, rpc.ErrNotFound.With("no stored release has the name or hash %q; `kestrel release list` shows those that are stored", nameOrHash)
	}
	return found, nil
}

// LocateRelease finds a release, and the stores that hold each of its segments.
func (rs *Releases) LocateRelease(nameOrHash string) (userapi.LocatedRelease, error) {
	release, err := rs.Release(nameOrHash)
	return rs.locate(release), err
}

func (rs *Releases) locate(release model.Release) userapi.LocatedRelease {
	located := userapi.LocatedRelease{Release: release}
	located.Segments = nil
	for _, id := range release.Segments {
		source := model.Source{Segment: id}
		if s := rs.segments.ByID[id]; s != nil {
			source = s.Source()
		}
		located.Sources = append(located.Sources, source)
	}
	return located
}

// Releases lists each release under each name that it has had, oldest first.
func (rs *Releases) Releases() []model.ReleaseInfo {
	rs.answers.RequireCurrent()
	rs.answers.AwaitAnnouncements(false)
	users := map[string][]string{}
	for _, menu := range rs.menus.List {
		for _, hash := range menu.Releases {
			users[hash] = append(users[hash], menu.Version)
		}
	}
	list := []model.ReleaseInfo{}
	taken, listed := map[string]bool{}, map[[2]string]bool{}
	for _, release := range slices.Backward(rs.Records) {
		if key := [2]string{release.Name, release.Hash}; !listed[key] {
			list = append(list, model.ReleaseInfo{
				Release: withoutBulk(release), Superseded: taken[release.Name], Lost: rs.isLost(release),
				Menus: append([]string{}, users[release.Hash]...), InForce: slices.Contains(users[release.Hash], conditions.Base(rs.Head.Menu)),
			})
			taken[release.Name], listed[key] = true, true
		}
	}
	slices.Reverse(list)
	return list
}

func (rs *Releases) isLost(release model.Release) bool {
	return slices.ContainsFunc(release.Segments, func(id segment.ID) bool { return rs.segments.ByID[id] == nil })
}

// Lost describes the releases of which some segment has no copy left, as in "week42 (5f3a9c01d27e)".
func (rs *Releases) Lost() []string {
	if rs.lostAt == nil || *rs.lostAt != rs.segments.ReleaseChanges {
		rs.lostNames, rs.lostAt = nil, new(rs.segments.ReleaseChanges)
		rs.lostHashes = rs.findLostPayloads()
		for _, release := range rs.Records {
			if name := fmt.Sprintf("%s (%s)", release.Name, model.ShortHash(release.Hash)); rs.isLost(release) && !slices.Contains(rs.lostNames, name) {
				rs.lostNames = append(rs.lostNames, name)
			}
		}
	}
	return rs.lostNames
}

// loseReleaseSegment forgets a release's segment of which no copy can be read. Unlike events, it can be stored again, and
// is then adopted like a new one. Its damaged copies stay on their stores until then.
func (sg *Segments) loseReleaseSegment(s *tracker.Segment) {
	sg.Forget(s)
	sg.ReleaseChanges++
	sg.History.Record("ledger", "release damaged", fmt.Sprintf("no copy of %v can be read; `kestrel release list` shows which releases must be stored again", s.ID))
}

// TakeBack adds the releases that only a lost history had. They go first, so that no name changes its meaning.
func (rs *Releases) TakeBack(others []model.Release) {
	lost := slices.DeleteFunc(slices.Clone(others), func(other model.Release) bool {
		return slices.ContainsFunc(rs.Records, func(own model.Release) bool { return own.Hash == other.Hash })
	})
	rs.Records = append(lost, rs.Records...)
	for i, release := range rs.Records {
		rs.Dirty[persist.NumberedKey(ReleasePrefix, uint64(i))] = release
	}
}
