// Package ledger decides which attempt at an event counts, and tracks that event from the buffer to the archive. Its
// invariant is that each ID is won by one segment only, that the winner is on two racks before it wins, and that
// nothing is deleted until its replacement is durable.
//
// A store *offers* each segment that it has sealed. The first offer on two racks *claims* its IDs. A farm node then
// *leases* the segment and commits a *result*, and a block's results are merged into its *archive*. A commit of the
// ledger is *safe* once the stores of two racks have mirrored it. A *serial* is a number that orders what happens in
// the ledger, across leaders too.
//
// A Ledger is a pure state machine. It does no I/O, reads no clock, and gives the same results for the same calls. Its
// owner must keep two rules, as package term does. First, nothing that a call returns may leave the process until the
// Changes that follow the call are durable, in a commit that fails if another leader has begun. Second, every answer to
// a user must be made inside Answer.
//
// State that is not stored can safely be forgotten. A new leader starts with no leases and no offers, and asks every
// store for an inventory.
package ledger

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// TickPeriod is how often the owner should call Tick.
const TickPeriod = 100 * time.Millisecond

// Config is what a ledger needs besides its stored state.
type Config struct {
	Nodes []site.Node // from the site file
	// NewID names the ledger if nothing is stored yet. Draw it at random.
	NewID string
	// VolumeBlocks is how many blocks are filed together; 0 for the default.
	VolumeBlocks int
	// PageSegments is how many waiting segments are filed in one page; 0 for the default.
	PageSegments int
	// ArchiveCopies is how many racks are to hold saved events and decisions. Anything below 3 means 2.
	ArchiveCopies int
	// WriteOffAfter is how long a store must be out of order before the ledger writes it off. With 0 or less it never does.
	WriteOffAfter time.Duration
	// Speaks is the site versions that the leader speaks; zero for those of this program.
	Speaks siteversion.Range
	// Transfer is the policy that movers carry out.
	Transfer site.Transfer
	// ChecksBoards means that the leader calls NoteBoards, so that the blocks of new fills are unchecked until it has.
	ChecksBoards bool
	// ClockSteps may be nil.
	ClockSteps *ClockSteps
}

// Ledger is one leader's state. It is not safe for concurrent use. Values that
// it returns are never changed afterwards, and values passed to it must not be.
//
// Each part below has one job, and calls only the parts that come before it. A part is embedded if it provides some of
// the Ledger's exported methods.
type Ledger struct {
	// These parts are the tables, and the rules on when their contents may be shown.
	*txn                       // the time, serial numbers and unsaved changes
	commits     *commitlog.Log // which commits are safe on the stores
	fills       *fills         // fills, their blocks, and the runs that label them
	*members                   // nodes
	staleCheck  *staleCheck    // whether the stores know of a later ledger
	*answers                   // holds back answers until they are safe
	*history                   // who changed what
	*menus                     // stored menus
	payloads    *payloads      // which payload is valid for which blocks
	gates       *gates         // which blocks stage two may judge
	*orders                    // what the nodes are to follow
	*tasks                     // work that waits for stage two
	repairQueue *repairQueue   // segments that lack copies
	segments    *segments      // segments and their copies
	*releases                  // stored physics code
	volumes     *volumes       // blocks whose records have moved to the stores
	pages       *pages         // waiting segments whose records have moved to the stores

	thirdCopies  *thirdCopies // how many racks are to hold saved events
	*versions                 // the site's version, and the nodes' programs
	transfers    *transfers   // what has been copied out of the site, and freed
	*boardChecks              // which boards were bad in which blocks

	// These parts take an event from its claim to its archive.
	*leases                 // work that is given out
	deletions    *deletions // what may be deleted
	blocks       *blocks    // closing and reopening
	rounds       *rounds    // has the stores offer all that they hold
	claims       *claims    // which offer wins an ID
	mirrors      *mirrors   // sends commits to the stores
	*allClear               // whether all that was released is on two racks
	*schedules              // where a menu or mask begins
	*calibrating            // payloads for blocks and for stage one, and holds on runs
	*runControl             // starting and stopping runs
	*endings                // blocks' ranges and fills' ends
	filing       *filing    // moves closed blocks into volumes, and back
	paging       *paging    // moves waiting segments into pages, and back
	repairs      *repairs   // makes lost copies again
	*freeing                // drops transferred events
	*results                // accepts the output of tasks
	*presence               // nodes that join, restart or are written off
	*upkeep                 // nodes that are drained, dead or gone
	*recovery               // rebuilds a stale ledger

	// These parts serve the calls that need many of the others.
	*storeSync // a store's report and orders
	*queries   // users' questions
	*pressure  // ends the wait for payloads before the buffer is full
	*movers    // a mover's report and orders

	contradiction string // see Contradiction
}

// Open begins a new leader's term from the stored records. Records of an earlier format version must have been through
// Upgrade.
func Open(config Config, stored map[string][]byte, now time.Time) (*Ledger, error) {
	l := assemble(config, len(stored), now)
	if err := l.load(config.Nodes, stored); err != nil {
		return nil, err
	}
	l.fills.recallSteps(config.ClockSteps)
	if l.commits.At.Era == 0 && !l.commits.New {
		l.members.excuseDeparted()
	}
	l.members.noteFirstStores(l.commits.New)
	l.head.Term++
	l.serial = l.head.Term << termShift
	l.saveHead()
	l.orders.revise()
	l.allClear.beginSweep()
	l.checkLoaded()
	return l, nil
}

// Tick does all the work that is driven by time: timeouts, repairs, filing and the ends of fills.
func (l *Ledger) Tick(now time.Time) {
	l.now = now
	l.upkeep.reviewExcuses()
	l.presence.noticeSilence()
	l.orders.reviewWithheld()
	if l.mirrors.checkCurrent(); !l.commits.Current() {
		return
	}
	l.commits.Tick(now)
	l.claims.settleProvisional()
	l.claims.endDoubts()
	l.claims.endWaitsForFeeders()
	l.claims.resumeDeferred()
	l.claims.endReturns()
	l.claims.queueComparisons()
	l.thirdCopies.step()
	l.blocks.revive()
	l.blocks.rearchive()
	l.deletions.reviewKept()
	l.endings.settle()
	l.leases.expire()
	l.pressure.step()
	l.gates.followClocks()
	l.tasks.reviewGates(l.segments.toJudge)
	l.thirdCopies.step()
	l.filing.step()
	l.fills.packOpenBlocks(min(uint64(l.filing.volumeBlocks), packedAtOnce))
	l.paging.step()
	l.paging.dropOutlived()
	l.freeing.step()
	l.repairs.step()
	l.allClear.presumeWrites()
	l.allClear.advanceSweep()
	l.allClear.note()
	l.allClear.noteEmptied()
	l.upkeep.step()
	l.recovery.askToTakeBack()
}

// Pending estimates the number of keys that Changes would return.
func (l *Ledger) Pending() int {
	pending := len(l.dirty) + len(l.claims.unsaved)
	if l.commits.Due() {
		pending++
	}
	return pending
}

// Changes returns the records that have changed since the last call. They must be stored atomically before the next
// call. If that fails, the Ledger must be thrown away.
func (l *Ledger) Changes() (puts map[string][]byte, deletes []string) {
	l.orders.catchUp()
	l.claims.save()
	l.deletions.record()
	puts = make(map[string][]byte, len(l.dirty))
	if l.Pending() == 0 {
		return puts, nil
	}
	at := l.mirrors.number()
	for key, record := range l.dirty {
		switch record := record.(type) {
		case nil:
			deletes = append(deletes, key)
		case *seg:
			puts[key] = seal(key, record.appendRecord(nil))
		default:
			puts[key] = seal(key, mustJSON(record))
		}
	}
	slices.Sort(deletes)
	l.dirty = map[string]any{}
	deletes = l.mirrors.commit(at, puts, deletes)
	for _, key := range slices.Sorted(maps.Keys(l.cold)) {
		if l.cold[key] == nil {
			deletes = append(slices.Clip(deletes), key)
		} else {
			puts[key] = l.cold[key]
		}
	}
	clear(l.cold)
	l.recovery.takeBackRuns()
	return puts, deletes
}
