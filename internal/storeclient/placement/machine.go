// Package placement decides where a builder's parcels go and when they count as
// confirmed. It is a pure state machine: events and the time go in, actions come
// out, and equal seeds and inputs give equal actions.
//
// Parcels go to the current pair: one segment, written to two stores in
// different racks over one leg each. A pair is replaced only by one whose stores
// have both just created the new file. So a planned move never lands on a dead
// store, and when every disk is busy or every store is paused there is nowhere
// to move to, and nothing is written twice.
package placement

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// linger is how long a silent pair that nothing waits for is kept, since if it
	// catches up its two copies get the same ID and need no repair.
	linger = time.Second
	// maxPairs bounds the old pairs whose late acknowledgements still count.
	maxPairs = 6
)

// SegmentBytes ends a segment early, which bounds the work of salvaging it. It grows
// with sealAfter, or a large farm would flood the ledger with small segments.
func SegmentBytes(sealAfter time.Duration) int64 {
	return min(max(int64(sealAfter/time.Second), 1), 8) * 128 << 20
}

// Store is a place to write to.
type Store struct{ Index, Rack int }

// Room is what a store last said of its buffer.
type Room struct {
	Fill  float64
	Bytes int64 // of events that it would take
}

// Leg names one connection. It is never reused.
type Leg uint64

// Verb is what an Action asks for.
type Verb uint8

const (
	// Open connects Leg to Store for segment Name, if it has room for Need bytes.
	// Report each reply with Acked, and the connection's end with Sealed or Broke.
	Open Verb = iota
	// Send queues Parcel on Leg.
	Send
	// Close drops Leg, which seals its copy. Later events on it are ignored.
	Close
	// Confirm says that Parcel is synced on two racks. It is not named again.
	Confirm
	// Ask asks Store for its room. Report its answer, if one comes, with Surveyed.
	Ask
)

// Action is an order to the shell, to be carried out in sequence.
type Action struct {
	Verb   Verb
	Leg    Leg
	Parcel uint64
	Store  int
	Name   uint64
	Need   int64
}

type parcel struct {
	bytes     int64
	parks     bool  // it holds events, so it needs room
	home      *pair // the pair expected to confirm it, if any
	sent      bool
	confirmed bool
	sentAt    time.Duration // to its latest home
	outlasted int           // how many pairs have reached the end of their life without confirming it
}

type leg struct {
	id    Leg
	store Store
	ready bool
	acked int64
	room  Room
	since time.Duration // its last progress, or when it was last given work while idle
	// lastResort means that the store was drained already when the leg was opened.
	lastResort bool
	// sealed means that the store has ended its copy, and has acknowledged all that the pair still waits for.
	sealed bool
}

type sending struct {
	parcel uint64
	end    int64 // in the pair's stream
}

type pair struct {
	name    uint64
	legs    []*leg // two, except while opening
	sent    int64
	began   time.Duration // when it got its first parcel
	waiting []sending     // not yet acknowledged on both legs
	homes   int           // unconfirmed parcels whose home it is
	// The pair's pace was last reviewed at reviewedAt, or it began then. Both legs had synced reviewed bytes.
	reviewedAt time.Duration
	reviewed   int64
}

// synced is how many bytes both legs have acknowledged.
func (l *pair) synced() int64 { return min(l.legs[0].acked, l.legs[1].acked) }

// owes reports whether a leg has work.
func (l *pair) owes(g *leg) bool { return g.acked < l.sent && !g.sealed }

// silence is the longest that a leg has had work and made no progress.
func (l *pair) silence(now time.Duration) (longest time.Duration) {
	for _, g := range l.legs {
		if l.owes(g) {
			longest = max(longest, now-g.since)
		}
	}
	return longest
}

// room is the bytes of events that both stores would take after those in flight.
func (l *pair) room() int64 {
	a, b := l.legs[0], l.legs[1]
	return min(a.room.Bytes+a.acked, b.room.Bytes+b.acked) - l.sent
}

// Machine is one writer's state. Times are from any fixed moment, and never fall.
type Machine struct {
	sealAfter time.Duration
	random    *rand.Rand
	stores    stores
	survey    survey
	patience  patience
	actions   []Action
	lastLeg   Leg

	parcels  []parcel // from the oldest unconfirmed one
	first    uint64   // its number
	unplaced int
	held     int64 // the size of the oldest parcel that the current pair has no room for
	// needsEmpty means that a parcel waits for a pair in which it would be the first.
	needsEmpty bool
	// usual is how long the stores took over the last parcel with events.
	usual time.Duration

	wasHeld            bool // held was above 0 at the last Tick
	heldSince, heldFor time.Duration

	pairs   []*pair // oldest first
	current *pair   // the last of pairs, or nil
	next    *opening
	// Before openAt, the search for a new pair begins only for a parcel.
	openAt time.Duration
	inUse  [2]*leg // of the last pair that was current

	// WallOffset turns the machine's times into times since 1970, on which all writers roughly agree.
	WallOffset time.Duration
	// RewrittenBytes counts what was sent to a second or later pair.
	RewrittenBytes int64
}

// New makes a machine that starts a new segment sealAfter each one's first parcel.
func New(sealAfter time.Duration, seed [32]byte) *Machine {
	return &Machine{sealAfter: sealAfter, random: rand.New(rand.NewChaCha8(seed))}
}

// Take returns the actions that are due. They are valid until the next call of any method.
func (m *Machine) Take() []Action {
	actions := m.actions
	m.actions = m.actions[:0]
	return actions
}

// SetStores replaces the stores that take writes. drained has the indexes of those that are about to be stopped. They
// are neither surveyed nor planned with, and get parcels only if the others fail or are full.
func (m *Machine) SetStores(now time.Duration, list []Store, drained ...int) {
	m.stores.set(list, drained)
	m.surveyNewGroup(now)
	m.Tick(now)
}

// Add takes a parcel and returns its number. Numbers count up from 0.
func (m *Machine) Add(now time.Duration, bytes int64, parks bool) uint64 {
	m.parcels = append(m.parcels, parcel{bytes: bytes, parks: parks})
	m.unplaced++
	number := m.first + uint64(len(m.parcels)) - 1
	m.Tick(now)
	return number
}

// Acked reports that a leg's store has synced that many of the bytes sent on it.
// The first call, with 0, says that its file exists.
func (m *Machine) Acked(now time.Duration, id Leg, synced int64, room Room) {
	l, g := m.find(id)
	if g == nil {
		return
	}
	if synced < g.acked || synced > l.sent {
		m.Broke(now, id)
		return
	}
	g.ready, g.room = true, room
	m.stores.heard(now, g.store, room)
	if synced > g.acked {
		m.patience.observe(now, now-g.since)
		g.acked, g.since = synced, now
		m.confirm(now, l)
	}
	m.Tick(now)
}

// Broke reports that a leg was refused, or has ended.
func (m *Machine) Broke(now time.Duration, id Leg) {
	l, g := m.find(id)
	if g == nil {
		return
	}
	m.stores.avoid(now, g.store)
	if m.next != nil && l == &m.next.pair {
		m.dropLegs(l, func(other *leg) bool { return other == g })
	} else {
		m.abandon(now, l)
		m.putOffOpening(now)
	}
	m.Tick(now)
}

func (m *Machine) find(id Leg) (*pair, *leg) {
	pairs := m.pairs
	if m.next != nil {
		pairs = append(pairs, &m.next.pair)
	}
	for _, l := range pairs {
		for _, g := range l.legs {
			if g.id == id {
				return l, g
			}
		}
	}
	return nil, nil
}

// unconfirmed returns a parcel, or nil if it has been confirmed.
func (m *Machine) unconfirmed(number uint64) *parcel {
	if number < m.first || m.parcels[number-m.first].confirmed {
		return nil
	}
	return &m.parcels[number-m.first]
}

// confirm settles the parcels that both legs of l have synced, even if they have
// since been sent elsewhere.
func (m *Machine) confirm(now time.Duration, l *pair) {
	synced, n := l.synced(), 0
	for ; n < len(l.waiting) && l.waiting[n].end <= synced; n++ {
		if p := m.unconfirmed(l.waiting[n].parcel); p != nil {
			if p.parks && p.home == l {
				m.usual = now - p.sentAt
			}
			m.evict(p)
			m.unplaced--
			p.confirmed = true
			m.patience.rewrites = 0
			m.actions = append(m.actions, Action{Verb: Confirm, Parcel: l.waiting[n].parcel})
		}
	}
	l.waiting = slices.Delete(l.waiting, 0, n)
	for n = 0; n < len(m.parcels) && m.parcels[n].confirmed; n++ {
	}
	m.parcels, m.first = slices.Delete(m.parcels, 0, n), m.first+uint64(n)
}

func (m *Machine) evict(p *parcel) {
	if p.home != nil {
		p.home.homes--
		p.home = nil
		m.unplaced++
	}
}

// evictAll stops relying on l for the parcels that it was sent.
func (m *Machine) evictAll(l *pair) {
	for _, s := range l.waiting {
		if p := m.unconfirmed(s.parcel); p != nil && p.home == l {
			m.evict(p)
		}
	}
}

func (m *Machine) dropLegs(l *pair, drop func(*leg) bool) {
	l.legs = slices.DeleteFunc(l.legs, func(g *leg) bool {
		if !drop(g) {
			return false
		}
		m.actions = append(m.actions, Action{Verb: Close, Leg: g.id})
		return true
	})
}

func every(*leg) bool { return true }

func (m *Machine) end(l *pair) {
	m.evictAll(l)
	m.dropLegs(l, every)
	m.pairs = slices.DeleteFunc(m.pairs, func(other *pair) bool { return other == l })
	if m.current == l {
		m.current = nil
	}
}
