package ledger

// A disk may return after a recovery has gone on without it, with a mirror that has lost runs. The leader reads such a
// mirror before it lets the store overwrite it, and takes back each lost fill that had drained. The records of such a fill
// refer only to each other, to its menus and to its files, so they fit into either history. They are stored as a recovery's
// are, which ends the leader's term.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

const runFoundAction = "run taken back"

// returnedMirror is a store's mirror from before the last recovery that lost commits.
type returnedMirror struct {
	boot   uint64
	reader *mirror.Reader // nil once the mirror has been dealt with
	whole  bool
}

// readReturned returns the orders by which a returned mirror is read. While held is true, the store must get no others.
func (r *recovery) readReturned(st *store, sync nodeapi.StoreSync) (_ mirrorwire.Orders, held bool) {
	at, m := sync.Mirror.Copy, r.returned[st]
	if !r.commits.Lossy || at.Era == 0 || at.Era >= r.commits.Lineage.Since {
		return mirrorwire.Orders{}, false
	}
	if m == nil || m.boot != sync.Boot {
		if m = (&returnedMirror{boot: sync.Boot}); r.fills.mayLackUpTo(at.Run) {
			m.reader = &mirror.Reader{Records: map[string][]byte{}}
		}
		if r.returned == nil {
			r.returned = map[*store]*returnedMirror{}
		}
		r.returned[st] = m
	} else if piece := sync.Mirror.Piece; m.reader != nil && !m.whole && piece != nil && piece.Offset == m.reader.Bytes {
		if m.reader.Take(piece.Data); len(piece.Data) == 0 || m.reader.Err != nil {
			m.whole = true
			r.commits.Next()
		}
	}
	if m.reader == nil || m.whole {
		return mirrorwire.Orders{}, m.reader != nil
	}
	return mirrorwire.Orders{Read: new(m.reader.Bytes)}, true
}

// mayLackUpTo reports whether any number up to the given one is lost or skipped.
func (fs *fills) mayLackUpTo(number ids.Run) bool {
	lost, skipped := fs.lostRuns(), fs.head.SkippedRuns.Set
	return len(lost) > 0 && lost[0] <= number || len(skipped) > 0 && skipped[0].First <= uint64(number)
}

// takeBackRuns deals with the returned mirrors that have been read. The ledger must have no unsaved changes.
func (r *recovery) takeBackRuns() {
	if len(r.returned) == 0 || !r.commits.Current() {
		return
	}
	for _, st := range r.members.stores {
		m := r.returned[st]
		if m == nil || m.reader == nil || !m.whole || r.records != nil {
			continue
		}
		var err error
		if m.reader.At.Era != 0 {
			r.records, err = r.withRunsOf(m.reader.Records, st.Node.Name())
		}
		if m.reader = nil; err != nil {
			if detail := fmt.Sprintf("%s: no lost run can be taken back from it: %v", st.Node.Name(), err); !r.history.has("ledger", "mirror unreadable", detail) {
				r.history.record("ledger", "mirror unreadable", detail)
			}
		}
	}
}

// withRunsOf returns the ledger's records together with the lost fills of a mirror, or nil if that has none to give.
func (r *recovery) withRunsOf(mirrored map[string][]byte, store string) (map[string][]byte, error) {
	found, err := Open(r.config, mirrored, r.now)
	if err != nil {
		return nil, err
	}
	taken := slices.DeleteFunc(slices.Clone(found.fills.list), func(f *fill) bool {
		return f.lost() || !f.drained() || len(f.pages) > 0 || !r.fills.hasPlaceFor(f)
	})
	if len(taken) == 0 || found.head.ID != r.head.ID {
		return nil, nil
	}
	_, records, err := r.reopenOwn()
	if err != nil {
		return nil, err
	}
	r.copyFills(records, mirrored, found, taken)
	merged, err := Open(r.config, records, r.now)
	if err != nil {
		return nil, err
	} else if merged.contradiction != "" {
		return nil, errors.New(merged.contradiction)
	}
	for _, f := range taken {
		for _, run := range f.runs {
			merged.history.record("ledger", runFoundAction, fmt.Sprintf("run %d is in the mirror that has returned on %s", run.Number, store))
		}
	}
	merged.recovery.goOnAfter(merged.commits.At, true, false, 0)
	puts, deletes := merged.Changes()
	Batch{puts, deletes}.Apply(records)
	return records, nil
}

// spans reports whether a number is that of one of the fill's runs, or one that they have passed over.
func (f *fill) spans(number ids.Run) bool {
	return f.runs[0].Number-f.runs[0].Unused <= number && number <= f.lastRun().Number
}

// hasPlaceFor reports whether another ledger's fill is one that this ledger has lost, and lies between its own fills.
func (fs *fills) hasPlaceFor(other *fill) bool {
	for _, f := range fs.list {
		switch {
		case f.lost():
			if !f.Start.IsZero() && other.spans(f.Number.FirstRun()) && !f.Start.Equal(other.Start) {
				return false // a readout has taken yet another fill under that number
			}
		case f.Number.FirstRun() > other.lastRun().Number:
		case !f.final() || f.lastRun().Number >= other.runs[0].Number-other.runs[0].Unused:
			return false
		}
	}
	return other.lastRun().Number < fs.nextNumber()
}

// copyFills puts some fills of a ledger that was found, with their files and menus, in place of the lost runs in records.
func (r *recovery) copyFills(records, mirrored map[string][]byte, found *Ledger, taken []*fill) {
	wanted := map[string]bool{} // keys, and the prefixes of keys up to their last slash
	for _, f := range taken {
		for _, own := range r.fills.list {
			if f.spans(own.Number.FirstRun()) {
				delete(records, numberedKey(fillPrefix, uint64(own.Number)))
				delete(records, numberedKey(runPrefix, uint64(own.Number)))
			}
		}
		wanted[numberedKey(fillPrefix, uint64(f.Number))], wanted[setPrefix] = true, true
		for _, prefix := range []string{claimedPrefix, reachPrefix, blockPrefix, rangesPrefix, volumePrefix} {
			wanted[numberedKey(prefix, uint64(f.Number))+"/"] = true
		}
		for _, run := range f.runs {
			wanted[numberedKey(runPrefix, uint64(run.Number))], wanted[numberedKey(transferPrefix, uint64(run.Number))] = true, true
		}
	}
	elsewhere := func(k blockKey) bool { return !wanted[numberedKey(fillPrefix, uint64(k.fill()))] }
	for id, s := range found.segments.byID {
		wanted[segmentKey(id)] = len(s.Blocks) > 0 && !slices.ContainsFunc(s.Blocks, elsewhere)
	}
	for key, value := range mirrored {
		if wanted[key] || wanted[key[:strings.LastIndexByte(key, '/')+1]] {
			records[key] = value
		}
	}
	maps.Copy(records, r.orders.menus.recordsFor(found.menus.list))
}

// recordsFor returns the records that would add those of some menus which are not stored.
func (me *menus) recordsFor(others []model.Menu) map[string][]byte {
	records := map[string][]byte{}
	for _, menu := range others {
		if key := numberedKey(menuPrefix, uint64(len(me.list)+len(records))); me.get(menu.Version).Version == "" {
			records[key] = seal(key, mustJSON(menu))
		}
	}
	return records
}
