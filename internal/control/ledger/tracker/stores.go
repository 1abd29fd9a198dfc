package tracker

import (
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func NamesOf(stores []*Store) (names []string) {
	for _, st := range stores {
		names = append(names, st.Node.Name())
	}
	return names
}

// SilentAfter is how long a store may go unheard before its copies are made
// again elsewhere. Silence alone never writes data off.
const SilentAfter = model.SilentAfter

type Store struct {
	*NodeEntry
	Held       map[*Segment]struct{}
	Filed      Holding // its archives in volumes, which are not in held
	Paged      int     // its copies of paged segments, which are not in held either
	Heard      time.Time
	HeardStale bool // it has called a stale ledger, which begins no session
	Live       bool
	Room       model.Room
	// Faulty means that the disk is returning errors (upkeep/faultydisks.go).
	Faulty   bool
	FaultyAt time.Time
	// Excused means that the store is drained, and is expected back with its data if it falls silent (upkeep/drain.go).
	Excused bool
	// SilentAt is when this leader noticed the store's silence, or zero while it is live.
	SilentAt time.Time
	// WrittenAt is when a farm node last said that the store takes its parcels, although it is silent.
	WrittenAt time.Time
	// Refusal is set if the last call from its address was refused. It then counts as silent, and gets no writes.
	Refusal *Refusal
	// Restarted is the serial at which this leader noticed that the store has a new process, or 0.
	Restarted uint64
	// FirstBoot is the process on whose call this leader first told builders of the store, or 0.
	FirstBoot uint64
	Session
}

// Session is the state of the ledger's exchange with one process of a store. It is reset when the store restarts.
type Session struct {
	Begun bool
	Seq   uint64
	// Fresh means that the store has replied to an order of this leader. Until then a report may be an old one that was
	// delayed, so it is not believed.
	Fresh bool

	// Unproven means that the store has restarted, and its inventory has yet to show whether its disk has lost files.
	Unproven bool

	Inventory         uint64 // serial of the newest inventory asked for
	NextPage          int
	Unrecorded        []segment.ID // the archives in its pages so far that have no record, and may be filed
	UnrecordedBuffers int          // the buffer segments in them that have no record, and may be paged
	Inventoried       bool
	Began             uint64 // serial of the session's start
	Refusing          uint64 // serial at which it was first heard to refuse writes

	Round, Offered uint64    // serials of the round last asked for, and of the one last finished
	Asked          time.Time // when the round was asked for
	Unsealable     bool      // its disk refuses writes, so that it cannot finish that round

	Damaged  map[segment.ID]bool        // damaged segments with no record that the store has already reported
	Unknown  map[segment.ID]bool        // segments whose contents the store has yet to describe
	ToDelete map[segment.ID]DeleteOrder // not yet confirmed
	deletes  []segment.ID               // the keys of ToDelete in order, and some that have left it
	// ToSetAside is those of ToDelete whose files are only to be renamed.
	ToSetAside map[segment.ID]bool
	Copying    []*Segment
	// KeptCopies is the orders to copy kept segments (custody/keptmove.go), and to verify those of releases (catalog/putchecks.go).
	KeptCopies []model.CopyOrder

	InNoPage   map[segment.ID]bool // segments that it is to offer again, now that the pages have been searched for them
	EndedPages []uint64            // pages whose lists it has yet to be told to forget

	doomedBytes int64 // of the buffer segments in ToDelete
}

type DeleteOrder struct {
	After uint64    // the commit that must be safe first
	Made  time.Time // when the store had last been heard
}

// NewStore counts a store as live at first, so that a new leader repairs nothing
// before the stores have had time to find it.
func NewStore(m *NodeEntry, now time.Time) *Store {
	return &Store{NodeEntry: m, Held: map[*Segment]struct{}{}, Heard: now, Live: m.Standing != model.Absent}
}

// TakesWrites reports whether the store is live and present, so that new copies may be put on it.
func (st *Store) TakesWrites() bool { return st.Live && st.Standing == model.Present }

// Writable reports whether builders can write to the store now.
func (st *Store) Writable() bool {
	return st.TakesWrites() && !st.Room.DiskFull && !st.MayBringLostRuns()
}

// MayBringLostRuns reports whether the store has yet to offer segments that may belong to runs which a recovery has lost.
// It takes no writes until then, so that a segment of a new run with the same number cannot be mistaken for one of those.
func (st *Store) MayBringLostRuns() bool { return st.LostFrom > 0 }

func (st *Store) Segments() int { return len(st.Held) + st.Filed.Count + st.Paged }

func (st *Store) IsToDelete(id segment.ID) bool {
	_, ordered := st.ToDelete[id]
	return ordered
}

func (st *Store) OrderDelete(id segment.ID, after uint64) {
	if st.Begun && !st.IsToDelete(id) { // before a session has begun, the inventory will list the segment again
		st.ToDelete[id] = DeleteOrder{after, st.Heard}
		st.deletes = append(st.deletes, id)
		if id.Kind == segment.Buffer {
			st.doomedBytes += id.Bytes
		}
	}
}

func (st *Store) ConfirmDelete(id segment.ID) {
	if st.IsToDelete(id) && id.Kind == segment.Buffer {
		st.doomedBytes -= id.Bytes
	}
	delete(st.ToDelete, id)
	delete(st.ToSetAside, id)
}

// freeBytes is the room in the store's buffer once it has made the deletions that it owes.
func (st *Store) freeBytes() int64 { return st.Room.BufferBytes - st.Room.UsedBytes + st.doomedBytes }

// NextDeletes returns the oldest deletions that are still owed, and are safe to make.
func (st *Store) NextDeletes(safe uint64) []segment.ID {
	for len(st.deletes) > 0 && !st.IsToDelete(st.deletes[0]) {
		st.deletes = st.deletes[1:]
	}
	var next []segment.ID
	for _, id := range st.deletes {
		if len(next) == nodeapi.MaxOffers {
			break
		}
		if order, ordered := st.ToDelete[id]; ordered && order.After <= safe {
			next = append(next, id)
		}
	}
	return next
}

// AskAbout asks the store to describe a segment of which the ledger has no record.
func (st *Store) AskAbout(id segment.ID) {
	if st.Begun {
		st.Unknown[id] = true
	}
}

// OutOfOrderFor returns for how long this leader has known a store to be silent or faulty, or 0 if it works.
func (st *Store) OutOfOrderFor(now time.Time) time.Duration {
	switch {
	case st.Faulty:
		return now.Sub(st.FaultyAt)
	case !st.Live && !st.SilentAt.IsZero():
		return now.Sub(st.SilentAt)
	}
	return 0
}

// Returning reports whether a store that was written off, or that a recovery went on without, has yet to offer all the
// segments that it came back with.
func (st *Store) Returning() bool { return st.Returned > 0 || st.LostFrom > 0 }

// Away reports whether a store is silent for maintenance, so that repair leaves its copies alone.
func (st *Store) Away() bool { return st.Excused && !st.Live }

// KeepsCopies reports whether the store's copies count towards the two that each segment needs.
func (st *Store) KeepsCopies() bool { return st.TakesWrites() && !st.Faulty }

func (st *Store) IsElder(fill ids.Fill) bool {
	return st.TakesWrites() && st.Inventoried && !st.Room.DiskFull && !st.Room.Failing && st.Changed < fill
}

// HasHadDisk reports whether a disk has ever been accepted as this store. The first two versions recorded no Boot.
func (st *Store) HasHadDisk() bool { return st.Boot != 0 || st.Segments() > 0 }

const (
	// IndexCopies is the number of stores that get each index. On a site with no more stores than this, an index outlives
	// any loss of stores that one of its segments outlives.
	IndexCopies = 12
	// rewriteCost is about how long it takes to bring one record back from an index and to file it again, with the
	// leader's other work going on. longestRewriteWait is long enough for a machine to restart.
	rewriteCost, longestRewriteWait = 2 * time.Millisecond, 5 * time.Minute
)

// TakesIndex reports whether a store can be given a copy of an index now.
func (st *Store) TakesIndex() bool { return st.KeepsCopies() && st.Inventoried && !st.Room.DiskFull }

// MayBeBackSoon reports whether a store has been silent so briefly that the indexes which list its copies are left alone.
//
// One store has copies in nearly every index, so replacing them means writing all the indexes again. Most silences are
// restarts, after which that work would have been in vain. So it waits for about as long as it would take, given the
// number of records in the indexes. The all-clear is withdrawn at once all the same.
func (st *Store) MayBeBackSoon(now time.Time, records int) bool {
	return !st.Live && st.Standing == model.Present && now.Before(st.AwaitedUntil(records))
}

// AwaitedUntil is when that wait ends for a silent store. For one that is away for maintenance it has no end of its own,
// since the end of the drain has the store's copies reviewed.
func (st *Store) AwaitedUntil(records int) time.Time {
	if st.Away() {
		return st.Heard.Add(math.MaxInt64)
	}
	return st.SilentAt.Add(RewriteWait(records))
}

func RewriteWait(records int) time.Duration {
	return min(time.Duration(records)*rewriteCost, longestRewriteWait)
}

// EndKeptCopy forgets the order to copy a kept segment, and reports whether there was one.
func (st *Store) EndKeptCopy(id segment.ID) bool {
	before := len(st.KeptCopies)
	st.KeptCopies = slices.DeleteFunc(st.KeptCopies, func(o model.CopyOrder) bool { return o.Segment == id })
	return len(st.KeptCopies) < before
}

func (st *Store) OfferAgainUnpaged(id segment.ID) {
	if st.InNoPage == nil {
		st.InNoPage = map[segment.ID]bool{}
	}
	st.InNoPage[id] = true
	st.AskAbout(id)
}

func (st *Store) StaysWritable() bool { return st.Writable() && !st.Drain.InForce() }

// AskToVerify has a store read its copy of a segment, unless it is busy. It then offers the copy, or reports the damage.
func (st *Store) AskToVerify(id segment.ID) {
	asked := slices.ContainsFunc(st.KeptCopies, func(o model.CopyOrder) bool { return o.Segment == id })
	if st.Begun && !asked && len(st.KeptCopies) < CopiesPerStore {
		st.KeptCopies = append(st.KeptCopies, model.CopyOrder{Segment: id})
	}
}

const (
	// LoneGrace is how long repair waits for the second copy of a new segment to be offered, before it makes one.
	LoneGrace = time.Second
	// RepairPause is the wait after a repair that failed or has nowhere to go.
	RepairPause = 500 * time.Millisecond
	// CopiesPerStore bounds the copies that one store is told to make at a time.
	CopiesPerStore = 32
	// RepairsPerTick bounds the work, and so the changes, of one tick.
	RepairsPerTick = 1024
	// BusyPerTick is how many segments may find all their targets busy in one tick.
	BusyPerTick = 64
)

// StalledAfter is how long a store may take over a round before the operator is told.
// One whose disk is full or failing cannot seal, and so cannot offer, its open segments.
const StalledAfter = 30 * time.Second

// Offers reports whether a store can be expected to seal and offer what it holds.
func (st *Store) Offers() bool { return st.Live && !st.Unsealable }

// Answers reports whether a store is live, and is not overdue with its round.
func (st *Store) Answers(now time.Time) bool {
	return st.Offers() && (st.Offered == st.Round || now.Sub(st.Asked) < StalledAfter)
}

func (st *Store) LeftOut() bool { return st.LeftOutFrom != 0 }

// OnListOf reports whether builders may have been told to write a fill's results to the store.
func (st *Store) OnListOf(fill ids.Fill) bool { return !st.LeftOut() || fill < st.LeftOutFrom }

// LastListed is the last fill, up to the newest, whose list has the store.
func (st *Store) LastListed(newest ids.Fill) ids.Fill {
	if st.LeftOut() {
		return min(newest, st.LeftOutFrom-1)
	}
	return newest
}

// Withdrawn stands for a commit that is never safe, so that an order which waits for it is not given again.
const Withdrawn = math.MaxUint64

// EndWithdrawn forgets the withdrawn orders, and asks the store about their files. It must be called between a report
// and its reply. The store's next report is then built after every reply that had those orders, so a file that it offers
// is not about to be deleted.
func (st *Store) EndWithdrawn() {
	before := len(st.ToDelete)
	for id, order := range st.ToDelete {
		if order.After == Withdrawn {
			st.ConfirmDelete(id)
			st.AskAbout(id)
		}
	}
	if len(st.ToDelete) < before {
		st.deletes = slices.DeleteFunc(st.deletes, func(id segment.ID) bool { return !st.IsToDelete(id) })
	}
}
