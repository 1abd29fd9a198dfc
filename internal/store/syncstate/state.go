// Package syncstate is a store's side of nodeapi.StoreSync: what the store has told the ledger, and what the ledger has
// asked of it. Its invariant is that a round is reported as finished only when every parcel that was acknowledged
// before it began has been offered to the ledger, or reported lost.
//
// The package does no I/O and reads no clock. Its caller reports what happens on disk, and does the work that it hands
// out.
package syncstate

import (
	"cmp"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/store/pagelists"
)

type state uint8

const (
	listed      state = iota // found at start; waits for an inventory
	undescribed              // to be offered, once its sheets have been read
	unsettled
	accepted
	damaged
	doomed // to be deleted
	deleted
)

type entry struct {
	state     state
	parts     []model.Part // while unsettled
	described bool         // the ledger has asked for its parts, although it is not a buffer segment
	verified  bool         // this process has written the file, or checked all its bytes
	setAside  bool         // it is doomed, but its file is only to be renamed
	deleting  bool         // it is doomed, and its file is being removed
	ifSpared  state        // what it becomes if it is doomed, and the order is withdrawn
	changed   uint64       // the last request built before its state was set
	sent      uint64       // the last request that carried it in this state
}

// State is safe for concurrent use.
type State struct {
	mu       sync.Mutex
	seq      uint64
	segments map[segment.ID]*entry
	// active holds the segments that are neither listed nor accepted, so that a call costs nothing for the many that
	// are.
	active  map[segment.ID]*entry
	open    map[string]bool
	fences  uint64 // how many rounds have begun with a fence
	retired bool   // the store is retired, and so takes no writes
	news    bool   // there is something to say that no request has carried

	losses, lossesTold uint64 // how many open segments have lost parcels, and how many of those the ledger knows of

	inventory inventory
	round     round
	copies    copies
	pages     pagelists.Lists

	scrub, scrubbed uint64
}

// New returns the sync state of an empty store.
func New() *State {
	return &State{segments: make(map[segment.ID]*entry), active: make(map[segment.ID]*entry), open: make(map[string]bool)}
}

func (a *State) set(id segment.ID, s state, parts []model.Part) {
	e := &entry{state: s, parts: parts, changed: a.seq}
	a.segments[id] = e
	if s == listed || s == accepted {
		delete(a.active, id)
	} else {
		a.active[id] = e
	}
	a.news = a.news || s == unsettled || s == damaged || s == deleted
}

func (a *State) is(id segment.ID, states ...state) bool {
	e := a.segments[id]
	return e != nil && slices.Contains(states, e.state)
}

// Found notes a segment that was on disk at start.
func (a *State) Found(id segment.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.set(id, listed, nil)
}

// Sealed notes a segment that was just sealed, copied, mended or verified. That
// overrides an earlier order to delete it, which the ledger will repeat if it stands.
func (a *State) Sealed(id segment.ID, parts []model.Part) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.set(id, unsettled, parts)
	a.segments[id].verified = true
}

// Damaged records a failed checksum. news is false if the damage was known already. unclaimed means that the ledger is
// not known to have accepted the segment.
func (a *State) Damaged(id segment.ID) (news, unclaimed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.is(id, listed, undescribed, unsettled, accepted) {
		return false, false
	}
	unclaimed = !a.is(id, accepted)
	a.set(id, damaged, nil)
	return true, unclaimed
}

// IsDamaged reports whether the segment is known to be damaged.
func (a *State) IsDamaged(id segment.ID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.is(id, damaged)
}

// Doomed reports whether the segment is to be deleted.
func (a *State) Doomed(id segment.ID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.is(id, doomed)
}

// IsToSetAside reports whether the file of a doomed segment is only to be renamed.
func (a *State) IsToSetAside(id segment.ID) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.is(id, doomed) && a.segments[id].setAside
}

// Deleted notes that a doomed segment is gone.
func (a *State) Deleted(id segment.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.set(id, deleted, nil)
}

// Described gives the parts of a segment that ToDescribe named.
func (a *State) Described(id segment.ID, parts []model.Part) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.is(id, undescribed) {
		a.set(id, unsettled, parts)
		a.segments[id].described = id.Kind != segment.Buffer
	}
}

// Retired reports whether the store must refuse new segments from the farm.
func (a *State) Retired() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.retired
}

// Fences counts the rounds that have begun with nodeapi.StoreOrders.Fence.
func (a *State) Fences() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.fences
}

// Opened notes a file that may hold acknowledged parcels and is not yet sealed.
func (a *State) Opened(file string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open[file] = true
}

// Closed notes that all of such a file's parcels are in sealed segments.
func (a *State) Closed(file string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.open, file)
}

// LostParcels notes that some of such a file's parcels could not be read.
func (a *State) LostParcels() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.losses, a.news = a.losses+1, true
}

// ToDescribe lists the segments whose sheets must be read before they can be offered.
func (a *State) ToDescribe() []segment.ID { return a.list(undescribed) }

// ToDelete is the doomed segments.
func (a *State) ToDelete() []segment.ID { return a.list(doomed) }

func (a *State) list(s state) []segment.ID {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.inState(s)
}

// inState lists active segments, those sent longest ago first.
func (a *State) inState(s state) []segment.ID {
	var list []segment.ID
	for id, e := range a.active {
		if e.state == s {
			list = append(list, id)
		}
	}
	slices.SortFunc(list, func(x, y segment.ID) int {
		return cmp.Or(cmp.Compare(a.active[x].sent, a.active[y].sent), x.Compare(y))
	})
	return list
}

// Scrub is the number of the full scrub that was last ordered, and whether it is unfinished.
func (a *State) Scrub() (number uint64, due bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.scrub, a.scrub != a.scrubbed
}

// Scrubbed notes that every segment was read after Scrub gave this number.
func (a *State) Scrubbed(number uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.scrubbed, a.news = number, true
}

// News reports whether the next request should go sooner than nodeapi.SyncPeriod.
func (a *State) News() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.news
}
