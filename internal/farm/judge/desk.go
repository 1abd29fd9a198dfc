package judge

import (
	"sync/atomic"
	"time"
	"unsafe"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// desk is the memory that a pool and its children all write. It holds no
// pointers, and needs no version, since they all run the same executable.
//
//	| settings | a progress word for each seat | dockets |
//
// The pipes carry only a docket's number to a child, and one byte back.
type desk struct {
	*settings
	progress []progressWord
	dockets  []docket
}

type settings struct {
	seats, dockets int
	boards         int
	idle, quiet    bool
	cost           [2]time.Duration
	_              [64]byte
}

// progressWord changes whenever its child is not stuck in an algorithm.
type progressWord struct {
	atomic.Uint64
	_ [120]byte // a cache line of its own
}

const docketEntries = 4096

// docket is one batch. It is not reused while any child works on it, so a
// child that is late with an abandoned batch writes where nobody reads.
type docket struct {
	abandoned atomic.Bool
	next      atomic.Uint32 // a hint: every entry below it is claimed
	count     uint32
	run       uint32
	level     int
	full      bool
	offsetsAt int
	median    [2]uint64 // of the work in each stage; 0 while unknown
	version   [32]byte
	textBytes int
	text      [menu.MaxTextBytes]byte
	entries   [docketEntries]entry
}

// The states of an entry. Between them it holds its child's claimant number.
const (
	unclaimed uint32 = 0
	finished  uint32 = 1<<32 - 1
)

func claimant(seat int) uint32 { return uint32(seat) + 1 }

// entry is one event. A claim is one atomic step that names the child, so
// whenever a child dies, the event it was on is known.
type entry struct {
	state atomic.Uint32
	id    uint64
	result
}

type result struct {
	outcome   flatOutcome
	stages    int // how many ran
	cpu       [2]time.Duration
	work      [2]uint64
	massesMeV [4]int32 // of a saved event's first dimuons; 0 for none
}

// flatOutcome is an outcome with no pointers.
type flatOutcome struct {
	reason                 parcel.Reason
	passed, fired, streams uint64
}

func flatten(o parcel.Outcome) flatOutcome {
	return flatOutcome{o.Reason, o.Passed.Word(), o.Fired.Word(), o.Streams.Word()}
}

func (f flatOutcome) expand() parcel.Outcome {
	return parcel.Outcome{Reason: f.reason, Passed: parcel.SetOfWord(f.passed), Fired: parcel.SetOfWord(f.fired), Streams: parcel.SetOfWord(f.streams)}
}

func deskBytes(s settings) int {
	return int(unsafe.Sizeof(s)) + s.seats*int(unsafe.Sizeof(progressWord{})) + s.dockets*int(unsafe.Sizeof(docket{}))
}

func settingsIn(memory []byte) *settings { return (*settings)(unsafe.Pointer(&memory[0])) }

// deskIn lays a desk over memory that begins with its settings.
func deskIn(memory []byte) desk {
	s := settingsIn(memory)
	at := unsafe.Sizeof(*s)
	progress := unsafe.Slice((*progressWord)(unsafe.Pointer(&memory[at])), s.seats)
	at += uintptr(s.seats) * unsafe.Sizeof(progressWord{})
	return desk{s, progress, unsafe.Slice((*docket)(unsafe.Pointer(&memory[at])), s.dockets)}
}

// post writes a batch into the docket and returns how many events need judging.
func (d *docket) post(b *Batch) (events int) {
	d.abandoned.Store(false)
	d.next.Store(0)
	d.count, d.run, d.level, d.full, d.offsetsAt = uint32(len(b.IDs)), b.Run, b.Level, b.Full, b.OffsetsAt
	var version [len(d.version)]byte
	if copy(version[:], b.Menu.Version); version != d.version {
		d.version, d.textBytes = version, copy(d.text[:], b.Menu.Text)
	}
	for i, id := range b.IDs {
		e := &d.entries[i]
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
func (d *docket) claim(seat int, from uint32) (index uint32, ok bool) {
	for i := max(from, d.next.Load()); i < d.count && !d.abandoned.Load(); i++ {
		if d.entries[i].state.CompareAndSwap(unclaimed, claimant(seat)) {
			d.next.Store(i + 1)
			return i, true
		}
	}
	return 0, false
}

// blame marks as Suspect the event that a dead child was on, if there is one.
func (d *docket) blame(seat int) (id uint64, ok bool) {
	for i := range d.count {
		if e := &d.entries[i]; e.state.Load() == claimant(seat) {
			e.result = result{outcome: flatOutcome{reason: parcel.Suspect}}
			e.state.Store(finished)
			return e.id, true
		}
	}
	return 0, false
}
