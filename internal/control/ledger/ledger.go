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
//
// This package has the ledger's API, and the calls that need many of its parts: loading, Tick, a store's or mover's report,
// users' questions, recovery, and the check of the invariants. The parts are in the packages below it, each of which may
// import only those before it: queues, persist, tracker, timeline, roster, bulletin, gating, catalog, custody, filer,
// steering and upkeep. Nothing outside the ledger imports them. Tests that drive a whole ledger among model stores are here.
package ledger

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/filer"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/control/ledger/upkeep"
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
	ClockSteps *timeline.ClockSteps
}

// Ledger is one leader's state. It is not safe for concurrent use. Values that
// it returns are never changed afterwards, and values passed to it must not be.
//
// Each part below has one job, and calls only the parts that come before it.
type Ledger struct {
	// These parts are the tables, and the rules on when their contents may be shown.
	txn         *persist.Txn         // the time, serial numbers and unsaved changes
	commits     *commitlog.Log       // which commits are safe on the stores
	fills       *timeline.Fills      // fills, their blocks, and the runs that label them
	members     *roster.Members      // nodes
	staleCheck  *roster.StaleCheck   // whether the stores know of a later ledger
	answers     *bulletin.Answers    // holds back answers until they are safe
	history     *bulletin.History    // who changed what
	menus       *bulletin.Menus      // stored menus
	payloads    *gating.Payloads     // which payload is valid for which blocks
	gates       *gating.Gates        // which blocks stage two may judge
	orders      *bulletin.Orders     // what the nodes are to follow
	tasks       *gating.Tasks        // work that waits for stage two
	repairQueue *tracker.RepairQueue // segments that lack copies
	segments    *catalog.Segments    // segments and their copies
	releases    *catalog.Releases    // stored physics code
	volumes     *catalog.Volumes     // blocks whose records have moved to the stores
	pages       *catalog.Pages       // waiting segments whose records have moved to the stores

	thirdCopies *catalog.ThirdCopies  // how many racks are to hold saved events
	versions    *bulletin.Versions    // the site's version, and the nodes' programs
	transfers   *catalog.Transfers    // what has been copied out of the site, and freed
	boardChecks *steering.BoardChecks // which boards were bad in which blocks

	// These parts take an event from its claim to its archive.
	leases      *custody.Leases       // work that is given out
	deletions   *custody.Deletions    // what may be deleted
	blocks      *custody.Blocks       // closing and reopening
	rounds      *custody.Rounds       // has the stores offer all that they hold
	claims      *custody.Claims       // which offer wins an ID
	mirrors     *upkeep.Mirrors       // sends commits to the stores
	allClear    *upkeep.AllClear      // whether all that was released is on two racks
	schedules   *steering.Schedules   // where a menu or mask begins
	calibrating *steering.Calibrating // payloads for blocks and for stage one, and holds on runs
	runControl  *steering.RunControl  // starting and stopping runs
	endings     *steering.Endings     // blocks' ranges and fills' ends
	filing      *filer.Filing         // moves closed blocks into volumes, and back
	paging      *filer.Paging         // moves waiting segments into pages, and back
	repairs     *custody.Repairs      // makes lost copies again
	freeing     *custody.Freeing      // drops transferred events
	results     *custody.Results      // accepts the output of tasks
	presence    *upkeep.Presence      // nodes that join, restart or are written off
	upkeep      *upkeep.Upkeep        // nodes that are drained, dead or gone
	recovery    *recovery             // rebuilds a stale ledger

	// These parts serve the calls that need many of the others.
	storeSync *storeSync // a store's report and orders
	queries   *queries   // users' questions
	pressure  *pressure  // ends the wait for payloads before the buffer is full
	movers    *movers    // a mover's report and orders

	contradiction string // see Contradiction
}

// Open begins a new leader's term from the stored records. Records of an earlier format version must have been through
// Upgrade.
func Open(config Config, stored map[string][]byte, now time.Time) (*Ledger, error) {
	l := assemble(config, len(stored), now)
	if err := l.load(config.Nodes, stored); err != nil {
		return nil, err
	}
	l.fills.RecallSteps(config.ClockSteps)
	if l.commits.At.Era == 0 && !l.commits.New {
		l.members.ExcuseDeparted()
	}
	l.members.NoteFirstStores(l.commits.New)
	l.txn.Head.Term++
	l.txn.Serial = l.txn.Head.Term << persist.TermShift
	l.txn.SaveHead()
	l.orders.Revise()
	l.allClear.BeginSweep()
	l.checkLoaded()
	return l, nil
}

// Tick does all the work that is driven by time: timeouts, repairs, filing and the ends of fills.
func (l *Ledger) Tick(now time.Time) {
	l.txn.Now = now
	l.upkeep.ReviewExcuses()
	l.presence.NoticeSilence()
	l.orders.ReviewWithheld()
	if l.mirrors.CheckCurrent(); !l.commits.Current() {
		return
	}
	l.commits.Tick(now)
	l.claims.SettleProvisional()
	l.claims.SettleAbandoned()
	l.claims.EndDoubts()
	l.claims.EndWaitsForFeeders()
	l.claims.ResumeDeferred()
	l.claims.EndReturns()
	l.claims.QueueComparisons()
	l.thirdCopies.Step()
	l.blocks.Revive()
	l.blocks.Rearchive()
	l.deletions.ReviewKept()
	l.orders.ReviewLeftFills()
	l.endings.Settle()
	l.leases.Expire()
	l.pressure.step()
	l.gates.FollowClocks()
	l.tasks.ReviewGates(l.segments.ToJudge)
	l.thirdCopies.Step()
	l.filing.Step()
	l.fills.PackOpenBlocks(min(uint64(l.filing.VolumeBlocks), timeline.PackedAtOnce))
	l.paging.Step()
	l.paging.DropOutlived()
	l.freeing.Step()
	l.repairs.Step()
	l.allClear.PresumeWrites()
	l.allClear.AdvanceSweep()
	l.allClear.Note()
	l.allClear.NoteEmptied()
	l.upkeep.Step()
	l.recovery.askToTakeBack()
}

// Pending estimates the number of keys that Changes would return.
func (l *Ledger) Pending() int {
	pending := len(l.txn.Dirty) + len(l.claims.Unsaved)
	if l.commits.Due() {
		pending++
	}
	return pending
}

// Changes returns the records that have changed since the last call. They must be stored atomically before the next
// call. If that fails, the Ledger must be thrown away.
func (l *Ledger) Changes() (puts map[string][]byte, deletes []string) {
	l.orders.CatchUp()
	l.claims.Save()
	l.deletions.Record()
	puts = make(map[string][]byte, len(l.txn.Dirty))
	if l.Pending() == 0 {
		return puts, nil
	}
	at := l.mirrors.Number()
	for key, record := range l.txn.Dirty {
		switch record := record.(type) {
		case nil:
			deletes = append(deletes, key)
		case *tracker.Segment:
			puts[key] = persist.Seal(key, record.AppendRecord(nil))
		default:
			puts[key] = persist.Seal(key, persist.MustJSON(record))
		}
	}
	slices.Sort(deletes)
	l.txn.Dirty = map[string]any{}
	deletes = l.mirrors.Commit(at, puts, deletes)
	for _, key := range slices.Sorted(maps.Keys(l.txn.Cold)) {
		if l.txn.Cold[key] == nil {
			deletes = append(slices.Clip(deletes), key)
		} else {
			puts[key] = l.txn.Cold[key]
		}
	}
	clear(l.txn.Cold)
	l.recovery.takeBackRuns()
	return puts, deletes
}
