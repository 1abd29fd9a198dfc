package ledger

import (
	"fmt"
	"reflect"
	"slices"

	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// snapshotBytes is the size at which a frame of a snapshot takes no further record.
const snapshotBytes = 4 << 20

// mirrors sends the commits to the stores, once their reports show that the ledger is current.
type mirrors struct {
	*txn
	commits    *commits
	fills      *fills
	members    *members
	staleCheck *staleCheck
	history    *history
	orders     *orders
	segments   *segments
}

// hear records a store's report on its mirror, and reports whether the ledger is current.
func (mr *mirrors) hear(st *store, sync nodeapi.StoreSync) bool {
	word := storeReport{sync.Mirror, sync.Ledger, sync.Boot}
	if mr.commits.Stale == "" && !mr.staleCheck.knowsOf(word) {
		known := mirrorwire.Later(word.Mark, word.Copy)
		reason := fmt.Sprintf("%s knows of commit %d in run %d, and the ledger ends at commit %d in run %d", st.Node.Name(), known.Seq, known.Run, mr.commits.At.Seq, lastNumber(mr.fills.runs))
		mr.history.record("ledger", "ledger stale", reason)
		mr.commits.markStale(reason)
	}
	if !mr.commits.current() {
		mr.staleCheck.note(st, word)
		mr.checkCurrent()
	}
	return mr.commits.current()
}

// checkCurrent declares the ledger current, and starts mirroring, once enough stores have answered to rule out a later
// ledger.
func (mr *mirrors) checkCurrent() {
	if mr.commits.current() || mr.commits.Stale != "" {
		return
	}
	if missing := mr.staleCheck.unheard(mr.staleCheck.reports, false); len(missing) > 0 {
		if slices.ContainsFunc(missing, func(st *store) bool { return st.live }) {
			mr.commits.keepWaiting() // some of them have not yet had time to call
		}
		return
	}
	mr.staleCheck.passed()
	mr.commits.beginEra(mr.snapshot)
	mr.orders.reissue()
}

// serve returns the next frames for a store's mirror, and records which commits have become safe.
func (mr *mirrors) serve(st *store, report mirrorwire.Report) mirrorwire.Orders {
	before := mr.commits.safe()
	if st.Standing != model.Present {
		return mirrorwire.Orders{Mark: before}
	}
	orders := mr.commits.sender.Serve(st.Node.Index, st.Node.Rack, report, mr.members.mirrorRacks(), mr.now)
	if orders.Mark != before {
		mr.commits.noteSafe(orders.Mark.Seq)
	}
	return orders
}

// thin reports whether the loss of one more rack could take safe commits with it.
func (mr *mirrors) thin() bool {
	return mr.commits.established() && mr.commits.sender.Racks() < mr.members.mirrorRacks() || !mr.commits.established() && mr.commits.stalled(mr.now)
}

// snapshot returns an iterator over the stored records, which yields one frame at a time. It copies nothing in advance,
// so it starts at once however large the backlog is.
func (mr *mirrors) snapshot() mirror.Snapshot {
	// These map iterators need no stop call, unlike iter.Pull. The maps may change between their steps.
	records, segments := reflect.ValueOf(mr.commits.records).MapRange(), reflect.ValueOf(mr.segments.byID).MapRange()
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
