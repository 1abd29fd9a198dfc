package sim

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
)

// These faults destroy or roll back control's records, so that only the stores are left to recover from.

// leastRestore is longer than the machines' clocks differ by.
const leastRestore = 200 * time.Millisecond

// replaceControl restarts all of control on other records, often as a rack of stores is lost too.
func replaceControl(w *world, down time.Duration, records map[string][]byte) {
	if w.restartControl(down, records); w.oneIn(2) {
		pick(w, wipeRack, destroyRack)(w, down)
	}
}

func (w *world) restartControl(down time.Duration, records map[string][]byte) {
	crashAll(w.controls, down+4*leastRestore)
	w.quorum = quorum{records: records, tampered: true}
	w.operator.repeating = true
	w.calmAt = max(w.calmAt, w.now+down+time.Second)
}

// refoundControl has a majority of control go on from some records, while the leader is paused for a time. Unlike in a
// restore, that leader wakes up again, and still believes that its own ledger is current.
func (w *world) refoundControl(away time.Duration, records map[string][]byte) {
	for _, m := range w.controls {
		if l := w.quorum.leader; l != nil && m.running == l.process {
			m.pause(away)
			w.seen["refounding beside a leader"]++
		} else {
			crashAll([]*machine{m}, 4*leastRestore)
		}
	}
	w.quorum = quorum{records: records, tampered: true}
	w.operator.repeating = true
	w.calmAt = max(w.calmAt, w.now+away+time.Second)
}

func wipeControl(w *world, lasts time.Duration) { replaceControl(w, lasts, map[string][]byte{}) }

func restoreControl(w *world, lasts time.Duration) {
	backup := maps.Clone(w.quorum.records)
	w.after(lasts*3/4, func() { replaceControl(w, lasts/4, backup) })
}

// stallMirrors cuts control off from the stores, which the builders still reach. The operator gives
// a command meanwhile, and control then often loses its disks.
func stallMirrors(w *world, lasts time.Duration) {
	backup, cut := maps.Clone(w.quorum.records), 3*time.Second+lasts
	for _, store := range w.stores {
		for _, control := range w.controls {
			store.cutUntil[control.number] = max(store.cutUntil[control.number], w.now+cut)
		}
	}
	w.after(w.between(0, cut), func() { pick(w, maskBoard, switchMenu, holdStageTwo, absentReadout)(w, lasts) })
	if !w.oneIn(4) {
		w.after(cut-leastRestore, func() { w.restartControl(lasts/4, pick(w, backup, map[string][]byte{})) })
	}
	w.calmAt = max(w.calmAt, w.now+cut+lasts+time.Second)
}

// stopAfterPowerCut has the boards stay off, so that the readouts never learn how far the run got.
func stopAfterPowerCut(w *world, lasts time.Duration) {
	if w.dark != 0 {
		return
	}
	powerLoss(w, lasts)
	if w.dark = w.operator.started; w.oneIn(2) {
		for _, m := range w.readouts {
			m.wipeReadout(lasts / 4)
		}
	}
	w.operator.stopDarkRun()
}

func loseSecondRack(w *world, lasts time.Duration) {
	wipeRack(w, lasts/4)
	if w.oneIn(3) { // another store is down too, for long enough to count as silent
		down := ledger.SilentAfter + w.between(2*time.Second, 5*time.Second)
		pick(w, w.stores...).crash(down, false)
		w.calmAt = max(w.calmAt, w.now+down+time.Second)
	}
	wipeAtAllClear(w, lasts)
}

// wipeAtAllClear scrubs, and wipes a second rack as soon as that gives the all-clear.
func wipeAtAllClear(w *world, lasts time.Duration) {
	o := w.operator
	var scrub uint64
	var poll func()
	lostAt, until := w.lostAt, w.now+lasts+10*time.Second
	poll = func() {
		ask(o.process, takeGlance, func(g glance, _ error) {
			switch {
			case w.lostAt != lostAt || w.now > until || slices.ContainsFunc(w.stores, func(m *machine) bool { return m.destroyed }):
			case g.stale || !g.Storage.AllClear(scrub):
				o.after(20*time.Millisecond, poll)
			default:
				w.lostRack = (w.lostRack + 1 + w.random.IntN(w.racks-1)) % w.racks
				w.logf("FAULT rack %d wiped after the all-clear", w.lostRack)
				w.seen["rack lost after an all-clear"]++
				wipeRack(w, lasts/4)
				w.calmAt = max(w.calmAt, w.now+lasts/4+time.Second)
			}
		})
	}
	o.after(lasts/4, func() {
		askDurably(o.process, func(l *ledger.Ledger, now time.Time) (uint64, error) { return l.Scrub("sim", now), nil }, func(number uint64, err error) {
			if scrub = number; err == nil {
				poll()
			}
		})
	})
}
