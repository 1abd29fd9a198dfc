package ledger

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/sharedtext"
)

// snapshotBytes is the size at which a frame of a snapshot takes no further record.
const snapshotBytes = 4 << 20

// mirrors sends the commits to the stores, once their reports show that the ledger is current.
type mirrors struct {
	*txn
	commits    *commitlog.Log
	fills      *fills
	members    *members
	staleCheck *staleCheck
	history    *history
	orders     *orders
	gates      *gates
	segments   *segments

	// records and menuRecords have the records to mirror, except the segments', which are too many to keep twice.
	records     map[string][]byte
	menuRecords map[string]sharedtext.Text
	loadedBytes int // the size of all records when the leader began
}

// load takes the records with which a leader begins.
func (mr *mirrors) load(stored map[string][]byte) {
	mr.keep(stored)
	for key, value := range stored {
		mr.loadedBytes += len(key) + len(value)
	}
}

func (mr *mirrors) keep(records map[string][]byte) {
	for key, value := range records {
		if strings.HasPrefix(key, menuPrefix) {
			mr.menuRecords[key] = sharedtext.Of(value)
		} else if key < ColdPrefix && !strings.HasPrefix(key, segmentPrefix) && !strings.HasPrefix(key, recentPrefix) {
			mr.records[key] = value
		}
	}
}

// number gives the next commit its position, and adds the commit log's own records to it.
func (mr *mirrors) number() mirrorwire.Position {
	at, withLineage := mr.commits.Number(mr.head.Term, lastNumber(mr.fills.runs))
	if mr.dirty[mirrorKey] = &mr.commits.Record; withLineage {
		mr.dirty[lineageKey] = &mr.commits.Lineage
	}
	return at
}

// commit sends a commit to the mirrors. It then adds to puts and deletes the records by which the next leader can
// continue those mirrors, and returns the longer list of deletes.
func (mr *mirrors) commit(at mirrorwire.Position, puts map[string][]byte, deletes []string) []string {
	for _, key := range deletes {
		delete(mr.records, key)
		delete(mr.menuRecords, key)
	}
	mr.keep(puts)
	entry, spent := mr.commits.Commit(at, puts, deletes)
	key := numberedKey(recentPrefix, entry.Number)
	puts[key] = seal(key, mustJSON(entry))
	for number := spent.First; number < spent.End; number++ {
		deletes = append(deletes, numberedKey(recentPrefix, number))
	}
	return deletes
}

// checkEachCallUpTo is the most stores with which a new leader checks at every call whether it is current. The check
// looks at every store, so a larger site leaves it to the next Tick.
const checkEachCallUpTo = 256

// hear records a store's report on its mirror, and reports whether the ledger is current.
func (mr *mirrors) hear(st *store, sync nodeapi.StoreSync) bool {
	word := storeReport{sync.Mirror, sync.Ledger, sync.Disk, sync.Boot}
	if mr.commits.Stale == "" && !mr.staleCheck.knowsOf(word) {
		known := mirrorwire.Later(word.Mark, word.Copy)
		reason := fmt.Sprintf("%s knows of commit %d in run %d, and the ledger ends at commit %d in run %d", st.Node.Name(), known.Seq, known.Run, mr.commits.At.Seq, lastNumber(mr.fills.runs))
		mr.history.record("ledger", "ledger stale", reason)
		mr.commits.MarkStale(reason)
	}
	if !mr.commits.Current() {
		mr.staleCheck.note(st, word)
		if len(mr.members.stores) <= checkEachCallUpTo {
			mr.checkCurrent()
		}
	}
	return mr.commits.Current()
}

// checkCurrent declares the ledger current, and starts mirroring, once enough stores have answered to rule out a later
// ledger.
func (mr *mirrors) checkCurrent() {
	if mr.commits.Current() || mr.commits.Stale != "" {
		return
	}
	missing, blank := mr.staleCheck.unheard(mr.staleCheck.reports, false)
	if len(missing) > 0 {
		if slices.ContainsFunc(missing, func(st *store) bool { return st.live }) {
			mr.commits.KeepWaiting(mr.now) // some of them have not yet had time to call
		}
		return
	}
	lostRacks := mr.members.racks(func(st *store) bool {
		return slices.Contains(blank, st) && !mr.staleCheck.reports[st.Node.Index].knowsLedger()
	})
	mr.beginEra()
	mr.doubtAfterBlankStores(blank, lostRacks)
	mr.beginSiteVersion(mr.commits.New)
	mr.orders.reissue()
}

// doubtAfterBlankStores is called as a ledger is found to be current. It may still come from a backup that matches the one
// rack whose disks are left, so it is treated as a recovered one is. lostRacks counts the racks in which a blank store
// has shown no trace of a ledger.
func (mr *mirrors) doubtAfterBlankStores(blank []*store, lostRacks int) {
	emptied := func(st *store) bool { return st.Boot != 0 && !st.Untied && st.Standing != model.Absent }
	if mr.commits.New || !slices.ContainsFunc(blank, emptied) {
		return
	}
	if mr.history.oweSkip(); lostRacks > 1 {
		mr.gates.holdAfterLoss(mr.fills.list)
	}
}

// beginEra makes the ledger current.
func (mr *mirrors) beginEra() {
	mr.commits.BeginEra(mirror.Source{Snapshot: mr.snapshot, Bytes: mr.loadedBytes}, mr.staleCheck.witnesses(mr.staleCheck.reports), mr.now)
	mr.staleCheck.passed()
	// A leader whose state was lost with control's disks may have had the same term, and named segments with its first
	// serials. The offset avoids those names.
	mr.serial += uint64(mr.commits.At.Era) % (1 << (termShift - 2))
}

// serve returns the next frames for a store's mirror, and records which commits have become safe.
func (mr *mirrors) serve(st *store, report mirrorwire.Report) mirrorwire.Orders {
	if st.Standing != model.Present {
		return mirrorwire.Orders{Mark: mr.commits.Safe()}
	}
	return mr.commits.Serve(st.Node.Index, st.Node.Rack, report, mr.members.mirrorRacks(), mr.now)
}

// thin reports whether the loss of one more rack could take safe commits with it.
func (mr *mirrors) thin() bool {
	return mr.commits.Established() && mr.commits.Racks() < mr.members.mirrorRacks() || !mr.commits.Established() && mr.commits.Stalled(mr.now)
}

// snapshot returns an iterator over the stored records, which yields one frame at a time. It copies nothing in advance,
// so it starts at once however large the backlog is.
func (mr *mirrors) snapshot() mirror.Snapshot {
	// These map iterators need no stop call, unlike iter.Pull. The maps may change between their steps.
	records, segments := reflect.ValueOf(mr.records).MapRange(), reflect.ValueOf(mr.segments.byID).MapRange()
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
				if s := segments.Value().Interface().(*seg); s.offer == nil {
					key := segmentKey(s.id)
					record = s.appendRecord(record[:0])
					put(key, seal(key, record))
					left -= len(key) + len(record)
				}
			}
		}
		return true
	}
}
