package upkeep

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
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// leaseGrace is how long a drained farm node may take to finish its stage-two tasks, before they are given to others.
const leaseGrace = 10 * time.Second

// Upkeep takes nodes out of use and puts them back: for maintenance (this file and stopcheck.go), because they are dead
// (deadstores.go), or because they have left (forget.go).
type Upkeep struct {
	*persist.Txn
	commits  *commitlog.Log
	fills    *timeline.Fills
	members  *roster.Members
	answers  *bulletin.Answers
	history  *bulletin.History
	orders   *bulletin.Orders
	segments *catalog.Segments
	volumes  *catalog.Volumes
	pages    *catalog.Pages
	leases   *custody.Leases
	rounds   *custody.Rounds
	allClear *AllClear
	presence *Presence

	writeOffAfter time.Duration
	lookedForDead time.Time
}

func NewUpkeep(
	tx *persist.Txn, commits *commitlog.Log, fills *timeline.Fills, members *roster.Members, answers *bulletin.Answers, history *bulletin.History,
	orders *bulletin.Orders, segments *catalog.Segments, volumes *catalog.Volumes, pages *catalog.Pages, leases *custody.Leases, rounds *custody.Rounds,
	allClear *AllClear, presence *Presence, writeOffAfter time.Duration,
) *Upkeep {
	return &Upkeep{
		Txn: tx, commits: commits, fills: fills, members: members, answers: answers, history: history, orders: orders, segments: segments,
		volumes: volumes, pages: pages, leases: leases, rounds: rounds, allClear: allClear, presence: presence, writeOffAfter: writeOffAfter,
	}
}

// Drain takes nodes out of use for a time, which counts from now even if they are drained already. It does not ask
// whether the site can spare them; see StopObstacles.
func (up *Upkeep) Drain(who string, names []string, lasts time.Duration, now time.Time) error {
	up.Now = now
	chosen, err := up.members.Named(names)
	if err != nil {
		return err
	} else if err := up.answers.BeginChange(); err != nil {
		return err
	}
	// A rack's drain must not hold up the repair of a disk in it that is dead. But an operator who names only nodes
	// that are down, as after a crash, means that they will be back.
	someRun := slices.ContainsFunc(chosen, func(m *tracker.NodeEntry) bool { return !up.members.Silent(m) })
	// Once all the nodes are back, a further drain is for a further restart. Until then it only gives them more time.
	allBack := !slices.ContainsFunc(chosen, func(m *tracker.NodeEntry) bool {
		boot := up.members.BootOf(m)
		return m.Drain.InForce() && !m.Drain.WasDown && m.Standing == model.Present && (boot == 0 || boot == m.Drain.Boot)
	})
	for _, m := range chosen {
		drain := m.Drain
		if !drain.InForce() {
			drain.Boot, drain.WasDown = up.members.BootOf(m), someRun && up.members.Silent(m)
		} else if allBack {
			drain.Boot = up.members.BootOf(m)
		}
		drain.By, drain.For, drain.Until = who, lasts, now.Add(lasts).UTC()
		up.setDrain(m, drain)
	}
	up.recordDrains(who, "node drain", fmt.Sprintf("%s, for %v", strings.Join(names, ", "), lasts))
	return nil
}

// Resume puts those of some nodes that are drained back to use.
func (up *Upkeep) Resume(who string, names []string, now time.Time) error {
	up.Now = now
	chosen, err := up.members.Named(names)
	if err != nil {
		return err
	} else if err := up.answers.BeginChange(); err != nil {
		return err
	}
	up.endDrains(who, "node resume", slices.DeleteFunc(chosen, func(m *tracker.NodeEntry) bool { return !m.Drain.InForce() }))
	return nil
}

func (up *Upkeep) endDrains(who, action string, ended []*tracker.NodeEntry) {
	var names []string
	for _, m := range ended {
		up.setDrain(m, model.Drain{})
		names = append(names, m.Node.Name())
	}
	if len(names) > 0 {
		up.recordDrains(who, action, strings.Join(names, ", "))
	}
}

func (up *Upkeep) setDrain(m *tracker.NodeEntry, drain model.Drain) {
	if m.Drain = drain; !drain.InForce() {
		m.Handover = tracker.Handover{}
	}
	up.members.Save(m)
}

// recordDrains follows each change of the members' drains.
func (up *Upkeep) recordDrains(who, action, detail string) {
	up.members.ListDrained()
	up.ReviewExcuses()
	up.history.Record(who, action, detail)
	up.orders.Revise()
}

// Step does one tick's share of the upkeep. The ledger must be current.
func (up *Upkeep) Step() {
	var over []*tracker.NodeEntry
	for _, m := range up.members.Drained {
		switch left := m.Drain.Until.Sub(up.Now); {
		case left <= 0:
			over = append(over, m)
		case left > m.Drain.For+time.Minute: // the clock has been set back
			m.Drain.Until = up.Now.Add(m.Drain.For).UTC()
			up.members.Save(m)
		}
		up.advanceHandover(m)
	}
	up.endDrains("ledger", "drain expired", over)
	up.takeBackLeases()
	up.recallFarm()
	up.writeOffDead()
}

func (up *Upkeep) advanceHandover(m *tracker.NodeEntry) {
	switch h := &m.Handover; {
	case h.OrderedAt.IsZero() && up.orders.MayOrder():
		h.OrderedAt = up.Now
	case h.OrderedAt.IsZero() || h.Obeyed || up.Now.Sub(h.OrderedAt) < up.members.Notice():
	case m.Store != nil:
		h.Obeyed, h.SealedAfter = true, up.rounds.Ask()
	default:
		h.Obeyed = true
	}
}

func (up *Upkeep) takeBackLeases() {
	if len(up.members.Drained) == 0 {
		return
	}
	for number, held := range up.leases.ByNumber {
		if m := up.members.ByName[held.Node]; m != nil && m.Handover.Obeyed && up.Now.Sub(m.Handover.OrderedAt) > leaseGrace {
			delete(up.leases.ByNumber, number)
			up.leases.TakeBack(held)
		}
	}
}

// recallFarm gives the drained farm nodes work again for as long as no other can work.
func (up *Upkeep) recallFarm() {
	ms := up.members
	inFarm := func(m *tracker.NodeEntry) bool { return m.Node.Role == site.Farm && m.Standing == model.Present }
	recalled := slices.ContainsFunc(ms.Drained, func(m *tracker.NodeEntry) bool { return inFarm(m) && !ms.Silent(m) })
	if recalled {
		view := ms.View()
		for _, m := range ms.ByName {
			if inFarm(m) && !m.Drain.InForce() && ms.MayBuild(view, m) {
				recalled = false
				break
			}
		}
	}
	if recalled = recalled && len(up.fills.Open()) > 0; recalled == ms.FarmRecalled {
		return
	} else if recalled {
		up.history.Record("ledger", "drain suspended", "no other farm node works, so the drained ones take the beam")
	}
	ms.FarmRecalled = recalled
	up.orders.Revise()
}

// ReviewExcuses works out which stores are expected back with their data. A drained store is not, once it has said
// that its disk is missing or faulty.
func (up *Upkeep) ReviewExcuses() {
	for _, st := range up.members.Stores {
		excused := st.Drain.InForce() && !st.Drain.WasDown && st.Standing == model.Present && st.Refusal == nil && !st.Faulty
		if excused == st.Excused {
			continue
		}
		if st.Excused = excused; !st.Live {
			up.presence.reviewAll(st)
		}
	}
}

// Duties describes the work that some nodes still have in the ledger.
func (up *Upkeep) Duties(names []string) (duties []string) {
	chosen, _ := up.members.Named(names)
	leased := map[string]int{}
	for _, held := range up.leases.ByNumber {
		leased[held.Node]++
	}
	offering := map[*tracker.Store]bool{}
	for s := range up.segments.Offers {
		for _, c := range s.Copies {
			offering[c.Store] = offering[c.Store] || !s.Offer.Provisional
		}
	}
	for _, m := range chosen {
		switch name, st := m.Node.Name(), m.Store; {
		case m.Standing != model.Present || st != nil && !st.Offers():
		case leased[name] > 0:
			duties = append(duties, fmt.Sprintf("%s has %s of stage two", name, english.Plural(leased[name], "task", "")))
		case m.Node.Role == site.Farm && (!m.Handover.Obeyed || up.members.FarmRecalled) && !up.members.Silent(m):
			duties = append(duties, name+" builds events")
		case st != nil && (!m.Handover.Obeyed || st.Offered <= m.Handover.SealedAfter || offering[st]):
			duties = append(duties, name+" has open segments")
		}
	}
	return duties
}

// Demand returns how many nodes the beam kept busy when that was last measured.
func (up *Upkeep) Demand() model.Demand { return up.Head.Demand }

// NoteDemand keeps a measurement for the starts of later fills.
func (up *Upkeep) NoteDemand(demand model.Demand) {
	if up.commits.Established() {
		up.Head.Demand = demand
		up.SaveHead()
	}
}

// UsedUnheard reports whether a farm node or store that control does not hear may be working for the beam all the same.
func (up *Upkeep) UsedUnheard(name string) bool {
	m := up.members.ByName[name]
	if m.Store != nil {
		return up.allClear.unheard(m.Store)
	}
	return up.members.Builders.Uses(m.Node.Index, up.Now) != health.No
}
