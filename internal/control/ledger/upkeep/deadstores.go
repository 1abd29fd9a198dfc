package upkeep

// The ledger writes a dead store off by itself, with the same recorded change as an operator's `node absent`. It never
// gives up data for that: every file of the store must be on two other racks, and a sweep must have found the other
// copies of the results that the store had yet to offer. Writing off a last copy stays with a person.
//
// If the store calls again with a disk that works, the ledger takes it back.

import (
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

const (
	// awaitedWriteOffAfter replaces the site's write_off_after for a store that a block or the end of a fill waits for.
	awaitedWriteOffAfter = 10 * time.Second
	// lookForDeadEvery spaces out the search, which counts all that is stored.
	lookForDeadEvery = time.Second
)

// writeOffDead writes off the dead stores of one rack, if nothing depends on them. Those of another rack must wait for
// the all-clear that follows.
func (up *Upkeep) writeOffDead() {
	if up.writeOffAfter <= 0 || up.Now.Sub(up.lookedForDead).Abs() < lookForDeadEvery {
		return
	}
	up.lookedForDead = up.Now
	dead := slices.DeleteFunc(slices.Clone(up.members.Stores), func(st *tracker.Store) bool {
		misplaced := st.Refusal != nil && !st.Refusal.Vacant // it runs, and an alarm asks the operator to settle it
		return st.Standing != model.Present || st.Drain.InForce() || misplaced || st.OutOfOrderFor(up.Now) < min(up.writeOffAfter, awaitedWriteOffAfter)
	})
	if len(dead) == 0 || !up.commits.Established() || up.Head.AtRisk || !up.allClear.Sweep.from.IsZero() {
		return
	}
	if storage := up.allClear.Storage(); storage.UnderReplicated+storage.Unchecked > 0 {
		return
	}
	awaited := up.allClear.Awaited()
	dead = slices.DeleteFunc(dead, func(st *tracker.Store) bool {
		return st.OutOfOrderFor(up.Now) < up.writeOffAfter && !slices.Contains(awaited, st.Node.Name()) || !up.replaced(st)
	})
	for _, st := range dead {
		if st.Node.Rack == dead[0].Node.Rack && up.members.RacksWithout(st) >= 2 {
			detail := fmt.Sprintf("%s has been out of order for %v, and all its data has been copied again", st.Node.Name(), st.OutOfOrderFor(up.Now).Round(time.Second))
			if st.Silent = true; st.Live { // its disk is faulty, and it goes on calling
				st.Live, st.SilentAt = false, up.Now
			}
			up.presence.changeStanding(st.NodeEntry, standingChange{to: model.Absent, asDead: true, who: "ledger", detail: detail})
		}
	}
}

// replaced reports whether the site can do without a dead store for good. The all-clear must hold. A kept segment
// has no record and is not repaired, but it can be needed only in place of a winner that has been destroyed.
func (up *Upkeep) replaced(st *tracker.Store) bool {
	swept := !slices.Contains(up.Head.Unswept, st.Node.Index) && (!up.allClear.unheard(st) || up.fills.AllClaimed())
	inDoubt := slices.ContainsFunc(up.fills.List, func(f *timeline.Fill) bool { return f.Concerns(st) })
	if !swept || inDoubt || st.Returning() || st.Keeps && len(up.segments.Gone) > 0 || st.Paged > 0 || up.members.Unused(st) || up.members.RacksWithout(st) < 2 {
		return false
	}
	for s := range st.Held {
		if s.Gone || s.Offer != nil && !s.OnTwoRacks(tracker.Copy.Lasting) || s.Danger > tracker.Surplus {
			return false
		}
	}
	return true
}

// TakeBackIfMended takes a store back that the ledger wrote off, and that now calls with a disk that works.
func (pr *Presence) TakeBackIfMended(st *tracker.Store, sync nodeapi.StoreSync) error {
	switch {
	case !st.WrittenOffAsDead:
	case sync.Room.Faulty:
		return rpc.ErrConflict.With("%s has been written off, because its disk is faulty; it is taken back once that disk or a new one works", st.Node.Name())
	default:
		pr.changeStanding(st.NodeEntry, standingChange{to: model.Present, who: "ledger", detail: st.Node.Name() + " works again"})
	}
	return nil
}
