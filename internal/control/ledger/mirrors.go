package ledger

import (
	"fmt"
	"reflect"
	"slices"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/mirror"
)

// snapshotRecords makes a frame of about 4 MB.
const snapshotRecords = 32_768

// mirrors sends the commits to the stores, once their reports show that the ledger is current.
type mirrors struct {
	*txn
	commits    *commits
	runs       *runs
	members    *members
	staleCheck *staleCheck
	history    *history
	orders     *orders
	segments   *segments
}

// hear takes a store's word on the mirror, and reports whether the ledger is current.
func (mr *mirrors) hear(st *store, sync api.StoreSync) bool {
	word := storeReport{sync.Mirror, sync.Ledger, sync.Boot}
	if mr.commits.Stale == "" && !mr.staleCheck.knowsOf(word) {
		known := mirror.Later(word.Mark, word.Copy)
		reason := fmt.Sprintf("%s knows of commit %d in run %d, and the ledger ends at commit %d in run %d", st.Node.Name(), known.Seq, known.Run, mr.commits.At.Seq, len(mr.runs.list))
		mr.history.record("ledger", "ledger stale", reason)
		mr.commits.markStale(reason)
	}
	if !mr.commits.current() {
		mr.staleCheck.note(st, word)
		mr.checkCurrent()
	}
	return mr.commits.current()
}

// checkCurrent begins the leader's era if the stores that have answered show that it may.
func (mr *mirrors) checkCurrent() {
	if mr.commits.current() || mr.commits.Stale != "" {
		return
	}
	if missing := mr.staleCheck.unheard(mr.staleCheck.reports); len(missing) > 0 {
		if slices.ContainsFunc(missing, func(st *store) bool { return st.live }) {
			mr.commits.keepWaiting() // some of them have not yet had time to call
		}
		return
	}
	mr.staleCheck.passed()
	mr.commits.beginEra(mr.snapshot)
	mr.orders.reissue()
}

// serve gives a store its frames, and takes note of what has become safe.
func (mr *mirrors) serve(st *store, report mirror.Report) mirror.Orders {
	before := mr.commits.safe()
	if st.Standing != api.Present {
		return mirror.Orders{Mark: before}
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

// snapshot goes through what is stored, a little at a time. It starts at once, however large the backlog.
func (mr *mirrors) snapshot() mirror.Snapshot {
	// Unlike iter.Pull, these need not be stopped. The maps may change between their steps.
	records, segments := reflect.ValueOf(mr.commits.records).MapRange(), reflect.ValueOf(mr.segments.byID).MapRange()
	return func(put func(string, []byte)) bool {
		const weight = 8 // of a block's record against a segment's
		for left := snapshotRecords; left > 0; left-- {
			switch {
			case records != nil && records.Next():
				put(records.Key().String(), records.Value().Bytes())
				left -= weight
			case records != nil:
				records = nil
			case !segments.Next():
				return false
			default:
				if s := segments.Value().Interface().(*seg); s.offer == nil {
					put(segmentKey(s.id), seal(segmentKey(s.id), s.appendRecord(nil)))
				}
			}
		}
		return true
	}
}
