package ledger

// The ledger writes a dead store off by itself, with the same recorded change as an operator's `node absent`. It never
// gives up data for that: every file of the store must be on two other racks, and a sweep must have found the other
// copies of the results that the store had yet to offer. Writing off a last copy stays with a person.
//
// If the store calls again with a disk that works, the ledger takes it back.

import (
	"fmt"
	"slices"
	"time"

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

// outOfOrderFor returns for how long this leader has known a store to be silent or faulty, or 0 if it works.
func (st *store) outOfOrderFor(now time.Time) time.Duration {
	switch {
	case st.faulty:
		return now.Sub(st.faultyAt)
	case !st.live && !st.silentAt.IsZero():
		return now.Sub(st.silentAt)
	}
	return 0
}

// writeOffDead writes off the dead stores of one rack, if nothing depends on them. Those of another rack must wait for
// the all-clear that follows.
func (up *upkeep) writeOffDead() {
	if up.writeOffAfter <= 0 || up.now.Sub(up.lookedForDead).Abs() < lookForDeadEvery {
		return
	}
	up.lookedForDead = up.now
	dead := slices.DeleteFunc(slices.Clone(up.members.stores), func(st *store) bool {
		misplaced := st.refusal != nil && !st.refusal.vacant // it runs, and an alarm asks the operator to settle it
		return st.Standing != model.Present || st.Drain.InForce() || misplaced || st.outOfOrderFor(up.now) < min(up.writeOffAfter, awaitedWriteOffAfter)
	})
	if len(dead) == 0 || !up.commits.Established() || up.head.AtRisk || !up.allClear.sweep.from.IsZero() {
		return
	}
	if storage := up.allClear.storage(); storage.UnderReplicated+storage.Unchecked > 0 {
		return
	}
	awaited := up.allClear.awaited()
	dead = slices.DeleteFunc(dead, func(st *store) bool {
		return st.outOfOrderFor(up.now) < up.writeOffAfter && !slices.Contains(awaited, st.Node.Name()) || !up.replaced(st)
	})
	for _, st := range dead {
		if st.Node.Rack == dead[0].Node.Rack && up.members.racksWithout(st) >= 2 {
			detail := fmt.Sprintf("%s has been out of order for %v, and all its data has been copied again", st.Node.Name(), st.outOfOrderFor(up.now).Round(time.Second))
			if st.Silent = true; st.live { // its disk is faulty, and it goes on calling
				st.live, st.silentAt = false, up.now
			}
			up.presence.changeStanding(st.member, standingChange{to: model.Absent, asDead: true, who: "ledger", detail: detail})
		}
	}
}

// replaced reports whether the site can do without a dead store for good. The all-clear must hold. A kept segment
// has no record and is not repaired, but it can be needed only in place of a winner that has been destroyed.
func (up *upkeep) replaced(st *store) bool {
	swept := !slices.Contains(up.head.Unswept, st.Node.Index) && (!up.allClear.unheard(st) || up.fills.allClaimed())
	inDoubt := slices.ContainsFunc(up.fills.list, func(f *fill) bool { return f.concerns(st) })
	if !swept || inDoubt || st.returning() || st.Keeps && len(up.segments.gone) > 0 || st.paged > 0 || up.members.unused(st) || up.members.racksWithout(st) < 2 {
		return false
	}
	for s := range st.held {
		if s.Gone || s.offer != nil && !s.onTwoRacks(replica.lasting) || s.danger > surplus {
			return false
		}
	}
	return true
}

// takeBackIfMended takes a store back that the ledger wrote off, and that now calls with a disk that works.
func (pr *presence) takeBackIfMended(st *store, sync nodeapi.StoreSync) error {
	switch {
	case !st.WrittenOffAsDead:
	case sync.Room.Faulty:
		return rpc.ErrConflict.With("%s has been written off, because its disk is faulty; it is taken back once that disk or a new one works", st.Node.Name())
	default:
		pr.changeStanding(st.member, standingChange{to: model.Present, who: "ledger", detail: st.Node.Name() + " works again"})
	}
	return nil
}

// checkUpkeep checks that the ledger's own write-offs have given nothing up, and that repair waits only for drained stores.
func (c *invariantCheck) checkUpkeep() {
	l := c.ledger
	for _, st := range l.members.stores {
		_, lacks := lackOf(l.head.Lacking, st)
		if st.WrittenOffAsDead && (lacks || st.paged > 0 || st.Standing != model.Absent) {
			c.violated("%s was written off as replaced, but may have had last copies, or is %s", st.Node.Name(), st.Standing)
		}
		if st.Forgotten && st.Standing == model.Present {
			c.violated("%s is forgotten, but is present", st.Node.Name())
		}
	}
	for _, s := range l.segments.byID {
		if s.danger == postponed && !slices.ContainsFunc(s.copies, func(held replica) bool { return held.store.away() }) {
			c.violated("the repair of %v waits for a drained store, but none has it", s.id)
		}
	}
}
