package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	longestFault = 8 * time.Second
	// longSilence is how many times longer than other faults a rack may be silent.
	longSilence = 3
)

// fault begins now, and is over after the given time.
type fault struct {
	name  string
	begin func(w *world, lasts time.Duration)
}

// readoutFaults are drawn more often, since the succession is tested only by several at once.
var readoutFaults = []fault{
	{"readout restart", func(w *world, lasts time.Duration) { pick(w, w.readouts...).crash(lasts/4, w.oneIn(2)) }},
	{"readout absent", absentReadout},
	{"readout cut off", cutOffReadout},
	{"readout's disk fails", failReadoutDisk},
	{"board masked", maskBoard},
}

// farmFaults must last long to use up the ladder, and so are drawn apart.
var farmFaults = []fault{
	{"farm paused in a slice", func(w *world, lasts time.Duration) { w.pauseAtGrant(lasts, !w.oneIn(4)) }},
	{"farm slow", slowFarm},
	{"buffer filled up", func(w *world, lasts time.Duration) { w.shrinkBuffers(0, lasts) }},
}

var faults = append([]fault{
	{"crash", func(w *world, lasts time.Duration) { w.anyNode().crash(lasts, w.oneIn(2)) }},
	{"crash at a write", func(w *world, lasts time.Duration) { pick(w, pick(w, w.readouts, w.stores)...).crashAtWrite(lasts) }},
	{"power loss to everything", powerLoss},
	{"pause", func(w *world, lasts time.Duration) { w.anyNode().pause(lasts) }},
	{"slow disk", func(w *world, lasts time.Duration) { w.anyNode().slowDiskUntil = w.now + lasts }},
	{"store's disk fails", func(w *world, lasts time.Duration) { pick(w, w.stores...).failDisk(lasts) }},
	{"slow link", func(w *world, lasts time.Duration) { w.anyNode().slowLinkUntil = w.now + lasts }},
	{"partition", partition},
	{"rack down", rackDown},
	{"rack damaged", damageRack},
	{"rack wiped", wipeRack},
	{"rack rolled back", rollBack},
	{"rack destroyed", destroyRack},
	{"one rack lost, another silent", loseAndSilence},
	{"store retired", retireStore},
	{"readout replaced", replaceReadout},
	{"absent readout replaced", replaceAbsentReadout},
	{"orders lost", loseOrders},
	{"menu switch", switchMenu},
	{"change of leader", changeLeader},
	{"control down", func(w *world, lasts time.Duration) { crashAll(w.controls, lasts) }},
	{"control wiped", wipeControl},
	{"control restored", restoreControl},
	{"mirrors stalled", stallMirrors},
	{"stop after a power cut", stopAfterPowerCut},
	{"second rack lost", loseSecondRack},
	{"stage two held", holdStageTwo},
	{"transfer", transferAndFree},
	{"buffer filled", fillBuffer},
}, readoutFaults...)

// archiveFaults are those that matter once only archives are left.
var archiveFaults = []fault{
	{"control wiped", wipeControl},
	{"control restored", restoreControl},
	{"second rack lost", loseSecondRack},
	{"transfer", transferAndFree},
	{"store down", func(w *world, lasts time.Duration) { pick(w, w.stores...).crash(lasts, true) }},
	{"rack down", rackDown},
	{"rack damaged", damageRack},
	{"rack wiped", wipeRack},
	{"rack rolled back", rollBack},
	{"rack destroyed", destroyRack},
	{"store retired", retireStore},
	{"change of leader", changeLeader},
	{"power loss to everything", powerLoss},
}

// drawFaults plans the schedule's faults. Each schedule draws from only a few kinds, and often bunches its faults
// together, since that finds more bugs than an even mix.
func (w *world) drawFaults() {
	kinds := make([]fault, 1+w.random.IntN(6))
	for i := range kinds {
		kinds[i] = pick(w, faults...)
	}
	if w.oneIn(4) {
		kinds = append(kinds, readoutFaults...)
	}
	var at time.Duration
	for range w.random.IntN(pick(w, 12, 12, 30)) {
		if at += w.between(0, time.Second); w.oneIn(2) || at > w.beam+4*time.Second {
			at = w.between(time.Second, w.beam+4*time.Second)
		}
		w.plan(pick(w, kinds...), max(at, time.Second/4), w.between(10*time.Millisecond, pick(w, longestFault/16, longestFault/4, longestFault)))
	}
	for _, f := range farmFaults {
		if w.oneIn(5) {
			w.plan(f, w.between(2*time.Second, w.beam), w.between(longestFault/2, longestFault))
		}
	}
	if w.oneIn(8) && w.farmCount > 1 { // the others finish the run
		w.plan(fault{"builder paused past the stop", func(w *world, lasts time.Duration) { w.pauseAtGrant(lasts, false) }}, w.beam+model.StartLead, longestFault)
	}
	w.calmAt += time.Second
}

// drawAftermath plans faults for a site that has drained, and so filed most of its archives.
func (w *world) drawAftermath() {
	w.seen["faults after the drain"]++
	for range 1 + w.random.IntN(5) {
		w.plan(pick(w, archiveFaults...), w.between(0, longestFault), w.between(10*time.Millisecond, pick(w, longestFault/4, 2*longestFault)))
	}
	w.calmAt += time.Second
}

// plan has a fault begin some time from now. It draws from a stream of its own, so it is the same fault whatever has happened before it.
func (w *world) plan(f fault, in, lasts time.Duration) {
	w.calmAt = max(w.calmAt, w.now+in+lasts)
	w.faultEdges = append(w.faultEdges, w.now+in, w.now+in+lasts)
	stream := rand.New(rand.NewPCG(w.random.Uint64(), 0))
	w.after(in, func() {
		defer w.drawFrom(stream)()
		w.logf("FAULT %s for %v", f.name, lasts)
		w.seen[f.name]++
		f.begin(w, lasts)
	})
}

func changeLeader(w *world, _ time.Duration) { w.elect() }

// anyNode favours the first readout, since it is usually the dispatcher.
func (w *world) anyNode() *machine {
	return pick(w, pick(w, w.readouts[:1], w.readouts, w.farm, w.stores, w.controls)...)
}

func (w *world) rack(rack int) []*machine {
	return slices.DeleteFunc(slices.Clone(w.stores), func(m *machine) bool { return m.node.Rack != rack })
}

func (m *machine) pause(lasts time.Duration) {
	if p := m.running; p != nil {
		m.logf("is paused")
		p.pausedUntil = max(p.pausedUntil, m.now+lasts)
	}
}

// crashAtWrite has the process end just before one of its next changes to the disk, if that comes soon.
func (m *machine) crashAtWrite(lasts time.Duration) {
	m.crashIn, m.crashAtChange = 1+m.random.IntN(12), func() {
		m.seen["crash between two changes to a disk"]++
		m.crash(lasts/2, m.oneIn(2))
	}
	m.after(lasts/2, func() { m.crashIn = 0 })
}

func crashAll(machines []*machine, lasts time.Duration) {
	for _, m := range machines {
		m.crash(m.between(lasts/4, lasts), true)
	}
}

func powerLoss(w *world, lasts time.Duration) {
	crashAll(slices.Concat(w.readouts, w.farm, w.stores, w.controls), lasts)
}

// partition cuts a node off from a random part of the site, often in one direction only.
func partition(w *world, lasts time.Duration) {
	m, ways, spareOneIn := w.anyNode(), pick(w, "in", "out", "both", "both"), pick(w, 2, 4, 1000)
	spared := pick(w, w.controls, nil)
	for _, other := range w.machines {
		if other == m || slices.Contains(spared, other) || w.oneIn(spareOneIn) {
			continue
		}
		m.logf("is cut from %s (%s)", other.node.Name(), ways)
		if ways != "in" {
			m.cutUntil[other.number] = max(m.cutUntil[other.number], w.now+lasts)
		}
		if ways != "out" {
			other.cutUntil[m.number] = max(other.cutUntil[m.number], w.now+lasts)
		}
	}
}

// replaceDisks restarts the lost rack's stores on other disks, given by store.
func replaceDisks(w *world, down time.Duration, disks []storeDisk) {
	w.lostAt = w.now + down
	crashAll(w.rack(w.lostRack), down)
	for _, m := range w.rack(w.lostRack) {
		m.storeDisk = disks[m.node.Index]
		m.harm()
	}
}

func rackDown(w *world, lasts time.Duration) { crashAll(w.rack(w.random.IntN(w.racks)), lasts) }

func wipeRack(w *world, lasts time.Duration) {
	replaceDisks(w, lasts, make([]storeDisk, len(w.stores)))
}

// damageRack spoils some of the segments in the lost rack, open ones too.
func damageRack(w *world, lasts time.Duration) {
	w.lostAt = max(w.lostAt+1, w.now)
	for _, m := range w.rack(w.lostRack) {
		if w.oneIn(2) {
			m.crash(lasts/4, w.oneIn(2))
		}
		m.damage(pick(w, 1, 2, 8))
		m.harm()
	}
}

func rollBack(w *world, lasts time.Duration) {
	var disks []storeDisk
	for _, m := range w.stores {
		disks = append(disks, m.afterPowerCut())
	}
	w.after(lasts*3/4, func() { replaceDisks(w, lasts/4, disks) })
}

func destroyRack(w *world, lasts time.Duration) {
	wipeRack(w, lasts)
	if slices.ContainsFunc(w.stores, func(m *machine) bool { return m.destroyed }) {
		return
	}
	for _, m := range w.rack(w.lostRack) {
		m.destroyed = w.racks > 2
	}
}

// loseAndSilence has the readouts forget their last releases just as one copy of
// those results is lost, and the other is out of reach for long.
func loseAndSilence(w *world, lasts time.Duration) {
	pick(w, func(w *world, lasts time.Duration) { replaceDisks(w, lasts/4, make([]storeDisk, len(w.stores))) }, destroyRack)(w, lasts)
	silence := lasts * longSilence
	for _, m := range w.rack((w.lostRack + 1 + w.random.IntN(w.racks-1)) % w.racks) {
		if m.running == nil || w.oneIn(2) {
			m.crash(silence, true)
		} else {
			m.pause(silence)
		}
	}
	crashAll(pick(w, w.readouts, w.readouts[:1]), lasts/4)
	w.calmAt = max(w.calmAt, w.now+silence+time.Second)
}

func retireStore(w *world, lasts time.Duration) {
	m := pick(w, w.stores...)
	w.operator.setStanding(m, model.Retired)
	w.after(lasts, func() { w.operator.setStanding(m, model.Present) })
}

// absentReadout has the operator give up on a readout, rightly or not, and take it back.
func absentReadout(w *world, lasts time.Duration) {
	m := pick(w, w.readouts[0], pick(w, w.readouts...))
	switch w.random.IntN(3) {
	case 0:
		m.crash(w.between(lasts/2, lasts), true)
	case 1:
		m.pause(w.between(lasts/2, lasts))
	}
	w.operator.setStanding(m, model.Absent)
	w.after(lasts, func() { w.operator.setStanding(m, model.Present) })
}

// failDisk has the disk refuse some changes, or nearly all.
func (m *machine) failDisk(lasts time.Duration) {
	m.badDiskUntil, m.writeWorksOneIn = max(m.badDiskUntil, m.now+lasts), pick(m.world, 2, 1000)
}

// failReadoutDisk has a readout's disk refuse all writes, often while events must be spilled.
// The readout may then restart from what it wrote before.
func failReadoutDisk(w *world, lasts time.Duration) {
	m := pick(w, w.readouts[0], pick(w, w.readouts...))
	m.failDisk(lasts)
	if w.oneIn(2) {
		crashAll(w.farm, lasts/2)
	}
	if w.oneIn(2) {
		w.after(lasts*3/4, func() { m.crash(lasts/4, w.oneIn(2)) })
	}
}

// replaceReadout restarts a readout on an empty disk.
func replaceReadout(w *world, lasts time.Duration) { pick(w, w.readouts...).wipeReadout(lasts) }

// replaceAbsentReadout brings a readout back on an empty disk before the operator makes it present.
func replaceAbsentReadout(w *world, lasts time.Duration) {
	m := pick(w, w.readouts...)
	w.operator.setStanding(m, model.Absent)
	w.after(w.between(0, lasts/2), func() { m.wipeReadout(w.between(0, lasts/4)) })
	w.after(lasts, func() { w.operator.setStanding(m, model.Present) })
}

func (m *machine) wipeReadout(down time.Duration) {
	m.crash(down, true)
	m.stateFile, m.readoutDisks, m.rings = nil, nil, nil
}

// loseOrders changes the menu, cuts the readouts off from control as soon as
// they can have heard of it, and then wipes most of them or all.
func loseOrders(w *world, lasts time.Duration) {
	switchMenu(w, 0)
	var cutOff func()
	until, before := w.now+time.Second, w.readouts[0].savedState().Orders.Version
	cutOff = func() {
		if p := w.readouts[0].running; w.now < until && (p == nil || p.readout.state.Load().Orders.Version <= before) {
			w.after(time.Millisecond, cutOff)
			return
		}
		for _, m := range w.readouts {
			for _, control := range w.controls {
				m.cutUntil[control.number] = max(m.cutUntil[control.number], w.now+lasts)
			}
			if !w.oneIn(4) {
				w.after(lasts*3/4, func() { m.wipeReadout(w.between(0, lasts/4)) })
			}
		}
		// A cut only delays a call, so control must also be out of reach when that arrives.
		w.after(lasts*3/4, func() { crashAll(w.controls, lasts/4) })
		w.calmAt = max(w.calmAt, w.now+lasts+time.Second)
	}
	cutOff()
}

// cutOffReadout parts a readout from the others while the menu changes. Both sides still reach the farm and control.
func cutOffReadout(w *world, lasts time.Duration) {
	m := pick(w, w.readouts[0], pick(w, w.readouts...))
	for _, other := range w.readouts {
		m.cutUntil[other.number], other.cutUntil[m.number] = w.now+lasts, w.now+lasts
	}
	w.after(w.between(0, lasts), func() { switchMenu(w, 0) })
}

func switchMenu(w *world, _ time.Duration) {
	version := pick(w, w.menus...).Version
	w.operator.command("menu "+version, w.menuCommand("sim", version))
}

func holdStageTwo(w *world, lasts time.Duration) {
	hold := func(held bool) {
		w.operator.command("stage two: hold or resume", func(l *ledger.Ledger, now time.Time) error { l.HoldStageTwo("sim", held, now); return nil })
	}
	hold(true)
	w.after(lasts, func() {
		hold(false)
		w.operator.resume = w.operator.given
	})
}

// fillBuffer has something else take nearly all of every store's disk, which makes the ledger raise the prescale level.
func fillBuffer(w *world, lasts time.Duration) {
	w.shrinkBuffers(pick[int64](w, 10_000, 4000, 2000, 0), lasts)
}

// shrinkBuffers leaves each store's disk room for so many bytes of buffer segments.
func (w *world) shrinkBuffers(bytes int64, lasts time.Duration) {
	w.diskRoom, w.diskShortUntil = bytes, max(w.diskShortUntil, w.now+lasts)
}

// pauseAtGrant stops the next builder that has grants to send, and perhaps the whole farm with it.
// They arrive when their events are released or given up, or their run is over.
func (w *world) pauseAtGrant(lasts time.Duration, whole bool) {
	w.atGrant = func(f *farmNode) {
		for _, m := range w.farm {
			if whole || m == f.machine {
				m.pause(lasts)
			}
		}
		w.calmAt = max(w.calmAt, w.now+lasts+time.Second)
	}
}

// slowFarm leaves the farm short of what the beam needs.
func slowFarm(w *world, lasts time.Duration) {
	for _, m := range w.farm {
		if m.running != nil {
			m.running.builder.slowDown(w.now + lasts)
		}
	}
}
