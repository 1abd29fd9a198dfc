package upkeep

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/sharedtext"
)

// snapshotBytes is the size at which a frame of a snapshot takes no further record.
const snapshotBytes = 4 << 20

// Mirrors sends the commits to the stores, once their reports show that the ledger is current.
type Mirrors struct {
	*persist.Txn
	commits    *commitlog.Log
	fills      *timeline.Fills
	members    *roster.Members
	staleCheck *roster.StaleCheck
	history    *bulletin.History
	orders     *bulletin.Orders
	gates      *gating.Gates
	segments   *catalog.Segments

	// records and menuRecords have the records to mirror, except the segments', which are too many to keep twice.
	records     map[string][]byte
	menuRecords map[string]sharedtext.Text
	loadedBytes int // the size of all records when the leader began
}

func NewMirrors(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, staleCheck *roster.StaleCheck, history *bulletin.History,
	orders *bulletin.Orders, gates *gating.Gates, segments *catalog.Segments,
) *Mirrors {
	return &Mirrors{
		Txn: tx, commits: commits, fills: fills, members: members, staleCheck: staleCheck, history: history, orders: orders,
		gates: gates, segments: segments, records: map[string][]byte{}, menuRecords: map[string]sharedtext.Text{},
	}
}

// Load takes the records with which a leader begins.
func (mr *Mirrors) Load(stored map[string][]byte) {
	mr.keep(stored)
	for key, value := range stored {
		mr.loadedBytes += len(key) + len(value)
	}
}

func (mr *Mirrors) keep(records map[string][]byte) {
	for key, value := range records {
		if strings.HasPrefix(key, persist.MenuPrefix) {
			mr.menuRecords[key] = sharedtext.Of(value)
		} else if key < persist.ColdPrefix && !strings.HasPrefix(key, persist.SegmentPrefix) && !strings.HasPrefix(key, persist.RecentPrefix) {
			mr.records[key] = value
		}
	}
}

// Number gives the next commit its position, and adds the commit log's own records to it.
func (mr *Mirrors) Number() mirrorwire.Position {
	at, withLineage := mr.commits.Number(mr.Head.Term, timeline.LastNumber(mr.fills.Runs))
	if mr.commits.RacksInUse = 0; mr.SiteVersion() >= siteversion.Fourth {
		mr.commits.RacksInUse = mr.members.Racks(func(st *tracker.Store) bool { return st.Standing == model.Present })
	}
	if mr.Dirty[persist.MirrorKey] = &mr.commits.Record; withLineage {
		mr.Dirty[persist.LineageKey] = &mr.commits.Lineage
	}
	return at
}

// Commit sends a commit to the mirrors. It then adds to puts and deletes the records by which the next leader can
// continue those mirrors, and returns the longer list of deletes.
func (mr *Mirrors) Commit(at mirrorwire.Position, puts map[string][]byte, deletes []string) []string {
	for _, key := range deletes {
		delete(mr.records, key)
		delete(mr.menuRecords, key)
	}
	mr.keep(puts)
	entry, spent := mr.commits.Commit(at, puts, deletes)
	key := persist.NumberedKey(persist.RecentPrefix, entry.Number)
	puts[key] = persist.Seal(key, persist.MustJSON(entry))
	for number := spent.First; number < spent.End; number++ {
		deletes = append(deletes, persist.NumberedKey(persist.RecentPrefix, number))
	}
	return deletes
}

// checkEachCallUpTo is the most stores with which a new leader checks at every call whether it is current. The check
// looks at every store, so a larger site leaves it to the next Tick.
const checkEachCallUpTo = 256

// Hear records a store's report on its mirror, and reports whether the ledger is current.
func (mr *Mirrors) Hear(st *tracker.Store, sync nodeapi.StoreSync) bool {
	word := roster.StoreReport{Report: sync.Mirror, Ledger: sync.Ledger, Disk: sync.Disk, Boot: sync.Boot}
	if mr.commits.Stale == "" && !mr.staleCheck.KnowsOf(word) {
		known := mirrorwire.Later(word.Mark, word.Copy)
		reason := fmt.Sprintf("%s knows of commit %d in run %d, and the ledger ends at commit %d in run %d", st.Node.Name(), known.Seq, known.Run, mr.commits.At.Seq, timeline.LastNumber(mr.fills.Runs))
		mr.history.Record("ledger", "ledger stale", reason)
		mr.commits.MarkStale(reason)
	}
	if !mr.commits.Current() {
		mr.staleCheck.Note(st, word)
		if len(mr.members.Stores) <= checkEachCallUpTo {
			mr.CheckCurrent()
		}
	}
	return mr.commits.Current()
}

// CheckCurrent declares the ledger current, and starts mirroring, once enough stores have answered to rule out a later
// ledger.
func (mr *Mirrors) CheckCurrent() {
	if mr.commits.Current() || mr.commits.Stale != "" {
		return
	}
	missing, blank := mr.staleCheck.Unheard(mr.staleCheck.Reports, false)
	if len(missing) > 0 {
		if slices.ContainsFunc(missing, func(st *tracker.Store) bool { return st.Live }) {
			mr.commits.KeepWaiting(mr.Now) // some of them have not yet had time to call
		}
		return
	}
	lostRacks := mr.members.Racks(func(st *tracker.Store) bool {
		return slices.Contains(blank, st) && !mr.staleCheck.Reports[st.Node.Index].KnowsLedger()
	})
	mr.BeginEra()
	mr.doubtAfterBlankStores(blank, lostRacks)
	mr.BeginSiteVersion(mr.commits.New)
	mr.orders.Reissue()
}

// doubtAfterBlankStores is called as a ledger is found to be current. It may still come from a backup that matches the one
// rack whose disks are left, so it is treated as a recovered one is. lostRacks counts the racks in which a blank store
// has shown no trace of a ledger.
func (mr *Mirrors) doubtAfterBlankStores(blank []*tracker.Store, lostRacks int) {
	emptied := func(st *tracker.Store) bool { return st.Boot != 0 && !st.HasNoMirror() && st.Standing != model.Absent }
	if mr.commits.New || !slices.ContainsFunc(blank, emptied) {
		return
	}
	if mr.history.OweSkip(); lostRacks > 1 {
		mr.gates.HoldAfterLoss(mr.fills.List)
	}
}

// BeginEra makes the ledger current.
func (mr *Mirrors) BeginEra() {
	mr.commits.BeginEra(mirror.Source{Snapshot: mr.Snapshot, Bytes: mr.loadedBytes}, mr.staleCheck.Witnesses(mr.staleCheck.Reports), mr.Now)
	mr.staleCheck.Passed()
	// A leader whose state was lost with control's disks may have had the same term, and named segments with its first
	// serials. The offset avoids those names.
	mr.Serial += uint64(mr.commits.At.Era) % (1 << (persist.TermShift - 2))
}

// Serve returns the next frames for a store's mirror, and records which commits have become safe.
func (mr *Mirrors) Serve(st *tracker.Store, report mirrorwire.Report) mirrorwire.Orders {
	if st.Standing != model.Present {
		return mirrorwire.Orders{Mark: mr.commits.Safe()}
	}
	return mr.commits.Serve(st.Node.Index, st.Node.Rack, report, mr.members.MirrorRacks(), mr.Now)
}

// thin reports whether the loss of one more rack could take safe commits with it.
func (mr *Mirrors) thin() bool {
	return mr.commits.Established() && mr.commits.Racks() < mr.members.MirrorRacks() || !mr.commits.Established() && mr.commits.Stalled(mr.Now)
}

// Snapshot returns an iterator over the stored records, which yields one frame at a time. It copies nothing in advance,
// so it starts at once however large the backlog is.
func (mr *Mirrors) Snapshot() mirror.Snapshot {
	// These map iterators need no stop call, unlike iter.Pull. The maps may change between their steps.
	records, segments := reflect.ValueOf(mr.records).MapRange(), reflect.ValueOf(mr.segments.ByID).MapRange()
	menus := reflect.ValueOf(mr.menuRecords).MapRange()
	var record []byte
	return func(put func(string, []byte)) bool {
		for left := snapshotBytes; left > 0; {
			switch {
			case records != nil && records.Next():
				key, value := records.Key().String(), records.Value().Bytes()
				put(key, value)
				left -= len(key) + len(value)
			case records != nil:
				records = nil
			case menus != nil && menus.Next():
				key, value := menus.Key().String(), menus.Value().Interface().(sharedtext.Text).Bytes()
				put(key, value)
				left -= len(key) + len(value)
			case menus != nil:
				menus = nil
			case !segments.Next():
				return false
			default:
				if s := segments.Value().Interface().(*tracker.Segment); s.Offer == nil {
					key := persist.SegmentKey(s.ID)
					record = s.AppendRecord(record[:0])
					put(key, persist.Seal(key, record))
					left -= len(key) + len(record)
				}
			}
		}
		return true
	}
}
