package ledger

import (
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func namesOf(stores []*store) (names []string) {
	for _, st := range stores {
		names = append(names, st.Node.Name())
	}
	return names
}

// SilentAfter is how long a store may go unheard before its copies are made
// again elsewhere. Silence alone never writes data off.
const SilentAfter = model.SilentAfter

type store struct {
	*member
	held       map[*seg]struct{}
	filed      holding // its archives in volumes, which are not in held
	paged      int     // its copies of paged segments, which are not in held either
	heard      time.Time
	heardStale bool // it has called a stale ledger, which begins no session
	live       bool
	room       model.Room
	// faulty means that the disk is returning errors (faultydisks.go).
	faulty   bool
	faultyAt time.Time
	// excused means that the store is drained, and is expected back with its data if it falls silent (drain.go).
	excused bool
	// silentAt is when this leader noticed the store's silence, or zero while it is live.
	silentAt time.Time
	// writtenAt is when a farm node last said that the store takes its parcels, although it is silent.
	writtenAt time.Time
	// refusal is set if the last call from its address was refused. It then counts as silent, and gets no writes.
	refusal *refusal
	// restarted is the serial at which this leader noticed that the store has a new process, or 0.
	restarted uint64
	// firstBoot is the process on whose call this leader first told builders of the store, or 0.
	firstBoot uint64
	session
}

// session is the state of the ledger's exchange with one process of a store. It is reset when the store restarts.
type session struct {
	begun bool
	seq   uint64
	// fresh means that the store has replied to an order of this leader. Until then a report may be an old one that was
	// delayed, so it is not believed.
	fresh bool

	// unproven means that the store has restarted, and its inventory has yet to show whether its disk has lost files.
	unproven bool

	inventory         uint64 // serial of the newest inventory asked for
	nextPage          int
	unrecorded        []segment.ID // the archives in its pages so far that have no record, and may be filed
	unrecordedBuffers int          // the buffer segments in them that have no record, and may be paged
	inventoried       bool
	began             uint64 // serial of the session's start
	refusing          uint64 // serial at which it was first heard to refuse writes

	round, offered uint64    // serials of the round last asked for, and of the one last finished
	asked          time.Time // when the round was asked for
	unsealable     bool      // its disk refuses writes, so that it cannot finish that round

	damaged  map[segment.ID]bool        // damaged segments with no record that the store has already reported
	unknown  map[segment.ID]bool        // segments whose contents the store has yet to describe
	toDelete map[segment.ID]deleteOrder // not yet confirmed
	deletes  []segment.ID               // the keys of toDelete in order, and some that have left it
	// toSetAside is those of toDelete whose files are only to be renamed.
	toSetAside map[segment.ID]bool
	copying    []*seg
	// keptCopies is the orders to copy kept segments (keptmove.go), and to verify those of releases (putchecks.go).
	keptCopies []model.CopyOrder

	inNoPage   map[segment.ID]bool // segments that it is to offer again, now that the pages have been searched for them
	endedPages []uint64            // pages whose lists it has yet to be told to forget

	doomedBytes int64 // of the buffer segments in toDelete
}

type deleteOrder struct {
	after uint64    // the commit that must be safe first
	made  time.Time // when the store had last been heard
}

// newStore counts a store as live at first, so that a new leader repairs nothing
// before the stores have had time to find it.
func newStore(m *member, now time.Time) *store {
	return &store{member: m, held: map[*seg]struct{}{}, heard: now, live: m.Standing != model.Absent}
}

// takesWrites reports whether the store is live and present, so that new copies may be put on it.
func (st *store) takesWrites() bool { return st.live && st.Standing == model.Present }

// writable reports whether builders can write to the store now.
func (st *store) writable() bool {
	return st.takesWrites() && !st.room.DiskFull && !st.mayBringLostRuns()
}

// mayBringLostRuns reports whether the store has yet to offer segments that may belong to runs which a recovery has lost.
// It takes no writes until then, so that a segment of a new run with the same number cannot be mistaken for one of those.
func (st *store) mayBringLostRuns() bool { return st.LostFrom > 0 }

func (st *store) segments() int { return len(st.held) + st.filed.Count + st.paged }

func (st *store) isToDelete(id segment.ID) bool {
	_, ordered := st.toDelete[id]
	return ordered
}

func (st *store) orderDelete(id segment.ID, after uint64) {
	if st.begun && !st.isToDelete(id) { // before a session has begun, the inventory will list the segment again
		st.toDelete[id] = deleteOrder{after, st.heard}
		st.deletes = append(st.deletes, id)
		if id.Kind == segment.Buffer {
			st.doomedBytes += id.Bytes
		}
	}
}

func (st *store) confirmDelete(id segment.ID) {
	if st.isToDelete(id) && id.Kind == segment.Buffer {
		st.doomedBytes -= id.Bytes
	}
	delete(st.toDelete, id)
	delete(st.toSetAside, id)
}

// freeBytes is the room in the store's buffer once it has made the deletions that it owes.
func (st *store) freeBytes() int64 { return st.room.BufferBytes - st.room.UsedBytes + st.doomedBytes }

// nextDeletes returns the oldest deletions that are still owed, and are safe to make.
func (st *store) nextDeletes(safe uint64) []segment.ID {
	for len(st.deletes) > 0 && !st.isToDelete(st.deletes[0]) {
		st.deletes = st.deletes[1:]
	}
	var next []segment.ID
	for _, id := range st.deletes {
		if len(next) == nodeapi.MaxOffers {
			break
		}
		if order, ordered := st.toDelete[id]; ordered && order.after <= safe {
			next = append(next, id)
		}
	}
	return next
}

// askAbout asks the store to describe a segment of which the ledger has no record.
func (st *store) askAbout(id segment.ID) {
	if st.begun {
		st.unknown[id] = true
	}
}
