package sim

import (
	"fmt"
	"io"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
)

// Some seeds are played once more with upkeep. An operator then drains nodes while the faults strike, without asking
// whether the site can spare them, and the ledger writes a store off as soon as its rules allow. Neither may break a
// promise.

// upkeepEvery is how many seeds there are to one that is also played with upkeep. Like backlogEvery, it shares no factor
// with the ten digits that choose a seed's family.
const upkeepEvery = 11

// withUpkeep names that playing where a family is expected.
const withUpkeep family = "upkeep"

func playWithUpkeep(seed uint64, trace io.Writer) (Outcome, error) {
	return play(seed, trace, func(w *world) {
		w.logf("the schedule is played with upkeep")
		w.writeOffAfter = time.Millisecond
		paged := seed/upkeepEvery%3 == 0
		if paged {
			w.bufferBytes, w.sealAfter = 1_000_000, 400*time.Millisecond
		}
		if w.draw(variant{}); paged {
			w.plan(fault{"backlog", holdStageTwo}, time.Second, w.between(w.calmAt/2, w.calmAt))
		}
		calmAt := w.calmAt
		for range 2 {
			w.plan(fault{"drain", drainSome}, w.between(time.Second, calmAt), w.between(time.Second, 10*time.Second))
		}
		if w.family != twoRacks { // whose checks rest on exactly the planned absences
			w.plan(fault{"store away", storeAway}, w.between(time.Second, calmAt), w.between(8*time.Second, 14*time.Second))
		}
	})
}

func storeAway(w *world, lasts time.Duration) {
	if m := pick(w, w.stores...); m.running != nil && w.oneIn(2) {
		m.pause(lasts)
	} else {
		m.crash(lasts, true)
	}
}

// drainSome drains a store, a rack of stores or a farm node. The drain is ended by the operator, or runs out.
func drainSome(w *world, lasts time.Duration) {
	var names []string
	for _, m := range pick(w, []*machine{pick(w, w.stores...)}, w.rack(w.random.IntN(w.racks)), []*machine{pick(w, w.farm...)}) {
		names = append(names, m.node.Name())
	}
	w.operator.command(fmt.Sprintf("%v: drain", names), func(l *ledger.Ledger, now time.Time) error { return l.Drain("sim", names, lasts, now) })
	if w.oneIn(2) {
		w.after(lasts/2, func() {
			w.operator.command(fmt.Sprintf("%v: resume", names), func(l *ledger.Ledger, now time.Time) error { return l.Resume("sim", names, now) })
		})
	}
}

// noteWriteOffs marks the stores that the ledger has written off by itself.
func (l *leader) noteWriteOffs() {
	if l.writeOffAfter == 0 {
		return
	}
	for _, m := range l.Ledger.Members() {
		if m.WrittenOffAsDead {
			l.stores[m.Node.Index].writtenOffAsDead, l.seen["store written off by the ledger"] = true, 1
		}
	}
}
