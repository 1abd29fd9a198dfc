package boundary

import (
	"sync/atomic"
	"unsafe"
)

// These are the sizes of an Exchange's parts. Memory that is never touched costs nothing.
const (
	MaxEvents   = 1 << 10
	MaxHints    = 1 << 6
	MaxRequests = 1 << 18
	MaxNeeds    = 1 << 22
	MaxValues   = 1 << 29
	// MaxTableValues bounds one table. A larger one counts as Exhausted, and has no rows.
	MaxTableValues = 1 << 24
)

// Exchange is the memory that Kestrel shares with one worker. It holds one batch of events. Each round appends requests
// to those of the batch's earlier rounds, whose tables stay in place for later algorithms to read.
//
// A faulty algorithm can write anywhere in it, so Kestrel checks every place and length that it reads back.
type Exchange struct {
	// The worker writes these while it works, for the watchdog.
	Progress   atomic.Uint64 // rises whenever the worker is not stuck in an algorithm
	Running    atomic.Uint32 // one more than the index of the first request of the current call, or 0
	SettingUp  atomic.Uint32 // not 0 while an instance is being set up afresh
	ValuesUsed uint64
	_          [40]byte

	// Kestrel writes these during a round. Stop ends the round after the current call. Overwritten means that the events'
	// memory may have been reused, so the instance that is reading it must be set up afresh.
	Stop, Overwritten atomic.Uint32

	// Kestrel writes these before a round, which is to do Requests[First:End].
	First, End uint32
	Fill       uint32
	// UseExhausted is not 0 if algorithms run even though a table that they need is Exhausted.
	UseExhausted uint32
	// Hints[:HintCount] are ranges of boards that are worth prefetching in each event.
	HintCount uint32
	_         [36]byte
	Hints     [MaxHints]BoardRange

	Events   [MaxEvents]Event
	Requests [MaxRequests]Request
	Needs    [MaxNeeds]uint32 // indexes of earlier requests
	Values   [MaxValues]float64
}

// ExchangeBytes is the size of an Exchange.
const ExchangeBytes = int(unsafe.Sizeof(Exchange{}))

// ExchangeIn views memory as an Exchange. Under tight resource limits, the memory may lack the end of Values.
func ExchangeIn(memory []byte) *Exchange { return (*Exchange)(unsafe.Pointer(&memory[0])) }

// ValuesIn is how many Values lie in that many bytes of an Exchange.
func ValuesIn(bytes int) uint64 { return uint64(bytes-int(unsafe.Offsetof(Exchange{}.Values))) / 8 }

// BoardRange is the boards from First to Last.
type BoardRange struct{ First, Last uint32 }

// Event is one event of the batch. OffsetsAt is the place in the arena of its offsets, as package event defines them.
type Event struct{ ID, OffsetsAt uint64 }

// Spend stands in for the instance of a request that only keeps the processor busy for Nanoseconds. Rehearsals use it to
// imitate costly algorithms.
const Spend = ^uint32(0)

// Request asks for one instance's table on one event.
type Request struct {
	Event, Instance uint32
	// Together is how many requests, from this one on, make up one call of the algorithm.
	Together uint32
	// NeedsAt is the place in Needs of the requests whose tables the instance needs.
	NeedsAt uint32

	// The worker writes the rest. The table is Length values from Values[ValuesAt]. If the status is Failed, Length bytes of
	// text are there instead. If it is NeedsBoard, the values may name the boards that were asked for.
	Status      Status
	Length      uint32
	ValuesAt    uint64
	Work        uint64
	Nanoseconds uint64
}

// Text views the given number of bytes of Values, from Values[at].
func (x *Exchange) Text(at uint64, length uint32) []byte {
	words := x.Values[at:][:length/8+1]
	return unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), length)
}
