package judge

import (
	"sync/atomic"
	"time"
	"unsafe"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// shared is the memory that a pool and its children all write. It holds no
// pointers, and needs no version, since they all run the same executable.
//
//	| settings | the state of each child | slots |
//
// The pipes carry only a slot's number to a child, and one byte back.
type shared struct {
	*settings
	states []childState
	slots  []slot
}

type settings struct {
	children, slots int
	idle, quiet     bool
	_               [64]byte
}

// childState is what a child shows to the watchdog.
type childState struct {
	progress atomic.Uint64 // changes whenever the child is not stuck in an algorithm
	running  atomic.Int64  // the last instance to start on its current entry, or one of those below
	// settingUp means that the running algorithm is in its Spec.New.
	settingUp atomic.Bool
	// checking means that the child is on a fingerprint's events, and not on its entry.
	checking atomic.Bool
	checked  atomic.Int32 // the algorithm whose fingerprint that is
	// passedBefore means that the child has already passed a check of that algorithm.
	passedBefore atomic.Bool
	_            [96]byte // a cache line of its own
}

const (
	noAlgorithm = -1
	readingMenu = -2
)

// A slot takes up to slotEntries events, and fewer if their sets would exceed slotSetBytes.
const (
	slotEntries  = 4096
	slotSetBytes = 512 << 10
)

// task is what a child is to do with each entry of a slot.
type task uint8

const (
	stageOne task = iota
	screen        // stage one on part of an event
	bothStages
	fingerprint // the entry's ID names an instance
	trySetUp    // so does this one's
	examine     // answer the question on the entry's paper
	readMenu    // nothing, once the menu is read
)

// slot holds one batch. It is not reused while any child works on it, so a
// child that is late with an abandoned batch writes where nobody reads.
type slot struct {
	// abandoned tells the children to stop. overwritten means that one was too slow to stop, so the batch's events may
	// have been overwritten under it.
	abandoned, overwritten atomic.Bool

	next      atomic.Uint32 // a hint: every entry below it is claimed
	count     uint32
	task      task
	fill      ids.Fill
	boards    int
	level     int
	early     bool
	alone     bool
	offsetsAt int
	papers    [ChunkEvents]int64
	widths    setWidths

	version    [32]byte
	textBytes  int
	text       [menu.MaxTextBytes]byte
	fatalBytes int
	fatal      [parcel.MaxMember/8 + 1]byte // a set of instances

	uncheckedBytes, placesBytes int
	unchecked                   [parcel.MaxMember/8 + 1]byte // a set of instances
	places                      [mostPlacesBytes]byte
	setUpPanicBytes             int
	setUpPanic                  [512]byte // the answer to trySetUp
	briefCount                  int
	briefs                      [mostBriefs]brief

	plots   plotPoints
	costs   slotCosts
	entries [slotEntries]entry
	sets    [slotSetBytes]byte
}

// These are an entry's first and last states. In between, the state is the claimant number of the child that is judging
// it.
const (
	unclaimed uint32 = 0
	finished  uint32 = 1<<32 - 1
)

func claimant(child int) uint32 { return uint32(child) + 1 }

// entry is one event. A claim is one atomic step that names the child, so
// whenever a child dies, the event it was on is known.
type entry struct {
	state atomic.Uint32
	id    uint64
	result
}

func sharedBytes(s settings) int {
	return int(unsafe.Sizeof(s)) + s.children*int(unsafe.Sizeof(childState{})) + s.slots*int(unsafe.Sizeof(slot{}))
}

func settingsIn(memory []byte) *settings { return (*settings)(unsafe.Pointer(&memory[0])) }

// sharedIn lays its parts over memory that begins with the settings.
func sharedIn(memory []byte) shared {
	s := settingsIn(memory)
	at := unsafe.Sizeof(*s)
	states := unsafe.Slice((*childState)(unsafe.Pointer(&memory[at])), s.children)
	at += uintptr(s.children) * unsafe.Sizeof(childState{})
	return shared{s, states, unsafe.Slice((*slot)(unsafe.Pointer(&memory[at])), s.slots)}
}

// post writes a batch into the slot and returns how many events need judging.
func (s *slot) post(b *Batch) (events int) {
	s.abandoned.Store(false)
	s.overwritten.Store(false)
	s.costs.clear(b.Menu)
	copy(s.papers[:], b.papers)
	s.next.Store(0)
	s.plots.used.Store(0)
	s.count, s.task, s.fill, s.boards, s.offsetsAt = uint32(len(b.IDs)), b.task(), b.Fill, b.Boards, b.OffsetsAt
	s.level, s.early, s.widths, s.fatalBytes = b.Setting.Level, b.Setting.Early, widthsOf(b.Menu), copy(s.fatal[:], b.fatal)
	s.alone, s.uncheckedBytes, s.placesBytes = b.alone, copy(s.unchecked[:], b.unchecked), copy(s.places[:], b.places)
	s.briefCount, s.setUpPanicBytes = copy(s.briefs[:], b.briefs), 0
	var version [len(s.version)]byte
	if copy(version[:], b.Menu.Version); version != s.version {
		s.version, s.textBytes = version, copy(s.text[:], b.Menu.Text)
	}
	for i, id := range b.IDs {
		e := &s.entries[i]
		e.id, e.result = id, result{}
		if b.skips(i) {
			e.state.Store(finished)
			continue
		}
		e.state.Store(unclaimed)
		events++
	}
	return events
}

// claim takes the first free entry at or after from.
func (s *slot) claim(child int, from uint32) (index uint32, ok bool) {
	for i := max(from, s.next.Load()); i < s.count && !s.abandoned.Load(); i++ {
		if s.entries[i].state.CompareAndSwap(unclaimed, claimant(child)) {
			s.next.Store(i + 1)
			return i, true
		}
	}
	return 0, false
}

// finishFor gives a result to the event that a dead child was on, if there is one.
func (s *slot) finishFor(child int, r result) (id uint64, ok bool) {
	for i := range s.count {
		if e := &s.entries[i]; e.state.Load() == claimant(child) {
			e.result = r
			e.state.Store(finished)
			return e.id, true
		}
	}
	return 0, false
}

// setsOf is where entry i's sets are.
func (s *slot) setsOf(i int) []byte { return s.sets[i*s.widths.total():][:s.widths.total()] }

// result is what became of an entry. A rejected event usually has no sets, and then touches no other memory.
type result struct {
	reason  parcel.Reason
	partly  bool
	hasSets bool
	// If the child died on the entry: how, and in which instance of an algorithm.
	death   death
	culprit int32

	stages   int              // how many ran
	cpu      [2]time.Duration // of each
	longest  time.Duration    // of either, before any padding
	sampled  menu.Sampled     // for a fingerprint
	panicked bool             // in either stage; set only after both
	failures shortList[failure]
	points   pointSpan
}

// failure is an algorithm's panic or exhaustion, for the metrics.
type failure struct {
	algorithm uint16
	kind      menu.FailureKind
	stage     uint8 // from 0
}

// shortList keeps the first few items that it is given.
type shortList[T any] struct {
	n     uint8
	items [4]T
}

func (l *shortList[T]) add(item T) {
	if int(l.n) < len(l.items) {
		l.items[l.n] = item
		l.n++
	}
}

func (l *shortList[T]) all() []T { return l.items[:l.n] }
