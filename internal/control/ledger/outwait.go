package ledger

// After a power cut every store may have an old disk, so one that stays silent may have the last copy of a result. Only a
// person can give that copy up, but the fill need not wait for one. After write_off_after it *outwaits* the silent stores
// of one rack: the blocks that they could have taken are put in doubt (doubt.go), and end without them. So nothing is
// decided or freed that a result from those stores could change. The doubt lasts until they return or are written off.

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
)

// lastSign is the latest time at which a silent store can have taken a parcel, as far as this leader knows.
func (st *store) lastSign() time.Time {
	return slices.MaxFunc([]time.Time{st.silentAt, st.writtenAt}, time.Time.Compare)
}

// outwaits reports whether this leader has put in doubt all that a store may have of the fill.
func (f *fill) outwaits(st *store) bool {
	sign, ok := f.outwaited[st]
	return ok && !st.live && sign.Equal(st.lastSign()) && f.concerns(st)
}

// mayHaveLost reports whether a lack may have cost IDs that count as claimed. Outwaiting a store can only cause dead time.
func (f *fill) mayHaveLost(l lack) bool { return !l.Outwaited || !l.Away || f.hasDeadTime() }

func (ms *members) stillOutwaited(l lack) bool {
	at, known := ms.storeIndex(l.Store)
	if !known || !l.Outwaited {
		return false
	}
	st := ms.stores[at]
	return st.Standing != model.Absent && (!st.live || st.offered == 0 || st.offered < st.inventory)
}

// outwait has the fills go on without the stores that they have long waited for.
func (up *upkeep) outwait() {
	silent := up.allClear.sweepAwaits()
	tooSoon := func(st *store) bool {
		return st.live || st.silentAt.IsZero() || up.now.Sub(st.lastSign()) < up.writeOffAfter || up.allClear.unheard(st) || st.Drain.InForce() ||
			st.Node.Rack != silent[0].Node.Rack
	}
	if len(silent) == 0 || up.SiteVersion() < siteversion.Second || slices.ContainsFunc(silent, tooSoon) {
		return
	}
	for _, f := range up.fills.list {
		if f.allClaimed() || f.drained() || up.rounds.offeredUpTo(f.Number) > 0 {
			continue
		}
		for _, st := range silent {
			if up.members.mayHold(st, f.Number) && !f.outwaits(st) {
				up.goOnInDoubt(f, st)
			}
		}
	}
}

func (up *upkeep) goOnInDoubt(f *fill, st *store) {
	blocks := uint64(max(up.fills.latest(f)-up.now.Sub(st.lastSign())+doubtMargin, 0)/f.Block) + 1
	if f.Ended {
		blocks = max(blocks, f.reached()+1) // a late run's blocks are numbered past their beam time
	}
	if blocks > f.firstOpen {
		f.InDoubt.Add(ids.Range{First: f.firstOpen, End: blocks})
	}
	f.Lacks = withLack(f.Lacks, lack{Store: st.Node.Index, Until: st.lastSign().UTC(), Away: true})
	f.Lacks[slices.IndexFunc(f.Lacks, func(l lack) bool { return l.Store == st.Node.Index })].Outwaited = true
	if f.outwaited == nil {
		f.outwaited = map[*store]time.Time{}
	}
	f.outwaited[st] = st.lastSign()
	up.fills.save(f)
	up.members.unsettle(st) // no second rack can then be spared
	up.history.recordOnce("results in doubt", fmt.Sprintf("the fill of run %d waits no longer for %s, which may have the only copies of some results; those IDs are dead time unless the results return",
		f.Number, st.Node.Name()))
}
