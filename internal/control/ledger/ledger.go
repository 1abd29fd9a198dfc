// Package ledger decides which attempt at an event counts, and tracks it from the
// buffer to the archive: claims, leases, block completion, repair and garbage.
//
// A Ledger is a pure state machine. It does no I/O, reads no clock, and gives the same
// results for the same calls. Its owner must keep two rules. Nothing that a call returns
// may leave the process until the Changes that follow the call are durable, in a commit
// that fails if another leader has begun. And what users are told goes through Answer.
//
// What is not stored is safe to forget. A new leader has no leases and no
// offers, and asks every store for an inventory.
package ledger

import (
	"cmp"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// TickPeriod is how often the owner should call Tick.
const TickPeriod = 100 * time.Millisecond

// termShift puts the leader's term above the count in a serial number.
const termShift = 40

// Config is what a ledger needs besides its stored state.
type Config struct {
	Nodes []site.Node // from the site file
	// NewID names the ledger if nothing is stored yet. Draw it at random.
	NewID string
	// VolumeBlocks is how many blocks are filed together; 0 for the default.
	VolumeBlocks int
}

// Ledger is one leader's state. It is not safe for concurrent use. Values that
// it returns are never changed afterwards, and values passed to it must not be.
type Ledger struct {
	config Config
	now    time.Time
	serial uint64
	head   head
	dirty  map[string]any // by key: the record to store, or nil to delete
	// claiming is the runs whose claimed IDs have grown since the last Changes.
	claiming map[*run]struct{}

	members map[string]*member
	stores  []*store // by index
	orders  *api.Orders
	menus   []api.Menu
	history []api.Change
	runs    []*run // run n is runs[n-1]

	segments        map[segment.ID]*seg // accepted and offered
	offers          map[*seg]struct{}   // those not accepted yet
	gone            map[*seg]struct{}
	lastProvisional uint64 // serial of the newest offer with a provisional part
	asked           uint64 // serial after which every store is to offer all that it holds
	unjudged        int

	mirror    mirroring
	recovery  *recovery // nil unless one has been asked for
	filing    filing
	deletions deletions
	sweep     sweep

	replacements []*replacement // of archives that are being freed

	tasks   tasks
	repairs repairs
}

// head is the record of what belongs to no run, node or segment.
type head struct {
	ID            string `json:"id"`
	Term          uint64 `json:"term"` // how many leaders there have been
	OrdersVersion uint64 `json:"orders_version"`
	OrdersSum     uint64 `json:"orders_sum"`
	Menu          string `json:"menu"`
	Held          bool   `json:"held"`
	Scrub         uint64 `json:"scrub"`
	risk
	Masked  parcel.Set  `json:"masked,omitempty"`
	Moved   []site.Node `json:"moved,omitempty"`   // readouts on spare machines
	Revoked []string    `json:"revoked,omitempty"` // users
}

// Open begins a new leader's term from the records that earlier Changes left.
// Those of an earlier version must have been through Upgrade.
func Open(config Config, stored map[string][]byte, now time.Time) (*Ledger, error) {
	l := &Ledger{
		config:   config,
		now:      now,
		head:     head{ID: config.NewID},
		dirty:    map[string]any{},
		claiming: map[*run]struct{}{},
		members:  map[string]*member{},
		segments: make(map[segment.ID]*seg, len(stored)),
		offers:   map[*seg]struct{}{},
		gone:     map[*seg]struct{}{},
		tasks:    newTasks(),
		repairs:  newRepairs(),

		mirror:    mirroring{records: map[string][]byte{}, reports: map[int]storeWord{}, moved: now},
		filing:    filing{volumeBlocks: cmp.Or(config.VolumeBlocks, defaultVolumeBlocks)},
		deletions: deletions{entries: map[string]*deletionEntry{}, kept: map[segment.ID]bool{}},
	}
	for _, n := range config.Nodes {
		l.addMember(memberRecord{Node: n, Standing: api.Present}).listed = true
	}
	if err := l.load(stored); err != nil {
		return nil, err
	}
	l.head.Term++
	l.serial = l.head.Term << termShift
	l.saveHead()
	l.reviseOrders()
	l.beginSweep()
	return l, nil
}

// Tick does all that depends on time.
func (l *Ledger) Tick(now time.Time) {
	l.now = now
	l.noticeSilence()
	if l.checkCurrent(); !l.mirror.current() {
		return
	}
	l.mirror.tick(now)
	l.settleProvisional()
	l.revive()
	l.settleRuns()
	l.expireLeases()
	l.file()
	l.advanceFreeing()
	l.repair()
	l.advanceSweep()
	l.noteAllClear()
	l.noteEmptied()
}

// next returns a number above all that this or any earlier leader has used.
func (l *Ledger) next() uint64 {
	l.serial++
	return l.serial
}
