package ledger

// An operator *drains* a node before stopping it for maintenance. For a stated time the node gets no new work, and the
// copies on a drained store are not made again while the store is silent.
//
// A drain changes no rule that guards data. A drained store is still present: its copies count only while it answers,
// its silence withdraws the all-clear, and a fill waits for it as for any other store.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// leaseGrace is how long a drained farm node may take to finish its stage-two tasks, before they are given to others.
const leaseGrace = 10 * time.Second

// upkeep takes nodes out of use and puts them back: for maintenance (this file and stopcheck.go), because they are dead
// (deadstores.go), or because they have left (forget.go).
type upkeep struct {
	*txn
	commits  *commitlog.Log
	fills    *fills
	members  *members
	answers  *answers
	history  *history
	orders   *orders
	segments *segments
	volumes  *volumes
	pages    *pages
	leases   *leases
	rounds   *rounds
	allClear *allClear
	presence *presence

	writeOffAfter time.Duration
	lookedForDead time.Time
}

// handover is how far a drained node has come with handing on its duties, as this leader has seen it.
type handover struct {
	orderedAt time.Time // when the orders with the drain could first be sent
	obeyed    bool      // those orders have had time to reach every node
	// sealedAfter is the serial after which a store must finish a round, to have sealed the segments that were open.
	sealedAfter uint64
}

// named returns the members with some names.
func (ms *members) named(names []string) (found []*member, _ error) {
	for _, name := range names {
		m := ms.byName[name]
		if m == nil {
			return nil, rpc.ErrNotFound.With("there is no node %q; names look like store-2, and `kestrel status` lists them", name)
		}
		found = append(found, m)
	}
	return found, nil
}

// Drain takes nodes out of use for a time, which counts from now even if they are drained already. It does not ask
// whether the site can spare them; see StopObstacles.
func (up *upkeep) Drain(who string, names []string, lasts time.Duration, now time.Time) error {
	up.now = now
	chosen, err := up.members.named(names)
	if err != nil {
		return err
	} else if err := up.answers.beginChange(); err != nil {
		return err
	}
	// A rack's drain must not hold up the repair of a disk in it that is dead. But an operator who names only nodes
	// that are down, as after a crash, means that they will be back.
	someRun := slices.ContainsFunc(chosen, func(m *member) bool { return !up.members.silent(m) })
	// Once all the nodes are back, a further drain is for a further restart. Until then it only gives them more time.
	allBack := !slices.ContainsFunc(chosen, func(m *member) bool {
		boot := up.members.bootOf(m)
		return m.Drain.InForce() && !m.Drain.WasDown && m.Standing == model.Present && (boot == 0 || boot == m.Drain.Boot)
	})
	for _, m := range chosen {
		drain := m.Drain
		if !drain.InForce() {
			drain.Boot, drain.WasDown = up.members.bootOf(m), someRun && up.members.silent(m)
		} else if allBack {
			drain.Boot = up.members.bootOf(m)
		}
		drain.By, drain.For, drain.Until = who, lasts, now.Add(lasts).UTC()
		up.setDrain(m, drain)
	}
	up.recordDrains(who, "node drain", fmt.Sprintf("%s, for %v", strings.Join(names, ", "), lasts))
	return nil
}

// Resume puts those of some nodes that are drained back to use.
func (up *upkeep) Resume(who string, names []string, now time.Time) error {
	up.now = now
	chosen, err := up.members.named(names)
	if err != nil {
		return err
	} else if err := up.answers.beginChange(); err != nil {
		return err
	}
	up.endDrains(who, "node resume", slices.DeleteFunc(chosen, func(m *member) bool { return !m.Drain.InForce() }))
	return nil
}

func (up *upkeep) endDrains(who, action string, ended []*member) {
	var names []string
	for _, m := range ended {
		up.setDrain(m, model.Drain{})
		names = append(names, m.Node.Name())
	}
	if len(names) > 0 {
		up.recordDrains(who, action, strings.Join(names, ", "))
	}
}

func (up *upkeep) setDrain(m *member, drain model.Drain) {
	if m.Drain = drain; !drain.InForce() {
		m.handover = handover{}
	}
	up.members.save(m)
}

// recordDrains follows each change of the members' drains.
func (up *upkeep) recordDrains(who, action, detail string) {
	up.members.listDrained()
	up.reviewExcuses()
	up.history.record(who, action, detail)
	up.orders.revise()
}

func (ms *members) listDrained() {
	ms.drained = nil
	for _, m := range ms.byName {
		if m.Drain.InForce() {
			ms.drained = append(ms.drained, m)
		}
	}
	slices.SortFunc(ms.drained, func(a, b *member) int { return byRoleAndIndex(a.Node, b.Node) })
}

// step does one tick's share of the upkeep. The ledger must be current.
func (up *upkeep) step() {
	var over []*member
	for _, m := range up.members.drained {
		switch left := m.Drain.Until.Sub(up.now); {
		case left <= 0:
			over = append(over, m)
		case left > m.Drain.For+time.Minute: // the clock has been set back
			m.Drain.Until = up.now.Add(m.Drain.For).UTC()
			up.members.save(m)
		}
		up.advanceHandover(m)
	}
	up.endDrains("ledger", "drain expired", over)
	up.takeBackLeases()
	up.recallFarm()
	up.writeOffDead()
}

func (up *upkeep) advanceHandover(m *member) {
	switch h := &m.handover; {
	case h.orderedAt.IsZero() && up.orders.MayOrder():
		h.orderedAt = up.now
	case h.orderedAt.IsZero() || h.obeyed || up.now.Sub(h.orderedAt) < up.members.notice():
	case m.store != nil:
		h.obeyed, h.sealedAfter = true, up.rounds.ask()
	default:
		h.obeyed = true
	}
}

func (up *upkeep) takeBackLeases() {
	if len(up.members.drained) == 0 {
		return
	}
	for number, held := range up.leases.byNumber {
		if m := up.members.byName[held.node]; m != nil && m.handover.obeyed && up.now.Sub(m.handover.orderedAt) > leaseGrace {
			delete(up.leases.byNumber, number)
			up.leases.takeBack(held)
		}
	}
}

// recallFarm gives the drained farm nodes work again for as long as no other can work.
func (up *upkeep) recallFarm() {
	ms := up.members
	inFarm := func(m *member) bool { return m.Node.Role == site.Farm && m.Standing == model.Present }
	recalled := slices.ContainsFunc(ms.drained, func(m *member) bool { return inFarm(m) && !ms.silent(m) })
	if recalled {
		view := ms.view()
		for _, m := range ms.byName {
			if inFarm(m) && !m.Drain.InForce() && ms.mayBuild(view, m) {
				recalled = false
				break
			}
		}
	}
	if recalled = recalled && len(up.fills.open()) > 0; recalled == ms.farmRecalled {
		return
	} else if recalled {
		up.history.record("ledger", "drain suspended", "no other farm node works, so the drained ones take the beam")
	}
	ms.farmRecalled = recalled
	up.orders.revise()
}

// getsWork reports whether a farm node is to be given slices and leases, and may host the dispatcher.
func (ms *members) getsWork(m *member) bool {
	return m.Standing == model.Present && (!m.Drain.InForce() || ms.farmRecalled)
}

// orderDrains adds the drained nodes to the nodes' orders.
func (ms *members) orderDrains(orders *model.Orders) {
	for _, m := range ms.drained {
		switch {
		case m.Standing != model.Present:
		case m.store != nil:
			orders.DrainedStores = append(orders.DrainedStores, m.Node.Index)
		case m.Node.Role == site.Farm && !ms.getsWork(m):
			orders.Retired = append(orders.Retired, m.Node.Index)
		}
	}
	slices.Sort(orders.Retired)
}

// reviewExcuses works out which stores are expected back with their data. A drained store is not, once it has said
// that its disk is missing or faulty.
func (up *upkeep) reviewExcuses() {
	for _, st := range up.members.stores {
		excused := st.Drain.InForce() && !st.Drain.WasDown && st.Standing == model.Present && st.refusal == nil && !st.faulty
		if excused == st.excused {
			continue
		}
		if st.excused = excused; !st.live {
			up.presence.reviewAll(st)
		}
	}
}

// away reports whether a store is silent for maintenance, so that repair leaves its copies alone.
func (st *store) away() bool { return st.excused && !st.live }

// expected reports whether a copy counts, or is likely to once its store is back from maintenance.
func (c replica) expected() bool { return c.lasting() || c.store.away() && !c.damaged }

// awaitsDrainedStore reports whether a segment would be on so many racks if the drained stores were back. An offer never
// waits for them, since it cannot be claimed without a second copy.
func (s *seg) awaitsDrainedStore(racks int) bool {
	return s.offer == nil && s.racksWith(replica.expected) >= racks && slices.ContainsFunc(s.copies, replica.lasting)
}

// Duties describes the work that some nodes still have in the ledger.
func (up *upkeep) Duties(names []string) (duties []string) {
	chosen, _ := up.members.named(names)
	leased := map[string]int{}
	for _, held := range up.leases.byNumber {
		leased[held.node]++
	}
	offering := map[*store]bool{}
	for s := range up.segments.offers {
		for _, c := range s.copies {
			offering[c.store] = offering[c.store] || !s.offer.provisional
		}
	}
	for _, m := range chosen {
		switch name, st := m.Node.Name(), m.store; {
		case m.Standing != model.Present || st != nil && !st.offers():
		case leased[name] > 0:
			duties = append(duties, fmt.Sprintf("%s has %s of stage two", name, english.Plural(leased[name], "task", "")))
		case m.Node.Role == site.Farm && (!m.handover.obeyed || up.members.farmRecalled) && !up.members.silent(m):
			duties = append(duties, name+" builds events")
		case st != nil && (!m.handover.obeyed || st.offered <= m.handover.sealedAfter || offering[st]):
			duties = append(duties, name+" has open segments")
		}
	}
	return duties
}

// Demand returns how many nodes the beam kept busy when that was last measured.
func (up *upkeep) Demand() model.Demand { return up.head.Demand }

// NoteDemand keeps a measurement for the starts of later fills.
func (up *upkeep) NoteDemand(demand model.Demand) {
	if up.commits.Established() {
		up.head.Demand = demand
		up.saveHead()
	}
}
