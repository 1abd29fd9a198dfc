package mirror

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/mirrorwire"
)

const (
	// maxFeeds bounds the mirrors of a site with many racks.
	maxFeeds = 5
	// A store loses its feed to another store that has called lateCalls times, over lateAfter, while the first has not
	// called. A limit on time alone would make the stores of a busy leader take feeds from each other, so that none
	// would finish.
	lateCalls, lateAfter = 4, time.Second
	// failurePause is how long a store whose disk has refused a feed must wait for another.
	failurePause = time.Second
	// frameBytes is the size at which a frame takes no further commit.
	frameBytes = 4 << 20
	// maxLogBytes bounds the commits that wait for a slow feed, which then starts afresh.
	maxLogBytes = 128 << 20
	// maxCommitBytes bounds a commit in a frame. After a larger one the feeds start afresh, since a snapshot can be cut.
	maxCommitBytes = 32 << 20
	// A file is written afresh once it is this many times its snapshot, plus slackBytes.
	growth, slackBytes = 4, 16 << 20
)

// Snapshot gives the next few records each time that it is called, and reports whether
// more remain. Each record may be as of any moment since the snapshot was made.
type Snapshot func(put func(key string, value []byte)) (more bool)

// Source is where a Sender gets the records that were stored before it began.
type Source struct {
	Snapshot func() Snapshot
	Bytes    int     // about how large a snapshot is
	Recent   *Recent // which its owner keeps up to date; nil if no mirror is to be continued
}

// Sender is the leader's side of the mirror protocol. It is not safe for concurrent use. Its Orders may leave the
// process only once control's quorum has stored all that the ledger has done so far.
type Sender struct {
	source   Source
	at, safe mirrorwire.Position
	log      [][]byte // the last commits, up to at
	logBytes int
	feeds    []*feed
	begun    uint64            // feeds so far
	failed   map[int]time.Time // by store
}

// feed is what one store is sent, from one snapshot on, or from the commit at which its mirror ended.
type feed struct {
	id          uint64
	store, rack int
	heard       time.Time
	rivals      map[int]int         // the calls of other stores since then
	snapshot    Snapshot            // nil once it is all sent
	after       mirrorwire.Position // the end of the mirror that it continues, or zero
	sent        uint64              // the last commit that is in a frame, or before the snapshot
	whole       bool                // a frame with a position has been made
	frames      int                 // how many frames the store has synced
	pending     []byte              // the next frame, until the store has synced it
	reached     mirrorwire.Position // of the store's mirror
	bytes       int
	limit       int  // the value of bytes at which the file is written afresh
	outdated    bool // the file is to be written afresh whatever its size
}

// NewSender begins a leader's era at a position.
func NewSender(at mirrorwire.Position, source Source) *Sender {
	return &Sender{source: source, at: at, failed: map[int]time.Time{}}
}

// Continue gives a store its rack's feed if the store has a mirror that lacks only recent commits. A new leader calls it
// before Serve, so that the feed does not go to another store, which would need a snapshot.
func (s *Sender) Continue(store, rack int, report mirrorwire.Report, now time.Time) {
	taken := len(s.feeds) == maxFeeds || slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.rack == rack })
	if taken || report.Bytes == 0 || !s.source.Recent.leadsOn(report.Copy) {
		return
	}
	f := &feed{store: store, rack: rack, heard: now, reached: report.Copy}
	s.begin(f)
	f.after, f.bytes = report.Copy, int(report.Bytes)
	s.feeds = append(s.feeds, f)
}

// Commit records the changes that lead to the next position.
func (s *Sender) Commit(at mirrorwire.Position, puts map[string][]byte, deletes []string) {
	var changes []byte
	for _, key := range deletes {
		changes = appendChange(changes, key, nil)
	}
	for key, value := range puts {
		changes = appendChange(changes, key, value)
	}
	s.at, s.log, s.logBytes = at, append(s.log, changes), s.logBytes+len(changes)
	for len(s.log) > 0 {
		oldest := s.at.Seq - uint64(len(s.log)) + 1
		needs := func(f *feed) bool { return f.sent < oldest }
		if s.logBytes <= maxLogBytes && len(changes) <= maxCommitBytes && slices.ContainsFunc(s.feeds, needs) {
			break
		}
		s.feeds = slices.DeleteFunc(s.feeds, needs)
		s.logBytes -= len(s.log[0])
		s.log[0], s.log = nil, s.log[1:]
	}
}

// Safe is the last commit of this era that has been in enough racks, or zero.
func (s *Sender) Safe() mirrorwire.Position { return s.safe }

// Slowest is the oldest commit at which a mirror ends that this leader has written or is continuing.
func (s *Sender) Slowest() mirrorwire.Position {
	slowest := s.safe
	for _, f := range s.feeds {
		if (f.reached.Era == s.at.Era || f.after.Era != 0) && f.reached.Seq < slowest.Seq {
			slowest = f.reached
		}
	}
	return slowest
}

// Racks counts the mirrors that now have the last safe commit.
func (s *Sender) Racks() (racks int) {
	for _, f := range s.feeds {
		if f.reached.Era == s.at.Era && f.reached.Seq >= s.safe.Seq {
			racks++
		}
	}
	return racks
}

// Drop gives up a store's mirror, which may be lost.
func (s *Sender) Drop(store int) {
	s.feeds = slices.DeleteFunc(s.feeds, func(f *feed) bool { return f.store == store })
}

// Renew has every mirror written afresh, one at a time.
func (s *Sender) Renew() {
	for _, f := range s.feeds {
		f.outdated = true
	}
}

// Serve answers the call of a store that may keep a mirror. A commit is safe once it is mirrored in the number of racks
// that racks gives.
func (s *Sender) Serve(store, rack int, report mirrorwire.Report, racks int, now time.Time) mirrorwire.Orders {
	f := s.feedOf(store, rack, report, now)
	if f == nil {
		return mirrorwire.Orders{Mark: s.safe}
	}
	f.heard, f.reached = now, report.Copy
	clear(f.rivals)
	if report.Feed == f.id && report.Frames == f.frames+1 {
		f.frames, f.pending = f.frames+1, nil
	}
	slices.SortStableFunc(s.feeds, func(a, b *feed) int { return b.reached.Compare(a.reached) })
	if racks = max(racks, 1); len(s.feeds) >= racks && s.feeds[racks-1].reached.Era == s.at.Era {
		s.safe = mirrorwire.Later(s.safe, s.feeds[racks-1].reached)
	}
	if f.pending == nil && f.whole && (f.bytes > f.limit || f.outdated) && !slices.ContainsFunc(s.feeds, func(o *feed) bool { return !o.whole }) {
		s.begin(f)
	}
	if f.pending == nil {
		f.pending = s.nextFrame(f)
	}
	return mirrorwire.Orders{Mark: s.safe, Feed: f.id, Index: f.frames, Frame: f.pending, After: f.after}
}

// feedOf returns the store's feed. It starts one if the store's rack has none that works, and otherwise returns nil.
func (s *Sender) feedOf(store, rack int, report mirrorwire.Report, now time.Time) *feed {
	if at := slices.IndexFunc(s.feeds, func(f *feed) bool { return f.store == store }); at >= 0 {
		f := s.feeds[at]
		if report.Failed == f.id {
			s.failed[store] = now
		} else if f.rack == rack && (f.frames == 0 || report.Feed == f.id) {
			return f
		}
		s.Drop(store)
	}
	if now.Sub(s.failed[store]) < failurePause {
		return nil
	}
	rival := slices.IndexFunc(s.feeds, func(f *feed) bool { return f.rack == rack })
	if rival < 0 && len(s.feeds) == maxFeeds {
		rival = slices.Index(s.feeds, slices.MinFunc(s.feeds, func(a, b *feed) int { return a.heard.Compare(b.heard) }))
	}
	if rival >= 0 {
		late := s.feeds[rival]
		if late.rivals[store]++; late.rivals[store] < lateCalls || now.Sub(late.heard) < lateAfter {
			return nil
		}
		s.Drop(late.store)
	}
	f := &feed{store: store, rack: rack}
	s.begin(f)
	s.feeds = append(s.feeds, f)
	return f
}

func (s *Sender) begin(f *feed) {
	s.begun++
	*f = feed{
		id: uint64(s.at.Era)<<16 + s.begun, store: f.store, rack: f.rack, heard: f.heard, reached: f.reached,
		snapshot: s.source.Snapshot(), sent: s.at.Seq, limit: slackBytes, rivals: map[int]int{},
	}
}

// nextFrame makes a feed's next frame, or returns nil if the feed is up to date. The frame after a snapshot's last is
// made in a later call, by which time every change that the snapshot saw is in the log.
func (s *Sender) nextFrame(f *feed) (frame []byte) {
	var changes []byte
	var at mirrorwire.Position
	catchingUp := f.after.Era != 0 && !f.whole
	switch {
	case catchingUp && !s.source.Recent.leadsOn(f.after): // the store has been too slow, and gets a snapshot after all
		s.begin(f)
		return s.nextFrame(f)
	case catchingUp && !s.source.Recent.endsAt(s.at): // the era's first commit has yet to be made
		return nil
	case catchingUp:
		changes, at = s.source.Recent.changesSince(f.after), s.at
		f.snapshot, f.sent, f.whole, f.limit = nil, s.at.Seq, true, f.limit+growth*s.source.Bytes
	case f.snapshot != nil:
		if !f.snapshot(func(key string, value []byte) { changes = appendChange(changes, key, value) }) {
			f.snapshot = nil
		}
		f.limit += growth * len(changes)
	case f.whole && f.sent == s.at.Seq:
		return nil
	default:
		for ; f.sent < s.at.Seq && len(changes) < frameBytes; f.sent++ {
			changes = append(changes, s.log[len(s.log)-int(s.at.Seq-f.sent)]...)
		}
		if f.whole = f.whole || f.sent == s.at.Seq; f.whole {
			at = s.at
			at.Seq = f.sent
		}
	}
	frame = newFrame(at, changes)
	f.bytes += padded(len(frame))
	return frame
}
